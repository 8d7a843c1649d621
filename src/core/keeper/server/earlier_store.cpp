#include "core/keeper/server/earlier_store.h"

#include <map>
#include <utility>

namespace lanternhall::keeper {

void migrate_store_2(Journal& journal, Records& records, Time now) {
  struct Found {
    RowId last_item = 0;
    uint64_t bytes = 0;
    bool has_branches = false;
  };
  std::map<RecordId, Found> all;
  for (RowId id = 1; id <= journal.meta().last && !journal.is_damaged(); ++id) {
    auto row = journal.row<Row>(id);
    Found& found = all[row.record];
    if (auto* item = std::get_if<ItemRow>(&row.body)) {
      item->before = std::exchange(found.last_item, id);
      if (item->before != item->node.parent) {
        found.has_branches = true;
        journal.rewrite(id, encode(row), 0);
      }
    }
    found.bytes += encode(row).size();
  }
  for (const auto& [id, found] : all) {
    const Head head = records.head_of(id);
    // Most need nothing, and all might not fit in memory.
    if (!found.has_branches && !head.removed && head.last_item == found.last_item &&
        head.bytes == found.bytes) {
      continue;
    }
    if (Record* record = records.find(id, now)) {
      record->take_stock(found.last_item, found.bytes);
      records.save(id);
    }
  }
}

}  // namespace lanternhall::keeper
