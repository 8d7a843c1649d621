#include "core/log/backlog.h"

namespace lanternhall::control {
namespace {

constexpr Duration kSampleLength = 200ms;
constexpr double kMostUse = 0.85;
constexpr double kLeastShare = 0.2;
constexpr double kLeastUplinkKbps = 500;

constexpr size_t kLeastWindow = 10;  // since the queue may be of others' making
constexpr size_t kMostWindow = 64;
constexpr Duration kQueueDelay = 40ms;
constexpr Duration kBurst = 2ms;
constexpr size_t kDatagramOverheadBytes = 80;

}  // namespace

void SpareUplink::review() {
  const Duration length = replica_.now() - since_;
  if (length < kSampleLength) return;
  const uint64_t sent = replica_.context.counters.bytes_sent;
  const double sample = static_cast<double>(sent - std::min(sent, counted_)) / to_seconds(length);
  used_ = std::max(sample, (used_.value_or(0) + sample) / 2);
  since_ = replica_.now();
  counted_ = sent;
}

double SpareUplink::bytes_per_second() const {
  const double uplink =
      std::max<double>(replica_.transport.self().profile.uplink_kbps, kLeastUplinkKbps) * 1000 / 8;
  return std::max(uplink * kMostUse - used_.value_or(uplink), uplink * kLeastShare);
}

Backlog::Backlog(Position after) : sent_through_(after), window_(kLeastWindow) {}

void Backlog::on_reply(const AppendReply& reply, Time asked, Time now) {
  if (reply.stamp > Duration{}) {
    answered_through_ = std::max(answered_through_, asked);
    least_round_trip_ = std::min(least_round_trip_, now - asked);
    // The member's downlink may be the narrower, and only a queue shows that.
    const bool queueing = now - asked > least_round_trip_ + kQueueDelay;
    window_ = std::clamp(queueing ? window_ - 1 : window_ + 1, kLeastWindow, kMostWindow);
  }
  sent_through_ = std::max(sent_through_, reply.matched);
  std::erase_if(pieces_, [&](const Piece& piece) { return piece.through <= reply.matched; });
  for (Piece& piece : pieces_) {
    // One that would fit by now was not kept.
    piece.arrived = (piece.arrived || piece.after == reply.rejected) && piece.after > reply.matched;
  }
}

bool Backlog::has_room() const {
  const size_t in_flight = std::ranges::count_if(pieces_, [&](const Piece& piece) {
    return !piece.arrived && piece.sent >= answered_through_;
  });
  return pieces_.size() < kMostEarlyMessages && in_flight < window_;
}

std::optional<Backlog::Piece> Backlog::next(const Replica& replica, Position through,
                                            Duration timeout, double bytes_per_second,
                                            Alarm& alarm) {
  const Time now = replica.now();
  if (now < pace_.ready_at()) {
    alarm.no_later_than(pace_.ready_at());
    return std::nullopt;
  }
  auto piece = std::ranges::find_if(pieces_, [&](const Piece& sent) {
    if (sent.arrived || sent.through > through) return false;
    // One that nothing has overtaken may only be waiting in a queue.
    const Time lost_at = sent.sent + (sent.sent < answered_through_ ? timeout : 2 * timeout);
    if (lost_at > now) alarm.no_later_than(lost_at);
    return lost_at <= now;
  });
  if (piece == pieces_.end()) {
    if (sent_through_ >= through || !has_room()) return std::nullopt;
    const Position after = sent_through_;
    sent_through_ = replica.store.last_within(kEntriesBudget, after, through);
    piece = pieces_.insert(pieces_.end(), {after, sent_through_});
  }
  piece->sent = now;
  const auto bytes = static_cast<double>(kDatagramOverheadBytes +
                                         replica.store.bytes_between(piece->after, piece->through));
  pace_.take(now, scaled(1s, bytes / bytes_per_second), kBurst);
  return *piece;
}

}  // namespace lanternhall::control
