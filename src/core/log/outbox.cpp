#include "core/log/outbox.h"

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
         !last_call_.is_over(role_.leader()->replication());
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
  return std::ranges::any_of(unsaved_orders_.all(), [&](const UnsavedOrders::Held& held) {
    const Entry order = held.entry();
    return order.author.member == run.member && order.author != run &&
           lane_of(order.kind) == OrderLane::kPrompt;
  });
}

// Under a council of members nothing new is spread, but what is held from before must still end.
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
  const auto first =
      std::ranges::find_if(unsaved_orders_.all(), is_kick, &UnsavedOrders::Held::entry);
  if (first == unsaved_orders_.all().end() || replica_.any_uncommitted(is_kick)) return 0;
  return std::min(first->last_request, requests_.newest_but_text()) + 1;
}

void Outbox::poll(bool is_current, Alarm& alarm) {
  // Further lines are refused, or they would use up the room that is kept for joins and orders.
  if (!has_room_for_chat()) requests_.refuse_for_want_of_room(unsaved_lines_.own_lines());
  spread_unsaved(is_current, alarm);
  const uint64_t before = std::min(waits_for_kicks_from(), orders_.holds_back_from());
  requests_.number_more(before, orders_.size() == 0 && !answers_.awaits_keeper());
  const std::optional<voting::Vote>& vote = replica_.ledger().vote();
  const bool may_have_ballot = !is_current || (vote && vote->is_open);
  replica_.attendance.set_ballot_waits(may_have_ballot && requests_.has_ballot(before));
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
// the roster, and for any other order only while it answers.
bool Outbox::is_left_to_author(const Entry& order) const {
  if (order.kind == EntryKind::kEnd) return replica_.ledger().present(order.author) != nullptr;
  if (!order.follows_requests) return false;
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
      is_in_outage(replica_))
    return;
  alarm.no_later_than(replica_.now() + OfferTimer::kFastestRepeat);
  if (replica_.any_uncommitted([](const Entry& entry) { return is_order(entry.kind); })) return;
  const bool holds_prompt_ones = std::ranges::any_of(unsaved_orders_.all(), is_prompt);
  std::set<RunId> ending;  // the runs whose `end` has to wait
  for (const UnsavedOrders::Held& held : unsaved_orders_.all()) {
    const Entry order = held.entry();
    if (lane_of(order.kind) == OrderLane::kAfterChat) {
      const bool waits = holds_prompt_ones || lines_wait_for(order.kind);
      if (order.kind == EntryKind::kEnd && (waits || is_left_to_author(order)))
        ending.insert(order.author);
      if (waits || ending.contains(order.author)) continue;
    }
    if (is_left_to_author(order) || awaits_ballots(order) || !role_.leader()->take_carried(order))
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
