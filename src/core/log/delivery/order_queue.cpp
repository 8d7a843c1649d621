#include "core/log/delivery/order_queue.h"

#include <utility>

#include "core/crypto/cipher_suite.h"
#include "core/log/replica/access_list.h"
#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

// An order that is not in the log after this long is handed to the members directly. That is rare.
constexpr Duration kSpreadAfter = 500ms;

}  // namespace

void OrderQueue::submit(const Request& request, uint64_t serial) {
  const Ledger& ledger = replica_.ledger();
  Unsigned& given = unsigned_.emplace_back(Unsigned{request, serial});
  if (replica_.attendance.is_current()) {
    given.seen = ledger.applied();
    given.seen_index = ledger.last_index();
  }
  if (request.meant != kNobody) {
    given.meant.push_back(request.meant);
  } else if (has_target(draft(request).kind) && request.account.empty() &&
             replica_.attendance.is_current()) {
    given.meant = targets_of(request, ledger);
  }
  sign_more();
}

void OrderQueue::sign_more() {
  while (!unsigned_.empty() && !enquiry_covers_ && signed_.size() < kMostSignedOrders &&
         !answers_.is_held() && replica_.attendance.is_current() && sign(unsigned_.front())) {
    unsigned_.pop_front();
  }
}

bool OrderQueue::sign(Unsigned& given) {
  const Ledger& ledger = replica_.ledger();
  const PeerConfig& config = replica_.context.config;
  const Request& request = given.request;
  if (answers_.answer_if_retry(request.id)) return true;
  if (given.seen == 0) {
    given.seen = ledger.applied();
    given.seen_index = ledger.last_index();
  }
  Entry order = draft(request);
  order.author = replica_.run();
  order.seen = given.seen;
  if (order.kind == EntryKind::kDeleteChat) order.seen_index = given.seen_index;
  if (order.kind == EntryKind::kReplaceInvite) {
    order.secret = config.suite->derive(config.entropy, "invite " + std::to_string(last_number_));
    if (!ledger.secret()) order.first_secret = config.call_secret;
  }
  // A neighbour has told this peer of the kick that it lifts, so no enquiry is needed.
  if (const Member* member = ledger.roster().find_by_sight(request.target);
      order.kind == EntryKind::kUnban && member && unsaved_.holds_kick_of(member->id))
    given.knowledge = Knowledge::kOfNeighbour;
  const std::optional<Verdict> verdict =
      ledger.is_too_late_for(order) ? Verdict::kMeetingOver
                                    : aim(order, request, given.meant, given.knowledge, ledger);
  if (!verdict) {
    enquiry_covers_ = unsigned_.back().serial;
    enqueue(std::nullopt, given.serial, order);
  } else if (verdict == Verdict::kAccepted) {
    enqueue(request.id, given.serial, order);
  } else {
    answers_.refuse(request.id, explain(*verdict));
  }
  return verdict.has_value();
}

void OrderQueue::enqueue(std::optional<RequestId> id, uint64_t serial, Entry order) {
  order.number = ++last_number_;
  order.follows_order = unsaved_.last_on_subject_of(order);
  endorse_order(order, replica_.context.config);
  order.signature = replica_.transport.sign(signed_part(order));
  if (signed_.empty()) timer_.restart();
  signed_.push_back({id, serial, order.kind, encode(order)});
}

// A device that a mute has switched off while it waited stays off. Other orders end by themselves.
void OrderQueue::refuse(const Signed& order, const Reason& why, bool may_have_applied) {
  if (!order.id) return end_enquiry(Verdict::kMeetingOver);
  const Meanwhile effect = traits_of(order.kind).meanwhile;
  const bool switches_off = effect == Meanwhile::kSilences || effect == Meanwhile::kSwitchesOff;
  if (switches_off && order.is_spread && !may_have_applied) {
    const std::string text =
        "it may have switched devices off while it waited, but was not stored: ";
    return answers_.refuse(*order.id, {Cause::kMayHaveBeenObeyed, text + why.text}, true);
  }
  answers_.refuse(*order.id, why, may_have_applied);
}

void OrderQueue::end_enquiry(Verdict verdict) {
  const std::optional<uint64_t> covered = std::exchange(enquiry_covers_, std::nullopt);
  for (Unsigned& given : unsigned_) {
    if (given.serial <= covered) given.knowledge = Knowledge::kOfHost;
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
  signed_.remove_if([](const Signed& order) { return !order.id; });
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
    const Signed order = std::move(*own);
    signed_.erase(own);
    timer_.restart();
    if (!order.id) {
      end_enquiry(outcome.verdict);
    } else if (outcome.verdict == Verdict::kAccepted || outcome.verdict == Verdict::kNamePassedOn) {
      // If the name has passed on, the run that a mute was meant for is gone, and nobody who is in
      // the call can have obeyed it.
      answers_.give_verdict(*order.id, entry, outcome);
    } else if (outcome.verdict == Verdict::kNoSuchMember &&
               replica_.ledger().lobby().expected(entry.name)) {
      refuse(order,
             plainly("that visitor has not joined, and can only be admitted or turned away"));
    } else {
      refuse(order, explain(outcome.verdict));
    }
  }
  if (has_text(entry.kind)) return;
  give_up_those_not_awaited(false);
  sign_more();
}

