#pragma once

#include <functional>

#include "core/base/codec.h"
#include "core/base/log_ids.h"
#include "core/boundary/council_policy.h"
#include "core/log/store/lineage.h"

namespace lanternhall::control {

// Five voters, and one more while a seat changes hands.
inline constexpr size_t kMaxSeats = 6;
using Council = ShortList<RunId, kMaxSeats>;
using MemberList = ShortList<MemberId, kMaxSeats>;

inline constexpr RunId kKeepersSeat{kKeeperId, BootId{}};
// Stands for the keeper's key until a keeper has accepted the call.
inline constexpr PublicKey kAnyKeeper{};

inline size_t majority(const Council& council) { return council.size() / 2 + 1; }

inline const RunId* seat_of(const Council& council, MemberId member) {
  const RunId* seat = std::ranges::find(council, member, &RunId::member);
  return seat == council.end() ? nullptr : seat;
}

inline Council with(Council council, const RunId& seat) {
  council.push_back(seat);
  return council;
}

// A history's id is the second in which it began, and then some random bits. A keeper that is given
// a lost record again counts on in those bits, so only the second tells two histories apart.
inline constexpr int kLowBitsInHistory = 20;
inline uint64_t start_of(HistoryId history) { return history >> kLowBitsInHistory; }

enum class Permit : uint64_t {};

// Says who must store an entry, and who elects the host. It is logged in each term's first entry,
// and at each change.
struct Seating {
  Council council;
  // The keeper must agree, besides a majority of the seats. Such a council comes between the
  // keeper's own and any that seats members.
  bool is_joint = false;
  // A majority of the seats has stored that joint council, so none can go on without the keeper.
  // The keeper alone may therefore agree, though it has yet to be sent the log.
  bool is_ceded = false;
  HistoryId history = 0;
  PublicKey keeper = kAnyKeeper;
  CouncilPolicy policy =
      CouncilPolicy::kMembers;  // after the first entry, only an order changes it
  // In a council of two, the run that was dropped from it. A council goes from three members to two
  // and the keeper in this way only while neither that run nor the keeper answers.
  RunId third;
  // Releases up to 0.4 stored only the council and this field, which is the member of `third` or
  // nobody.
  MemberId imported_third = kKeeperId;
  // Releases up to 0.5.0 stored none of the rest.
  TermTag tag{};
  // The last entry that was known to be committed when `history` began. The reopener may have held
  // later entries, whose indexes other events may have had. Those entries therefore belong to the
  // new history.
  Position history_follows = 0;
  // The permit with which the call was created, so that reopening it needs no token. See
  // keeper::permit_for().
  std::optional<Permit> permit;

  bool is_imported() const { return imported_third != kKeeperId; }
  bool seats_keeper() const { return council.contains(kKeepersSeat); }
  // The keeper is the whole council.
  bool is_kept() const { return council.size() == 1 && seats_keeper(); }
  bool counts_keeper() const { return is_joint || seats_keeper(); }
  size_t members() const { return council.size() - (seats_keeper() ? 1 : 0); }
  bool has_quorums_of(const Seating& other) const {
    return council == other.council && is_joint == other.is_joint && is_ceded == other.is_ceded;
  }

  // The greatest value that a quorum has reached.
  auto reached(const auto& value_of_seat) const {
    if (is_ceded) return value_of_seat(kKeepersSeat);
    ShortList<decltype(value_of_seat(kKeepersSeat)), kMaxSeats> values;
    for (const RunId& seat : council) values.push_back(value_of_seat(seat));
    std::ranges::partial_sort(values, values.end(), std::greater{});
    const auto value = values[majority(council) - 1];
    return is_joint ? std::min(value, value_of_seat(kKeepersSeat)) : value;
  }

  static void fields(auto& self, auto& codec) {
    codec(self.council, self.imported_third);
    if (self.is_imported())
      return codec.require(self.imported_third == kNobody || self.council.size() == 2);
    bool is_tagged = self.tag != TermTag::kUnknown;
    codec.flags(self.is_joint, is_tagged, self.is_ceded);
    codec(self.history, self.keeper, self.policy);
    if (is_tagged) codec(self.tag, self.history_follows, self.permit);
    if (self.council.size() == 2) codec(self.third);
    codec.require(self.policy <= CouncilPolicy::kServers && (self.is_joint || !self.is_ceded));
  }
};

}  // namespace lanternhall::control
