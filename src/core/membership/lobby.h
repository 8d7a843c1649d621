#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/base/codec.h"
#include "core/base/log_ids.h"

namespace lanternhall::control {

inline constexpr size_t kLobbyLimit = 100;

// A stranger who has come to a door that is not open.
struct Visitor {
  enum class Stage : uint8_t { kWaiting, kAdmitted, kTurnedAway };

  RunId run;
  std::string name;  // until it is turned away
  Stage stage = Stage::kWaiting;
  bool is_silent = false;
  uint64_t came_ms = 0;  // when that run came, by the servers' date. No verdict rests on it
};

// The part of the ledger that knows who waits, and what moderators have answered. An admission
// holds for the identity under that name, until it has joined. A refusal holds for one run, so it
// is no ban.
class Lobby {
 public:
  // The visitors who are waiting are listed in the order of their arrival.
  std::span<const Visitor> visitors() const { return visitors_; }
  // Null unless that member is waiting.
  const Visitor* waiting(MemberId member) const;
  // The visitor who is waiting under that name, or else the first one whose name looks like it.
  const Visitor* waiting(std::string_view name) const;
  // Like waiting(), but prefers a visitor who has been admitted and has not joined yet.
  const Visitor* expected(std::string_view name) const;
  const Visitor* admitted(MemberId member) const { return find(member, Visitor::Stage::kAdmitted); }
  bool is_admitted(MemberId member) const { return admitted(member) != nullptr; }
  bool is_turned_away(const RunId& run) const;
  bool is_full() const;
  bool may_enter(const RunId& run, std::string_view name) const;

  // A visitor who is already waiting keeps its place, even if it has restarted.
  void enter(const RunId& run, std::string_view name, bool is_silent, uint64_t time_ms);
  // The visitor gives up its place in the lobby, or its admission.
  void give_up(const RunId& run);
  void answer(MemberId member, Visitor::Stage answer);
  // Removes everyone who is waiting. Admissions and refusals stay.
  void end_waiting();
  void on_joined(MemberId member);
  void clear() { visitors_.clear(); }

  void write(Writer& out) const;
  void read(Reader& in);
  // What the snapshots of release 0.6.0 lack.
  void write_arrivals(Writer& out) const;
  void read_arrivals(Reader& in);

 private:
  const Visitor* find(MemberId member, Visitor::Stage stage) const;
  const Visitor* find(std::string_view name, Visitor::Stage stage) const;

  std::vector<Visitor> visitors_;  // each identity once
};

}  // namespace lanternhall::control
