#pragma once

#include <deque>
#include <map>

#include "core/log/delivery/request_queue.h"
#include "core/log/delivery/waiting_orders.h"
#include "core/membership/present_run.h"

namespace lanternhall::control {

// Of one author. Its later lines wait unseen, and are saved like the rest.
inline constexpr size_t kMostUnsavedBytes = 64'000;

// What a line's signature covers.
Bytes signed_part(SignedLine line);

// Chat that waits for the keeper, or for a host. Its author signs each line, and neighbours in the
// tree hand it on until they have it. Only the author's own request ever saves it.
class UnsavedLines {
 public:
  UnsavedLines(Replica& replica, const WaitingOrders& orders)
      : replica_(replica), orders_(orders) {}

  // False if it is forged.
  bool on_line(MemberId from, const SignedLine& line);
  void on_held(MemberId from, const LinesHeld& held);
  void on_restart(MemberId member);
  // After each entry is applied, and before the application is told of it.
  void on_applied(const Entry& entry, Verdict verdict);
  // This peer will learn no more.
  void close();
  // Unless it `shows_own`, this run's new lines wait unseen.
  void poll(const RequestQueue& own, bool shows_own, Alarm& alarm);
  // Those of authors who were dropped do not count, since they may wait for ever.
  bool any_of_members() const;
  size_t own_lines() const;

 private:
  struct Line {
    uint64_t id = 0;
    Bytes message;
    bool is_in_doubt = false;
    bool was_saved_before = false;  // by an earlier run, which has been told
  };
  struct Neighbour {
    BootId boot{};
    uint64_t holds = 0;
    uint64_t sent = 0;
    Time again = kLongAgo;
  };
  struct Author {
    std::string name;
    uint64_t saved = 0;  // `lines` follow so many
    std::deque<Line> lines;
    size_t bytes = 0;
    Position had_applied = 0;  // at its latest line
    bool was_listed = false;   // the ledger has had this very run
    std::map<MemberId, Neighbour> neighbours;
    std::map<MemberId, uint64_t> withheld_from;  // every line from that one on names its kick

    uint64_t through() const { return saved + lines.size(); }
  };

  uint64_t held_through(const Seat& run, const PresentRun& author) const;
  Neighbour& neighbour_of(Author& author, MemberId member);
  bool has_room_for(MemberId member) const;
  bool is_of_member(const Seat& run, const Author& author) const;
  void sign_own(const RequestQueue& own, Alarm& alarm);
  void keep(const PresentRun& run, const SignedLine& line);
  void tell(const Author& author, const Line& line, UnsavedLine::Fate fate,
            UnsavedLine::Loss why = {});
  void end_first(Author& author, UnsavedLine::Fate fate, UnsavedLine::Loss why = {});
  void save_retries_of(const Entry& first);
  void doubt(Author& author);
  void review();
  void pass_on(Author& author, MemberId to, Alarm& alarm);

  Replica& replica_;
  const WaitingOrders& orders_;
  std::map<Seat, Author> authors_;
  uint64_t last_id_ = 0;
  Time log_moved_at_ = kLongAgo;
};

}  // namespace lanternhall::control
