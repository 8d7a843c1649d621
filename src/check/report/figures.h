#pragma once

#include <optional>

#include "check/report/report.h"

// The figures that follow from a run's counts, shared by the report's three forms.
namespace lanternhall::check {

// Nothing if there was nothing to measure.
using Figure = std::optional<double>;

Figure ratio(double part, double whole);
double to_millis(uint64_t microseconds);

struct Quality {
  Figure frames_on_time;
  Figure audio_on_time;
  Figure freeze_s_per_peer_hour;
  Figure talker_seen;
  Figure talker_kbps;
  Figure tiles_seen;
  Figure layer_changes_per_peer_minute;
};

GroupResults all_groups(const Results& results);
Quality quality_of(const GroupResults& group);
Figure parent_changes_per_peer_hour(const Results& results);
Figure per_call_hour(uint64_t count, const Run& run);
Figure wire_ratio(const Results& results);
Figure lost_media(const EventResults& event);
Figure control_peak_ratio(const EventResults& event);

// Empty results for a group or an event that the run never reached.
GroupResults group_at(const Run& run, size_t index);
EventResults event_at(const Run& run, size_t index);

std::vector<uint32_t> missing_shares(const Run& run);
std::vector<uint32_t> machines_that(bool MachineHealth::*did, const Results& results);
// Those that gave a result although another machine lost touch with them.
std::vector<uint32_t> machines_unheard(const Run& run);
MachineHealth all_machines(const Results& results);
Figure real_loss(const MachineHealth& health);
Figure busiest_thread(const Run& run);
Figure udp_gbit_s(const Run& run);

// Fixed decimals, or a dash.
std::string text_of(Figure figure, int decimals);
// When, where and why, on one line.
std::string text_of(const Example& example);

}  // namespace lanternhall::check
