#include "core/log/delivery/order_queue.h"

#include <utility>

#include "core/crypto/cipher_suite.h"
#include "core/log/replica/access_list.h"
#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

// An order that is not in the log after this long is handed to the members directly. That is rare.
constexpr Duration kSpreadAfter = 500ms;

bool waits_for_lines(EntryKind kind) { return lane_of(kind) == OrderLane::kAfterChat; }

}  // namespace

void OrderQueue::submit(const Request& request, uint64_t serial) {
  const bool follows_others = size() > 0 || !unsaved_.all().empty();
  unsigned_.push_back({request, {serial, unsaved_.last_serial()}, Sighting(request, replica_)});
  // Who is banned depends on the orders ahead of it, so it is aimed once those are signed.
  if (request.kind == RequestKind::kUnban && request.meant == kNobody && follows_others)
    unsigned_.back().sighting.meant = {};
  sign_more();
}

void OrderQueue::sign_more() {
  while (!unsigned_.empty() && !enquiry_covers_ && signed_.size() < kMostSignedOrders &&
         !answers_.is_held() && replica_.attendance.is_current() && !closing_awaits_opening() &&
         sign(unsigned_.front())) {
    unsigned_.pop_front();
  }
}

// A closing names its vote by the position that it has seen.
bool OrderQueue::closing_awaits_opening() const {
  return !unsigned_.empty() && unsigned_.front().request.kind == RequestKind::kCloseVote &&
         std::ranges::count(signed_, EntryKind::kOpenVote, &Signed::kind) > 0;
}

Ledger OrderQueue::foresee_waiting_orders() const {
  Ledger later = replica_.ledger();
  const auto foresee = [&](const Entry& order) {
    if (order.kind != EntryKind::kEnd) later.foresee(order);
  };
  for (const UnsavedOrders::Held& held : unsaved_.all()) foresee(held.entry());
  for (const Signed& order : signed_) foresee(decode_trusted(order.body));
  return later;
}

bool OrderQueue::sign(Unsigned& given) {
  const Ledger& ledger = replica_.ledger();
  const PeerConfig& config = replica_.context.config;
  const Request& request = given.request;
  if (answers_.answer_if_retry(request.id)) return true;
  Entry order = draft(request);
  order.author = replica_.run();
  if (!given.sighting.write_into(order, ledger)) {
    answers_.refuse(request.id, plainly("the meeting went on before you had caught up with it, so "
                                        "give that order again if you still mean it"));
    return true;
  }
  if (order.kind == EntryKind::kReplaceInvite) {
    order.secret = config.suite->derive(config.entropy, "invite " + std::to_string(last_number_));
    if (!ledger.secret()) order.first_secret = config.call_secret;
  }
  const std::optional<Ledger> later =
      order.kind == EntryKind::kUnban ? std::optional(foresee_waiting_orders()) : std::nullopt;
  const std::optional<Verdict> verdict =
      ledger.is_too_late_for(order)
          ? Verdict::kMeetingOver
          : aim(order, request, given.sighting.meant, given.knowledge, later ? *later : ledger);
  // It may lift a kick that this peer has only learnt of since.
  if (later) given.place.last_held = unsaved_.last_serial();
  if (!verdict) {
    enquiry_covers_ = unsigned_.back().place.serial;
    enqueue(std::nullopt, given.place, order).is_enquiry = true;
  } else if (verdict == Verdict::kAccepted) {
    const std::vector<Entry> orders = orders_for_person(order, ledger);
    for (const Entry& each : orders)
      enqueue(&each == &orders.back() ? std::optional(request) : std::nullopt, given.place, each);
  } else {
    answers_.refuse(request.id, explain(*verdict));
  }
  return verdict.has_value();
}

OrderQueue::Signed& OrderQueue::enqueue(std::optional<Request> request, Place place, Entry order) {
  order.number = ++last_number_;
  order.follows_order = unsaved_.last_on_subject_of(order);
  order.last_known_order = unsaved_.last_in_lane_of(order);
  order.follows_requests = requests_.oldest_but_text() < place.serial;
  endorse_order(order, replica_.context.config);
  order.signature = replica_.transport.sign(signed_part(order));
  if (signed_.empty()) timer_.restart();
  return signed_.emplace_back(Signed{std::move(request), place, order.kind, encode(order)});
}

