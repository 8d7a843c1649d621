#include "core/keeper/server/records.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kReviewEvery = 1min;
// After a start, every review falls due at once. This spreads them among the commits.
constexpr size_t kReviewsAtOnce = 64;
constexpr Duration kBetweenReviews = 5ms;

}  // namespace

Records::Records(const CipherSuite& suite, Journal& journal, Time now)
    : suite_(suite), journal_(journal) {
  const RowId checkpoint = journal.meta().checkpoint;
  for (RowId id = checkpoint + 1; id <= journal.meta().last && !journal.is_damaged(); ++id) {
    const auto row = journal.row<Row>(id);
    const auto found = loaded_.find(row.record);
    Record& record =
        found != loaded_.end()
            ? found->second.record
            : load(row.record, journal.head<Head>(row.record).value_or(Head{}), now, checkpoint);
    record.replay(id, row);
  }
  for (auto& [id, loaded] : loaded_) loaded.record.honour_what_was_heard();
}

Record& Records::load(const RecordId& id, Head head, Time now, RowId clean_through) {
  reviews_.push_back({now + kReviewEvery, id, clean_through});
  const RowId through = head.through;
  return loaded_.emplace(id, Loaded{{suite_, journal_, id, std::move(head)}, through})
      .first->second.record;
}

Record* Records::find(const RecordId& id, Time now) {
  if (const auto found = loaded_.find(id); found != loaded_.end()) return &found->second.record;
  std::optional<Head> head = journal_.head<Head>(id);
  if (!head) return nullptr;
  Record& record = load(id, std::move(*head), now, journal_.meta().last);
  record.honour_what_was_heard();
  return &record;
}

Record& Records::find_or_make(const RecordId& id, Time now) {
  if (Record* record = find(id, now)) return *record;
  ++journal_.edit_meta().records;
  return load(id, {}, now, journal_.meta().last);
}

void Records::poll(Time now, Alarm& alarm, const std::function<bool(const RecordId&)>& is_in_use) {
  for (size_t n = 0; n < kReviewsAtOnce && !reviews_.empty() && reviews_.front().due <= now; ++n) {
    const RecordId id = reviews_.front().id;
    reviews_.pop_front();
    Loaded& loaded = loaded_.at(id);
    const Head& head = loaded.record.head();
    if (head.through != loaded.saved_through) {
      scratch_.resize(AccessList::kMostBytes + kMaxBytes);
      journal_.save_head(id, encode_in(scratch_, head));
      loaded.saved_through = head.through;
      loaded.saved_in = journal_.open_batch();
    }
    if (loaded.saved_in <= journal_.durable_batch() && !is_in_use(id)) {
      loaded_.erase(id);
    } else {
      reviews_.push_back({now + kReviewEvery, id, journal_.meta().last});
    }
    journal_.edit_meta().checkpoint =
        reviews_.empty() ? journal_.meta().last : reviews_.front().clean_through;
  }
  if (!reviews_.empty()) alarm.no_later_than(std::max(reviews_.front().due, now + kBetweenReviews));
}

}  // namespace lanternhall::keeper
