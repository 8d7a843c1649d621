#include "core/log/outbox.h"

#include "core/crypto/cipher_suite.h"

namespace lanternhall::control {
namespace {

constexpr Duration kFastestRepeat = 40ms;
constexpr Duration kSlowestRepeat = 500ms;
constexpr Duration kDetourAfter = 1s;
constexpr Duration kUnheardFor = 3s;
constexpr size_t kLengthBytes = 2;

std::optional<EntryKind> entry_kind(RequestKind kind) {
  switch (kind) {
    case RequestKind::kChat:
      return EntryKind::kChat;
    case RequestKind::kMute:
      return EntryKind::kMute;
    case RequestKind::kUnmute:
      return EntryKind::kUnmute;
    case RequestKind::kKick:
      return EntryKind::kKick;
    case RequestKind::kPromote:
      return EntryKind::kPromote;
    case RequestKind::kReplaceInvite:
      return EntryKind::kReplaceInvite;
    default:
      return std::nullopt;
  }
}

}  // namespace

void Outbox::refuse(RequestId id, std::string_view why) {
  replica_.context.driver.notify(Refused{id, std::string(why)});
}

void Outbox::submit(const Request& request) {
  const std::optional<EntryKind> kind = entry_kind(request.kind);
  if (!kind) return refuse(request.id, "not a request for the log");
  if (waiting_.size() >= kMostWaitingRequests) {
    return refuse(request.id, "too many requests are waiting for an answer");
  }
  Entry entry{.kind = *kind};
  if (*kind == EntryKind::kChat) {
    if (request.text.size() > kMaxChatBytes) {
      return refuse(request.id,
                    "the chat message is longer than " + std::to_string(kMaxChatBytes) + " bytes");
    }
    entry.text = request.text;
  } else if (*kind == EntryKind::kReplaceInvite) {
    entry.secret = fresh_secret();
  } else if (const Member* target = replica_.ledger.roster().find_by_sight(request.target)) {
    entry.name = target->name;
  } else if (request.target.size() <= kMaxNameBytes) {
    entry.name = request.target;
  } else {
    return refuse(request.id, explain(Verdict::kNoSuchMember));
  }
  enqueue(request.id, entry);
}

void Outbox::submit_leave() { enqueue(std::nullopt, {.kind = EntryKind::kLeave}); }

void Outbox::enqueue(std::optional<RequestId> id, Entry entry) {
  entry.author = replica_.seat();
  entry.number = ++last_number_;
  if (is_order(entry.kind)) entry.signature = replica_.transport.sign(signed_part(entry));
  if (waiting_.empty()) unanswered_since_ = replica_.now();
  waiting_.push_back({id, entry.number, encode(entry)});
}

Secret Outbox::fresh_secret() const {
  const PeerConfig& config = replica_.context.config;
  return config.suite->derive(config.entropy, "invite " + std::to_string(last_number_));
}

void Outbox::on_applied(const Entry& entry, const Outcome& outcome) {
  log_moved_at_ = replica_.now();
  if (waiting_.empty() || !is_request(entry.kind) || entry.author != replica_.seat() ||
      entry.number != waiting_.front().number || outcome.verdict == Verdict::kOutOfTurn) {
    return;
  }
  const std::optional<RequestId> id = waiting_.front().id;
  waiting_.pop_front();
  unanswered_since_ = replica_.now();
  if (!id) return;
  if (outcome.verdict != Verdict::kAccepted) return refuse(*id, explain(outcome.verdict));
  Acked acked{.request = *id};
  if (outcome.event) acked.index = outcome.event->index;
  replica_.second_copy.notify(replica_.ledger.applied(), acked);
}

void Outbox::close(std::string_view why, bool saw_departure) {
  for (const Waiting& request : waiting_) {
    if (request.id && (saw_departure || request.number > last_offered_)) refuse(*request.id, why);
  }
  waiting_.clear();
}

bool Outbox::wants_another_way() const {
  const Time now = replica_.now();
  // While the log moves on, a request most likely only waits for its share.
  const bool stuck = now - std::max(unanswered_since_, log_moved_at_) >= kDetourAfter;
  return (stuck || now - replica_.unheard_at < kUnheardFor) && offers_ % 2 == 1;
}

ByteView Outbox::poll(std::span<uint8_t> buffer, Alarm& alarm) {
  if (waiting_.empty() || replica_.incarnation == 0) return {};
  if (replica_.leader == kNobody && replica_.parent() == kNobody) return {};
  const Time now = replica_.now();
  Writer out(buffer);
  uint64_t newest = 0;
  for (const Waiting& request : waiting_) {
    if (request.body.size() + kLengthBytes > out.room() || (!request.id && newest != 0)) break;
    out.blob(request.body);
    newest = request.number;
  }
  const bool fresh = offered_to_ != std::pair(replica_.store.term(), replica_.leader) ||
                     (held_back_ ? waiting_.front().number > held_back_ : newest > last_offered_);
  const bool due = fresh || now >= repeat_at_;
  if (due) {
    last_offered_ = std::max(last_offered_, newest);
    offered_to_ = {replica_.store.term(), replica_.leader};
    ++offers_;
    // Others are being served and this peer is not, so the leader would take one request at most.
    held_back_ = !fresh && log_moved_at_ > unanswered_since_ ? waiting_.front().number : 0;
    if (held_back_) {
      out = Writer(buffer);
      out.blob(waiting_.front().body);
    }
    const Duration trip = replica_.leader == replica_.id() ? Duration{}
                          : held_back_ && replica_.uplink_is_thin()
                              ? kSlowestRepeat
                              : replica_.round_trip(replica_.leader) / 2;
    repeat_at_ = now + std::clamp(std::max(trip, (now - unanswered_since_) / 8), kFastestRepeat,
                                  kSlowestRepeat);
  }
  alarm.no_later_than(repeat_at_);
  return due ? out.written() : ByteView{};
}

}  // namespace lanternhall::control
