#include <algorithm>
#include <utility>

#include "core/keeper/server/record.h"

// The part of Record that erases: deleted and expired chat, old snapshots, and removed logs.
namespace lanternhall::keeper {
namespace {

constexpr size_t kItemsAtOnce = 256;

}  // namespace

void Record::hear(size_t server, const Copy& theirs) {
  if (theirs.is_removed) {
    if (is_removed() ? theirs.tip > head_.removed : theirs.tip >= tip()) set_fate({theirs.tip});
  } else if (is_removed() && theirs.tip > head_.removed) {
    set_fate({});
  }
  if (theirs.suspension > head_.suspension) set_suspension(theirs.suspension);
  copies_[server] = theirs;
  confirm_deletion();
}

Copy Record::own_copy() const {
  const bool is_synced = batch_ <= journal_.durable_batch();
  if (head_.removed && !awaits_removal()) return {.tip = *head_.removed, .is_removed = true};
  return {tip(), head_.deleted,    is_synced && promises().promised == tip().reign,
          false, head_.suspension, hears_host()};
}

// The position of the order to delete, which is later than the last line that it erases. It is
// empty if the deletion is known only from an opening.
std::optional<Position> Record::position_of_deletion() const {
  for (RowId next = log().node.last_notable(); next != 0;) {
    const ItemRow row = chain().row_at(next);
    if (row.node.end.position < access().deleted_through()) break;
    const Item item = decode<Item>(row.item).value_or(Item{});
    if (item.kind == Item::Kind::kEntry &&
        std::ranges::count(item.changes, Change::Kind::kDelete, &Change::kind) > 0)
      return row.node.end.position;
    next = row.node.notable;
  }
  return std::nullopt;
}

// If two servers held an item before either promised a later reign, it is part of every later base.
// This server's own copy is synced no later than anything that depends on it.
bool Record::is_committed(Position deleted_through) const {
  if (journal_.meta().servers == 1) return true;
  const Position position = position_of_deletion().value_or(deleted_through);
  return std::ranges::any_of(copies_, [&](const Copy& theirs) {
    if (theirs.tip.reign != tip().reign) return false;
    return theirs.deleted >= deleted_through ||
           (theirs.counts && promises().promised == tip().reign &&
            chain().ancestor(log().node, theirs.tip.link.index).end.position >= position);
  });
}

bool Record::is_committed(const Tip& item) const {
  const auto counts = [&](const Copy& copy) {
    return copy.counts && copy.tip.reign == item.reign && copy.tip.link.index >= item.link.index;
  };
  const size_t holders = std::ranges::count_if(copies_, counts) + (counts(own_copy()) ? 1 : 0);
  return journal_.meta().servers == 1 || tip().reign > item.reign ||
         holders >= quorum_of(kMaxServers);
}

void Record::confirm_deletion() {
  const Position through = access().deleted_through();
  if (through > head_.deleted && is_committed(through)) order_deletion(through);
}

void Record::order_deletion(Position through) {
  // An opening only reports an earlier deletion, which does not cover any line that was written
  // since.
  const uint64_t index = chain().last_within(log().node, through - 1).tip.link.index + 1;
  const RowId row = chain().ancestor(log().node, index).row;
  const Deletion deletion{through, position_of_deletion() ? row : 0};
  append_row({id_, deletion});
  apply(deletion);
}

void Record::apply(const Deletion& deletion) {
  Head::Sweep& sweep = head_.sweep;
  if (deletion.before > sweep.before) head_.charged = 0;
  head_.deleted = deletion.through;
  sweep.before = std::max(sweep.before, deletion.before);
  sweep.next = head_.last_item;
}

void Record::shorten(const ItemRow& row, const ItemRow& left) {
  const size_t before = encode(Row{id_, row}).size();
  const Bytes bytes = encode(Row{id_, left});
  const size_t freed = before - std::min(bytes.size(), before);
  journal_.rewrite(row.node.row, bytes, freed);
  head_.bytes -= std::min<uint64_t>(freed, head_.bytes);
  if (row.node.row > head_.sweep.before) head_.charged -= std::min<uint64_t>(before, head_.charged);
}

void Record::erase_text(const ItemRow& row) {
  ItemRow left = row;
  if (!std::exchange(left.text, {}).empty()) shorten(row, left);
}

void Record::set_fate(const Fate& fate) {
  if (fate.removed.has_value() != is_removed()) {
    uint64_t& records = journal_.edit_meta().records;
    records = is_removed() ? records + 1 : records - 1;
  }
  append_row({id_, fate});
  fate_batch_ = batch_;
  head_.removed = fate.removed;
}

bool Record::is_removed_by_quorum() const {
  return is_removed() && !awaits_removal() &&
         (journal_.meta().servers == 1 || std::ranges::any_of(copies_, &Copy::is_removed));
}

bool Record::has_more_to_erase() const {
  return head_.to_erase != 0 || head_.sweep.next != 0 || head_.to_spend != 0 ||
         (is_removed() && !awaits_removal() && head_.last_item != 0);
}

void Record::erase_some() {
  if (head_.to_spend != 0) return spend_snapshots();
  if (head_.to_erase != 0) return erase_removed_items();
  if (head_.sweep.next != 0) return erase_deleted_text();
  head_ = {.through = head_.through,
           .promises = head_.promises,
           .to_erase = head_.last_item,
           .removed = head_.removed};
  hosts_draft_.reset();
}

void Record::erase_deleted_text() {
  Head::Sweep& sweep = head_.sweep;
  for (size_t n = 0; n < kItemsAtOnce && sweep.next > sweep.done; ++n) {
    ItemRow row = chain().row_at(sweep.next);
    sweep.next = row.before;
    if (row.node.row < sweep.before || row.node.end.position <= head_.deleted) erase_text(row);
  }
  if (sweep.next <= sweep.done) sweep = {.before = sweep.before, .done = sweep.before};
}

// A host begins a snapshot only once a quorum has all its earlier items, if it has written any.
void Record::on_snapshot_begun(const Reign& reign) {
  if (head_.to_spend != 0 || reign != tip().reign) return;
  head_.to_spend = log().node.last_notable();
  head_.spend_before = log().summary.snapshot.index;
}

// An opening's snapshot stays, since the entries that it covers are not in the log.
void Record::spend_snapshots() {
  for (size_t n = 0; n < kItemsAtOnce && head_.to_spend != 0; ++n) {
    const ItemRow row = chain().row_at(head_.to_spend);
    const Item::Kind kind = decode<Item>(row.item).value_or(Item{}).kind;
    const bool is_last = kind == Item::Kind::kOpened || kind == Item::Kind::kSpent;
    head_.to_spend = is_last ? 0 : row.node.notable;
    if (kind != Item::Kind::kSnapshotPart || row.node.tip.link.index >= head_.spend_before)
      continue;
    ItemRow left = row;
    left.item = encode(Item{.kind = Item::Kind::kSpent, .hash = row.node.tip.link.hash});
    shorten(row, left);
  }
}

void Record::erase_removed_items() {
  const Bytes left = encode(Row{id_, Removal{}});
  for (size_t n = 0; n < kItemsAtOnce && head_.to_erase != 0; ++n) {
    const ItemRow row = chain().row_at(head_.to_erase);
    journal_.rewrite(std::exchange(head_.to_erase, row.before), left,
                     encode(Row{id_, row}).size() - left.size());
  }
}

void Record::take_stock(RowId last_item, uint64_t bytes) {
  head_.last_item = last_item;
  head_.to_erase = 0;
  head_.charged = head_.bytes = bytes;
  // Each of these adds a row, so that the erasing resumes after a restart.
  if (is_removed()) return set_fate({head_.removed});
  const Position through = access().deleted_through();
  if (through > 0 && through <= head_.deleted) order_deletion(through);
}

}  // namespace lanternhall::keeper
