#include "check/meters/strike_meter.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

constexpr Duration kStep = EventResults::kStep;
constexpr size_t kLeadSteps = EventResults::kLead / kStep;
constexpr size_t kStepsPerSecond = 1s / kStep;
// Bounds the timelines where an event's blows are spread far apart.
constexpr size_t kMostSteps = kLeadSteps + 15 * kStepsPerSecond;
// Longer than a link's stall, which is not what the strike left behind.
constexpr Duration kLeftWithout = 2s;

constexpr size_t kAudio = index_of(MediaKind::kAudio);
constexpr size_t kVideo = index_of(MediaKind::kVideo);

}  // namespace

// On the strike's timelines. kMostSteps is past their end.
size_t StrikeMeter::step_in(const Strike& strike, Time time) {
  return std::clamp<int64_t>((time - strike.from + EventResults::kLead) / kStep, 0, kMostSteps);
}

StrikeMeter::Strike& StrikeMeter::strike_for(uint32_t event, uint32_t round) {
  for (Strike& strike : strikes_) {
    if (strike.event == event && strike.round == round && call_.now <= strike.until) return strike;
  }
  return strikes_.emplace_back(Strike{.event = event, .round = round, .from = call_.now});
}

void StrikeMeter::on_struck(uint32_t event, uint32_t round, NodeId victim, Blow blow) {
  Strike& strike = strike_for(event, round);
  strike.until = call_.now + kRecoveryLimit;
  strike.is_move |= blow == Blow::kMoves;
  strike.watches.resize(call_.nodes());
  if (victim != kNoNode) {
    ++strike.victims;
    strike.watches[victim].removed |= blow == Blow::kRemoves;
  }
  const bool whole_call = victim == kNoNode || blow == Blow::kJoins ||
                          call_.members[victim].hosting != 0 || call_.members[victim].reign ||
                          call_.holds_floor(victim);
  strike.whole_call |= whole_call;
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const Member& member = call_.members[node];
    const bool arriving = node == victim && blow == Blow::kJoins;
    if (!member.local || !(member.live() || arriving)) continue;
    if (whole_call || node == victim || call_.descends_from(node, victim)) affect(strike, node);
  }
}

void StrikeMeter::affect(Strike& strike, NodeId node) {
  Watch& watch = strike.watches[node];
  watch.until = strike.until;
  if (watch.affected) return;
  watch.affected = true;
  watch.from = call_.now;
  if (call_.members[node].disconnected && is_sampled(strike, watch) && call_.is_cut_off(node)) {
    count_disconnected(strike, watch, true);
  }
}

void StrikeMeter::count_disconnected(const Strike& strike, Watch& watch, bool cut_off) {
  EventResults& results = results_of(strike);
  ++results.disconnected;
  results.cut_off += cut_off ? 1 : 0;
  watch.excused |= cut_off;
}

// A live victim that loses its network is affected only as part of a whole call.
bool StrikeMeter::is_sampled(const Strike& strike, const Watch& watch) {
  return watch.affected && (!watch.removed || (strike.whole_call && watch.gone_at == kNever));
}

// No relay can help a speaker behind someone else's long queue. What a peer lacked before the
// queue grew, and what it lacks once it has gone, still count.
void StrikeMeter::review_flood(uint32_t floor) {
  Flood& flood = floods_[floor];
  const NodeId holder = call_.holders[floor];
  const Duration queue =
      holder == kNoNode ? Duration{} : call_.members[holder].access.waits.foreign_queue;
  // A short queue leaves audio time to arrive.
  flood.busy_since = queue > kOnTime / 2 ? std::min(flood.busy_since, call_.now) : kNever;
  if (queue <= kOnTime) return;
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    for (Silence silence : open_silences(node)) {
      if (silence.floor != floor || silence.from >= flood.busy_since) continue;
      silence.until = flood.busy_since;
      for (Strike& strike : strikes_) note(strike, node, silence, false);
    }
  }
  flood.until = call_.now + queue;
}

Silence StrikeMeter::after_flood(Silence silence) const {
  silence.from = std::clamp(floods_[silence.floor].until, silence.from, silence.until);
  return silence;
}

void StrikeMeter::note(Strike& strike, NodeId node, const Silence& whole, bool ended) {
  if (node >= strike.watches.size()) return;
  const Silence silence = after_flood(whole);
  Watch& watch = strike.watches[node];
  if (!watch.affected || watch.gone_at != kNever) return;
  if (silence.from >= watch.until || silence.until <= watch.from) return;
  const Duration length = silence.until - silence.from;
  // The wait for a first packet is a join's, unless it is as long as a failed recovery. A silence
  // that is cut short measures nothing unless it is already a gap.
  if (!silence.follows_media && length < kRecoveryLimit) return;
  if (!ended && length <= kStep) return;
  Duration& longest = watch.longest[index_of(silence.kind)];
  longest = std::max(longest, length);
  if (silence.kind != MediaKind::kAudio || length <= kStep) return;
  watch.silent_steps.resize(kMostSteps);
  std::fill(watch.silent_steps.begin() + step_in(strike, silence.from),
            watch.silent_steps.begin() + step_in(strike, std::min(silence.until, strike.until)),
            true);
}

