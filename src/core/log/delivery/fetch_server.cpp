#include "core/log/delivery/fetch_server.h"

#include <utility>

#include "core/log/replica/access_list.h"
#include "core/log/replica/text_gate.h"

namespace lanternhall::control {
namespace {

constexpr size_t kBytesInARead = 128'000;
constexpr double kBusySeconds = 0.05;
constexpr size_t kMostUrgentBytes = 4 * kEntriesBudget;

bool salvages(const Fetch& fetch) { return fetch.purpose >= Fetch::Purpose::kSalvage; }

}  // namespace

// A restarted leader has applied only its snapshot, which may be from before a voter's join. It can
// apply no more until that voter has caught up.
bool FetchServer::may_read(const Job& job) const {
  const MemberId member = job.asker;
  if (salvages(job.fetch)) return salvage_after(member).has_value();
  const bool votes = replica_.leader.is_self() && seat_of(replica_.store.council(), member);
  return votes || replica_.ledger().may_read(member);
}

// A member that may reopen the call may read the entries of any meeting, so that it can give the
// keeper what the keeper has lost.
std::optional<Position> FetchServer::salvage_after(MemberId member) const {
  const LogStore& store = replica_.store;
  const Ledger& ledger = replica_.whole_ledger();
  if (promoted_.contains(member) && !replica_.has_kicked(member) &&
      replica_.host.age() > kIdlePatience)
    return 0;
  if (!ledger.may_read(member)) return std::nullopt;
  const Device& device = *ledger.device(member);
  const bool hosted_last = store.tag_at(store.last()) == tag_of(store.end().term, device.boot);
  const bool may_reopen =
      device.member.appointed() && (hosted_last || replica_.host.age() > kIdlePatience);
  return may_reopen ? 0 : device.reads_after;
}

Holdings FetchServer::answer(MemberId member, const Canvass& canvass) {
  promoted_.erase(member);
  if (is_promoted(member, canvass.promotions, replica_.whole_ledger(), replica_.context.config))
    promoted_.insert(member);
  const std::optional<Position> after = salvage_after(member);
  if (!after) return {};
  Holdings holdings = replica_.holdings();
  holdings.oldest = *after;
  return holdings;
}

void FetchServer::send_salvage(const Job& job, const News& packed) {
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer out(buffer);
  const Position deleted = replica_.whole_ledger().deleted_through();
  Position position = packed.previous.position;
  for (Reader in(packed.entries); in.remaining() > 0;) {
    out.varint(in.varint());
    const ByteView body = in.blob();
    out.blob(body.first(body.size() -
                        (++position <= deleted ? entry_for_keeper(0, body).text_bytes : 0)));
  }
  replica_.post.send(job.asker, Salvage{packed.answer, packed.previous.position, out.written()}, 1,
                     job.priority);
}

// If a crowd shares one source evenly, everyone finishes late. So only a few are served at a time,
// and they can then serve the rest.
bool FetchServer::is_too_busy_for(const Snapshot& start) const {
  const LogStore& store = replica_.store;
  const Position after = std::max(start ? start->covers : 0, store.base());
  const size_t each =
      (start ? start->bytes.size() : 0) + store.bytes_between(after, replica_.shareable());
  return static_cast<double>(each) * static_cast<double>(jobs_.size() - 1) >
         replica_.post.uplink_bytes_per_second() * kBusySeconds;
}

void FetchServer::on_fetch(const Contact& from, const Fetch& fetch) {
  const LogStore& store = replica_.store;
  // On a lossy path a question is sent several times, and only its first copy is answered.
  if (questions_.size() > 2 * kMaxMembers) questions_.clear();
  const std::pair question(from.boot, fetch.question);
  if (std::exchange(questions_[from.id], question) == question) return;
  auto job = std::ranges::find(jobs_, from.id, &Job::asker);
  if (job == jobs_.end()) job = jobs_.insert(jobs_.end(), Job{from.id});
  *job = {.asker = from.id, .fetch = fetch, .reading = job->reading};
  if (!may_read(*job)) return;
  if (fetch.purpose == Fetch::Purpose::kSalvageSnapshot) {
    const auto& starts = replica_.snapshots.starts();
    if (starts.contains(fetch.snapshot)) job->snapshot = starts.at(fetch.snapshot);
    return;
  }
  Stretch& first = *job->fetch.wanted.begin();
  const bool is_fresh = fetch.purpose == Fetch::Purpose::kFreshStart;
  if (is_fresh || fetch.purpose == Fetch::Purpose::kStart) {
    // A run that has yet to be admitted is offered a snapshot when it is, unless it has a seat,
    // since the leader may need its disk to admit anyone. A run that is left over from an earlier
    // meeting is admitted only once it has read that in the log.
    const RunId run{from.id, from.boot};
    const bool joined = replica_.ledger().present(run) || replica_.ledger().is_left_over(run);
    const bool manages_without = !replica_.ledger().roster().find(from.id) &&
                                 store.term_at(replica_.commit()) == store.term();
    const bool needed =
        !joined && replica_.leader.is_self() && replica_.has_seat(from.id) && !manages_without;
    if (joined || needed) job->snapshot = replica_.snapshots.offer_for(from.id, is_fresh);
    // A restarted leader may lack the start of what that voter is owed, and can neither commit
    // without the voter nor drop it. So one that has asked everyone in vain begins later.
    if (needed && is_fresh && !job->snapshot)
      job->snapshot = replica_.snapshots.no_later_than(replica_.commit());
    if (joined && !job->reading && first.after == 0 && fetch.wanted.size() == 1 &&
        is_too_busy_for(job->snapshot)) {
      jobs_.erase(job);
      News news = replica_.news();
      news.answer = {fetch.question, true, true};
      return replica_.post.send(from.id, news, 1, Priority::kRoutine);
    }
    if (job->snapshot) return;
    job->fetch.wanted = {};
    job->fetch.wanted.push_back({0, joined || needed ? replica_.shareable() : 0});
  }
  if (fetch.purpose == Fetch::Purpose::kBackfill)
    first.after = std::max(first.after, store.oldest());
  if (fetch.purpose == Fetch::Purpose::kOrder &&
      store.bytes_between(first.after, replica_.shareable()) <= kMostUrgentBytes) {
    job->priority = Priority::kControl;
  }
  const Position trusted =
      std::min(store.durable(), salvages(fetch) ? store.last() : replica_.commit());
  if (first.after >= std::min({store.base(), trusted, first.through})) return;
  if (std::exchange(job->reading, true)) return;
  reads_.push_back({from.id, trusted});
  // The entry before the first is read for its term.
  const bool has_previous = !salvages(fetch) && first.after != 0 && first.after != store.oldest();
  replica_.context.driver.read({first.after - (has_previous ? 1 : 0), kBytesInARead});
}

void FetchServer::read_for_self(const DiskRead& read) {
  reads_.push_back({kNobody, 0});
  replica_.context.driver.read(read);
}

std::optional<Records> FetchServer::on_read_done(Records records) {
  const Read read = reads_.front();
  reads_.pop_front();
  if (read.asker == kNobody) return records;
  records.blobs.resize(
      std::min<uint64_t>(records.blobs.size(), read.trusted_through - records.after));
  const auto job = std::ranges::find(jobs_, read.asker, &Job::asker);
  job->from_disk = std::move(records);
  job->reading = false;
  return std::nullopt;
}

void FetchServer::poll(Alarm& alarm) {
  for (bool sent = true; std::exchange(sent, false);) {
    const bool someone_waits = std::ranges::any_of(
        jobs_, [](const Job& job) { return job.fetch.purpose != Fetch::Purpose::kBackfill; });
    for (auto job = jobs_.begin(); job != jobs_.end() && !sent; ++job) {
      if (job->reading || (someone_waits && job->fetch.purpose == Fetch::Purpose::kBackfill))
        continue;
      const Time clear = replica_.transport.clear_at(job->asker, job->priority);
      sent = clear <= replica_.now();
      if (!sent) {
        alarm.no_later_than(clear);
      } else if (send_next(*job)) {
        jobs_.splice(jobs_.end(), jobs_, job);
      } else {
        jobs_.erase(job);
        break;
      }
    }
  }
}

InAnswer FetchServer::advance(Job& job, Position reached, Position available) {
  Stretches& wanted = job.fetch.wanted;
  Stretch& stretch = wanted.begin()[job.stretch];
  const bool stuck = reached <= stretch.after;
  stretch.after = reached;
  if (reached >= stretch.through) ++job.stretch;
  const bool over = job.stretch == wanted.size() || wanted[job.stretch].after >= available;
  return {job.fetch.question, stuck || over || --job.fetch.datagrams == 0};
}

bool FetchServer::send_next(Job& job) {
  const LogStore& store = replica_.store;
  last_sent_ = replica_.now();
  Stretch wanted = job.fetch.wanted[job.stretch];
  const bool allowed = may_read(job);
  if (job.snapshot && allowed) {
    const ByteView bytes = job.snapshot->bytes;
    SnapshotPart part{.covers = job.snapshot->covers,
                      .parts = (bytes.size() + kEntriesBudget - 1) / kEntriesBudget};
    part.number = std::min(wanted.after, part.parts - 1);
    part.bytes = bytes.subspan(part.number * kEntriesBudget);
    part.bytes = part.bytes.first(std::min(part.bytes.size(), kEntriesBudget));
    part.answer = advance(job, part.number + 1, part.parts);
    replica_.post.send(job.asker, part, 1, Priority::kBulk);
    return !part.answer.last;
  }
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer entries(buffer);
  News news = replica_.news();
  // The host may read the entries of any meeting, so that it can give the keeper what the keeper
  // has missed.
  const bool is_for_keeper =
      job.fetch.purpose == Fetch::Purpose::kBackfill && job.asker == replica_.leader.id();
  const bool is_withheld =
      !is_for_keeper && wanted.after < replica_.ledger().left_to_keeper(job.asker);
  Position available = allowed && !is_withheld ? news.commit.position : 0;
  if (salvages(job.fetch))
    available = allowed && wanted.after >= salvage_after(job.asker) ? store.last() : 0;
  if (job.from_disk) {
    available = std::min(available, job.from_disk->after + job.from_disk->blobs.size());
  }
  wanted.through = std::min(wanted.through, available);
  Position reached = wanted.after;
  if (job.from_disk) {
    reached = pack_from_disk(*job.from_disk, wanted, news, entries);
  } else if (wanted.after >= store.base() && wanted.after < wanted.through) {
    news.previous = {store.term_at(wanted.after), wanted.after};
    reached = store.pack(wanted.after, wanted.through, entries);
  }
  news.earlier_tag = store.tag_at(news.previous.position);
  news.entries = entries.written();
  std::array<uint8_t, kEntriesBudget> sifted;
  if (!salvages(job.fetch)) {
    Writer out(sifted);
    const TextGate gate(replica_, job.asker, job.fetch.purpose == Fetch::Purpose::kReentry);
    const Position passed = gate.sift(wanted.after, news.entries, out);
    if (passed < reached) available = reached = passed;
    news.entries = out.written();
  }
  news.answer = advance(job, reached, available);
  if (salvages(job.fetch)) {
    send_salvage(job, news);
    return !news.answer.last;
  }
  // On a lossy path, a lone datagram is cheaper to copy than to ask for again.
  const bool lone = !std::exchange(job.begun, true) && news.answer.last && !news.entries.empty();
  replica_.post.send(job.asker, news, lone ? replica_.post.copies_for(job.asker) : 1, job.priority);
  return !news.answer.last;
}

Position FetchServer::pack_from_disk(const Records& records, const Stretch& wanted, News& news,
                                     Writer& out) {
  if (wanted.after < records.after || wanted.after >= wanted.through) return wanted.after;
  const auto record_at = [&](Position position) -> const Bytes& {
    return records.blobs[position - records.after - 1];
  };
  const bool known = wanted.after > records.after;
  news.previous = {known ? Reader(record_at(wanted.after)).varint() : 0, wanted.after};
  Position position = wanted.after;
  for (; position < wanted.through && record_at(position + 1).size() + 2 <= out.room();
       ++position) {
    Reader record(record_at(position + 1));
    out.varint(record.varint());
    out.blob(record.rest());
  }
  return position;
}

}  // namespace lanternhall::control
