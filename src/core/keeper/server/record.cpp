#include "core/keeper/server/record.h"

#include <algorithm>
#include <utility>

namespace lanternhall::keeper {

namespace {

Duration time_since_writing(const Head& head, const Calendar& calendar) {
  return calendar.age_of(static_cast<int64_t>(head.minute) * 1min, head.last_use());
}

}  // namespace

std::optional<Duration> Head::time_since_quiet_meeting(const Calendar& calendar) const {
  if (hosting.heard == Duration{}) return std::nullopt;
  const Duration heard = hosting.goes_on
                             ? calendar.end_of_run_at(hosting.heard).value_or(hosting.heard)
                             : hosting.heard;
  // A later row can only leave out a stop, and so keep the call for longer.
  const Duration age = calendar.age_of(heard, hosting_row != 0 ? hosting_row : through);
  // Writing is dated only to the minute, and every meeting has a host a little after its last line.
  return age + 2min <= time_since_writing(*this, calendar) ? std::optional(age) : std::nullopt;
}

Duration Head::idle_time(const Calendar& calendar) const {
  return std::chrono::floor<std::chrono::minutes>(
      time_since_quiet_meeting(calendar).value_or(time_since_writing(*this, calendar)));
}

void Record::replay(RowId id, const Row& row) {
  if (id <= head_.through) return;
  count_row(id, encode(row).size());
  if (std::holds_alternative<Removal>(row.body)) head_.removed = Tip{kLastReign};
  if (const auto* fate = std::get_if<Fate>(&row.body)) head_.removed = fate->removed;
  if (const auto* deletion = std::get_if<Deletion>(&row.body)) apply(*deletion);
  if (const auto* promises = std::get_if<Promises>(&row.body)) head_.promises = *promises;
  if (const auto* hosting = std::get_if<Hosting>(&row.body)) note_hosting(*hosting, id);
  if (const auto* suspension = std::get_if<Suspension>(&row.body)) head_.suspension = *suspension;
  if (const auto* vacancy = std::get_if<Vacancy>(&row.body)) head_.vacancy = *vacancy;
  const auto* item = std::get_if<ItemRow>(&row.body);
  if (!item) return;
  head_.last_item = id;
  set_idle({});
  if (!item->is_tip) return;
  if (item->node.parent == head_.log.node.row) {
    chain().follow(head_.log, *item);
  } else {
    head_.log = chain().branch_at(item->node, head_.log);
    head_.deleted = 0;
  }
  head_.promises.raise_to(tip().reign);
}

void Record::count_row(RowId id, size_t bytes) {
  if (!has_log()) set_idle({});
  head_.through = id;
  head_.bytes += bytes;
  head_.charged += bytes;
}

void Record::append_row(const Row& row) {
  const Bytes bytes = encode(row);
  count_row(journal_.append(id_, bytes), bytes.size());
  batch_ = journal_.open_batch();
}

void Record::set_promises(const Promises& promises) {
  // A promise is never taken back, or two hosts could be elected in one reign.
  LANTERNHALL_REQUIRE(promises.promised >= head_.promises.promised);
  if (promises.host.reign != head_.promises.host.reign) hosts_draft_.reset();
  head_.promises = promises;
  append_row({id_, promises});
}

void Record::set_suspension(Suspension suspension) {
  head_.suspension = suspension;
  append_row({id_, suspension});
}

bool Record::has_quorum_for_suspension() const {
  return batch_ <= journal_.durable_batch() &&
         (journal_.meta().servers == 1 ||
          std::ranges::count(copies_, head_.suspension, &Copy::suspension) > 0);
}

bool Record::has(const Draft& draft, const Link& link) const {
  return holds(link) || (draft && chain().holds(draft->node, link));
}

Branch* Record::branch_to_grow(Draft& draft, const Link& link, const Item& next) {
  if (link == tip().link && next.kind != Item::Kind::kBegin) return &head_.log;
  if (draft && draft->node.tip.link == link) return &*draft;
  const Node fork = chain().ancestor(head_.log.node, link.index);
  if (fork.tip.link != link) return nullptr;
  return &draft.emplace(chain().branch_at(fork, head_.log));
}

void Record::add(Branch& branch, Draft& draft, const Tip& new_tip, const Stamped& stamped,
                 const Item& item, bool replaces_any, Duration age) {
  // A branch grows by one item at a time, and only at its end.
  LANTERNHALL_REQUIRE(new_tip.link.index == branch.node.tip.link.index + 1);
  // The fence: once the log has an item of a reign, no host of an earlier one can be elected.
  LANTERNHALL_REQUIRE(promises().promised >= tip().reign);
  const bool is_newer = new_tip > tip();
  const bool is_log = &branch == &head_.log;
  if (is_log && item.kind == Item::Kind::kSnapshotPart && item.part == 0)
    on_snapshot_begun(new_tip.reign);
  chain().grow(branch, new_tip, item);
  const bool is_tip = is_log || (!branch.summary.opening && (is_newer || replaces_any));
  const auto minute = static_cast<uint64_t>(journal_.meta().calendar.ago(age) / 1min);
  append_row({id_, ItemRow{branch.node, stamped.item, is_tip,
                           journal_.has_expired(minute, branch.node.row) ? Bytes{} : stamped.text,
                           minute, std::exchange(head_.last_item, branch.node.row)}});
  set_idle({});
  note_vacancy(item);
  if (age > Duration{}) journal_.edit_meta().backdated = head_.last_item;
  if (!is_tip) return;
  if (!is_log) {
    head_.log = std::move(branch);
    head_.deleted = 0;
  }
  draft.reset();
  head_.promises.raise_to(new_tip.reign);
}

std::optional<Link> Record::reached() const {
  const Promises::Host& host = promises().host;
  if (tip().reign == host.reign) return tip().link;
  if (hosts_draft_) return hosts_draft_->node.tip.link;
  return holds(host.base.link) ? std::optional(host.base.link) : std::nullopt;
}

bool Record::host_may_add(const Link& previous, const Item& item) const {
  const Promises::Host& host = promises().host;
  if (item.kind == Item::Kind::kSpent) return false;
  const bool is_first = tip().reign != host.reign && !hosts_draft_;
  // A claim may come before the entry that closes the backlog, since a candidate that the members
  // must also elect can write nothing else until they have.
  const bool follows_claim =
      !is_first && !hosts_draft_ && previous.index == host.base.link.index + 1 &&
      chain().ancestor(head_.log.node, host.base.link.index).end == head_.log.node.end;
  const bool is_claim = is_first && item.kind == Item::Kind::kClaim;
  if ((is_first || follows_claim) && host.closes_backlog && !is_claim &&
      (item.kind != Item::Kind::kEntry ||
       std::ranges::count(item.changes, Change::Kind::kMeeting, &Change::kind) == 0)) {
    return false;
  }
  if (item.kind != Item::Kind::kBegin) return previous == reached() && !(is_first && host.opens);
  return is_first && host.opens && item.founding == host.founding &&
         (previous == Link{} || previous == reached());
}

void Record::write(const Link& previous, std::span<const Stamped> items,
                   std::span<const uint32_t> ages) {
  const Reign reign = promises().host.reign;
  Link at = previous;
  for (const Stamped& stamped : items) {
    const Link next = next_link(suite_, at, stamped);
    const Duration age = ages.empty() ? Duration{} : int64_t{ages.front()} * 1min;
    if (!ages.empty()) ages = ages.subspan(1);
    if (!has(hosts_draft_, next)) {
      const std::optional<Item> item = decode<Item>(stamped.item);
      if (!item || stamped.reign != reign || !host_may_add(at, *item)) return;
      const bool had_draft = hosts_draft_.has_value();
      Branch* branch = branch_to_grow(hosts_draft_, at, *item);
      if (!branch || !Chain::accepts(*branch, reign, *item)) {
        if (!had_draft) hosts_draft_.reset();
        return;
      }
      add(*branch, hosts_draft_, {reign, next}, stamped, *item, false, age);
    }
    at = next;
  }
}

Position Record::withheld_from(MemberId member) const {
  return std::max(access().reads_after(member).value_or(log().node.end.position),
                  access().deleted_through());
}

bool Record::wants(const Tip& other) const {
  if (is_removed()) return false;
  // A certificate's base holds everything that was acknowledged before it, and its host needs
  // exactly that log. A log that ranks higher but is older than the certificate can never be
  // acknowledged.
  const Promises::Host& host = promises().host;
  if (std::max(other.reign, tip().reign) >= host.reign) return other > tip();
  return (other == host.base || other > tip()) && !holds(host.base.link);
}

std::shared_ptr<Record::Draft> Record::draft_of(const Reign& reign) {
  std::shared_ptr<Draft> draft = copied_draft_.second.lock();
  if (!draft || copied_draft_.first != reign) draft = std::make_shared<Draft>();
  copied_draft_ = {reign, draft};
  return draft;
}

std::optional<Link> Record::copy(Draft& draft, const Link& previous, std::span<const Stamped> items,
                                 std::span<const uint32_t> ages, const Tip& target) {
  if (!has(draft, previous)) return std::nullopt;
  Link at = previous;
  for (const Stamped& stamped : items) {
    const Link next = next_link(suite_, at, stamped);
    Duration age{};
    if (!stamped.text.empty() && !ages.empty()) {
      age = int64_t{ages.front()} * 1min;
      ages = ages.subspan(1);
    }
    if (!has(draft, next)) {
      const std::optional<Item> item = decode<Item>(stamped.item);
      Branch* branch = item ? branch_to_grow(draft, at, *item) : nullptr;
      if (!branch || !Chain::accepts(*branch, stamped.reign, *item)) return std::nullopt;
      add(*branch, draft, {stamped.reign, next}, stamped, *item, next == target.link, age);
    }
    at = next;
  }
  return at;
}

}  // namespace lanternhall::keeper
