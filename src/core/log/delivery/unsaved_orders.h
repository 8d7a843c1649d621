#pragma once

#include <map>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// Mutes and kicks that wait for the keeper, or for a host. Their author repeats them through the
// tree, and each member acts on the signature for as long as it does. Nothing here is an event.
class UnsavedOrders {
 public:
  explicit UnsavedOrders(Replica& replica) : replica_(replica) {}

  // Passes on what is news. False if the message is malformed.
  bool on_message(MemberId from, const Unsaved& unsaved);
  // `own` are this peer's orders that have been waiting since then, oldest first.
  void poll(std::span<const ByteView> own, Time since, Alarm& alarm);
  void add_silenced_to(std::vector<MemberId>& silenced) const;
  std::vector<MemberId> kicked() const;
  // Those of them whose kick no host can be counted on to carry out.
  std::vector<MemberId> shunned() const;

 private:
  struct Held {
    BootId boot{};
    MemberId target = kNobody;
    bool kicks = false;
    bool shuns = false;
    uint64_t round = 0;
    Time heard;
  };

  bool is_settled(const Seat& author, uint64_t number) const;
  bool take(const Entry& order, uint64_t round);

  Replica& replica_;
  std::map<std::pair<MemberId, uint64_t>, Held> held_;  // by author and number
  uint64_t rounds_ = 0;
  uint64_t spread_through_ = 0;
  Time next_round_ = kLongAgo;
};

}  // namespace lanternhall::control
