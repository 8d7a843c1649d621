#include "core/keeper/server/copier.h"

#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr size_t kPagesPerFetch = 16;
constexpr size_t kBusyAtJobs = 512;                // more than one answer to a Follow names
constexpr size_t kMostUnwrittenBytes = 2'000'000;  // so that live calls' commits stay short
// The share of a shard that is behind. One answer holds about so many items.
constexpr Duration kBetweenItems = 2ms;
constexpr uint64_t kItemsPerAnswer = 128;

}  // namespace

void Copier::aim(Job& job, Record& record, const Tip& target) {
  job.target = target;
  job.after = record.chain().ancestor(record.log().node, target.link.index).tip.link;
  job.step = 1;
  job.draft = record.draft_of(target.reign);
}

Copier::Job* Copier::add(const RecordId& id, const Tip& target) {
  Record& record = context_.records.find_or_make(id, context_.now);
  if (!record.wants(target)) return nullptr;
  const auto [found, is_new] = jobs_.try_emplace(id);
  Job& job = found->second;
  if (is_new) waiting_.push_back(id);
  // If the target log has only grown, the job goes on from where it is.
  if (!is_new && target.reign == job.target.reign && target > job.target) job.target = target;
  if (is_new || target != job.target) aim(job, record, target);
  return &job;
}

void Copier::want(const RecordId& id, const Tip& target, RowId owed_after) {
  if (Job* job = add(id, target); job && !job->owed_after) job->owed_after = owed_after;
}

void Copier::want_now(const RecordId& id, const Tip& target) {
  if (!is_copying(id) && !is_full()) add(id, target);
  hurry(id);
}

void Copier::hurry(const RecordId& id) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || std::exchange(found->second.is_awaited, true)) return;
  if (std::erase(waiting_, id) > 0) waiting_.push_front(id);
}

void Copier::clear() {
  jobs_.clear();
  waiting_.clear();
  asked_.clear();
  window_ = {};
}

std::optional<RowId> Copier::first_owed() const {
  std::optional<RowId> first;
  for (const auto& [id, job] : jobs_) {
    if (job.owed_after && (!first || *job.owed_after < *first)) first = job.owed_after;
  }
  return first;
}

bool Copier::is_busy() const { return jobs_.size() >= kBusyAtJobs; }

bool Copier::is_full() const { return jobs_.size() >= 2 * kBusyAtJobs; }

void Copier::on(const Fetch& fetch, bool is_relayed) {
  const auto answer = [&](PartnerMessage::Body body) {
    if (is_relayed) return link_.send_through_host(fetch.record, std::move(body));
    link_.send(std::move(body));
  };
  const uint64_t lacking = fetch.target.index - std::min(fetch.after.index, fetch.target.index);
  const auto cost = static_cast<int64_t>(std::clamp<uint64_t>(lacking, 1, kItemsPerAnswer));
  if (context_.is_behind &&
      !share_.take(context_.now, cost * kBetweenItems, int64_t{kItemsPerAnswer} * kBetweenItems))
    return void(++context_.counters.shed);
  const Record* record = context_.records.find(fetch.record, context_.now);
  if (!record) return answer(Unfetched{fetch});
  const Chain chain = record->chain();
  const Node last = chain.ancestor(record->log().node, fetch.target.index);
  const bool has_target = last.tip.link == fetch.target;
  if (!has_target || !chain.holds(last, fetch.after)) {
    return answer(Unfetched{fetch, has_target, record->tip()});
  }
  std::vector<uint32_t> ages;
  auto pages = chain.pages(last, fetch.after.index, kPagesPerFetch, record->head().deleted, &ages);
  Link previous = fetch.after;
  auto age = ages.begin();
  for (const std::vector<Stamped>& items : pages) {
    Fetched fetched{fetch.record, previous, &items != &pages.back(), items};
    fetched.idle = context_.journal.minutes_since(record->head().minute, record->head().last_use());
    for (const Stamped& item : items) {
      previous = next_link(context_.suite, previous, item);
      if (!item.text.empty()) fetched.ages.push_back(*age++);
    }
    answer(std::move(fetched));
  }
}

// The job goes on before any other begins, so that logs are finished and the cursor moves.
void Copier::on_answer(const RecordId& id, Job& job) {
  const bool was_lost = std::exchange(job.was_lost, false);
  const auto asked = asked_.extract(id);
  if (!asked) return;
  if (!was_lost) window_.on_answer(context_.now - asked.mapped().at);
  waiting_.push_front(id);
}

void Copier::on(const Fetched& fetched) {
  const auto found = jobs_.find(fetched.record);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  Record& record = context_.records.find_or_make(fetched.record, context_.now);
  // A second answer to a repeated fetch must bring no further fetch, or the repeat would live on.
  if (!fetched.more_follow && fetched.previous.index >= job.after.index)
    on_answer(fetched.record, job);
  if (fetched.previous != job.after || !record.wants(job.target)) return;
  const RowId last_use = record.head().last_use();
  if (const auto reached =
          record.copy(*job.draft, job.after, fetched.items, fetched.ages, job.target)) {
    // The partner's idle time covers this server's stops too, so it is taken over only together
    // with a row that was written after them.
    if (*reached == record.tip().link && record.head().last_use() != last_use)
      record.set_idle(int64_t{fetched.idle} * 1min);
    context_.records.tidy(record);
    job.after = *reached;
    ++context_.counters.pages_copied;
  } else {
    aim(job, record, job.target);
  }
}

void Copier::on(const Unfetched& unfetched) {
  const Fetch& asked = unfetched.asked;
  const auto found = jobs_.find(asked.record);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  if (asked.target != job.target.link || asked.after != job.after) return;
  Record& record = context_.records.find_or_make(asked.record, context_.now);
  on_answer(asked.record, job);
  // The job is to copy the partner's log, whatever that has become meanwhile.
  if (!unfetched.has_target) return aim(job, record, unfetched.tip);
  const uint64_t index = job.after.index - std::min(job.after.index, job.step);
  job.after = record.chain().ancestor(record.log().node, index).tip.link;
  job.step *= 2;
}

void Copier::ask(const RecordId& id) {
  const Job& job = jobs_.at(id);
  const Fetch fetch{id, job.target.link, job.after};
  link_.send(fetch);
  if (context_.now >= link_.silent_at()) link_.send_through_host(id, fetch);
  asked_[id] = {context_.now, context_.now + window_.patience()};
}

void Copier::poll(Alarm& alarm) {
  std::erase_if(asked_, [&](const auto& asked) {
    if (asked.second.until > context_.now) return false;
    Job& job = jobs_.at(asked.first);
    job.was_lost = true;
    window_.on_loss();
    // A host that still waits says so again.
    job.is_awaited = false;
    waiting_.push_back(asked.first);
    return true;
  });
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const RecordId& id = waiting_.front();
    const Job& job = jobs_.at(id);
    if (!context_.records.find_or_make(id, context_.now).wants(job.target)) {
      jobs_.erase(id);
      continue;
    }
    if (context_.journal.unwritten_bytes() > kMostUnwrittenBytes ||
        (asked_.size() >= window_.size() && !job.is_awaited))
      break;
    ask(id);
  }
  for (const auto& [id, asked] : asked_) alarm.no_later_than(asked.until);
  // The route may be another by the time that there is more to copy.
  if (jobs_.empty()) window_ = {};
}

}  // namespace lanternhall::keeper
