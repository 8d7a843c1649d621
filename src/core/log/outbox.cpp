#include "core/log/outbox.h"

#include <set>
#include <utility>

#include "core/log/delivery/drafting.h"

namespace lanternhall::control {
namespace {

constexpr Duration kElectedWithin = 1s;

bool is_prompt(const UnsavedOrders::Held& held) {
  return lane_of(held.entry().kind) == OrderLane::kPrompt;
}

}  // namespace

void Outbox::submit(const Request& request, uint64_t serial) {
  if (is_order(draft(request).kind)) {
    orders_.submit(request, serial);
    requests_.on_order();
  } else {
    requests_.submit(request, serial);
  }
}

Reason Outbox::objection_to(const Request& request) const {
  if (has_text(request.kind) && !has_room_for_chat()) return no_room_for_chat();
  // The deletion would spare the unsaved lines, though the moderator meant them too.
  if (request.kind == RequestKind::kDeleteChat &&
      (unsaved_lines_.any_of_members() || requests_.has_text()))
    return plainly("some lines are not yet saved, so delete the chat once they are");
  if ((is_order(draft(request).kind) ? orders_.size() : requests_.size()) >= kMostWaitingRequests)
    return plainly("too many requests are waiting for an answer");
  return {};
}

bool Outbox::has_room_for_chat() const {
  return role_.leader() ? !role_.leader()->replication().keeper().view().full
                        : follower_.takes_chat();
}

// Requests that are already signed or numbered may be on their way to the host, so they keep
// waiting.
void Outbox::refuse_queued(const Reason& why) {
  orders_.refuse_unsigned(why);
  requests_.refuse_unnumbered(why);
  answers_.give_up_on_keeper(why);
}

void Outbox::close(const Reason& why, bool saw_departure) {
  requests_.close(why, saw_departure);
  orders_.close(why, saw_departure);
  answers_.give_up_on_keeper(why);
  unsaved_lines_.close();
}

void Outbox::on_applied(const Entry& entry, const Outcome& outcome) {
  answers_.on_applied(entry, outcome);
  requests_.on_applied(entry, outcome);
  orders_.on_applied(entry, outcome);
}

bool Outbox::awaits_ballots(const Entry& order) {
  return traits_of(order.kind).precedence == Precedence::kAfterBallots &&
         !last_call_.is_over(role_.leader()->replication(), waiting_orders_.kicked());
}

bool Outbox::holds_up_goodbyes() const {
  return replica_.ledger().in_session() && std::ranges::any_of(unsaved_orders_.all(), is_prompt);
}

// A host that is itself being kicked may need the newcomer as its successor.
bool Outbox::holds_up_join_of(MemberId member) const {
  return holds_up_goodbyes() && !replica_.ledger().roster().find(member) &&
         !waiting_orders_.kicks(replica_.id()) &&
         std::ranges::any_of(unsaved_orders_.all(), [](const UnsavedOrders::Held& held) {
           return traits_of(held.entry().kind).lasts == Lasts::kForTheCall;
         });
}

// A member's requests wait while the host holds an unsaved order that must be stored first. That is
// an order from an earlier run of the member, which would lapse at this run's first request, or a
// kick of the member itself.
bool Outbox::must_wait(const RunId& run, const Submit& submit) {
  const std::optional<Entry> first = decode(Reader(submit.requests).blob());
  // Release 0.6.0 may offer a closing behind other orders.
  for (Reader in(submit.requests);
       first && is_order(first->kind) && in.ok() && in.remaining() > 0;) {
    if (const std::optional<Entry> order = decode(in.blob()); order && awaits_ballots(*order))
      return true;
  }
  if (unsaved_orders_.all().empty()) return false;
  if (first && first->kind == EntryKind::kLeave && holds_up_goodbyes()) return true;
  if (first && is_order(first->kind) && waiting_orders_.kicks(run.member)) return true;
  // If the member's own run comes first, that order may be waiting for these very requests.
  const auto& held = unsaved_orders_.all();
  const auto own = std::ranges::find_if(held, [&](const UnsavedOrders::Held& each) {
    return each.entry().author.member == run.member && is_prompt(each);
  });
  return own != held.end() && own->entry().author != run;
}

void Outbox::spread_unsaved(bool is_current, Alarm& alarm) {
  orders_.spread(alarm);
  unsaved_orders_.review();
  if (is_current) waiting_orders_.review();
  unsaved_orders_.hand_on(waiting_orders_.kicked(), alarm);
  // A line names the kicks that came before it, so that nobody hands it to a member who was kicked.
  if (is_current && replica_.store.is_kept())
    unsaved_lines_.poll(requests_, orders_.has_unspread_kick() ? 0 : orders_.hides_lines_from(),
                        alarm);
}

// Whether lines are waiting that an `end` or a limit on chat would cause to be refused. In an
// outage more may still come, and an unsaved kick delays lines.
bool Outbox::lines_wait_for(EntryKind order) const {
  if (is_in_outage(replica_) || !waiting_orders_.kicked().empty()) return true;
  return traits_of(order).precedence == Precedence::kAfterAllLines ? unsaved_lines_.any_of_members()
                                                                   : unsaved_lines_.any_of_guests();
}

// The serial from which this run's requests wait for a kick. A kick may itself be waiting for a
// hand or a ballot that came before it, and for the lines ahead of that.
uint64_t Outbox::waits_for_kicks_from() const {
  if (!replica_.store.is_kept() || waiting_orders_.kicked().empty()) return UINT64_MAX;
  const auto is_kick = [](const Entry& entry) { return entry.kind == EntryKind::kKick; };
  const UnsavedOrders::Held* kick = unsaved_orders_.first(EntryKind::kKick);
  if (!kick || replica_.any_uncommitted(is_kick)) return requests_.first_text_after(0);
  return requests_.first_text_after(std::min(kick->last_request, requests_.newest_but_text()));
}

// The serial of this run's ballot if a closing must wait for it, or else 0. It need not wait for
// one that was cast when the closing was already known, and which may be waiting for it in turn.
uint64_t Outbox::awaited_ballot(bool is_current) const {
  const std::optional<voting::Vote>& vote = replica_.ledger().vote();
  if (is_current && !(vote && vote->is_open)) return 0;
  const uint64_t ballot = requests_.oldest_ballot();
  if (ballot >= orders_.first_closing()) return 0;
  const UnsavedOrders::Held* closing = unsaved_orders_.first(EntryKind::kCloseVote);
  return !closing || ballot <= closing->last_request ? ballot : 0;
}

void Outbox::poll(bool is_current, Alarm& alarm) {
  // Further lines are refused, or they would use up the room that is kept for joins and orders.
  if (!has_room_for_chat()) requests_.refuse_for_want_of_room(unsaved_lines_.own_lines());
  spread_unsaved(is_current, alarm);
  const uint64_t ballot = awaited_ballot(is_current);
  const bool closing_waits = ballot != 0 && unsaved_orders_.first(EntryKind::kCloseVote);
  requests_.number_more(
      std::min(waits_for_kicks_from(), orders_.holds_back_from(closing_waits ? ballot + 1 : 0)),
      orders_.size() == 0 && !answers_.awaits_keeper());
  replica_.attendance.set_ballot_waits(ballot != 0);
  if (const auto room_at =
          right_of_way_.poll(std::min(requests_.unanswered_since(), orders_.unanswered_since()))) {
    requests_.timer().repeat_at(*room_at);
    orders_.timer().repeat_at(*room_at);
  }
  std::array<uint8_t, kEntriesBudget> buffer;
  for (ByteView requests = requests_.poll(buffer, alarm); !requests.empty();
       requests = requests_.rest_of_offer(buffer)) {
    const bool is_pressing = requests_.leave_waits() || orders_.size() > 0;
    offer({replica_.commit(), requests, is_pressing, requests_.raised_hand()}, requests_.timer());
  }
  const ByteView orders = orders_.poll(
      buffer, [this](EntryKind kind) { return lines_wait_for(kind); }, alarm);
  if (!orders.empty()) offer({replica_.commit(), orders, true}, orders_.timer());
}

// Only the author knows of its own waiting requests. It is awaited for an `end` as long as it is on
// the roster. Any other order holds up all behind it, so its author is awaited only while it
// answers, is not being kicked, and has not taken as long as would get a silent member dropped.
bool Outbox::is_left_to_author(const UnsavedOrders::Held& held) {
  const Entry order = held.entry();
  if (order.kind == EntryKind::kEnd) return replica_.ledger().present(order.author) != nullptr;
  if (!order.follows_requests || waiting_orders_.kicks(order.author.member)) return false;
  if (std::exchange(left_to_author_, held.serial) != held.serial) left_at_ = replica_.now();
  if (replica_.now() - left_at_ > kExpireAfter) return false;
  if (order.author == replica_.run()) return true;
  const Progress* author = role_.leader()->replication().find(order.author.member);
  return author && author->run == order.author &&
         author->silent_since >= replica_.now() - 2 * kPatience;
}

// The host stores the unsaved orders that it holds, a batch at a time and in the order in which it
// got them. Members pass them on in that order too, so none overtakes one that its author knew of.
void Outbox::store_carried_orders(Alarm& alarm) {
  const Ledger& ledger = replica_.ledger();
  if (unsaved_orders_.all().empty() || !replica_.host.is_self() || !ledger.in_session() ||
      is_in_outage(replica_)) {
    left_to_author_ = 0;
    return;
  }
  alarm.no_later_than(replica_.now() + OfferTimer::kFastestRepeat);
  if (replica_.any_uncommitted([](const Entry& entry) { return is_order(entry.kind); })) return;
  const bool holds_prompt_ones = std::ranges::any_of(unsaved_orders_.all(), is_prompt);
  std::set<RunId> ending;  // the runs whose `end` has to wait
  for (const UnsavedOrders::Held& held : unsaved_orders_.all()) {
    const Entry order = held.entry();
    if (lane_of(order.kind) == OrderLane::kAfterChat) {
      const bool waits = holds_prompt_ones || lines_wait_for(order.kind);
      if (order.kind == EntryKind::kEnd && (waits || is_left_to_author(held)))
        ending.insert(order.author);
      if (waits || ending.contains(order.author)) continue;
    }
    if (is_left_to_author(held) || awaits_ballots(order) || !role_.leader()->take_carried(order))
      return;
  }
}

void Outbox::offer(const Submit& submit, const OfferTimer& timer) {
  if (role_.leader()) {
    if (!must_wait(replica_.run(), submit))
      role_.leader()->on_submit(replica_.transport.self(), submit);
    return;
  }
  // The keeper knows nothing of grants, and elects whoever has the link.
  if (const Ledger& ledger = replica_.ledger(); ledger.demands_grants() &&
                                                replica_.leader.id() != kNobody &&
                                                !ledger.device(replica_.leader.id()))
    return;
  const MemberId parent = replica_.tree.parent();
  // A new root is most likely being elected host, so it gets the requests before it has said so.
  const MemberId root = replica_.tree.root();
  if (root != replica_.leader.id() && root != replica_.id() &&
      replica_.now() - replica_.tree.root_since() < kElectedWithin) {
    replica_.post.send(root, submit);
  }
  const bool detour = !replica_.leader.is_heard() || timer.wants_detour();
  if (detour && parent != kNobody && parent != replica_.leader.id()) {
    replica_.post.send_urgently(parent, replica_.errand(submit));
  } else {
    replica_.post.send_urgently(replica_.leader.id(), submit);
  }
}

}  // namespace lanternhall::control
