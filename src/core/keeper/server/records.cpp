#include "core/keeper/server/records.h"

#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr Duration kReviewEvery = 1min;
constexpr Duration kReviewHostingEvery = 2s;
// After a start, every review falls due at once. This spreads them among the commits.
constexpr size_t kReviewsAtOnce = 16;
constexpr Duration kBetweenReviews = 5ms;
constexpr size_t kMostUnwrittenHeads = 64;
constexpr Duration kLongStop = 1h;
constexpr Duration kLookAheadEvery = 1h;
constexpr size_t kRowsExpiredAtOnce = 256;
constexpr size_t kMostUnwrittenBytes =
    1'000'000;  // so that erasing keeps live calls' commits short

}  // namespace

Records::Records(const CipherSuite& suite, Journal& journal, Time now, uint64_t seed)
    : suite_(suite), journal_(journal), loaded_(0, SeededHash<RecordId>(seed)) {
  const RowId checkpoint = journal.meta().checkpoint;
  for (RowId id = checkpoint + 1; id <= journal.meta().last && !journal.is_damaged(); ++id) {
    const auto row = journal.row<Row>(id);
    if (std::holds_alternative<EarlierRuns>(row.body)) continue;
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
  if (through == 0) never_saved_.insert(id);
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

std::optional<RecordId> Records::after(const RecordId& id) {
  const std::optional<RecordId> saved = journal_.record_after(id);
  const auto young = never_saved_.upper_bound(id);
  return young == never_saved_.end() ? saved : std::min(saved.value_or(*young), *young);
}

Head Records::head_of(const RecordId& id) {
  const auto found = loaded_.find(id);
  return found != loaded_.end() ? found->second.record.head()
                                : journal_.head<Head>(id).value_or(Head{});
}

void Records::tidy(Record& record) {
  record.confirm_deletion();
  if (record.head().to_spend == 0 || journal_.unwritten_bytes() > kMostUnwrittenBytes) return;
  record.erase_some();
  save(record.id());
}

void Records::save(const RecordId& id) {
  Loaded& loaded = loaded_.at(id);
  scratch_.resize(AccessList::kMostBytes + kMaxBytes);
  journal_.save_head(id, encode_in(scratch_, loaded.record.head()));
  loaded.saved_through = loaded.record.head().through;
  loaded.saved_in = journal_.open_batch();
}

// Replayed rows are dated at the end of the last run, so a second replay would make them seem
// young. The heads of idle records are therefore saved. After a short stop the error is small, and
// live calls must not wait for so many writes.
void Records::save_the_idle() {
  for (const auto& [id, loaded] : loaded_) {
    const Head& head = loaded.record.head();
    const Duration idle = journal_.meta().calendar.since(static_cast<int64_t>(head.minute) * 1min);
    if (head.through != loaded.saved_through && idle >= kLongStop) save(id);
  }
}

// Rows lie in the order of their age, so one cursor serves all records. Only those that were copied
// from a partner may have expired behind one that has not.
void Records::expire(Time now, Alarm& alarm) {
  if (now < expire_at_) return alarm.no_later_than(expire_at_);
  Meta& meta = journal_.edit_meta();
  std::set<RecordId> changed;
  bool is_done = false;
  for (size_t n = 0; n < kRowsExpiredAtOnce && journal_.unwritten_bytes() < kMostUnwrittenBytes &&
                     changed.size() < kMostUnwrittenHeads;
       ++n) {
    const RowId id = std::max(expiring_, meta.expired) + 1;
    const bool is_ahead = id > meta.expired + 1;
    is_done = id > meta.last || (is_ahead && (id > meta.backdated || now < look_ahead_at_));
    if (is_done) break;
    expiring_ = id;
    const auto row = journal_.row<Row>(id);
    if (const auto* item = std::get_if<ItemRow>(&row.body); item && !item->text.empty()) {
      if (!journal_.has_expired(item->minute, id)) continue;
      find_or_make(row.record, now).erase_text(*item);
      changed.insert(row.record);
    }
    if (!is_ahead) ++meta.expired;
  }
  for (const RecordId& id : changed) save(id);
  if (is_done && std::exchange(expiring_, 0) > meta.expired + 1)
    look_ahead_at_ = now + kLookAheadEvery;
  alarm.no_later_than(expire_at_ = now + (is_done ? kReviewEvery : kBetweenReviews));
}

void Records::review_hosting(Time now, Alarm& alarm) {
  if (now < review_hosting_at_) return alarm.no_later_than(review_hosting_at_);
  review_hosting_at_ = now + kReviewHostingEvery;
  for (auto& [id, loaded] : loaded_) {
    if (!loaded.record.review_hosting()) continue;
    journal_.save_soon();
    alarm.no_later_than(review_hosting_at_);
  }
}

void Records::forget_hosts_heard_by(size_t server) {
  for (auto& [id, loaded] : loaded_) loaded.record.forget_host_heard_by(server);
}

void Records::poll(Time now, Alarm& alarm, const std::function<bool(const RecordId&)>& is_in_use) {
  if (now < review_at_) return alarm.no_later_than(review_at_);
  for (size_t n = 0; n < kReviewsAtOnce && !reviews_.empty() && reviews_.front().due <= now; ++n) {
    review_at_ = now + kBetweenReviews;
    if (journal_.unwritten_heads() >= kMostUnwrittenHeads) break;
    const RecordId id = reviews_.front().id;
    Loaded& loaded = loaded_.at(id);
    Record& record = loaded.record;
    record.confirm_deletion();
    // The checkpoint waits for this, so a restart takes it up again.
    if (record.awaits_removal()) break;
    if (record.has_more_to_erase()) {
      if (journal_.unwritten_bytes() > kMostUnwrittenBytes) break;
      record.erase_some();
      save(id);
      break;
    }
    if (record.head().through != loaded.saved_through) save(id);
    reviews_.pop_front();
    const bool is_saved = loaded.saved_in <= journal_.durable_batch();
    if (is_saved) never_saved_.erase(id);
    if (is_saved && !is_in_use(id) && !record.hears_host()) {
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
