#pragma once

#include "core/base/ids.h"

// Names for places and times in a call's log, which other parts carry in their messages.
namespace lanternhall::control {

// Counts log entries from 1. Event indexes count only the entries that applications see.
using Position = uint64_t;

// A call that is reopened goes on under a new history. The first is 0, and a later one is greater.
using HistoryId = uint64_t;

// One run of one member. A seat in the council belongs to a run and not to the member, because a
// later run may have lost what that one stored.
struct Seat {
  MemberId member = kNobody;
  BootId boot{};

  friend auto operator<=>(const Seat&, const Seat&) = default;
  static void fields(auto& self, auto& codec) { codec(self.member, self.boot); }
};

// Names one request for a change of host.
struct TransferTicket {
  Seat asker;
  uint64_t number = 0;

  friend bool operator==(const TransferTicket&, const TransferTicket&) = default;
  static void fields(auto& self, auto& codec) { codec(self.asker, self.number); }
};

}  // namespace lanternhall::control