void OrderQueue::follow_snapshot() {
  give_up_those_not_awaited(true);
  sign_more();
}

void OrderQueue::give_up_those_not_awaited(bool has_skipped) {
  const Ledger& ledger = replica_.ledger();
  signed_.remove_if([&](const Signed& order) {
    const Entry entry = decode_trusted(order.body);
    if (ledger.awaits(entry)) return false;
    if (!order.id && !ledger.is_too_late_for(entry)) {
      end_enquiry(Verdict::kNoSuchMember);
    } else if (has_skipped && (order.is_offered || order.is_spread)) {
      refuse(order, "its answer is among events that are no longer kept", true);
    } else if (ledger.is_too_late_for(entry)) {
      const Device* own = ledger.device(replica_.id());
      const bool was_demoted = own && own->demoted_ms != 0 && !own->member.moderator;
      refuse(order, explain(was_demoted ? Verdict::kNotModerator : Verdict::kMeetingOver));
    } else {
      refuse(order, plainly("a later order was stored first, so give this one again"));
    }
    return true;
  });
}

void OrderQueue::refuse_unsigned(const Reason& why) {
  enquiry_covers_.reset();
  signed_.remove_if([](const Signed& order) { return !order.id; });
  for (const Unsigned& given : std::exchange(unsigned_, {})) answers_.refuse(given.request.id, why);
}

void OrderQueue::close(const Reason& why, bool saw_departure) {
  const bool may_be_carried = replica_.ledger().moderator(replica_.id()) != nullptr;
  for (const Signed& order : std::exchange(signed_, {})) {
    if (order.id)
      refuse(order, why,
             (order.is_offered && !saw_departure) || (order.is_spread && may_be_carried));
  }
  refuse_unsigned(why);
}

uint64_t OrderQueue::oldest(bool counts_those_after_chat) const {
  const auto counts = [&](EntryKind kind) {
    return counts_those_after_chat || lane_of(kind) != OrderLane::kAfterChat;
  };
  for (const Signed& order : signed_) {
    if (counts(order.kind)) return order.serial;
  }
  for (const Unsigned& given : unsigned_) {
    if (counts(draft(given.request).kind)) return given.serial;
  }
  return UINT64_MAX;
}

bool OrderQueue::has_unspread_kick() const {
  const auto is_kick = [](const Unsigned& each) { return each.request.kind == RequestKind::kKick; };
  return std::ranges::any_of(unsigned_, is_kick) ||
         (replica_.ledger().moderator(replica_.id()) &&
          std::ranges::any_of(signed_, [](const Signed& order) {
            return order.kind == EntryKind::kKick && !order.is_spread;
          }));
}

// Once the members hold one unsaved order, later ones are spread at once, since they may undo it.
void OrderQueue::spread(Alarm& alarm) {
  if (signed_.empty() || !replica_.store.is_kept() || !replica_.ledger().moderator(replica_.id()))
    return;
  const Time due = timer_.unanswered_since() + kSpreadAfter;
  if (replica_.now() < due && !is_in_outage(replica_) &&
      std::ranges::none_of(signed_, &Signed::is_spread)) {
    return alarm.no_later_than(due);
  }
  for (Signed& order : signed_) {
    if (!order.id || lane_of(order.kind) == OrderLane::kSecret ||
        std::exchange(order.is_spread, true))
      continue;
    Entry carried = decode_trusted(order.body);
    carried.is_carried = true;
    order.body = encode(carried);
    unsaved_.add_own(order.body);
  }
}

// Each offer begins with the oldest order, so the leader never gets one ahead of its turn.
ByteView OrderQueue::poll(std::span<uint8_t> buffer, uint64_t chat_saved_before, Alarm& alarm) {
  Writer out(buffer);
  bool is_fresh = timer_.has_new_leader();
  for (Signed& order : signed_) {
    if (lane_of(order.kind) == OrderLane::kAfterChat && order.serial >= chat_saved_before) continue;
    // The host stores unsaved limits on chat by itself, in the order in which they were given.
    if (order.kind == EntryKind::kWhoMayChat && unsaved_.holds(decode_trusted(order.body))) {
      chat_saved_before = 0;
      continue;
    }
    // This order must be stored after the unsaved ones that its author knew of, or they could undo
    // it. The host stores both.
    if (!unsaved_.all().empty() && unsaved_.holds_one_ahead_of(decode_trusted(order.body))) {
      if (lane_of(order.kind) != OrderLane::kAfterChat) break;
      chat_saved_before = 0;
      continue;
    }
    if (!timer_.has_receiver() || order.body.size() + kLengthBytes > out.room()) break;
    out.blob(order.body);
    is_fresh |= !std::exchange(order.is_offered, true);
  }
  has_offer_ = out.size() > 0;
  if (!has_offer_) return {};
  const bool is_due = is_fresh || replica_.now() >= timer_.repeat_at();
  if (is_due) timer_.on_offer();
  alarm.no_later_than(timer_.repeat_at());
  return is_due ? out.written() : ByteView{};
}

}  // namespace lanternhall::control
