#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

inline constexpr std::string_view kOrStartAnew =
    "To meet without waiting, `start` a new call in a new state folder";

// While a call has no host, its members tell each other what their folders hold. That elects
// nobody. It lets each say whom the call waits for, and it holds back a restarted host of one or
// two voters while there is any sign that its folder is not the newest.
class FolderPoll {
 public:
  FolderPoll(Replica& replica, std::function<void(MemberId)> ask)
      : replica_(replica), ask_(std::move(ask)) {}

  // Its names hold until the log changes.
  RollAnswer own_answer() const;
  void on_answer(const Contact& from, HistoryId history, const RollAnswer& answer);
  // Another run of this identity has events that this log lacks, whether or not it stays. If it has
  // all of this log too, that proves this folder to be old.
  void on_newer_twin(bool has_all);
  // Another run of this identity hosts, so it may acknowledge more than it has said so far. Nothing
  // but its last word can tell an only voter that it has not.
  void await_last_word(BootId twin);
  void on_last_word(BootId twin) { hosting_twins_.erase(twin); }
  void await_no_last_words() { hosting_twins_.clear(); }
  void poll(Alarm& alarm);
  // What was heard in another history, or before a host, says nothing any more.
  void start_over();

  // This peer is such a host.
  bool is_resuming() const;
  // It is, and nothing speaks against its standing for election.
  bool lets_resume() const { return lets_resume_; }
  // What the call waits for, in words. Empty if this peer cannot tell.
  std::string why_waiting() const;

 private:
  struct NamedVoter {
    Seat seat;
    std::string name;
  };
  struct Heard {
    BootId boot{};
    HistoryId history = 0;
    RollAnswer said;  // without its electors
    std::vector<NamedVoter> electors;
    Time at;
  };

  Heard as_heard(const Contact& from, HistoryId history, const RollAnswer& answer) const;
  Heard own_word() const;
  Heard newest_log() const;
  bool is_fresh(const Heard& one) const;
  void ask_around();
  void consult_rendezvous();
  bool went_further(const Heard& one) const;
  bool shows_a_newer_log(const Heard& one) const;
  std::string why_voters_cannot_elect() const;
  std::string why_nobody_resumes() const;
  std::string name_of(MemberId member) const;

  Replica& replica_;
  std::function<void(MemberId)> ask_;
  std::map<MemberId, Heard> heard_;
  Time next_round_ = kLongAgo;
  size_t rounds_ = 0;
  Time listing_since_ = kNever;   // the rendezvous has answered from then on
  std::vector<MemberId> silent_;  // of those whom it lists; kNobody for another version
  std::set<BootId> hosting_twins_;
  bool has_newer_twin_ = false;
  bool lets_resume_ = false;
};

}  // namespace lanternhall::control
