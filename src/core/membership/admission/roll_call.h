#pragma once

#include <map>

#include "core/log/replication/replication.h"

namespace lanternhall::control {

// Keeps a host that is a service from deciding anything about people whom it cannot hear. A service
// often runs beside the servers, so the people may well be meeting out of reach of both.
//
// While it hears no person it drops none. After 30 s of that the meeting is *unattended*, and its
// backlog is closed. It stays so until a person answers who has been with the others throughout. If
// instead a person asks to join, a sleeper answers, a service gives an order that is meant for the
// next meeting, or six hours pass, the host calls the roll, and ends the meeting if nobody answers.
//
// For a host that is a person, this class holds nothing up.
class RollCall {
 public:
  RollCall(Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  // These three must be asked again until they return true. The first says whether a knock may be
  // answered with that verdict yet.
  bool lets_answer(const Entry& join, Verdict verdict);
  bool lets_store(const Entry& request);
  bool lets_wait_in_lobby();

  // People have not been heard lately, or not for long enough that all of them could have answered.
  bool misses_people() const { return replica_.now() - kHostIsGoneAfter < missed_people_at_; }
  void poll(Alarm& alarm);

 private:
  struct Unattended {
    Time since;
    Time noticed_at;
    Time called_at = kNever;
    bool has_closed_backlog = false;
  };

  // Those on the roster who have not said goodbye. Empty unless this host is a service.
  std::vector<Progress*> people();
  bool has_stayed(const Progress& person, Time answered_since) const;
  bool has_settled_backlog(const RunId& newcomer);
  void call();
  void see_to_unattended(Unattended& meeting, Alarm& alarm);
  bool mark(Boundary boundary);

  Replica& replica_;
  Replication& replication_;
  std::optional<Unattended> unattended_;
  Time missed_people_at_ = kLongAgo;
  std::map<RunId, Time> first_knocks_;  // of those who wait for has_settled_backlog()
};

}  // namespace lanternhall::control
