#pragma once

#include <map>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// Mutes and kicks that wait for the keeper, or for a host. Their author repeats them through the
// tree, and each member acts on the signature for as long as it does. Nothing here is an event.
class UnsavedOrders {
 public:
  explicit UnsavedOrders(Replica& replica) : replica_(replica) {}

  // Passes on what is news. False if it is forged.
  bool on_message(MemberId from, const Unsaved& unsaved);
  // Both are this peer's orders, which have been waiting since then.
  void poll(std::span<const Unsaved::Order> own, const Unsaved::MicrophoneMutes& microphones,
            Time since, Alarm& alarm);
  void add_silenced_to(std::vector<MemberId>& silenced) const;
  // The author and the number of each such request.
  std::vector<std::pair<Seat, uint64_t>> numbered_mutes_of(MemberId target) const;
  // That request, or a later one of the same run, has muted this peer's microphone already.
  bool has_muted_microphone(const Seat& author, uint64_t number) const;
  std::vector<MemberId> kicked() const;
  // Those of them whose kick no host can be counted on to carry out.
  std::vector<MemberId> shunned() const;

 private:
  struct Held : Unsaved::Order {
    Seat author;
    Time heard;
    bool shuns = false;
  };

  bool stands(const Seat& author, const Unsaved::Order& order) const;
  void take(MemberId from, const Unsaved& unsaved);
  void obey_microphone_mutes(const Unsaved& unsaved);
  void spread(std::span<const Unsaved::Order> own, const Unsaved::MicrophoneMutes& microphones,
              Time since, Alarm& alarm);

  Replica& replica_;
  std::vector<Held> held_;
  std::map<MemberId, std::pair<BootId, uint64_t>> rounds_;            // each moderator's latest
  std::map<MemberId, std::pair<BootId, uint64_t>> microphone_mutes_;  // likewise, of this peer
  size_t spread_ = 0;          // this peer's orders at its latest round, a kick counting twice
  Time spread_at_ = kLongAgo;  // of the latest round that had any
  Time next_round_ = kLongAgo;
};

}  // namespace lanternhall::control