// A device that an order has switched off while it waited stays off. Other effects end by
// themselves. An order that was never spread has been obeyed if a host had it in its log.
void OrderQueue::refuse(const Signed& order, const Reason& why, bool may_have_applied) {
  if (order.is_enquiry) end_enquiry(Verdict::kMeetingOver);
  if (!order.request) return;
  const Meanwhile effect = traits_of(order.kind).meanwhile;
  const bool lifts = settings_of(order.kind) > 0 && decode_trusted(order.body).setting == 0;
  const bool switches_off = effect != Meanwhile::kWaits && effect != Meanwhile::kShuns && !lifts;
  const bool may_be_obeyed =
      order.is_spread || (effect == Meanwhile::kSilences && order.first_offered_in);
  if (switches_off && may_be_obeyed && !may_have_applied) {
    const std::string text =
        "it may have switched devices off while it waited, but was not stored: ";
    return answers_.refuse(order.request->id, {Cause::kMayHaveBeenObeyed, text + why.text}, true);
  }
  answers_.refuse(order.request->id, why, may_have_applied);
}

void OrderQueue::end_enquiry(Verdict verdict) {
  const std::optional<uint64_t> covered = std::exchange(enquiry_covers_, std::nullopt);
  for (Unsigned& given : unsigned_) {
    if (given.place.serial <= covered) given.knowledge = Knowledge::kOfHost;
  }
  // Any other verdict is about the enquiry's author or meeting, and so it holds for the order too.
  if (verdict == Verdict::kNoSuchMember || verdict == Verdict::kNotBanned ||
      verdict == Verdict::kNotWaiting || !covered)
    return;
  answers_.refuse(unsigned_.front().request.id, explain(verdict));
  unsigned_.pop_front();
}

// While there is no host, no enquiry can be answered. But the neighbours know all that has been
// applied, so orders are signed with what they know.
void OrderQueue::on_level_with_neighbour() {
  if (!enquiry_covers_ || !is_in_outage(replica_)) return;
  enquiry_covers_.reset();
  signed_.remove_if([](const Signed& order) { return order.is_enquiry; });
  for (Unsigned& given : unsigned_)
    given.knowledge = std::max(given.knowledge, Knowledge::kOfNeighbour);
  sign_more();
}

void OrderQueue::on_applied(const Entry& entry, const Outcome& outcome) {
  timer_.on_log_moved();
  const bool is_own = is_order(entry.kind) && entry.author == replica_.run() &&
                      outcome.verdict != Verdict::kOutOfTurn;
  const auto own = std::ranges::find_if(signed_, [&](const Signed& each) {
    if (!is_own) return false;
    const Entry order = decode_trusted(each.body);
    return order.number == entry.number && order.signature == entry.signature;
  });
  if (own != signed_.end()) {
    Signed order = std::move(*own);
    signed_.erase(own);
    timer_.restart();
    // If this is the only log that has had the order, everyone who saw it there foresaw its
    // verdict.
    if (order.first_offered_in == replica_.store.term()) order.first_offered_in.reset();
    take_verdict(order, entry, outcome);
  }
  for (Unsigned& given : unsigned_) given.sighting.on_applied(entry, outcome, replica_);
  if (has_text(entry.kind)) return;
  give_up_those_not_awaited(false);
  sign_more();
}

void OrderQueue::take_verdict(const Signed& order, const Entry& entry, const Outcome& outcome) {
  if (order.is_enquiry) end_enquiry(outcome.verdict);
  if (!order.request) return;
  if (outcome.verdict == Verdict::kAccepted || outcome.verdict == Verdict::kNamePassedOn) {
    // If the name has passed on, the run that a mute was meant for is gone, and nobody who is in
    // the call can have obeyed it.
    answers_.give_verdict(order.request->id, entry, outcome);
  } else if (outcome.verdict == Verdict::kNoSuchMember &&
             replica_.ledger().lobby().expected(entry.name)) {
    refuse(order, plainly("that visitor has not joined, and can only be admitted or turned away"));
  } else {
    refuse(order, explain(outcome.verdict));
  }
}

void OrderQueue::follow_snapshot() {
  give_up_those_not_awaited(true);
  sign_more();
}

// A service's mute or limit may itself have made the host end a meeting whose people had gone. See
// RollCall.
bool OrderQueue::is_for_next_meeting(const Entry& order) const {
  const Ledger& ledger = replica_.ledger();
  return replica_.is_service() && traits_of(order.kind).lasts == Lasts::kAsLimitsDo &&
         order.seen < ledger.meeting_ended() && ledger.sitting() != Sitting::kEnded &&
         !replica_.isolation.was_away() && !replica_.attendance.is_leaving();
}

