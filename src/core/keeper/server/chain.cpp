#include "core/keeper/server/chain.h"

namespace lanternhall::keeper {
namespace {

// So that the disk is not read far beyond what is sent.
constexpr uint64_t kItemsPerStretch = 32;

}  // namespace

ItemRow Chain::row_at(RowId row) const {
  if (row == 0) return {};
  Row found = journal_.row<Row>(row);
  ItemRow* item = std::get_if<ItemRow>(&found.body);
  return item ? std::move(*item) : ItemRow{};
}

Node Chain::walk_back(Node from, const auto& is_too_late) const {
  while (from.row != 0 && is_too_late(from)) {
    const Node far = row_at(from.skip).node;
    from = from.skip == from.parent || is_too_late(far) ? far : row_at(from.parent).node;
  }
  return from;
}

Node Chain::ancestor(Node from, uint64_t index) const {
  while (from.tip.link.index > index) {
    const uint64_t own = from.tip.link.index;
    from = row_at((own & (own - 1)) >= index ? from.skip : from.parent).node;
  }
  return from;
}

Node Chain::last_within(Node from, Position position) const {
  return walk_back(from, [position](const Node& node) { return node.end.position > position; });
}

Branch Chain::branch_at(const Node& node, const Branch& near) const {
  if (node.last_notable() == near.node.last_notable()) return {node, near.summary};
  std::vector<RowId> rows;
  for (RowId row = node.last_notable(); row != 0; row = row_at(row).node.notable) {
    rows.push_back(row);
  }
  Branch branch;
  for (auto row = rows.rbegin(); row != rows.rend(); ++row) follow(branch, row_at(*row));
  branch.node = node;
  return branch;
}

std::vector<std::vector<Stamped>> Chain::pages(const Node& from, uint64_t after, size_t pages,
                                               Position blank_through,
                                               std::vector<uint32_t>* ages) const {
  std::vector<std::vector<Stamped>> result(1);
  size_t cost = 0;
  for (; after < from.tip.link.index && !journal_.is_damaged(); after += kItemsPerStretch) {
    std::vector<std::pair<Stamped, uint32_t>> stretch;
    const Node last = ancestor(from, after + kItemsPerStretch);
    for (RowId next = last.row; after + stretch.size() < last.tip.link.index;) {
      ItemRow row = row_at(next);
      if (row.node.end.position <= blank_through || journal_.has_expired(row.minute, next))
        row.text.clear();
      stretch.push_back({{row.node.tip.reign, std::move(row.item), std::move(row.text)},
                         journal_.minutes_since(row.minute, next)});
      next = row.node.parent;
    }
    for (auto next = stretch.rbegin(); next != stretch.rend(); ++next) {
      auto& [item, age] = *next;
      if (cost + cost_of(item) > kItemsBudget) {
        if (result.size() == pages) return result;
        result.emplace_back();
        cost = 0;
      }
      cost += cost_of(item);
      if (ages && !item.text.empty()) {
        ages->push_back(age);
        cost += sizeof(uint32_t);
      }
      result.back().push_back(std::move(item));
    }
  }
  return result;
}

bool Chain::accepts(const Branch& branch, const Reign& reign, const Item& item) {
  const Summary& summary = branch.summary;
  const LogEnd& end = branch.node.end;
  const bool is_first = branch.node.row == 0;
  if (is_first && item.kind != Item::Kind::kBegin) return false;
  switch (item.kind) {
    case Item::Kind::kEntry:
      return item.end.position == end.position + 1 && item.end.term <= reign.term;
    case Item::Kind::kSnapshotPart:
      return item.part < item.parts && item.end.position <= end.position;
    case Item::Kind::kBegin:
      return !summary.opening && (is_first || item.end == end);
    case Item::Kind::kListing:
      return summary.opening || std::ranges::all_of(item.changes, [](const Change& change) {
               return change.kind == Change::Kind::kRecall;
             });
    case Item::Kind::kOpened:
      return summary.opening && (summary.start == 0 || summary.snapshot.index != 0);
    case Item::Kind::kClaim:
    case Item::Kind::kSpent:
      return !summary.opening;
    case Item::Kind::kGap:
      return summary.opening && item.end.position > end.position;
  }
  return false;
}

void Chain::grow(Branch& branch, const Tip& tip, const Item& item) const {
  const Node& parent = branch.node;
  const uint64_t index = tip.link.index;
  const bool moves_end = item.kind == Item::Kind::kEntry || item.kind == Item::Kind::kBegin ||
                         item.kind == Item::Kind::kGap;
  branch.node = {.row = journal_.meta().last + 1,
                 .tip = tip,
                 .end = moves_end ? item.end : parent.end,
                 .parent = parent.row,
                 .skip = ancestor(parent, index & (index - 1)).row,
                 .notable = parent.last_notable(),
                 .is_notable = item.kind != Item::Kind::kEntry || !item.changes.empty()};
  note(branch.summary, tip.link, item);
}

void Chain::follow(Branch& branch, const ItemRow& row) const {
  branch.node = row.node;
  if (!row.node.is_notable) return;
  note(branch.summary, row.node.tip.link, decode<Item>(row.item).value_or(Item{}));
}

void Chain::note(Summary& summary, const Link& link, const Item& item) const {
  const std::optional<Title>& title = summary.founding.title;
  const auto deposes_owner = [&](const Change& change) {
    return title && change.member == title->owner &&
           (change.kind == Change::Kind::kBan || change.kind == Change::Kind::kDemote);
  };
  switch (item.kind) {
    case Item::Kind::kEntry:
      // An opening's list is already as its last entry leaves it.
      if (summary.opening) return;
      for (const Change& change : item.changes) {
        if (!deposes_owner(change))
          summary.access.apply(change, item.end.position, suite_, record_);
      }
      return;
    case Item::Kind::kSnapshotPart: {
      Summary::Snapshot& partial = summary.partial;
      if (item.end.position < summary.start) return;
      if (item.part == 0) partial = {link.index, item.end, item.parts};
      if (item.end != partial.covers || item.parts - item.part != partial.lacks) return;
      if (--partial.lacks == 0) summary.snapshot = partial;
      return;
    }
    case Item::Kind::kBegin:
      summary.access.clear();
      summary.founding = item.founding;
      summary.opening = true;
      if (link.index == 1) summary.start = item.end.position;
      return;
    case Item::Kind::kListing:
      for (const Change& change : item.changes) {
        if (!summary.opening) {
          summary.access.recall(change, suite_, record_);
        } else if (change.endorsement) {
          summary.access.use_up(*change.endorsement, suite_);
          summary.access.note_kick(change, suite_);
        } else if (!deposes_owner(change)) {
          summary.access.apply_unchecked(change);
        }
      }
      return;
    case Item::Kind::kOpened:
      summary.opening = false;
      if (title) summary.access.apply_unchecked(Change::promote(title->owner));
      return;
    case Item::Kind::kClaim:
    case Item::Kind::kGap:
    case Item::Kind::kSpent:
      return;
  }
}

}  // namespace lanternhall::keeper
