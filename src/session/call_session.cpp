#include "session/call_session.h"

#include <fmt/format.h>

#include "core/boundary/deletion_scope.h"
#include "core/crypto/cipher_suite.h"
#include "core/crypto/members_code.h"
#include "session/text.h"

namespace lanternhall {
namespace {

bool falls_on_everyone(RequestKind kind) {
  using enum RequestKind;
  return kind == kDeleteChat || kind == kMuteAll || kind == kEnd || kind == kReplaceInvite ||
         kind == kCloseVote;
}

bool ends_session(const Event& event) {
  const auto* change = std::get_if<StateChanged>(&event);
  if (change == nullptr) return std::holds_alternative<JoinRefused>(event);
  return change->state == PeerState::kLeft || change->state == PeerState::kKicked;
}

}  // namespace

Result<Watching> checked_watching(Watching watching) {
  if (watching.tiles > kMaxTiles ||
      std::max(watching.pins.size(), watching.page.size()) > kMaxTiles) {
    return Failure{fmt::format("at most {} tiles can be watched or pinned", kMaxTiles)};
  }
  if (watching.data > DataUse::kNoMedia) return Failure{"there is no such data mode"};
  for (std::string& name : watching.pins) {
    name = std::string(trimmed(name));
    if (name.empty() || name.size() > kMaxNameBytes || !is_utf8(name)) {
      return Failure{"a pin must be a member's name"};
    }
  }
  return watching;
}

CallSession::CallSession(Membership membership, Platform& platform, Listener& listener, Time now)
    : platform_(platform),
      listener_(listener),
      now_(now),
      name_(membership.config.name),
      identity_(membership.config.identity),
      invite_(std::move(membership.invite)),
      given_rendezvous_(std::move(membership.given_rendezvous)),
      is_creator_(membership.config.creates_call && !membership.stored.holds_log()),
      warnings_(std::move(membership.warnings)),
      saver_(platform, std::move(membership.profile),
             [this](auto text) {
               warn({Cause::kDiskFails, std::string(text)});
             }),
      outgoing_(
          rtp::WallTime(membership.config.wall_clock - now.time_since_epoch()),
          [this](const MediaPacket& packet) { peer_.publish(now_, packet); },
          [this](auto text) { warn(std::string(text)); }),
      incoming_(peer_, listener),
      peer_(std::move(membership.config), membership.stored, *this, now, platform.make_carrier()) {
  if (!failure().empty()) return;
  const auto [microphone, camera, screen] = saver_.profile().switches;
  if (!microphone || !camera || !screen) peer_.set_devices(now, {microphone, camera, screen});
  if (!microphone) warn({Cause::kStillSwitchedOff, "your microphone is still switched off"});
  if (!camera) warn({Cause::kStillSwitchedOff, "your camera is still switched off"});
  if (!screen) warn({Cause::kStillSwitchedOff, "your screen is still switched off"});
  if (membership.stored.holds_log()) platform_.note_call(saver_.profile());
}

void CallSession::handle_datagram(Time now, const Address& from, std::span<uint8_t> datagram) {
  peer_.handle_datagram(advance(now), from, datagram);
}

void CallSession::handle_write_done(Time now, WriteId write, const std::string& failure) {
  saver_.on_log_written(advance(now), failure);
  peer_.handle_write_done(now_, write, failure.empty());
}

void CallSession::handle_read_done(Time now, Records records, const std::string& failure) {
  advance(now);
  // Other entries may be read well in between, and that ends nothing.
  if (!failure.empty()) saver_.on_log_unreadable(now_, failure);
  peer_.handle_read_done(now_, std::move(records));
}

void CallSession::handle_save_done(Time now, ProfilePart part, const std::string& failure) {
  saver_.on_saved(advance(now), part, failure);
  if (saver_.is_stored() && std::exchange(awaits_series_, false)) peer_.hold_requests(now_, false);
  if (ending_ != kNever && saver_.has_finished()) ending_ = now_;
}

void CallSession::handle_timeout(Time now) {
  advance(now);
  if (peer_.next_deadline() <= now_) peer_.handle_timeout(now_);
  if (outgoing_.deadline() <= now_) outgoing_.on_timer(now_);
  if (incoming_.deadline() <= now_) incoming_.on_timer(now_);
  saver_.on_timer(now_);
  flush(now_);
  if (ending_ > now_) return;
  ending_ = kNever;
  ended_at_ = now_;
  listener_.on_ended();
}

Time CallSession::next_deadline() const {
  if (has_news()) return now_;
  return std::min({peer_.next_deadline(), outgoing_.deadline(), incoming_.deadline(),
                   saver_.deadline(), ending_});
}

bool CallSession::has_news() const {
  return !events_.empty() || !warnings_.empty() || confirmed_ ||
         (going_to_sleep_ && peer_.ready_to_sleep());
}

void CallSession::flush(Time now) {
  advance(now);
  for (const Reason& what : std::exchange(warnings_, {})) listener_.on_warning(what);
  for (; !events_.empty(); events_.pop_front()) announce(events_.front());
  if (std::exchange(confirmed_, false)) store_confirmed();
  incoming_.release_named(now_);
  if (going_to_sleep_ && peer_.ready_to_sleep()) {
    going_to_sleep_ = false;
    listener_.on_ready_to_sleep();
  }
  if (peer_.departure().is_extended()) listener_.on_leave_extended();
}

Peer& CallSession::peer(Time now) {
  advance(now);
  return peer_;
}

// For a caller that has been waiting for the end, the 3 s began earlier.
Time CallSession::close_by(Time now) const {
  constexpr Duration kForClosing = leave_budget::kClose - leave_budget::kLastWrite;
  const bool just_ended = now - kForClosing < ended_at_;
  return just_ended ? peer_.departure().last_write_by() + kForClosing
                    : now + leave_budget::kLastWrite;
}

void CallSession::submit(Time now, Request request) {
  if (request.kind != RequestKind::kPost && !(is_utf8(request.text) && is_utf8(request.account)))
    return notify(Refused{request.id, "the text is not valid UTF-8"});
  if (request.kind != RequestKind::kVote)
    request.target = std::string(trimmed(request.target));  // as names are
  const bool is_scope =
      request.kind == RequestKind::kDeleteChat && request.target == kOnlyThisMeeting;
  if (!request.target.empty() && !is_scope && falls_on_everyone(request.kind))
    return notify(Refused{request.id, "this request falls on everyone, and takes no target"});
  // These last no longer than their run, so a new run means them anew.
  const bool sets_own_hand = request.kind == RequestKind::kRaiseHand ||
                             (request.kind == RequestKind::kLowerHand &&
                              (request.target.empty() || request.target == name_));
  if (sets_own_hand || request.kind == RequestKind::kRecording) request.token = 0;
  peer_.submit(advance(now), request);
}

// Keyed, since a token stays in the log when its line of chat is deleted.
RequestToken CallSession::token_for(std::string_view request, bool is_counted) const {
  const std::optional<OpenRequests>& open = saver_.profile().requests;
  if (!open) return 0;
  const Secret hash =
      real_suite().derive(open->key, fmt::format("{} {}", is_counted ? open->series : 0, request));
  return Reader(hash).fixed<RequestToken>();
}

void CallSession::forget_requests() {
  if (!entered_ || has_said_unknown_) return;
  StoredProfile profile = saver_.profile();
  profile.requests.reset();
  saver_.set_profile(std::move(profile));
}

// If a crash left the earlier series on disk, the next run would not know a retry from this one.
void CallSession::begin_series(Time now) {
  StoredProfile profile = saver_.profile();
  if (!profile.requests || profile.requests->series == profile.requests->own_series) return;
  profile.requests->series = profile.requests->own_series;
  saver_.set_profile(std::move(profile));
  awaits_series_ = true;
  peer_.hold_requests(advance(now), true);
}

void CallSession::keep_applied_requests(const Bytes& requests) {
  StoredProfile profile = saver_.profile();
  if (profile.requests) profile.requests->applied = requests;
  saver_.set_profile(std::move(profile));
}

bool CallSession::send_rtp(Time now, rtp::Input input, ByteView datagram, Time taken) {
  advance(now);
  if (!outgoing_.fits(datagram)) return false;
  if (input.track == VideoTrack::kScreen && peer_.gate().has_screen_ended()) {
    peer_.set_screen_ended(now_, false);
  }
  outgoing_.take_rtp(now_, input, datagram, taken);
  return true;
}

void CallSession::send_rtcp(Time now, rtp::Input input, ByteView datagram) {
  const OutgoingMedia::Goodbye goodbye = outgoing_.take_rtcp(advance(now), input, datagram);
  if (goodbye == OutgoingMedia::Goodbye::kOneEncoder) withdraw_from_screen(datagram);
  if (goodbye == OutgoingMedia::Goodbye::kWholeScreen) peer_.set_screen_ended(now_, true);
}

// Another encoder goes on with the share.
void CallSession::withdraw_from_screen(ByteView goodbye) {
  rtp::Inspector inspector(MediaKind::kVideo);
  bool begun = false;
  peer_.sift_screen(now_, [&](ByteView datagram) {
    const std::optional<rtp::Packet> packet = rtp::parse(datagram);
    if (packet && rtp::says_goodbye(goodbye, packet->ssrc)) return false;
    return begun = begun || (packet && inspector.inspect(now_, *packet).keyframe);
  });
}

void CallSession::set_devices(Time now, Devices devices, std::optional<RequestId> request,
                              Time since) {
  const Devices before = this->devices();
  peer_.set_devices(advance(now), devices, since);
  saver_.set_switches({devices.microphone, devices.camera, devices.screen});
  resumes_microphone_ = false;
  // A new folder's switches are on, so asking for that changes nothing.
  switched_on_before_entry_ |=
      !entered_ && devices.microphone && (!before.microphone || devices == before);
  if ((devices.microphone && !before.microphone) || (devices.camera && !before.camera) ||
      (devices.screen && !before.screen)) {
    StoredProfile profile = saver_.profile();
    profile.switched_on_after = std::max(profile.switched_on_after, announced_through_);
    saver_.set_profile(std::move(profile));
    switched_on_since_foretold_ = true;
  }
  if (request) saver_.after_switches(now_, [this, request] { notify(Acked{*request}); });
}

void CallSession::leave_unattended(Time now) {
  is_unattended_ = true;
  set_devices(now, {});
}

// A run goes through old orders on its way in, and its user's choice is newer than those.
bool CallSession::precedes_switching_on(uint64_t index) const {
  return switched_on_before_entry_ && index != 0 && index <= replayed_through_;
}

bool CallSession::is_mute_since_switched_on(const Applied& event) const {
  return event.kind == EventKind::kMute && event.subject == peer_.id() &&
         !precedes_switching_on(event.index) && event.index > saver_.profile().switched_on_after &&
         !(event.was_foretold && switched_on_since_foretold_);
}

void CallSession::set_away(Time now, bool away, Time since) {
  peer_.set_away(advance(now), away, since);
}

void CallSession::store_confirmed() {
  StoredProfile profile = saver_.profile();
  profile.name = name_;
  profile.kicked = false;
  profile.confirm(invite_);
  if (switched_on_before_entry_)
    profile.switched_on_after = std::max(profile.switched_on_after, replayed_through_);
  saver_.set_profile(std::move(profile));
  platform_.note_call(saver_.profile());
}

std::string CallSession::watch(Time now, Watching watching) {
  Result<Watching> checked = checked_watching(std::move(watching));
  if (!checked) return checked.why();
  watching_ = std::move(*checked);
  peer_.watch(advance(now), watching_);
  return {};
}

bool CallSession::request_keyframe(Time now, std::string_view speaker) {
  return peer_.request_keyframe(advance(now), peer_.id_of(speaker));
}

void CallSession::request_keyframe(Time now, uint32_t ssrc) {
  for (const MemberId speaker : incoming_.speakers_shown_as(ssrc))
    peer_.request_keyframe(advance(now), speaker);
}

Invite CallSession::invite() const {
  Invite shown = invite_;
  if (is_members_code(shown.code)) shown.code.reset();
  return shown;
}

std::string CallSession::moderator_link() const {
  const bool moderates = (is_creator_ && !entered_) || peer_.is_appointed();
  return moderates ? moderators_fragment(invite(), identity_) : "";
}

std::string CallSession::id_of(const HistoryBegan& history) const {
  return fmt::format("{:016x}", history.id ^ invite_.call);
}

void CallSession::leave(Time now) {
  listener_.on_leaving();
  const PeerStats stats = peer_.stats();
  leaves_last_ |= stats.members.size() == 1 && stats.host == name_;
  peer_.leave(advance(now));
}

void CallSession::prepare_to_sleep(Time now) {
  going_to_sleep_ = true;
  peer_.prepare_to_sleep(advance(now));
}

void CallSession::network_changed(Time now) {
  if (std::exchange(going_to_sleep_, false)) listener_.on_staying_awake();
  peer_.network_changed(advance(now));
}

std::vector<Figure> CallSession::figures() const {
  PeerStats stats = peer_.stats();
  stats.counters.packets_delivered -= incoming_.undelivered();
  return figures_of(stats, {incoming_.freezes(), platform_.send_failures(),
                            outgoing_.oversized_dropped_, saver_.failures()});
}

// Held until the peer has returned, so that the listener may answer an event with a request.
void CallSession::notify(const Event& event) {
  if (const auto* showing = std::get_if<Showing>(&event)) incoming_.follow(*showing);
  const auto* applied = std::get_if<Applied>(&event);
  if (applied != nullptr && !entered_) inherited_through_ = applied->index;
  if (applied != nullptr && !entered_ && !peer_.may_send()) replayed_through_ = applied->index;
  events_.push_back(event);
}

bool CallSession::is_inherited(const Event& event) const {
  const auto* applied = std::get_if<Applied>(&event);
  return applied != nullptr && applied->index <= inherited_through_;
}

// A mute switches every device off until its owner asks again. If an unmute made them live, it
// could do so before the application had read of the mute.
std::optional<MicrophoneMuted> CallSession::whole_mute_in(const Event& event) const {
  if (const auto* waiting = std::get_if<UnsavedMutes>(&event);
      waiting != nullptr && !waiting->self_muted_by.empty()) {
    return MicrophoneMuted{.by = waiting->self_muted_by, .is_whole_mute = true};
  }
  const auto* applied = std::get_if<Applied>(&event);
  if (applied == nullptr || !is_mute_since_switched_on(*applied)) return std::nullopt;
  return MicrophoneMuted{applied->index, applied->from, applied->was_foretold, true};
}

// Once, though a later run applies the event again: its user may have switched on since.
bool CallSession::is_news(const MicrophoneMuted& mute) {
  if (mute.is_by_absence()) return true;
  if (mute.index != 0 && mute.index <= saver_.profile().microphone_muted_at) return false;
  StoredProfile profile = saver_.profile();
  profile.microphone_muted_at = std::max(profile.microphone_muted_at, mute.index);
  saver_.set_profile(std::move(profile));
  return !mute.came_ahead && !precedes_switching_on(mute.index);
}

// It is reported when it ends, so mutes with later indexes may have come first.
bool CallSession::is_news_of_lifted_limit(uint64_t index) const {
  return index > saver_.profile().switched_on_after && !precedes_switching_on(index) &&
         (devices().microphone || devices().camera || devices().screen);
}

// Returns whether it switched anything off. An unattended member keeps its switches through all
// that the gate enforces. A mute of the microphone alone has no end, and is only a switch.
bool CallSession::switch_off(const MicrophoneMuted& mute) {
  if (!mute.is_whole_mute && !mute.is_by_absence()) {
    const bool was_wanted = devices().microphone || resumes_microphone_;
    set_devices(now_, {false, devices().camera, devices().screen});
    resumes_microphone_ = is_unattended_ && was_wanted;
    return true;
  }
  if (is_unattended_) return false;
  if (mute.is_by_absence() && (devices().microphone || devices().camera || devices().screen))
    warn(plainly("you were away from the meeting, so your microphone, camera and screen are off"));
  set_devices(now_, {false, false, false});
  return true;
}

void CallSession::note_announced(const Applied& event) {
  announced_through_ = event.index;
  if (event.kind != EventKind::kMute || event.subject != peer_.id() || !event.was_foretold ||
      !switched_on_since_foretold_)
    return;
  // The switching came after this mute, and a later run that applies the mute again must know that.
  StoredProfile profile = saver_.profile();
  profile.switched_on_after = std::max(profile.switched_on_after, event.index);
  saver_.set_profile(std::move(profile));
}

void CallSession::announce(const Event& event) {
  if (const auto* mute = std::get_if<MicrophoneMuted>(&event)) {
    const bool is_lifted_limit = mute->is_whole_mute && mute->index != 0;
    if (!(is_lifted_limit ? is_news_of_lifted_limit(mute->index) : is_news(*mute)) ||
        !switch_off(*mute))
      return;
  }
  // Before the listener hears of it, so that a request which it makes in answer counts.
  const std::optional<MicrophoneMuted> whole_mute = whole_mute_in(event);
  const bool is_muted_anew = whole_mute && is_news(*whole_mute);
  const bool switches_off = is_muted_anew && switch_off(*whole_mute);
  // The unmute that ends this mute is the only way for a moderator to give the microphone back.
  if (is_muted_anew && resumes_microphone_)
    set_devices(now_, {true, devices().camera, devices().screen});
  incoming_.on_event(event);
  if (const auto* applied = std::get_if<Applied>(&event)) note_announced(*applied);
  if (const auto* mutes = std::get_if<UnsavedMutes>(&event); mutes && !mutes->self_muted_by.empty())
    switched_on_since_foretold_ = false;
  if (const auto* refused = std::get_if<Refused>(&event))
    has_said_unknown_ |= refused->may_have_applied;
  if (const auto* advice = std::get_if<SendAdvice>(&event)) outgoing_.follow(*advice);
  if (const auto* replaced = std::get_if<InviteReplaced>(&event)) {
    const Invite shown = invite();
    invite_.secret = replaced->call_secret;
    invite_.code = replaced->code;
    invite_.version = kInviteVersion;
    if (invite() == shown) return;
  }
  if (ends_session(event) && !std::exchange(ended_, true)) end(event);
  listener_.on_event(event);
  if (switches_off) listener_.on_event(*whole_mute);
}

void CallSession::end(const Event& last) {
  if (std::exchange(confirmed_, false)) store_confirmed();
  StoredProfile profile = saver_.profile();
  const auto* change = std::get_if<StateChanged>(&last);
  profile.kicked |= change != nullptr && change->state == PeerState::kKicked;
  const auto* refusal = std::get_if<JoinRefused>(&last);
  profile.forked = refusal != nullptr && refusal->cause == Cause::kForked;
  // Members who are away know only their own invites' servers, so one that answers is kept.
  const auto is_former = [this](const HostPort& server) {
    return std::ranges::count(given_rendezvous_, server) == 0 && platform_.is_gone(server);
  };
  std::vector<HostPort> kept = profile.invite.rendezvous;
  const bool forgets = leaves_last_ && std::erase_if(kept, is_former) > 0 && !kept.empty();
  if (forgets) profile.invite.rendezvous = std::move(kept);
  saver_.set_profile(std::move(profile));
  if (forgets) platform_.note_call(saver_.profile());
  ending_ = peer_.departure().last_write_by();
  saver_.finish();
}

}  // namespace lanternhall
