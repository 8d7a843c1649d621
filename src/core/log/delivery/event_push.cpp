#include "core/log/delivery/event_push.h"

#include <utility>

#include "core/log/replica/text_gate.h"

namespace lanternhall::control {
namespace {

// On a path without media the measured loss is seconds out of date, so the number of repeats is
// fixed. At 20% loss, one order in 400,000 then misses a member, and one other event in 3,000.
constexpr int kRepeatsOfAnOrder = 7;
constexpr int kRepeatsOfAnEvent = 4;
constexpr Duration kSlowRepeatOfOrders = 500ms;
constexpr Duration kLeastSpacing = 25ms;
constexpr Duration kTreeRepeat = 60ms;
constexpr Duration kSpacingPerMember = 1ms;
constexpr size_t kMostRepeatedBytes = kEntriesBudget / 2;
constexpr size_t kMostUnaskedBytes = 8 * kEntriesBudget;

// A call counts as calm while sending each event to everyone at once would take less than this
// share of the uplink.
constexpr double kCalmShare = 0.1;
constexpr size_t kMostAuthorsInABusyCall = 12;  // that the host answers itself
constexpr Duration kMemory = 2s;
constexpr size_t kHeadersAndRepeatsBytes = 500;

}  // namespace

void EventPush::note_commit(MemberId member, Position commit) {
  if (commits_.size() > 2 * kMaxMembers) commits_.clear();
  commits_[member] = commit;
}

Position EventPush::commit_of(MemberId member) const {
  const auto found = commits_.find(member);
  return found == commits_.end() ? 0 : found->second;
}

Position EventPush::send(MemberId to, Position after, News news, Priority priority, int copies) {
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer entries(buffer);
  const Position withheld =
      std::max(replica_.snapshots.meeting_began(), replica_.ledger().withheld_from(to));
  after = std::max(after, std::min(withheld, news.commit.position));
  news.previous = {replica_.store.term_at(after), after};
  news.earlier_tag = replica_.store.tag_at(after);
  after = replica_.store.pack(after, news.commit.position, entries);
  // Entries that are withheld are treated as if they were lost on the way, so the receiver asks for
  // them later.
  std::array<uint8_t, kEntriesBudget> sifted;
  Writer out(sifted);
  TextGate(replica_, to).sift(news.previous.position, entries.written(), out);
  news.entries = out.written();
  news.sparing = sparing();
  replica_.post.send(to, news, copies, priority);
  return after;
}

void EventPush::tell(MemberId member, bool wants_reply) {
  News news = replica_.news();
  news.wants_reply = wants_reply;
  const Position has = std::min(commit_of(member), news.commit.position);
  const bool fits = replica_.store.bytes_between(has, news.commit.position) <= kEntriesBudget;
  const bool carries = fits && !wants_reply && replica_.ledger().may_read(member);
  send(member, carries ? has : news.commit.position, news, Priority::kControl);
}

void EventPush::answer(MemberId author) {
  if (!calm_ && replica_.ledger().roster().members().size() > kMostAuthorsInABusyCall) return;
  Listener& listener = enlist(author, commit_of(author), kRepeatsOfAnEvent / 2);
  listener.waiting = true;
  listener.due = replica_.now();
}

void EventPush::remind(MemberId author) {
  if (!listeners_.contains(author)) answer(author);
}

void EventPush::leave_to_fetches(MemberId member) {
  const auto listener = listeners_.find(member);
  if (listener != listeners_.end()) listener->second.sent = replica_.shareable();
}

void EventPush::send_farewell(MemberId member) {
  if (!replica_.ledger().may_read_to_its_removal(member)) return;
  const News news = replica_.news();
  const Position through = news.commit.position;
  Position after = replica_.store.first_within(kMostUnaskedBytes, commit_of(member), through);
  while (after < through) {
    after = send(member, after, news, Priority::kControl, replica_.post.copies_for(member));
  }
}

void EventPush::on_muted(Position as_of, ByteView members) {
  if (as_of <= muted_as_of_) return;
  muted_as_of_ = as_of;
  muted_.clear();
  for (Reader in(members); in.remaining() >= sizeof(MemberId);) {
    muted_.push_back(in.fixed<MemberId>());
  }
  replica_.revision.raise();
}

void EventPush::add_muted_to(std::vector<MemberId>& silenced) const {
  if (replica_.ledger().applied() < muted_as_of_) {
    silenced.insert(silenced.end(), muted_.begin(), muted_.end());
  }
}

void EventPush::tell_muted(MemberId member) {
  News news = replica_.news();
  if (news.commit.position != replica_.ledger().applied()) return;
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer muted(buffer);
  for (const Member& each : replica_.ledger().roster().members()) {
    if (each.muted && muted.room() >= sizeof(MemberId)) muted.fixed(each.id);
  }
  news.muted = muted.written();
  news.previous = news.commit;
  replica_.post.send(member, news, 1, Priority::kEvents);
}

// A member that is not heard cannot fetch, and may have been out of reach for the quick repeats.
void EventPush::repeat_orders(Alarm& alarm) {
  if (!replica_.leader.is_self()) return;
  const bool due = replica_.now() >= orders_due_;
  if (!due && untold_of_mutes_.empty() && replica_.transport.is_large_call())
    return alarm.no_later_than(orders_due_);
  const bool begins_round = due && untold_of_mutes_.empty();
  if (due) orders_due_ = replica_.now() + kSlowRepeatOfOrders;
  for (const Member& member : replica_.ledger().roster().members()) {
    if (member.id == replica_.id() || commit_of(member.id) >= newest_order_) continue;
    alarm.no_later_than(orders_due_);
    if (begins_round) untold_of_mutes_.push_back(member.id);
  }
  for (; !untold_of_mutes_.empty(); untold_of_mutes_.pop_back()) {
    const MemberId member = untold_of_mutes_.back();
    if (commit_of(member) >= newest_order_ || !replica_.ledger().roster().find(member)) continue;
    const Time clear = replica_.transport.clear_at(kNobody, Priority::kEvents);
    if (clear > replica_.now()) return alarm.no_later_than(clear);
    tell_muted(member);
  }
}

void EventPush::poll(Alarm& alarm) {
  const Time now = replica_.now();
  if (const Position through = replica_.shareable(); through > spread_through_) {
    spread(std::max(std::exchange(spread_through_, through), replica_.store.base()), through);
  }
  if (newest_order_ != 0) repeat_orders(alarm);
  std::erase_if(listeners_, [&](const auto& each) {
    return each.second.due == kNever && now >= each.second.last_sent + spacing(each.second);
  });
  // When the pacer has room for only some, those who have waited longest come first.
  std::vector<std::pair<Time, MemberId>> due;
  for (const auto& [member, listener] : listeners_) {
    if (listener.due <= now) due.emplace_back(listener.last_sent, member);
  }
  std::ranges::sort(due);
  for (const auto& [last_sent, member] : due) serve(member, listeners_[member]);
  for (const auto& [member, listener] : listeners_) alarm.no_later_than(listener.due);
}

void EventPush::spread(Position after, Position through) {
  const LogStore& store = replica_.store;
  const bool leading = replica_.leader.is_self();
  const std::vector<MemberId>& children = replica_.tree.children();
  const std::span<const Member> members = replica_.ledger().roster().members();
  // In a large call, most members get events through the tree alone. Their answers to heartbeats
  // show whom it has missed.
  const bool is_large = replica_.transport.is_large_call();
  Position order = 0;
  bool eventful = false;  // changes of council alone are no reason to tell everyone
  for (Position position = after + 1; position <= through; ++position) {
    const Entry entry = store.entry_at(position);
    eventful |= entry.kind != EntryKind::kCouncil;
    if (is_order(entry.kind)) order = position;
    if (const Device* target = leading && is_large && order == position
                                   ? replica_.ledger().target_of(entry)
                                   : nullptr) {
      enlist(target->member.id, after, kRepeatsOfAnOrder).order = order;
    }
    if (!leading || store.term_at(position) != store.term() || entry.author == replica_.run())
      continue;
    if (is_request(entry.kind)) answer(entry.author.member);
    // A short log is cheaper to send to a newcomer than to be asked for. A crowd gets it from its
    // parents.
    if (entry.kind == EntryKind::kJoin && entry.number == 0 && !replica_.transport.is_crowded() &&
        store.bytes_between(0, through) <= kMostUnaskedBytes) {
      enlist(entry.author.member, 0, 0).waiting = true;
    }
  }
  if (order != 0) {
    newest_order_ = order;
    orders_due_ = replica_.now() + (is_large ? kIdlePatience : kSlowRepeatOfOrders);
  }
  const size_t bytes = store.bytes_between(after, through) + kHeadersAndRepeatsBytes;
  if (eventful) note_cost(bytes * (leading ? members.size() : children.size()));
  for (const MemberId child : children) {
    Listener& listener = enlist(child, after, copies_for(child));
    listener.order = std::max(listener.order, order);
  }
  if (const MemberId root = replica_.tree.root();
      leading && is_large && root != kNobody && root != replica_.id()) {
    Listener& listener = enlist(root, after, order ? kRepeatsOfAnOrder : kRepeatsOfAnEvent);
    listener.order = std::max(listener.order, order);
  }
  if (!leading || is_large || !eventful || (order == 0 && !calm_)) return;
  for (const Member& member : members) {
    if (member.id == replica_.id()) continue;
    Listener& listener =
        enlist(member.id, after, order ? kRepeatsOfAnOrder : kRepeatsOfAnEvent, true);
    listener.order = std::max(listener.order, order);
  }
}

void EventPush::note_cost(size_t bytes) {
  const Time now = replica_.now();
  const double seconds =
      static_cast<double>(bytes) / (replica_.post.uplink_bytes_per_second() * kCalmShare);
  calm_at_ = std::min(std::max(calm_at_, now) + scaled(1s, seconds), now + 2 * kMemory);
  calm_ = calm_at_ <= now + (calm_ ? kMemory : kMemory / 2);
}

EventPush::Listener& EventPush::enlist(MemberId member, Position after, int repeats,
                                       bool everyone) {
  const auto [found, fresh] = listeners_.try_emplace(member);
  Listener& listener = found->second;
  if (fresh || listener.due == kNever) {
    listener = {.sent = after, .last_sent = listener.last_sent};
    listener.starts.fill(after);
  }
  listener.everyone |= everyone;
  listener.repeats =
      replica_.post.uplink_is_thin() || sparing() ? 0 : std::max(listener.repeats, repeats);
  listener.due = std::min(listener.due, listener.last_sent + spacing(listener));
  return listener;
}

// However many events there are, the host then sends 1,000 datagrams a second, or twice as many
// while media waits on an order.
Duration EventPush::spacing(const Listener& listener) const {
  if (!listener.everyone) return kLeastSpacing;
  const Duration round = kSpacingPerMember * replica_.ledger().roster().members().size();
  return std::max(kLeastSpacing, listener.order != 0 ? round / 2 : round);
}

// Each datagram also carries what the last few did, so that a lost one costs no round trip.
Position EventPush::start_for(MemberId member, Listener& listener, Position through) const {
  const LogStore& store = replica_.store;
  // The host has sent voters their entries already.
  if (replica_.leader.is_self() && seat_of(store.council(), member)) return through;
  const Position has = commit_of(member);
  const Position fresh =
      store.first_within(kMostUnaskedBytes, std::max(listener.sent, has), through);
  if (fresh < through) {
    std::shift_right(listener.starts.begin(), listener.starts.end(), 1);
    listener.starts[0] = fresh;
  }
  const size_t depth = listener.everyone ? listener.starts.size() : copies_for(member);
  const Position recent = std::max(listener.starts[depth - 1], has);
  // Nobody is told of a mere change of council, so an order may come after entries that the member
  // lacks.
  if (listener.wants_reply()) return store.first_within(kEntriesBudget, has, through);
  return std::min(fresh, store.first_within(kMostRepeatedBytes, recent, through));
}

void EventPush::serve(MemberId member, Listener& listener) {
  const Time now = replica_.now();
  News news = replica_.news();
  const Position through = news.commit.position;
  const int copies = copies_for(member);
  if (listener.order != 0 && commit_of(member) >= listener.order) {
    listener.order = 0;
    listener.everyone &= calm_;
    listener.repeats = std::min(listener.repeats, calm_ ? kRepeatsOfAnEvent : copies);
  }
  listener.due = kNever;
  if (commit_of(member) >= through || !replica_.ledger().may_read(member)) return;
  // Once the call is busy, delivery is left to the tree. Otherwise a member that never catches up
  // would be sent events directly for ever.
  if (listener.everyone && !calm_ && listener.order == 0 && !listener.waiting &&
      replica_.context.place.is_root && std::ranges::count(replica_.tree.children(), member) == 0) {
    return;
  }
  const Priority priority = listener.waiting               ? Priority::kControl
                            : calm_ || listener.order != 0 ? Priority::kEvents
                                                           : Priority::kBulk;
  if (const Time clear = replica_.transport.clear_at(member, priority); clear > now) {
    // A repeat is not worth waiting for.
    if (listener.sent < through) listener.due = clear;
    return;
  }
  const Position after = start_for(member, listener, through);
  const bool copied =
      listener.waiting && replica_.store.bytes_between(after, through) < kMostRepeatedBytes;
  news.wants_reply = listener.wants_reply();
  listener.sent = send(member, after, news, priority, copied ? copies : 1);
  listener.last_sent = last_sent_ = now;
  if (listener.sent < through) {
    listener.due = now;
    return;
  }
  listener.waiting = false;
  if (listener.repeats-- <= 0) return;
  listener.due = now + (listener.everyone || listener.order != 0 ? spacing(listener) : kTreeRepeat);
}

}  // namespace lanternhall::control
