// The part of Record that knows how long its host has been silent, through the server's restarts.

#include <algorithm>
#include <utility>

#include "core/keeper/server/record.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kSilentAfter = 3s;  // three heartbeats
constexpr Duration kLongSilence = 24h;

}  // namespace

void Record::hear_host() {
  const Duration now = journal_.meta().calendar.now();
  if (!std::exchange(host_heard_, now) || !head_.hosting.goes_on) set_hosting({now, true});
}

void Record::hear_of_host(Duration silence) {
  if (silence >= kMeetingEndsAfter || silence + kSilentAfter >= host_silence()) return;
  host_heard_.reset();
  set_hosting({journal_.meta().calendar.ago(silence), false});
}

Duration Record::host_silence() const {
  const Calendar& calendar = journal_.meta().calendar;
  if (host_heard_) return std::min(calendar.since(*host_heard_), kLongSilence);
  const auto [heard, goes_on] = head_.hosting;
  const Duration stopped = calendar.end_of_run_at(heard).value_or(heard);
  if (heard == Duration{} || (!goes_on && stopped - heard >= kMeetingEndsAfter))
    return kLongSilence;
  return std::min(calendar.since(goes_on ? stopped : heard), kLongSilence);
}

bool Record::review_hosting() {
  if (head_.hosting.goes_on && host_silence() > kSilentAfter)
    set_hosting({journal_.meta().calendar.ago(host_silence()), false});
  return head_.hosting.goes_on;
}

void Record::set_hosting(const Hosting& hosting) {
  head_.hosting = hosting;
  const uint64_t last_used = head_.minute;
  append_row({id_, hosting});
  if (!hosting.goes_on) head_.minute = last_used;
}

}  // namespace lanternhall::keeper
