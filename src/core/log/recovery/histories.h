#pragma once

#include <map>

#include "core/discovery/duplicates/recovery_hooks.h"
#include "core/log/recovery/folder_poll.h"
#include "core/log/recovery/twin_word.h"

namespace lanternhall::control {

// Keeps histories apart. Log messages pass only within one, and peers of two exchange their
// ancestry instead. One follows the other if that costs it nothing, which with intact folders is
// always so. No log is ever given up: where neither can follow, one side stops.
class Histories {
 public:
  enum class Outcome : uint8_t {
    kStay,
    kFollowed,  // the store is now in another history
    kStop,
    kOtherName,  // another run of this member hosts under another name
    kCede,       // to another run of this member, which has all that this one has shared
  };

  explicit Histories(Replica& replica) : replica_(replica) {}

  // The member sent a message of another history.
  void on_stranger(MemberId member);
  Outcome on_ancestry(const Contact& from, const Ancestry& theirs);
  void poll(Alarm& alarm);

  TwinWord own_word() const;
  Outcome on_twin(BootId boot, const TwinWord& twin);
  bool owes_a_word(Leaving leaving) const;
  LastWord last_word() const;
  void on_last_word(BootId boot, const LastWord& word);

  // For the winner of an election, before its first entry.
  void begin();
  const FolderPoll& roll_call() const { return folder_poll_; }
  void trace_following() const;
  // Tells the application which history the next events belong to, if it does not know.
  void announce();

 private:
  Ancestry own_ancestry(HistoryId around) const;
  void ask(MemberId member) { ask(member, replica_.store.lineage().id()); }
  void ask(MemberId member, HistoryId around);
  Outcome judge(MemberId from, const Ancestry& theirs);
  // For a log that does not fit their history.
  bool gives_way(const std::optional<Parting>& parting, const Ancestry& theirs) const;
  bool is_drawn_to(const Ancestry& theirs) const;
  void follow(MemberId from, const Excerpt& lineage);
  Reach reach_at(Position position) const;
  Reach holding_of(HistoryId history) const;
  bool outranks(const Excerpt& lineage) const;
  Outcome hand_over_to_copy(const TwinWord& own, const TwinWord& copy);
  void review_offer(Alarm& alarm);
  void greet(Alarm& alarm);

  Replica& replica_;
  FolderPoll folder_poll_{replica_, [this](MemberId member) { ask(member); }};
  std::optional<Reach> origin_;  // of a history that this run began
  std::optional<HistoryId> twins_history_;
  std::optional<Time> offered_at_;  // the call, to a copy
  std::optional<HistoryId> announced_;
  std::map<MemberId, Time> asked_at_;
  Time next_greeting_ = kLongAgo;
  bool has_been_last_writer_ = false;  // in this run
  bool has_news_ = false;              // a history that this peer has begun, and told nobody of
};

}  // namespace lanternhall::control
