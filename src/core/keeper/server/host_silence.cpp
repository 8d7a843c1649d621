// The part of Record that knows how long its call has been without a host. It counts only by the
// server's own running time. A row is written when a host begins to be heard and when it falls
// silent, so heartbeats cost no disk. Each server speaks only for itself: a working host reaches a
// quorum, so one server of any other quorum has heard it. See journal/how-long-without-a-host.md.

#include <algorithm>

#include "core/keeper/server/record.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kUnknownSilence = 24h;

}  // namespace

// A service that hears nobody is still a host while it is connected, but its meeting is silent.
void Record::hear_host(Duration age, Duration unattended) {
  const Duration sent = journal_.meta().calendar.now() - age;
  if (host_heard_ && sent < *host_heard_) return;
  const bool is_first = !std::exchange(host_heard_, sent);
  // The meeting may have been heard until this server's last run ended.
  if (is_first && head_.hosting.goes_on) unattended = {};
  if (unattended >= kSilentAfter) return;
  meeting_heard_ = std::max(meeting_heard_, sent - unattended);
  const bool goes_on = age + unattended <= kSilentAfter;
  const bool begins = goes_on && !head_.hosting.goes_on;
  if (begins && head_.hosting.heard != Duration{} && journal_.meta().reported)
    append_row({id_, Resumption{meeting_heard_, log().node.end}});
  if (is_first || begins) set_hosting({meeting_heard_, goes_on});
}

// A host that was being heard when the server stopped counts as heard until then.
std::optional<Duration> Record::host_last_heard() const {
  if (host_heard_) return host_heard_;
  const Hosting& noted = head_.hosting;
  if (noted.heard == Duration{}) return std::nullopt;
  return noted.goes_on ? journal_.meta().calendar.end_of_run_at(noted.heard) : noted.heard;
}

Duration Record::host_silence() const {
  const Calendar& calendar = journal_.meta().calendar;
  const std::optional<Duration> heard = host_last_heard();
  if (!heard || !(host_heard_ || calendar.has_timed(*heard))) return kUnknownSilence;
  return std::min(calendar.since(*heard), kUnknownSilence);
}

Duration Record::meeting_silence() const {
  if (!host_heard_ || head_.hosting.goes_on) return host_silence();
  const Calendar& calendar = journal_.meta().calendar;
  const bool was_heard_since_loading = meeting_heard_ != Duration{};
  const Duration heard = was_heard_since_loading ? meeting_heard_ : head_.hosting.heard;
  if (!was_heard_since_loading && (heard == Duration{} || !calendar.has_timed(heard)))
    return kUnknownSilence;
  return std::clamp(calendar.since(heard), host_silence(), kUnknownSilence);
}

bool Record::is_dormant(Duration uptime) const {
  const std::optional<Duration> heard = host_last_heard();
  return (heard ? journal_.meta().calendar.since(*heard) : uptime) >= kOrdersEndAfter;
}

bool Record::is_long_vacant(Duration uptime) const {
  const Duration ended = head_.vacancy.since;
  return (ended != Duration{} ? journal_.meta().calendar.since(ended) : uptime) >= kOrdersEndAfter;
}

// An item that is copied late, or is of another branch, only makes the count begin later.
void Record::note_vacancy(const Item& item) {
  const auto ends_meeting = [](const Change& change) { return change.presence.ended; };
  if (item.kind != Item::Kind::kBegin && std::ranges::none_of(item.changes, ends_meeting)) return;
  head_.vacancy = {journal_.meta().calendar.now()};
  append_row({id_, head_.vacancy});
}

bool Record::review_hosting() {
  if (!hears_host()) return false;
  if (journal_.meta().calendar.since(meeting_heard_) > kSilentAfter) set_hosting({meeting_heard_});
  return hears_host();
}

void Record::end_earlier_hosting() {
  if (const std::optional<Duration> heard = host_last_heard()) set_hosting({*heard});
}

void Record::set_hosting(const Hosting& hosting) {
  const uint64_t last_used = head_.minute;
  append_row({id_, hosting});
  note_hosting(hosting, head_.through);
  if (!hosting.goes_on) head_.minute = last_used;
}

void Record::note_hosting(const Hosting& hosting, RowId row) {
  head_.hosting = hosting;
  // A row that only ends an earlier run's hosting lies behind a stop that the host did not outlast.
  if (hosting.goes_on || journal_.meta().calendar.end_of_run_at(hosting.heard) != hosting.heard)
    head_.hosting_row = row;
}

}  // namespace lanternhall::keeper