void OrderQueue::give_up_those_not_awaited(bool has_skipped) {
  std::list<Unsigned> again;
  const Ledger& ledger = replica_.ledger();
  signed_.remove_if([&](const Signed& order) {
    const Entry entry = decode_trusted(order.body);
    if (ledger.awaits(entry)) return false;
    if (order.is_enquiry && !ledger.is_too_late_for(entry)) {
      end_enquiry(Verdict::kNoSuchMember);
    } else if (has_skipped && (order.first_offered_in || order.is_spread)) {
      refuse(order, "its answer is among events that are no longer kept", true);
    } else if (order.request && is_for_next_meeting(entry)) {
      again.push_back({*order.request, order.place, Sighting(*order.request, replica_)});
      again.back().sighting.meant = entry.targets;
    } else if (ledger.is_too_late_for(entry)) {
      const Device* own = ledger.device(replica_.id());
      const bool was_demoted = own && own->demoted_ms != 0 && !own->member.moderator;
      refuse(order, explain(was_demoted ? Verdict::kNotModerator : Verdict::kMeetingOver));
    } else if (ledger.is_superseded(entry)) {
      refuse(order, explain(Verdict::kOverruled));
    } else {
      refuse(order, plainly("a later order was stored first, so give this one again"));
    }
    return true;
  });
  // The first unsigned order must stay first while an enquiry is out for it.
  unsigned_.splice(std::next(unsigned_.begin(), enquiry_covers_ ? 1 : 0), again);
  use_up_superseded();
}

// A host that does not know that an order is superseded could still store it. So it is refused only
// once a later order in its lane has been judged, which is one that falls on nobody if need be.
void OrderQueue::use_up_superseded() {
  const auto last = std::find_if(signed_.rbegin(), signed_.rend(), [](const Signed& order) {
    return lane_of(order.kind) == OrderLane::kPrompt;
  });
  const Ledger& ledger = replica_.ledger();
  if (last == signed_.rend() || !ledger.is_superseded(decode_trusted(last->body))) return;
  enqueue(std::nullopt, last->place,
          {.kind = EntryKind::kUnmute, .author = replica_.run(), .seen = ledger.applied()});
}

void OrderQueue::refuse_unsigned(const Reason& why) {
  enquiry_covers_.reset();
  signed_.remove_if([](const Signed& order) { return order.is_enquiry; });
  for (const Unsigned& given : std::exchange(unsigned_, {})) answers_.refuse(given.request.id, why);
}

void OrderQueue::close(const Reason& why, bool saw_departure) {
  const bool may_be_carried = replica_.ledger().moderator(replica_.id()) != nullptr;
  for (const Signed& order : std::exchange(signed_, {})) {
    if (order.request)
      refuse(order, why,
             (order.first_offered_in && !saw_departure) || (order.is_spread && may_be_carried));
  }
  refuse_unsigned(why);
}

uint64_t OrderQueue::oldest(const auto& is_of_kind) const {
  for (const Signed& order : signed_) {
    // A superseded order is answered only after a later one, which may be waiting for requests.
    if (is_of_kind(order.kind) && !replica_.ledger().is_superseded(decode_trusted(order.body)))
      return order.place.serial;
  }
  for (const Unsigned& given : unsigned_) {
    if (is_of_kind(draft(given.request).kind)) return given.place.serial;
  }
  return UINT64_MAX;
}

// An `end` or a limit on chat may have to wait until a later kick is stored. So an order that
// passes it takes along the requests that it may not pass.
uint64_t OrderQueue::holds_back_from(uint64_t awaited) const {
  const uint64_t first = oldest([](EntryKind /*kind*/) { return true; });
  if (std::ranges::none_of(signed_, &Signed::is_spread)) return first;
  const uint64_t passing = oldest([](EntryKind kind) { return !waits_for_lines(kind); });
  if (passing != UINT64_MAX && requests_.oldest_but_text() < passing) return passing;
  return std::clamp(awaited, first, passing);
}

uint64_t OrderQueue::first_closing() const {
  return oldest([](EntryKind kind) { return kind == EntryKind::kCloseVote; });
}

uint64_t OrderQueue::hides_lines_from() const {
  const Member* self = replica_.ledger().roster().find(replica_.id());
  return oldest([chairs = self && self->chairs()](EntryKind kind) {
    return chairs ? traits_of(kind).precedence == Precedence::kAfterAllLines
                  : waits_for_lines(kind);
  });
}

