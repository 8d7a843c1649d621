#pragma once

#include "core/log/replica/replica.h"
#include "core/membership/admission/guest_list.h"

namespace lanternhall::control {

// Finds the host and asks to be let in: at the start, after a restart, and whenever the host has
// been silent for so long that this peer may have been dropped from the roster. Helps others do so.
class Joiner {
 public:
  Joiner(Replica& replica, GuestList& guests);

  // Answers another peer's knock by telling it who leads. This peer must not be the leader.
  void direct(const Contact& from);
  // Tells that run to stop, if the ledger has a later one of its member.
  void tell_if_replaced(const Contact& run);
  void on_directions(const Directions& directions);
  void on_stale_incarnation(MemberId from, Position current);
  // Another part of this peer has seen a host of that term.
  void note_term(Term term);
  // Heartbeats that waited in the socket during a sleep do not prove that this peer is still a
  // member.
  void on_woken() { woken_at_ = replica_.now(); }
  void poll(Alarm& alarm);

  // Knocks have had no answer for so long that other members are asked to pass them on.
  bool takes_detour() const;
  // The latest join of this member that this run has made, or has asked to replace. A run that has
  // joined never asks to replace another, so any later join by another run ends this one for good.
  Position claim() const;
  Knock knock() const;
  MemberId likely_leader() const;
  // Writes a knock, if one should go out with a greeting to this member.
  bool knock_ahead(MemberId stranger, bool is_listed, Message& message);
  bool has_knocked_ahead() const { return has_knocked_ahead_; }

  // Set while this run knows that it is left over from a meeting that has ended.
  const std::optional<Rejoin>& rejoin() const { return rejoin_; }
  void set_rejoin(const std::optional<Rejoin>& rejoin);
  void join_only_after(const std::optional<LogMark>& mark) { only_after_ = mark; }

 private:
  bool has_turned_back() const;
  Time lost_since() const;
  void knock_around();

  Replica& replica_;
  GuestList& guests_;
  std::optional<LogMark> only_after_;
  std::optional<Rejoin> rejoin_;
  Time left_over_at_ = kNever;
  MemberId pointed_to_ = kNobody;
  Term pointed_term_ = 0;
  bool pointed_to_elected_ = false;
  MemberId last_leader_ = kNobody;
  Time news_at_ = kLongAgo;  // when it last learned who leads
  Position replaces_ = 0;
  Position stored_join_;  // a guess at `replaces_`, until a member gives the real value
  Term noted_term_ = 0;
  Time noted_at_ = kNever;
  Time woken_at_ = kLongAgo;
  Time next_knock_ = kLongAgo;
  bool has_knocked_ahead_ = false;
};

}  // namespace lanternhall::control
