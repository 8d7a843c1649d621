#pragma once

#include <map>

#include "core/log/replica/replica.h"
#include "core/membership/present_run.h"

namespace lanternhall::control {

// Each moderator's signed list of its orders that wait for the keeper, or for a host. Its author
// repeats it through the tree, and once that has gone the members hand it on.
class UnsavedOrders {
 public:
  struct Signed : Unsaved::Order {
    const Unsaved* list = nullptr;
  };

  explicit UnsavedOrders(Replica& replica) : replica_(replica) {}

  // Passes on what is news. False if it is forged.
  bool on_message(MemberId from, const Unsaved& unsaved);
  // Both are this peer's orders, which have been waiting since then.
  void spread(std::span<const Unsaved::Order> own,
              std::span<const Unsaved::MicrophoneMute> microphones, uint64_t last_number,
              Time since, Alarm& alarm);
  void poll(Alarm& alarm);
  // The meeting that has just ended goes on among this peer and others.
  void on_split() { split_at_ = replica_.ledger().meeting_ended(); }
  // For a peer whose ledger is current.
  void obey_microphone_mutes();
  // Sends it every list that still has an order.
  void tell(MemberId member);

  // Those that are neither applied nor withdrawn, and are within their authors' rights.
  std::vector<Signed> standing() const;
  // That request, or a later one of the same run, has muted this peer's microphone already.
  bool has_muted_microphone(const Seat& author, uint64_t number) const;
  // The number of this peer's latest microphone mute that others have been told of.
  uint64_t last_microphone_spread() const { return last_microphone_spread_; }
  // No member had given an order by then that this peer has not heard of, though no host says so.
  Time complete_at() const { return complete_at_; }

 private:
  struct List {
    Unsaved latest;
    // Left out of the latest round, perhaps for being in a part of the log that has yet to come.
    std::vector<Unsaved::Order> earlier;
    Time lapses_at = kLongAgo;
    Time hand_on_at = kLongAgo;
  };

  std::optional<PresentRun> moderator_of(const Unsaved& list) const;
  bool rejoins(const Unsaved& list) const;
  bool stands(const Unsaved& list, const Unsaved::Order& order) const;
  std::vector<Unsaved::Order> standing_in(const List& list) const;
  bool has_news(const List& list) const;
  void take(MemberId from, const Unsaved& unsaved);
  void make_room_for(const Seat& run);
  void note_who_is_heard();
  void pass_on(MemberId from, const Unsaved& unsaved);

  Replica& replica_;
  std::map<Seat, List> lists_;
  size_t spread_ = 0;  // this peer's orders at its latest round, all but lifts counting twice
  Time spread_at_ = kLongAgo;  // of the latest round that had any
  Time next_round_ = kLongAgo;
  uint64_t rounds_ = 0;
  size_t microphones_listed_ = 0;
  uint64_t last_microphone_spread_ = 0;
  Time all_heard_at_ = kLongAgo;
  Time complete_at_ = kLongAgo;
  Position split_at_ = 0;
};

}  // namespace lanternhall::control
