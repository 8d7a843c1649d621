// The part of Record that knows how long its call has been without a host. No sign of a host counts
// for later than it can be shown to be, so any server's count holds for all three. See
// journal/how-long-without-a-host.md.

#include <algorithm>

#include "core/keeper/server/record.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kSilentAfter = 3s;  // three heartbeats
constexpr Duration kLongSilence = 24h;

}  // namespace

void Record::hear_host(Duration age, Duration hosts_date) {
  const Calendar& calendar = journal_.meta().calendar;
  const Duration sent = calendar.now() - age;
  if (host_heard_ && sent < host_heard_->heard) return;
  const bool is_first = !host_heard_;
  const Duration latest =
      host_heard_ ? host_heard_->latest_date + (sent - host_heard_->heard) : Duration{};
  host_heard_ = {sent, age <= kSilentAfter, hosts_date, std::max(calendar.date() - age, latest)};
  if (host_heard_->goes_on) slept_before_host_ = calendar.slept();
  if (is_first || (host_heard_->goes_on && !head_.hosting.goes_on)) set_hosting(*host_heard_);
}

void Record::hear_date(Duration date) {
  if (!host_heard_) return;
  const Duration then = date - (journal_.meta().calendar.now() - host_heard_->heard);
  host_heard_->latest_date = std::max(host_heard_->latest_date, then);
  review_hosting();
}

void Record::hear_of_host(const HostHeard& word) {
  const Duration heard = journal_.meta().calendar.ago(word.silence);
  host_told_ = std::max(host_told_, {word.reign, heard});
}

std::optional<HostHeard> Record::host_heard() const {
  const Calendar& calendar = journal_.meta().calendar;
  Duration heard = host_heard_ ? host_heard_->heard : Duration{};
  // A log that has nothing of that reign may lack the mark of a new meeting.
  if (tip().reign >= host_told_.first) heard = std::max(heard, host_told_.second);
  const Duration silence = calendar.since(heard);
  if (heard == Duration{} || silence >= kMeetingEndsAfter) return std::nullopt;
  return HostHeard{id_, certified(), silence};
}

Duration Record::host_silence(const Asker& asker) const {
  const Duration own = host_heard_ ? journal_.meta().calendar.since(host_heard_->heard)
                                   : silence_through_stop(asker);
  const std::optional<HostHeard> known = host_heard();
  return std::min(own, known ? known->silence : kLongSilence);
}

// Only dates tell how long a machine was off, and it may boot with the one at which it stopped.
Duration Record::silence_through_stop(const Asker& asker) const {
  const Calendar& calendar = journal_.meta().calendar;
  const auto [heard, goes_on, hosts_date, latest_date] = head_.hosting;
  const Duration stopped = calendar.end_of_run_at(heard).value_or(heard);
  if (heard == Duration{} || (!goes_on && stopped - heard >= kMeetingEndsAfter))
    return kLongSilence;
  const Duration last = goes_on ? stopped : heard;
  const Duration went_on_for = last - heard;
  if (calendar.has_timed(last)) return calendar.since(last);
  const auto since = [&](Duration date) { return asker.date - (date + went_on_for); };
  if (calendar.has_dated(last))
    return std::max(calendar.since(last), since(std::max(hosts_date, latest_date)));
  // A stranger's date can show that a meeting is over, but not that it goes on.
  if (!access().reads_after(asker.member) || since(hosts_date) < -kSilentAfter) return kLongSilence;
  return std::max(calendar.since(last), since(hosts_date));
}

bool Record::has_missed_host() const {
  const Calendar& calendar = journal_.meta().calendar;
  const Duration slept = calendar.slept() - slept_before_host_;
  return !host_heard_ || calendar.since(host_heard_->heard) - slept >= kMeetingEndsAfter;
}

bool Record::review_hosting() {
  const Calendar& calendar = journal_.meta().calendar;
  const Hosting& noted = head_.hosting;
  if (!host_heard_ || !noted.goes_on) return false;
  Hosting last = *host_heard_;
  last.goes_on = calendar.since(last.heard) <= kSilentAfter;
  const auto has_stepped = [&](Duration Hosting::*date) {
    return std::chrono::abs(last.*date - noted.*date - (last.heard - noted.heard)) > kSilentAfter;
  };
  if (!last.goes_on || has_stepped(&Hosting::hosts_date) || has_stepped(&Hosting::latest_date))
    set_hosting(last);
  return last.goes_on;
}

void Record::set_hosting(const Hosting& hosting) {
  head_.hosting = hosting;
  const uint64_t last_used = head_.minute;
  append_row({id_, hosting});
  if (!hosting.goes_on) head_.minute = last_used;
}

}  // namespace lanternhall::keeper
