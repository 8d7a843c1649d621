#pragma once

#include "core/base/ids.h"

// Names for places and times in a call's log, which other parts carry in their messages.
namespace lanternhall::control {

// Counts log entries from 1. Event indexes count only the entries that applications see.
using Position = uint64_t;

// A call that is reopened goes on under a new history. The first is 0, and a later one is greater.
using HistoryId = uint64_t;

// Names one run of one member.
struct RunId {
  MemberId member = kNobody;
  BootId boot{};

  friend auto operator<=>(const RunId&, const RunId&) = default;
  static void fields(auto& self, auto& codec) { codec(self.member, self.boot); }
};

// Names one request for a change of host.
struct TransferTicket {
  RunId asker;
  uint64_t number = 0;

  friend bool operator==(const TransferTicket&, const TransferTicket&) = default;
  static void fields(auto& self, auto& codec) { codec(self.asker, self.number); }
};

}  // namespace lanternhall::control