std::vector<Silence> StrikeMeter::open_silences(NodeId node) const {
  std::vector<Silence> silences;
  for (uint32_t floor = 0; floor < call_.truth.floors; ++floor) {
    for (const MediaKind kind : kMediaKinds) {
      if (const auto silence = media_.open_silence(node, floor, kind)) silences.push_back(*silence);
    }
  }
  return silences;
}

void StrikeMeter::on_stops_listening(NodeId node, uint32_t floor) {
  for (const MediaKind kind : kMediaKinds) {
    const std::optional<Silence> silence = media_.open_silence(node, floor, kind);
    if (!silence) continue;
    for (Strike& strike : strikes_) note(strike, node, *silence, false);
  }
}

void StrikeMeter::on_going(NodeId node) {
  for (Strike& strike : strikes_) {
    for (const Silence& silence : open_silences(node)) note(strike, node, silence, false);
    Watch& watch = grown(strike.watches, node);
    watch.gone_at = std::min(watch.gone_at, call_.now);
  }
}

void StrikeMeter::on_disconnected(NodeId node, bool cut_off) {
  for (Strike& strike : strikes_) {
    Watch& watch = grown(strike.watches, node);
    if (!is_sampled(strike, watch) || watch.gone_at != kNever) continue;
    const bool has_time = cut_off && !watch.excused && watch.cut_off_since <= watch.until &&
                          call_.now - watch.cut_off_since <= kRecoveryLimit + kStep;
    if (call_.now <= watch.until || has_time) count_disconnected(strike, watch, cut_off);
  }
}

void StrikeMeter::review_cut_off(Strike& strike, NodeId node) {
  Watch& watch = strike.watches[node];
  if (!is_sampled(strike, watch) || watch.excused || watch.gone_at != kNever) return;
  const bool cut_off = media_.is_silent(node, kStep) && call_.is_cut_off(node);
  watch.cut_off_since = cut_off ? std::min(watch.cut_off_since, call_.now) : kNever;
  if (watch.cut_off_since > watch.until || call_.now - watch.cut_off_since < kOnTime) return;
  // Its side of the call is whole, and nobody speaks there.
  if (call_.reaches_no_floor(node) && call_.has_root(node) && call_.has_host(node)) {
    watch.excused = true;
    ++call_.results.excused["a gap, with a root and a host but no path to any floor's holder"];
  }
}

void StrikeMeter::on_attempt(NodeId node, MemberId candidate) {
  for (Strike& strike : strikes_) {
    if (strike.is_move && call_.now <= strike.until) strike.askers[candidate].insert(node);
  }
}

// A silence that began in the window counts at its whole length, so wait for its end.
bool StrikeMeter::is_over(const Strike& strike) const {
  if (call_.now < strike.until + kOnTime) return false;
  for (size_t node = 0; node < strike.watches.size(); ++node) {
    const Watch& watch = strike.watches[node];
    if (!is_sampled(strike, watch) || watch.excused || watch.gone_at != kNever) continue;
    for (const Silence& silence : open_silences(node)) {
      if (after_flood(silence).from < watch.until) return false;
    }
  }
  return true;
}

void StrikeMeter::review_host() {
  if (strikes_.empty() && (vacancies_.empty() || vacancies_.back().until != kNever)) return;
  bool hosted = false;
  for (NodeId node = 0; node < call_.nodes(); ++node) hosted |= call_.can_acknowledge(node);
  if (hosted) {
    for (Vacancy& vacancy : vacancies_) vacancy.until = std::min(vacancy.until, call_.now);
    return;
  }
  for (Strike& strike : strikes_) {
    if (call_.now > strike.until || std::exchange(strike.lost_host, true)) continue;
    vacancies_.push_back({strike.event, strike.from});
  }
}

void StrikeMeter::survey(Strike& strike, NodeId node) {
  Watch& watch = strike.watches[node];
  if (!is_sampled(strike, watch) || std::exchange(watch.surveyed, true)) return;
  if (!call_.members[node].live()) return;
  const auto lacks = [](const Silence& silence) {
    return silence.kind == MediaKind::kAudio && silence.until - silence.from > kLeftWithout;
  };
  EventResults& results = results_of(strike);
  ++results.alive;
  results.hostless += call_.has_host(node) ? 0 : 1;
  results.without_media += std::ranges::any_of(open_silences(node), lacks) ? 1 : 0;
}

