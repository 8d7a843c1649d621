#pragma once

#include <deque>
#include <map>

#include "core/log/delivery/request_queue.h"
#include "core/log/delivery/waiting_orders.h"
#include "core/membership/present_run.h"

namespace lanternhall::control {

// The limit for one author. Its further lines are not shown until they have been saved.
inline constexpr size_t kMostUnsavedBytes = 64'000;

// What a line's signature covers.
Bytes signed_part(SignedLine line);

// Shows chat to the members while it cannot be committed, because the keeper or the host is
// missing. The author signs each line, and every member passes it to its neighbours in the tree
// until they confirm it. That only displays the line. It enters the log only through its author's
// own request.
class UnsavedLines {
 public:
  UnsavedLines(Replica& replica, const WaitingOrders& orders)
      : replica_(replica), orders_(orders) {}

  // Returns false if the line is forged.
  bool on_line(MemberId from, const SignedLine& line);
  void on_held(MemberId from, const LinesHeld& held);
  void on_restart(MemberId member);
  // Must be called after each entry is applied, and before the application is told of it.
  void on_applied(const Entry& entry, Verdict verdict);
  // This peer is stopping, so it will not learn the fate of the lines that still wait.
  void close();
  // This run's new lines are shown to the others only if their serials are below `before`.
  void poll(const RequestQueue& own, uint64_t before, Alarm& alarm);
  // Whether any member's line is waiting. Lines of dropped members do not count, since they may
  // wait for ever.
  bool any_of_members() const;
  bool any_of_guests() const;
  size_t own_lines() const;

 private:
  struct Line {
    uint64_t id = 0;
    Bytes message;
    bool is_in_doubt = false;
    bool was_saved_before = false;  // an earlier run of its author saved it, and was told so
  };
  struct Neighbour {
    BootId boot{};
    uint64_t holds = 0;
    uint64_t sent = 0;
    Time again = kLongAgo;
  };
  struct Author {
    std::string name;
    uint64_t saved = 0;  // how many of the author's lines came before `lines`
    std::deque<Line> lines;
    size_t bytes = 0;
    Position had_applied = 0;  // how far the author had applied the log at its latest line
    bool was_listed = false;   // the ledger has listed this very run
    std::map<MemberId, Neighbour> neighbours;
    // For each member whose kick a line names, the first such line. That member gets none from
    // there on.
    std::map<MemberId, uint64_t> withheld_from;

    uint64_t through() const { return saved + lines.size(); }
  };

  uint64_t held_through(const RunId& run, const PresentRun& author) const;
  Neighbour& neighbour_of(Author& author, MemberId member);
  bool has_room_for(MemberId member) const;
  bool is_of_member(const RunId& run, const Author& author) const;
  void sign_own(const RequestQueue& own, uint64_t before, Alarm& alarm);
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
  std::map<RunId, Author> authors_;
  uint64_t last_id_ = 0;
  Time log_moved_at_ = kLongAgo;
};

}  // namespace lanternhall::control
