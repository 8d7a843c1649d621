#pragma once

#include "core/base/ids.h"

// Names for places and times in a call's log, which other parts carry in their messages.
namespace lanternhall::control {

// Counts log entries from 1. Event indexes count only the entries that applications see.
using Position = uint64_t;

// A restarted host of one or two voters goes on under a new history, so that even if its folder is
// an old copy, what it writes is never mixed with what it wrote before. The first is 0, and one
// that began later has a greater id.
using HistoryId = uint64_t;

// A vote belongs to one run of a member, because a later run may have lost what that one stored.
struct Seat {
  MemberId member = kNobody;
  BootId boot{};

  friend bool operator==(const Seat&, const Seat&) = default;
  static void fields(auto& self, auto& codec) { codec(self.member, self.boot); }
};

// One host's time in office. Later ones are greater.
struct Tenure {
  HistoryId history = 0;
  Term term = 0;

  friend auto operator<=>(const Tenure&, const Tenure&) = default;
  static void fields(auto& self, auto& codec) { codec(self.history, self.term); }
};

// Names one request for a change of host.
struct TransferTicket {
  Seat asker;
  uint64_t number = 0;

  friend bool operator==(const TransferTicket&, const TransferTicket&) = default;
  static void fields(auto& self, auto& codec) { codec(self.asker, self.number); }
};

}  // namespace lanternhall::control