void StrikeMeter::tick() {
  for (uint32_t floor = 0; floor < floods_.size(); ++floor) review_flood(floor);
  for (Strike& strike : strikes_) {
    for (size_t node = 0; node < strike.watches.size(); ++node) {
      review_cut_off(strike, node);
      if (call_.now >= strike.watches[node].until) survey(strike, node);
    }
  }
  for (auto strike = strikes_.begin(); strike != strikes_.end();) {
    if (is_over(*strike)) {
      close(*strike);
      strike = strikes_.erase(strike);
    } else {
      ++strike;
    }
  }
}

void StrikeMeter::finish(bool counts_call) {
  for (Strike& strike : strikes_) close(strike);
  strikes_.clear();
  if (!counts_call) return;
  for (const auto& [event, from, until] : vacancies_) {
    if (until != kNever) grown(call_.results.events, event).hostless_us.add((until - from).count());
  }
  for (const CallFigures& figures : figures_) {
    EventResults& results = grown(call_.results.events, figures.event);
    results.victims += figures.victims;
    if (figures.contenders) results.contenders.add(*figures.contenders);
  }
}

void StrikeMeter::close(Strike& strike) {
  strike.watches.resize(call_.nodes());
  std::vector<bool> survivors(call_.nodes());
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const Watch& watch = strike.watches[node];
    const bool stayed =
        watch.gone_at == kNever ? call_.members[node].live() : watch.gone_at > strike.until;
    survivors[node] = stayed && !watch.removed;
  }
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    if (is_sampled(strike, strike.watches[node])) sample(strike, node, survivors);
    if (survivors[node] && call_.members[node].local) count_control(strike, node);
  }

  EventResults& results = results_of(strike);
  for (const Time at : parent_changes_) {
    if (at < strike.from - EventResults::kLead || at > strike.until) continue;
    const size_t step = step_in(strike, at);
    if (step < kMostSteps) results.swaps.add(step);
    if (at >= strike.from) ++results.parent_changes;
  }
  CallFigures& figures = figures_.emplace_back(CallFigures{strike.event, strike.victims});
  if (!strike.is_move) return;
  size_t most = 0;
  for (const auto& [candidate, askers] : strike.askers) most = std::max(most, askers.size());
  figures.contenders = most;
}

void StrikeMeter::sample(Strike& strike, NodeId node, const std::vector<bool>& survivors) {
  Watch& watch = strike.watches[node];
  EventResults& results = results_of(strike);
  ++results.affected;
  if (watch.excused) return;
  for (const Silence& open : open_silences(node)) {
    Silence silence = after_flood(open);
    const bool unrecovered = silence.until - silence.from > kOnTime;
    if (unrecovered) silence.until = std::max(silence.until, silence.from + kRecoveryLimit);
    note(strike, node, silence, false);
  }
  if (const uint64_t gap_us = watch.longest[kAudio].count(); gap_us > 0) {
    results.gap_us.add(gap_us);
    results.keep({gap_us, call_.truth.number, call_.members[node].name});
  }
  if (watch.longest[kVideo] > Duration{} && call_.members[node].data_use != DataUse::kSoundOnly)
    results.video_gap_us.add(watch.longest[kVideo].count());
  for (size_t step = 0; step < watch.silent_steps.size(); ++step) {
    if (watch.silent_steps[step]) results.silent.add(step);
  }
  const Time until = std::min(watch.until, std::min(watch.gone_at, call_.now) - kOnTime);
  const MediaMeter::Loss loss = media_.loss(node, watch.from, until, survivors);
  results.packets_due += loss.due;
  results.packets_got += loss.got;
  const MediaMeter::Noticed noticed = media_.noticed(node, watch.from, until, survivors);
  ++results.listeners;
  results.lost_sound += noticed.lost_sound ? 1 : 0;
  results.missed_sound += noticed.missed_sound ? 1 : 0;
  results.concealed += noticed.concealed ? 1 : 0;
  results.froze += noticed.froze ? 1 : 0;
}

void StrikeMeter::count_control(const Strike& strike, NodeId node) {
  EventResults& results = results_of(strike);
  const std::vector<uint16_t>& received = control_[node];
  const size_t struck = step_at(strike.from);
  // A step before time 0 wraps around, and reads as empty.
  const auto at = [&](size_t step) { return step < received.size() ? received[step] : 0; };
  for (size_t step = 0; step < kMostSteps; ++step) {
    const size_t absolute = struck + step - kLeadSteps;
    if (step >= kLeadSteps && absolute >= step_at(strike.until)) break;
    results.control.add(step, at(absolute));
  }
  uint64_t in_second = 0;
  for (size_t step = struck; step < step_at(strike.until); ++step) {
    in_second += at(step);
    if (step >= struck + kStepsPerSecond) in_second -= at(step - kStepsPerSecond);
    results.control_peak = std::max(results.control_peak, in_second);
  }
}

}  // namespace lanternhall::check
