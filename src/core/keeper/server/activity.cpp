#include "core/keeper/server/activity.h"

#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr Duration kSettlesWithin = 1s;
constexpr RowId kMostRowsAtOnce = 256;  // so that live calls hardly wait

}  // namespace

ActivityReader::ActivityReader(ServerContext& context, const std::deque<Partner>& partners)
    : context_(context), partners_(partners) {
  Meta& meta = context.journal.edit_meta();
  meta.reported = context.config.reports_activity ? std::optional(meta.reported.value_or(meta.last))
                                                  : std::nullopt;
}

// What an old or empty disk copies from its partners may be years old, and they have reported it.
void ActivityReader::poll() {
  Meta& meta = context_.journal.edit_meta();
  const bool has_copied = std::exchange(is_refilling_, meta.distrusted) || meta.distrusted;
  if (meta.reported && has_copied) meta.reported = meta.last;
}

ActivityBatch ActivityReader::read() {
  Journal& journal = context_.journal;
  if (!context_.is_lone() && std::ranges::none_of(partners_, &Partner::is_heard)) {
    settling_ = settled_;
  } else if (context_.now - settling_since_ >= kSettlesWithin) {
    settled_ = std::exchange(settling_, journal.durable_row());
    settling_since_ = context_.now;
  }
  ActivityBatch batch{.through = journal.meta().reported.value_or(settled_)};
  const RowId last = std::min(settled_, batch.through + kMostRowsAtOnce);
  while (batch.through < last) add(journal.row<Row>(++batch.through), batch.activities);
  batch.more_follow = batch.through < settled_;
  return batch;
}

// It is stored with the next write, so a crash may have some rows reported again.
void ActivityReader::acknowledge(RowId through) {
  std::optional<RowId>& reported = context_.journal.edit_meta().reported;
  if (reported) reported = std::max(*reported, through);
}

bool ActivityReader::has_fallen_silent(const Record& record) const {
  const auto hears_host = [&](const Partner& partner) {
    return partner.is_heard() && record.copy_at(partner.index()).hears_host;
  };
  return record.has_log() && !record.access().additions.is_closed &&
         !record.head().hosting.goes_on && std::ranges::none_of(partners_, hears_host);
}

void ActivityReader::add(const Row& row, std::vector<Activity>& found) {
  const auto record = [&] { return context_.records.find(row.record, context_.now); };
  if (const auto* hosting = std::get_if<Hosting>(&row.body); hosting && !hosting->goes_on) {
    if (const Record* silent = record(); silent && has_fallen_silent(*silent))
      found.push_back({Activity::Kind::kSilent, row.record, silent->log().node.end});
  }
  const auto* stored = std::get_if<ItemRow>(&row.body);
  if (!stored || !stored->node.is_notable) return;
  const Item item = decode<Item>(stored->item).value_or(Item{});
  const auto change = std::ranges::find(item.changes, Change::Kind::kPresence, &Change::kind);
  const Record* holder = change == item.changes.end() ? nullptr : record();
  if (!holder || !holder->holds(stored->node.tip.link)) return;
  const Presence& presence = change->presence;
  for (const auto& [happened, kind] : {std::pair(presence.started, Activity::Kind::kStarted),
                                       std::pair(presence.joined, Activity::Kind::kJoined),
                                       std::pair(presence.left, Activity::Kind::kLeft),
                                       std::pair(presence.ended, Activity::Kind::kEnded)}) {
    if (happened) found.push_back({kind, row.record, item.end, change->member, presence.time_ms});
  }
}

}  // namespace lanternhall::keeper
