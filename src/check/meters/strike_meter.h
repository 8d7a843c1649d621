#pragma once

#include <map>
#include <set>

#include "check/meters/media_meter.h"

namespace lanternhall::check {

// Works out whom each of the scenario's events affects, and what they go through in its window.
class StrikeMeter {
 public:
  StrikeMeter(CallState& call, const MediaMeter& media)
      : call_(call), media_(media), floods_(call.truth.floors) {}

  void add_node() { control_.emplace_back(); }
  void on_struck(uint32_t event, uint32_t round, NodeId victim, Blow blow);
  void on_silence_ended(NodeId node, const Silence& silence) {
    for (Strike& strike : strikes_) note(strike, node, silence, true);
  }
  // Call before the peer takes the floor or it falls vacant, and before it stops being live.
  void on_stops_listening(NodeId node, uint32_t floor);
  void on_going(NodeId node);
  void on_disconnected(NodeId node, bool cut_off);
  void on_attempt(NodeId node, MemberId candidate);
  void on_parent_changed() { parent_changes_.push_back(call_.now); }
  void on_control(NodeId node) { ++grown(control_[node], step_at(call_.now)); }
  // Call after any change to whether a host can acknowledge.
  void review_host();
  void tick();
  bool settled() const { return strikes_.empty(); }
  void finish(bool counts_call);

 private:
  struct Watch {
    bool affected = false;
    bool removed = false;   // a victim that does not stay alive and reachable
    bool excused = false;   // cut off, and said so or had no need to
    bool surveyed = false;  // at the end of its window
    Time gone_at = kNever;
    Time cut_off_since = kNever;
    Time from;
    Time until;
    std::array<Duration, 2> longest{};  // by kind; zero while nothing has been measured
    std::vector<bool> silent_steps;
  };
  // One round of one event in this call.
  struct Strike {
    uint32_t event = 0;
    uint32_t round = 0;
    Time from;
    Time until;
    bool whole_call = false;
    bool is_move = false;
    bool lost_host = false;
    uint64_t victims = 0;
    std::vector<Watch> watches;  // by node
    std::map<MemberId, std::set<NodeId>> askers;
  };
  struct CallFigures {
    uint32_t event = 0;
    uint64_t victims = 0;
    std::optional<uint64_t> contenders;
  };

  // From a strike that left its call with no host that can acknowledge, until there is one.
  struct Vacancy {
    uint32_t event = 0;
    Time from;
    Time until = kNever;
  };

  // Someone else's upload, on the link of a floor's holder.
  struct Flood {
    Time busy_since = kNever;
    Time until = kLongAgo;  // no packet can be on time before this
  };

  static size_t step_at(Time time) { return time.time_since_epoch() / EventResults::kStep; }
  static size_t step_in(const Strike& strike, Time time);
  Strike& strike_for(uint32_t event, uint32_t round);
  void affect(Strike& strike, NodeId node);
  void count_disconnected(const Strike& strike, Watch& watch, bool cut_off);
  void review_cut_off(Strike& strike, NodeId node);
  void review_flood(uint32_t floor);
  Silence after_flood(Silence silence) const;
  void note(Strike& strike, NodeId node, const Silence& whole, bool ended);
  std::vector<Silence> open_silences(NodeId node) const;
  static bool is_sampled(const Strike& strike, const Watch& watch);
  bool is_over(const Strike& strike) const;
  void survey(Strike& strike, NodeId node);
  void close(Strike& strike);
  void sample(Strike& strike, NodeId node, const std::vector<bool>& survivors);
  void count_control(const Strike& strike, NodeId node);
  EventResults& results_of(const Strike& strike) {
    return grown(call_.results.events, strike.event);
  }

  CallState& call_;
  const MediaMeter& media_;
  std::vector<Flood> floods_;  // by floor
  std::vector<Strike> strikes_;
  std::vector<CallFigures> figures_;
  std::vector<Vacancy> vacancies_;
  std::vector<std::vector<uint16_t>> control_;  // by node and step
  std::vector<Time> parent_changes_;
};

}  // namespace lanternhall::check
