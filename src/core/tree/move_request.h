#pragma once

#include <optional>

#include "core/tree/name_wait.h"
#include "core/tree/seeker.h"

namespace lanternhall::tree {

// The application's request for a planned move, from its start to its answer.
class MoveRequest {
 public:
  MoveRequest(Surroundings& around, Upstream& upstream, const Survey& survey, Seeker& seeker)
      : around_(around), upstream_(upstream), survey_(survey), seeker_(seeker) {}

  void submit(const Request& request);
  void on_swapped(const Attempt& attempt);
  void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal);
  void tick();
  void shut_down();
  bool begun() const { return requested_ && requested_->begun; }
  // Whether moving that member under this peer would also put the requested parent below this peer.
  bool would_be_crossed_by(MemberId member) const;

 private:
  struct Requested {
    RequestId id;
    MemberId named;  // kNobody for the best other parent
    Time give_up_at;
    bool begun = false;
    bool gave_way = false;  // it gave way to another move, and is tried once more at `give_up_at`
  };

  void start_requested();
  const char* passing_obstacle_to(MemberId target) const;
  void answer(const char* failure);

  Surroundings& around_;
  Upstream& upstream_;
  const Survey& survey_;
  Seeker& seeker_;
  NameWait name_wait_{around_};
  std::optional<Requested> requested_;
};

}  // namespace lanternhall::tree
