#include "core/log/delivery/request_queue.h"

#include <utility>

#include "core/log/delivery/drafting.h"

namespace lanternhall::control {
namespace {

constexpr size_t kWindowBytes = 4 * kEntriesBudget;
constexpr Duration kRepeatAllAfter = 150ms;  // and a round trip

}  // namespace

void RequestQueue::submit(const Request& request, uint64_t serial) {
  if (oldest() == UINT64_MAX) chat_moved_at_ = replica_.now();
  unnumbered_.push_back({request, serial, replica_.now()});
}

// ---- Numbering

// Sending several datagrams at a time helps only if the round trip is all that delays the lines.
bool RequestQueue::may_pipeline() const {
  const Time now = replica_.now();
  return now - answered_at_ < OfferTimer::kSlowestRepeat &&
         now > deferred_until_ + OfferTimer::kSlowestRepeat && !replica_.post.uplink_is_thin();
}

bool RequestQueue::has_room_for_number() const {
  size_t bytes = 0;
  for (const Numbered& request : numbered_) bytes += request.body.size() + kLengthBytes;
  return bytes < (may_pipeline() ? kWindowBytes : kEntriesBudget);
}

// A ballot is signed over its vote, so it waits until the ledger is known to show that vote, if
// there is one.
bool RequestQueue::can_judge(const Unnumbered& waiting) const {
  if (waiting.request.kind != RequestKind::kVote) return true;
  return replica_.attendance.is_current() &&
         (waiting.request.vote <= replica_.ledger().last_index() ||
          replica_.host.current_at() >= waiting.made_at);
}

void RequestQueue::number(Unnumbered& waiting) {
  auto& [request, serial, made_at] = waiting;
  // A line of chat is queued even if it is a retry, since other members count each run's lines.
  if (request.kind != RequestKind::kChat && answers_.answer_if_retry(request.id)) return;
  if (request.kind == RequestKind::kVote) {
    const Result<std::string> ballot = ballot_for(request, replica_);
    if (!ballot) return answers_.refuse(request.id, plainly(ballot.why()));
    request.text = *ballot;
  }
  enqueue({request.id, serial, made_at}, draft(request));
}

void RequestQueue::number_more(uint64_t before, bool may_leave) {
  // A retry waits until this peer can know what became of its first try.
  const bool must_wait =
      answers_.is_held() || (answers_.has_retries() && !replica_.attendance.is_current());
  for (; !unnumbered_.empty() && unnumbered_.front().serial < before && !must_wait &&
         has_room_for_number() && can_judge(unnumbered_.front());
       unnumbered_.pop_front()) {
    number(unnumbered_.front());
  }
  if (may_leave && unnumbered_.empty() && std::exchange(wants_to_leave_, false))
    enqueue({}, {.kind = EntryKind::kLeave});
}

void RequestQueue::enqueue(Numbered request, Entry entry) {
  entry.author = replica_.run();
  request.number = entry.number = ++last_number_;
  request.kind = entry.kind;
  request.body = encode(entry);
  void_if_retry(request);
  if (numbered_.empty()) timer_.restart();
  numbered_.push_back(std::move(request));
}

// A request that turns out to be a retry must still use up its number, so it is marked for the
// ledger to skip.
void RequestQueue::void_if_retry(Numbered& request) const {
  Entry entry = decode_trusted(request.body);
  if (!answers_.applied().find(entry.token)) return;
  entry.token = Entry::kRetry;
  request.body = encode(entry);
}

void RequestQueue::drop_retries_of(RequestToken token) {
  for (Numbered& request : numbered_) void_if_retry(request);
  // A run that was ever vouched for may have shown the line, and others count its lines.
  if (replica_.attendance.is_current() || replica_.attendance.has_reentered()) return;
  unnumbered_.remove_if([&](const Unnumbered& each) {
    return each.request.token == token && answers_.answer_if_retry(each.request.id);
  });
}

// ---- Answers

void RequestQueue::on_applied(const Entry& entry, const Outcome& outcome) {
  timer_.on_log_moved();
  if (entry.author.member != replica_.id() || !is_request(entry.kind) || is_order(entry.kind))
    return;
  if (entry.author != replica_.run()) return drop_retries_of(entry.token);
  if (numbered_.empty() || entry.number != numbered_.front().number ||
      outcome.verdict == Verdict::kOutOfTurn) {
    return;
  }
  const std::optional<RequestId> id = numbered_.front().id;
  numbered_.pop_front();
  timer_.restart();
  answered_at_ = chat_moved_at_ = replica_.now();
  if (id) answers_.give_verdict(*id, entry, outcome);
}

void RequestQueue::on_passed(uint64_t last_request) {
  for (; !numbered_.empty() && numbered_.front().number <= last_request; numbered_.pop_front()) {
    if (const std::optional<RequestId> id = numbered_.front().id)
      answers_.refuse(*id, "its answer is among events that are no longer kept", true);
  }
}

void RequestQueue::refuse_unnumbered(const Reason& why) {
  for (const Unnumbered& each : std::exchange(unnumbered_, {}))
    answers_.refuse(each.request.id, why);
}

void RequestQueue::refuse_for_want_of_room(size_t shown) {
  size_t ahead = std::ranges::count(numbered_, EntryKind::kChat, &Numbered::kind);
  unnumbered_.remove_if([&](const Unnumbered& each) {
    const RequestKind kind = each.request.kind;
    if (!lanternhall::has_text(kind) || (kind == RequestKind::kChat && ahead++ < shown))
      return false;
    answers_.refuse(each.request.id, no_room_for_chat());
    return true;
  });
}

void RequestQueue::refuse_after(uint64_t last_request, const Reason& why) {
  numbered_.remove_if([&](const Numbered& request) {
    if (request.id && request.number > last_request) answers_.refuse(*request.id, why);
    return request.number > last_request;
  });
}

void RequestQueue::give_up_for_next_meeting(Rejoin& rejoin) {
  const Reason why = explain(Verdict::kMeetingOver);
  // A number that no host has seen is free again. A join that is already on its way knows nothing
  // of this, and the ledger would otherwise wait for that number for ever.
  rejoin.last_request = last_number_ = last_offered_;
  for (const Numbered& request : std::exchange(numbered_, {})) {
    if (!request.id) {  // the leave
      enqueue(request, decode_trusted(request.body));
    } else {
      answers_.refuse(*request.id, why);
      rejoin.lines += request.kind == EntryKind::kChat;
    }
  }
  for (; !unnumbered_.empty(); unnumbered_.pop_front()) {
    answers_.refuse(unnumbered_.front().request.id, why);
    rejoin.lines += unnumbered_.front().request.kind == RequestKind::kChat;
  }
}

void RequestQueue::close(const Reason& why, bool saw_departure) {
  for (const Numbered& request : std::exchange(numbered_, {})) {
    if (request.id)
      answers_.refuse(*request.id, why, !saw_departure && request.number <= last_offered_);
  }
  wants_to_leave_ = false;
  refuse_unnumbered(why);
}

// ---- What waits

uint64_t RequestQueue::oldest() const {
  if (!numbered_.empty()) return numbered_.front().serial;
  return unnumbered_.empty() ? UINT64_MAX : unnumbered_.front().serial;
}

uint64_t RequestQueue::oldest_but_text() const {
  for (const Numbered& request : numbered_) {
    if (!control::has_text(request.kind)) return request.serial;
  }
  for (const Unnumbered& each : unnumbered_) {
    if (!lanternhall::has_text(each.request.kind)) return each.serial;
  }
  return UINT64_MAX;
}

uint64_t RequestQueue::newest_but_text() const {
  uint64_t newest = 0;
  for (const Numbered& request : numbered_) {
    if (request.id && !control::has_text(request.kind)) newest = request.serial;
  }
  for (const Unnumbered& each : unnumbered_) {
    if (!lanternhall::has_text(each.request.kind)) newest = each.serial;
  }
  return newest;
}

uint64_t RequestQueue::first_text_after(uint64_t serial) const {
  for (const Unnumbered& each : unnumbered_) {
    if (each.serial > serial && lanternhall::has_text(each.request.kind)) return each.serial;
  }
  return UINT64_MAX;
}

uint64_t RequestQueue::oldest_ballot() const {
  for (const Numbered& request : numbered_) {
    if (request.kind == EntryKind::kBallot) return request.serial;
  }
  for (const Unnumbered& each : unnumbered_) {
    if (each.request.kind == RequestKind::kVote) return each.serial;
  }
  return UINT64_MAX;
}

bool RequestQueue::has_text() const {
  return std::ranges::any_of(numbered_, control::has_text, &Numbered::kind) ||
         std::ranges::any_of(unnumbered_, [](const Unnumbered& each) {
           return lanternhall::has_text(each.request.kind);
         });
}

std::optional<std::pair<std::string_view, RequestToken>> RequestQueue::waiting_line(
    size_t ahead, uint64_t before) const {
  for (const Numbered& request : numbered_) {
    if (request.kind != EntryKind::kChat || ahead-- != 0) continue;
    const Entry line = decode_trusted(request.body);
    return {{line.text, line.token}};
  }
  for (const Unnumbered& each : unnumbered_) {
    if (each.serial >= before) break;
    if (each.request.kind == RequestKind::kChat && ahead-- == 0)
      return {{each.request.text, each.request.token}};
  }
  return std::nullopt;
}

Submit::Hand RequestQueue::raised_hand() const {
  Submit::Hand hand;
  for (const Numbered& request : numbered_) {
    if (request.kind != EntryKind::kHand) continue;
    if (!decode_trusted(request.body).raises_hand()) {
      hand = {};
    } else if (hand.number == 0) {
      hand = {request.number, replica_.now() - request.made_at};
    }
  }
  return hand;
}

// ---- Offering

void RequestQueue::on_deferral(Duration wait) {
  const Time now = replica_.now();
  // A deferral counts as progress only if the leader can still commit.
  chat_moved_at_ = std::max(chat_moved_at_, replica_.host.current_at());
  // The wait is shortened, because this peer's share grows as others fall silent, and after a short
  // rush they soon do.
  deferred_until_ = now + std::min(wait, (now - timer_.unanswered_since()) / 2);
  if (!leave_waits()) timer_.repeat_at(std::max(timer_.repeat_at(), deferred_until_));
}

// The leave goes only once all else is answered, since this run could learn no answer after it.
uint64_t RequestQueue::pack(uint64_t after, Writer& out) const {
  for (const Numbered& request : numbered_) {
    if (request.number <= after) continue;
    const bool leaves_too_soon = !request.id && &request != &numbered_.front();
    if (request.body.size() + kLengthBytes > out.room() || leaves_too_soon) break;
    out.blob(request.body);
    after = request.number;
  }
  return after;
}

ByteView RequestQueue::poll(std::span<uint8_t> buffer, Alarm& alarm) {
  if (numbered_.empty() || !timer_.has_receiver()) return {};
  // The snapshot that an empty log starts from could cover a request, and hide its answer.
  if (replica_.store.last() == 0 && numbered_.front().id) return {};
  // Until this run has applied its own join, an earlier run's request may still turn out to have
  // taken effect, and the meeting into which it came back in an outage to have ended.
  if ((answers_.has_retries() || replica_.attendance.has_reentered()) && !replica_.caught_up())
    return {};

  const Time now = replica_.now();
  Writer out(buffer);
  const uint64_t packed = pack(0, out);
  if (leave_waits()) offered_alone_ = 0;
  const bool is_pressed = std::exchange(order_follows_, false);
  const bool pipelines = is_pressed || (may_pipeline() && offered_alone_ == 0 && !leave_waits());
  const uint64_t newest = pipelines ? numbered_.back().number : packed;
  const bool is_fresh =
      is_pressed || timer_.has_new_leader() ||
      (offered_alone_ != 0 ? numbered_.front().number > offered_alone_ : newest > last_offered_);
  if (!is_fresh && now < timer_.repeat_at()) {
    alarm.no_later_than(timer_.repeat_at());
    return {};
  }

  // Lines beyond the first datagram that are already on their way are repeated only now and then.
  const bool repeats_all = is_pressed || now >= repeat_all_at_ || replica_.leader.is_self();
  if (repeats_all)
    repeat_all_at_ = now + kRepeatAllAfter + replica_.post.round_trip(replica_.leader.id());
  offered_through_ = repeats_all ? packed : std::max(packed, last_offered_);
  offer_ends_at_ = newest;
  last_offered_ = std::max(last_offered_, newest);
  // If others are being served and this peer is not, the leader would take one request at most.
  const bool is_passed_over = !is_fresh && timer_.is_passed_over() && !leave_waits();
  offered_alone_ = is_passed_over ? numbered_.front().number : 0;
  if (is_passed_over) {
    out = Writer(buffer);
    out.blob(numbered_.front().body);
  }
  timer_.on_offer(is_passed_over && replica_.post.uplink_is_thin() ? OfferTimer::kSlowestRepeat
                                                                   : Duration{});
  alarm.no_later_than(timer_.repeat_at());
  return out.written();
}

ByteView RequestQueue::rest_of_offer(std::span<uint8_t> buffer) {
  Writer out(buffer);
  if (offered_through_ < offer_ends_at_) offered_through_ = pack(offered_through_, out);
  last_offered_ = std::max(last_offered_, offered_through_);
  return out.written();
}

}  // namespace lanternhall::control
