#include "core/keeper/server/copier.h"

namespace lanternhall::keeper {
namespace {

constexpr size_t kPagesPerFetch = 16;
constexpr size_t kMostJobs = 512;  // more than one answer to a Follow names
constexpr Duration kFetchAgainAfter = 250ms;
constexpr size_t kMostUnwrittenBytes = 2'000'000;  // so that live calls' commits stay short

}  // namespace

void Copier::aim(Job& job, Record& record, const Tip& target) {
  const Node guess = record.chain().ancestor(record.log().node, target.link.index);
  job = {.target = target,
         .owed_after = job.owed_after,
         .after = guess.tip.link,
         .draft = record.draft_of(target.reign)};
}

void Copier::want(const RecordId& id, const Tip& target, std::optional<RowId> owed_after) {
  Record& record = context_.records.find_or_make(id, context_.now);
  if (!record.wants(target) || (!owed_after && (is_busy() || is_copying(id)))) return;
  const auto [found, is_new] = jobs_.try_emplace(id);
  Job& job = found->second;
  if (!job.owed_after) job.owed_after = owed_after;
  // If the target log has only grown, the job goes on from where it is.
  if (!is_new && target.reign == job.target.reign && target > job.target) job.target = target;
  if (is_new || target != job.target) aim(job, record, target);
}

std::optional<RowId> Copier::first_owed() const {
  std::optional<RowId> first;
  for (const auto& [id, job] : jobs_) {
    if (job.owed_after && (!first || *job.owed_after < *first)) first = job.owed_after;
  }
  return first;
}

bool Copier::is_busy() const { return jobs_.size() >= kMostJobs; }

void Copier::on(const Fetch& fetch, bool is_relayed) {
  const auto answer = [&](PartnerMessage::Body body) {
    if (is_relayed) return link_.send_through_host(fetch.record, std::move(body));
    link_.send(std::move(body));
  };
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

void Copier::on(const Fetched& fetched) {
  const auto found = jobs_.find(fetched.record);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  Record& record = context_.records.find_or_make(fetched.record, context_.now);
  if (!fetched.more_follow) job.due = kLongAgo;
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
  // The job is to copy the partner's log, whatever that has become meanwhile.
  if (!unfetched.has_target) return aim(job, record, unfetched.tip);
  const uint64_t index = job.after.index - std::min(job.after.index, job.step);
  job.after = record.chain().ancestor(record.log().node, index).tip.link;
  job.step *= 2;
  job.due = kLongAgo;
}

void Copier::poll(Alarm& alarm) {
  for (auto at = jobs_.begin(); at != jobs_.end();) {
    auto& [id, job] = *at;
    if (job.due <= context_.now) {
      if (!context_.records.find_or_make(id, context_.now).wants(job.target)) {
        at = jobs_.erase(at);
        continue;
      }
      if (context_.journal.unwritten_bytes() > kMostUnwrittenBytes) return;
      const Fetch fetch{id, job.target.link, job.after};
      link_.send(fetch);
      if (context_.now >= link_.silent_at()) link_.send_through_host(id, fetch);
      job.due = context_.now + kFetchAgainAfter;
    }
    alarm.no_later_than(job.due);
    ++at;
  }
}

}  // namespace lanternhall::keeper
