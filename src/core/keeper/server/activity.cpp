#include "core/keeper/server/activity.h"

#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr Duration kSettlesWithin = 1s;
constexpr Duration kWaitsForQuorum = 10s;
constexpr RowId kMostRowsAtOnce = 256;  // so that live calls hardly wait
constexpr int kMostRowsLookedBack = 256;

std::optional<Change> presence_in(const Item& item) {
  const auto change = std::ranges::find(item.changes, Change::Kind::kPresence, &Change::kind);
  return change == item.changes.end() ? std::nullopt : std::optional(*change);
}

// Whether the log has a meeting that was already on at that position. It goes by the starts, joins
// and ends that the webhook reports. The access list only stands in where the log has none, since
// it takes a service for a member, and every mark for a meeting's end.
bool has_meeting_since(const Record& record, Position position) {
  RowId next = record.log().node.last_notable();
  for (int n = 0; n < kMostRowsLookedBack && next != 0; ++n) {
    const ItemRow row = record.chain().row_at(next);
    const Item item = decode<Item>(row.item).value_or(Item{});
    if (item.kind == Item::Kind::kBegin) break;
    const Presence presence = presence_in(item).value_or(Change{}).presence;
    const bool is_earlier = item.end.position <= position;
    if (presence.ended) return false;
    if (presence.started || (presence.joined && is_earlier)) return is_earlier;
    next = row.node.notable;
  }
  return !record.access().additions.is_closed && record.access().meeting_began() <= position;
}

}  // namespace

ActivityReader::ActivityReader(ServerContext& context, std::deque<Partner>& partners)
    : context_(context), partners_(partners), unheard_hosts_(context, partners) {
  Meta& meta = context.journal.edit_meta();
  meta.reported = context.config.reports_activity ? std::optional(meta.reported.value_or(meta.last))
                                                  : std::nullopt;
}

// Rows that an old or empty disk copies from its partners are not reported. They may be years old,
// and the partners have reported them.
void ActivityReader::poll() {
  Meta& meta = context_.journal.edit_meta();
  const bool has_copied = std::exchange(is_refilling_, meta.distrusted) || meta.distrusted;
  if (meta.reported && has_copied) meta.reported = meta.last;
  for (const Partner& partner : partners_) {
    if (partner.run() != 0 &&
        std::exchange(partners_runs_[partner.index()], partner.run()) != partner.run())
      context_.records.forget_hosts_heard_by(partner.index());
  }
}

void ActivityReader::Ripening::advance(Time now, Duration length, RowId synced) {
  if (now - since < length) return;
  ripe = std::exchange(next, synced);
  since = now;
}

ActivityBatch ActivityReader::read() {
  Journal& journal = context_.journal;
  unheard_hosts_.advance();
  if (!context_.is_lone() && std::ranges::none_of(partners_, &Partner::is_heard)) {
    settled_.next = settled_.ripe;
    overdue_.next = overdue_.ripe;
  } else {
    settled_.advance(context_.now, kSettlesWithin, journal.durable_row());
    overdue_.advance(context_.now, kWaitsForQuorum, journal.durable_row());
  }
  ActivityBatch batch{.through = journal.meta().reported.value_or(settled_.ripe)};
  const RowId last = std::min(settled_.ripe, batch.through + kMostRowsAtOnce);
  for (; batch.through < last; ++batch.through) {
    const auto row = journal.row<Row>(batch.through + 1);
    add_hosting(row, batch.activities);
    if (!add_presence(row, batch.activities)) return batch;
  }
  batch.more_follow = batch.through < settled_.ripe;
  return batch;
}

// The position is stored only with the next write, so some rows may be reported again after a
// crash.
void ActivityReader::acknowledge(RowId through) {
  std::optional<RowId>& reported = context_.journal.edit_meta().reported;
  if (reported) reported = std::max(*reported, through);
}

bool ActivityReader::has_fallen_silent(const Record& record) const {
  const auto hears_host = [&](const Partner& partner) {
    return partner.is_heard() && record.copy_at(partner.index()).hears_host;
  };
  return record.has_log() && !record.head().hosting.goes_on &&
         std::ranges::none_of(partners_, hears_host) &&
         has_meeting_since(record, record.log().node.end.position);
}

void ActivityReader::add_hosting(const Row& row, std::vector<Activity>& found) {
  const auto* hosting = std::get_if<Hosting>(&row.body);
  const auto* resumption = std::get_if<Resumption>(&row.body);
  if (!resumption && (!hosting || hosting->goes_on)) return;
  const Record* record = context_.records.find(row.record, context_.now);
  if (!record) return;
  const auto add = [&](Activity::Kind kind, LogEnd at, Duration heard) {
    const Calendar& calendar = context_.journal.meta().calendar;
    const Duration date = std::max(calendar.date() - calendar.since(heard), {});
    found.push_back({kind, row.record, at, kNobody, static_cast<uint64_t>(date / 1ms), heard,
                     record->tip().reign});
  };
  if (hosting && has_fallen_silent(*record))
    add(Activity::Kind::kSilent, record->log().node.end, hosting->heard);
  // A host that comes after a long silence begins another meeting.
  if (resumption && has_meeting_since(*record, resumption->at.position))
    add(Activity::Kind::kResumed, resumption->at, resumption->heard);
}

bool ActivityReader::add_presence(const Row& row, std::vector<Activity>& found) {
  const auto* stored = std::get_if<ItemRow>(&row.body);
  if (!stored || !stored->node.is_notable) return true;
  const Item item = decode<Item>(stored->item).value_or(Item{});
  const std::optional<Change> change = presence_in(item);
  if (!change) return true;
  const Record* record = context_.records.find(row.record, context_.now);
  if (!record || !record->holds(stored->node.tip.link)) return true;
  if (stored->node.row > overdue_.ripe && !record->is_committed(stored->node.tip)) return false;
  const Presence& presence = change->presence;
  for (const auto& [happened, kind] : {std::pair(presence.started, Activity::Kind::kStarted),
                                       std::pair(presence.joined, Activity::Kind::kJoined),
                                       std::pair(presence.left, Activity::Kind::kLeft),
                                       std::pair(presence.ended, Activity::Kind::kEnded)}) {
    if (happened)
      found.push_back({kind,
                       row.record,
                       item.end,
                       change->member,
                       presence.time_ms,
                       {},
                       stored->node.tip.reign});
  }
  return true;
}

}  // namespace lanternhall::keeper