bool OrderQueue::has_unspread_kick() const {
  const auto is_kick = [](const Unsigned& each) { return each.request.kind == RequestKind::kKick; };
  return std::ranges::any_of(unsigned_, is_kick) ||
         (replica_.ledger().moderator(replica_.id()) &&
          std::ranges::any_of(signed_, [](const Signed& order) {
            return order.kind == EntryKind::kKick && !order.is_spread;
          }));
}

// No order can be signed behind a closing that waits for its opening. Nobody can have voted yet, so
// it is the closing that gives way.
void OrderQueue::make_way_for_mutes() {
  const auto is_obeyed_at_once = [](const Unsigned& given) {
    return traits_of(draft(given.request).kind).meanwhile != Meanwhile::kWaits;
  };
  while (closing_awaits_opening() && std::ranges::any_of(unsigned_, is_obeyed_at_once)) {
    answers_.refuse(unsigned_.front().request.id,
                    plainly("that vote has not opened yet, so close it once it has"));
    unsigned_.pop_front();
    sign_more();
  }
}

// A council of members has no outages to bridge. But there too, a mute must not go unobeyed while
// a working host waits for requests or ballots.
bool OrderQueue::may_spread() const {
  if (signed_.empty() || !replica_.ledger().moderator(replica_.id())) return false;
  if (replica_.store.is_kept()) return true;
  const uint64_t unpassable = std::min(requests_.oldest_but_text(), first_closing());
  return replica_.host.age() < kHostIsGoneAfter &&
         std::ranges::any_of(signed_, [&](const Signed& order) {
           return order.place.serial > unpassable &&
                  traits_of(order.kind).meanwhile != Meanwhile::kWaits;
         });
}

// Once the members hold one unsaved order, later ones are spread at once, since they may undo it.
void OrderQueue::spread(Alarm& alarm) {
  if (!may_spread()) return;
  const Time due = timer_.unanswered_since() + kSpreadAfter;
  if (replica_.now() < due && !is_in_outage(replica_) &&
      std::ranges::none_of(signed_, &Signed::is_spread)) {
    return alarm.no_later_than(due);
  }
  make_way_for_mutes();
  for (Signed& order : signed_) {
    if (order.is_enquiry || lane_of(order.kind) == OrderLane::kSecret ||
        std::exchange(order.is_spread, true))
      continue;
    Entry carried = decode_trusted(order.body);
    carried.is_carried = true;
    order.body = encode(carried);
    unsaved_.add(order.body);
  }
}

// Each offer begins with the oldest order, so the leader never gets one ahead of its turn.
ByteView OrderQueue::poll(std::span<uint8_t> buffer,
                          const std::function<bool(EntryKind)>& lines_wait_for, Alarm& alarm) {
  Writer out(buffer);
  bool is_fresh = timer_.has_new_leader();
  const uint64_t unpassable = signed_.empty() ? UINT64_MAX : requests_.oldest_but_text();
  bool is_slow_lane_stuck = false;
  for (Signed& order : signed_) {
    const Entry entry = decode_trusted(order.body);
    if (replica_.ledger().is_superseded(entry)) continue;
    // This order must be stored after the unsaved ones that its author knew of, or they could undo
    // it. The host stores those.
    const bool has_turn = !unsaved_.holds_one_ahead_of(entry, order.place.last_held);
    if (waits_for_lines(order.kind)) {
      // The host stores unsaved limits on chat by itself, in the order in which they were given.
      const bool is_left_to_host =
          order.kind == EntryKind::kWhoMayChat && unsaved_.holds(entry) && !entry.follows_requests;
      is_slow_lane_stuck = is_slow_lane_stuck || !has_turn || is_left_to_host ||
                           requests_.oldest() < order.place.serial || lines_wait_for(order.kind);
      if (is_slow_lane_stuck) continue;
    } else if (!has_turn || (unpassable < order.place.serial && !order.is_enquiry)) {
      break;
    }
    // The host may hold up an offer with a closing, which must not delay the orders before it.
    if (traits_of(order.kind).precedence == Precedence::kAfterBallots && out.size() > 0) break;
    if (!timer_.has_receiver() || order.body.size() + kLengthBytes > out.room()) break;
    out.blob(order.body);
    is_fresh |= !order.first_offered_in;
    order.first_offered_in = order.first_offered_in.value_or(replica_.store.term());
  }
  has_offer_ = out.size() > 0;
  if (!has_offer_) return {};
  const bool is_due = is_fresh || replica_.now() >= timer_.repeat_at();
  if (is_due) timer_.on_offer();
  alarm.no_later_than(timer_.repeat_at());
  return is_due ? out.written() : ByteView{};
}

}  // namespace lanternhall::control
