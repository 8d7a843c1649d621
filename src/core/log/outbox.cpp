#include "core/log/outbox.h"

#include "core/log/delivery/drafting.h"

namespace lanternhall::control {
namespace {

constexpr Duration kElectedWithin = 1s;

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

// A member's requests wait while the host holds an unsaved order that must be stored first. That is
// an order from an earlier run of the member, which would lapse at this run's first request, or a
// kick of the member itself.
bool Outbox::must_wait(const RunId& run, const Submit& submit) const {
  if (unsaved_orders_.all().empty()) return false;
  const std::optional<Entry> first = decode(Reader(submit.requests).blob());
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
    unsaved_lines_.poll(requests_, !orders_.has_unspread_kick(), alarm);
}

// Whether lines are waiting that an `end` or a limit on chat would cause to be refused. In an
// outage more may still come, and an unsaved kick delays lines.
bool Outbox::lines_wait() const {
  return is_in_outage(replica_) || unsaved_lines_.any_of_members() ||
         !waiting_orders_.kicked().empty();
}

void Outbox::poll(bool is_current, Alarm& alarm) {
  // Further lines are refused, or they would use up the room that is kept for joins and orders.
  if (!has_room_for_chat()) requests_.refuse_for_want_of_room(unsaved_lines_.own_lines());
  spread_unsaved(is_current, alarm);
  const bool kick_waits = replica_.store.is_kept() && !waiting_orders_.kicked().empty();
  const bool waits_for_lines = orders_.size() > 0 && lines_wait();
  requests_.number_more(kick_waits ? 0 : orders_.oldest(!waits_for_lines),
                        orders_.size() == 0 && !answers_.awaits_keeper());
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
  const ByteView orders = orders_.poll(buffer, waits_for_lines ? 0 : requests_.oldest(), alarm);
  if (!orders.empty()) offer({replica_.commit(), orders, true}, orders_.timer());
}

// The host stores the unsaved orders that it holds, a batch at a time and in the order in which it
// got them. Members pass them on in that order too, so none overtakes one that its author knew of.
// An `end` is left to its author while the author is present, since only it knows of its own
// unsaved lines.
void Outbox::store_carried_orders(Alarm& alarm) {
  const Ledger& ledger = replica_.ledger();
  if (unsaved_orders_.all().empty() || !replica_.host.is_self() || !ledger.in_session() ||
      is_in_outage(replica_))
    return;
  alarm.no_later_than(replica_.now() + OfferTimer::kFastestRepeat);
  if (replica_.any_uncommitted([](const Entry& entry) { return is_order(entry.kind); })) return;
  const bool may_close =
      !lines_wait() && std::ranges::none_of(unsaved_orders_.all(), [](auto& each) {
        return lane_of(each.entry().kind) == OrderLane::kPrompt;
      });
  for (const UnsavedOrders::Held& held : unsaved_orders_.all()) {
    const Entry order = held.entry();
    if (lane_of(order.kind) == OrderLane::kAfterChat && !may_close) continue;
    const bool is_left_to_author = order.kind == EntryKind::kEnd && ledger.present(order.author);
    if (is_left_to_author || !role_.leader()->take_carried(order)) return;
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
