#include "core/status.h"

#include <utility>

namespace lanternhall {
namespace {

using media::kFreshWithin;

constexpr Duration kRecoveringAfter = 500ms;
// The promise is 6 s. The rest is margin for a late timer and a slow reader.
constexpr Duration kDisconnectedAfter = 5s;
// Media must flow for this long to count as a recovery. One syllable between two silences does not.
constexpr Duration kSteadyFor = 400ms;
// A host that lasts this long counts as having worked, even if nothing was asked of it.
constexpr Duration kTimeToServe = 1s;
// A queue this long is a large part of why speech is late.
constexpr Duration kTellingQueue = 150ms;
constexpr Duration kExplainEvery = 2s;

}  // namespace

void Status::begin() {
  if (!std::exchange(begun_, true)) context_.driver.notify(StateChanged{state_});
}

void Status::review() {
  if (call_.waits) {
    started_ = in_touch_at_ = std::max(started_, links_.door_heard_at());
    if (!is_overdue(std::max(started_, links_.door_seemed_empty_at())))
      return announce(PeerState::kWaiting);
  }
  if (state_ == PeerState::kWaiting)
    announce(call_.waits ? PeerState::kDisconnected : PeerState::kJoining);
  late_speech_.review(context_.now, upstream_.fed(), [this](MemberId speaker) {
    return !is_speech_queued(speaker) && tree_.is_far_from(speaker);
  });
  note_arrivals();
  note_host();
  announce(derive());
}

// Each thing that a peer needs is dated by when the peer last had it, and not by when it noticed
// the loss.
bool Status::is_overdue(Time last_had) const {
  return last_had <= context_.now - kDisconnectedAfter;
}

// On the last hop or at the root, where the map may take it for distance. Delay that shows both
// ways may be a longer route.
bool Status::is_speech_queued(MemberId speaker) const {
  const Contact* sender = links_.find(upstream_.is_root() ? speaker : upstream_.parent());
  const Contact* root = upstream_.is_root() ? &links_.self() : links_.find(upstream_.root());
  return (sender != nullptr && sender->queue >= kTellingQueue && !sender->queued_there) ||
         (root != nullptr && 1ms * root->profile.lag_ms >= kTellingQueue);
}

bool Status::is_speech_overdue() const {
  return is_overdue(std::max(late_speech_.since(context_.now), started_));
}

void Status::note_arrivals() {
  if (upstream_.age() <= kFreshWithin) {
    if (upstream_.fed_at() - fresh_at_ > kSteadyFor) fresh_since_ = upstream_.fed_at();
    fresh_at_ = upstream_.fed_at();
    if (fresh_at_ - fresh_since_ >= kSteadyFor) {
      fed_at_ = std::max(fed_at_, fresh_at_ - upstream_.age());
    }
  }
  in_touch_at_ = call_.roster().members().size() > 1
                     ? std::max(in_touch_at_, links_.anyone_heard_at())
                     : context_.now;
  // A host that is between two roots is in nobody else's tree either.
  if (call_.host_root == kNobody || call_.host_root == context_.place.source) {
    hosted_at_ = std::min(call_.current_at, upstream_.heard_above_at());
  }
  hosted_at_ = std::min(hosted_at_, call_.minority_since);
}

void Status::note_host() {
  const Time now = context_.now;
  if (std::exchange(term_, call_.term) != call_.term) {
    term_since_ = now;
    ++hosts_since_served_;
  }
  // Word of a host may come only every 2 s. While it is the root, its packets show that it lasts.
  const bool feeds = call_.host == context_.place.source && !upstream_.is_root();
  host_seen_at_ = std::max({host_seen_at_, call_.hosted_at, feeds ? fresh_at_ : kLongAgo});
  // A host hears from its council only about once in that time.
  if (call_.hosting)
    host_seen_at_ = std::max(host_seen_at_, std::min(now, call_.hosted_at + kTimeToServe));
  const control::Position answer = call_.last_answer();
  const bool has_answered = std::exchange(last_answer_, answer) < answer;
  if (has_answered || host_seen_at_ >= term_since_ + kTimeToServe) hosts_since_served_ = 0;
  if (hosts_since_served_ == 0) served_at_ = std::max(served_at_, host_seen_at_);
  // The application knows of this wait, so the next hosts get the whole time.
  if (is_overdue(hosted_at_)) served_at_ = now;
}

// Each new host announces itself as able, so a series of hosts that all give up would put off
// `disconnected` for ever. One such host is no sign of trouble, since the winner of an election may
// hand over to the root at once.
bool Status::hosts_only_give_up() const {
  const Time now = context_.now;
  const bool newest_may_last = now - std::max(host_seen_at_, term_since_) < kRecoveringAfter;
  return hosts_since_served_ > (newest_may_last ? 2U : 1U) && is_overdue(served_at_);
}

// Until then it can name nobody, so the application has neither a root nor media.
bool Status::is_inside() const {
  return !call_.roster().members().empty() && call_.incarnation != 0;
}

PeerState Status::derive() const {
  const Time now = context_.now;
  // A host that commits something now and then may still never get to this peer's lines.
  const bool hosted =
      !is_overdue(std::min(hosted_at_, call_.chat_waits_since)) && !hosts_only_give_up();
  if (is_overdue(call_.minority_since) || is_speech_overdue()) return PeerState::kDisconnected;
  if (now - fresh_at_ < kRecoveringAfter && hosted && is_inside()) return PeerState::kConnected;
  // While this peer was the root, its own beacons made it seem fed, although it heard nothing in
  // time.
  if (links_.budget().deaf) return PeerState::kDisconnected;
  if (is_overdue(in_touch_at_)) return PeerState::kDisconnected;
  // A run that is still joining has never had everything at once, so its wait dates from its start.
  if (is_overdue(started_) && (state_ == PeerState::kJoining || !hosted || is_overdue(fed_at_)))
    return PeerState::kDisconnected;
  return state_ == PeerState::kConnected ? PeerState::kRecovering : state_;
}

Reason Status::why_disconnected() const {
  const Time now = context_.now;
  if (Reason trouble = links_.trouble(); !trouble.empty()) {
    const Reason awaited = trouble_.awaited();
    if (awaited.empty()) return trouble;
    const bool is_named = trouble.cause != Cause::kOther && trouble.cause != Cause::kOtherPlain;
    return {is_named ? trouble.cause : awaited.cause, trouble.text + ". Meanwhile " + awaited.text};
  }
  if (links_.budget().deaf)
    return {Cause::kPoorDownlink, "this peer's downlink loses most datagrams, or is a second late"};
  if (is_overdue(call_.hosted_at)) return trouble_.why_no_host();
  if (is_overdue(in_touch_at_)) return {Cause::kHearsNobody, "this peer hears no other member"};
  if (is_overdue(call_.minority_since))
    return "the call is split, and this peer is in the smaller part";
  if (hosts_only_give_up()) return "the call's last hosts each gave up within a second";
  if (is_overdue(call_.current_at) || !is_inside()) {
    if (Reason awaited = trouble_.awaited(); !awaited.empty()) return awaited;
    if (call_.incarnation == 0) return "the call has a host, which has not admitted this peer yet";
    return "this peer is seconds behind on the call's events, and is catching up";
  }
  if (now - upstream_.fed_at() >= kRecoveringAfter) {
    return "no parent took this peer: they are full, have no media, or do not hear it";
  }
  if (upstream_.age() > kFreshWithin) return plainly("media arrives over a second late");
  if (is_speech_overdue()) {
    return plainly(
        late_speech_.is_over_a_second_late()
            ? "speech arrives over a second late: the speaker's uplink is slow or overloaded"
            : "speech arrives too late to be played: a link on its way is overloaded");
  }
  if (is_overdue(upstream_.heard_above_at())) {
    return {Cause::kNotHeard, "this peer hears the call, but is not heard"};
  }
  if (is_overdue(call_.chat_waits_since)) {
    if (Reason awaited = trouble_.awaited(); !awaited.empty()) return awaited;
    return "this peer's chat gets no answer: the call's disks or paths are slow, or it is flooded";
  }
  return "the call is split, and the host is in another part, which this peer cannot join";
}

// `disconnected` and `waiting` are said again when their cause has changed.
void Status::announce(PeerState next) {
  const bool repeated = next == state_;
  const bool has_cause = next == PeerState::kDisconnected || next == PeerState::kWaiting;
  if (repeated && (!has_cause || context_.now < explain_at_)) return;
  explain_at_ = context_.now + kExplainEvery;
  Reason why = next == PeerState::kDisconnected ? why_disconnected() : Reason{};
  if (next == PeerState::kWaiting && links_.is_behind_door_empty())
    why = {Cause::kNobodyFound, "the rendezvous knows of nobody in the meeting, which may be over"};
  if (std::exchange(why_, why.text) == why.text && repeated) return;
  state_ = next;
  StateChanged change{.state = next, .why = std::move(why.text), .cause = why.cause};
  change.needs_reopening = next == PeerState::kDisconnected && trouble_.needs_reopening();
  if (change.needs_reopening) change.reopening_waits_for = trouble_.reopening_waits_for();
  context_.driver.notify(change);
}

}  // namespace lanternhall
