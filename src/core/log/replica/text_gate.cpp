#include "core/log/replica/text_gate.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

bool knows_of_deletions(const Replica& replica, MemberId to, bool is_stranded) {
  // A leader has the whole log, and voters need theirs before there can be a host.
  if ((to == replica.leader.id() && replica.leader.is_heard()) ||
      (!replica.store.is_kept() && replica.has_seat(to))) {
    return true;
  }
  const Freshness& freshness = replica.freshness;
  const Device* device = replica.ledger().device(to);
  const Contact* contact = replica.transport.find(to);
  const bool is_inside = replica.attendance.has_attended() || replica.leader.is_self();
  if (!device || !is_inside || freshness.may_have_missed_deletion(to)) return false;
  // Whoever has applied a run's join has applied every deletion from before that run.
  if (!contact || contact->boot == device->boot) return true;
  return is_stranded && (device->presence == Presence::kPresent ||
                         replica.now() - freshness.complete_at() < kIdlePatience);
}

// While no keeper can say what has expired, a member is owed all that was said in its presence.
Position fresh_after(const Replica& replica, MemberId to) {
  const bool is_owed = replica.ledger().roster().find(to) && replica.host.age() > kHostIsGoneAfter;
  return is_owed ? replica.ledger().device(to)->incarnation : UINT64_MAX;
}

}  // namespace

TextGate::TextGate(const Replica& replica, MemberId to, bool is_stranded)
    : replica_(replica),
      is_open_(knows_of_deletions(replica, to, is_stranded)),
      fresh_after_(fresh_after(replica, to)) {}

// A line that seems to have expired is left to the keeper, so that no wrong clock can erase one.
bool TextGate::withholds(const Entry& entry, Position position) const {
  if (!has_text(entry.kind) || entry.is_blank) return false;
  constexpr uint64_t kDayMs = 24h / 1ms;
  const uint64_t days = replica_.ledger().chat_days();
  const auto now_ms = [this] { return static_cast<uint64_t>(replica_.wall_clock() / 1ms); };
  return !is_open_ ||
         (days > 0 && position <= fresh_after_ && now_ms() >= entry.time_ms + days * kDayMs);
}

bool TextGate::passes_all(Position after) const {
  if (is_open_ && replica_.ledger().chat_days() == 0) return true;
  const LogStore& store = replica_.store;
  for (Position at = std::max(after, store.base()) + 1; at <= replica_.commit(); ++at) {
    if (withholds(store.entry_at(at), at)) return false;
  }
  return true;
}

Position TextGate::sift(Position after, ByteView entries, Writer& out) const {
  const bool is_free = is_open_ && replica_.ledger().chat_days() == 0;
  for (Reader in(entries); in.remaining() > 0; ++after) {
    const Term term = in.varint();
    ByteView body = in.blob();
    if (after < replica_.ledger().deleted_through()) {
      body = body.first(body.size() - entry_for_keeper(term, body).text_bytes);
    } else if (!is_free && withholds(decode_trusted(body), after + 1)) {
      break;
    }
    out.varint(term);
    out.blob(body);
  }
  return after;
}

}  // namespace lanternhall::control
