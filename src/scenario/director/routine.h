#pragma once

#include "scenario/director/cast.h"

namespace lanternhall::scenario {

// What happens in a call with no [[events]]: its founders join, and then come chat, orders and
// churn, each as a Poisson process over the measured time.
class Routine {
 public:
  Routine(const CallPlan& plan, Agenda& agenda, Cast& cast)
      : plan_(plan), agenda_(agenda), cast_(cast) {}

  void schedule();
  // Every message of a call is different, so that the checker can tell them apart.
  void chat(NodeId node);

 private:
  using Happening = void (Routine::*)(Random draws);

  void repeat(double per_minute, Happening happening, Random random, Time after);
  NodeId anyone(Random& draws) const;
  void someone_chats(Random draws);
  void someone_orders(Random draws);
  void someone_chairs(Random draws);
  void answer_lobby(Random draws);
  NodeId moderator(Random& draws) const;
  void someone_joins(Random draws);
  void someone_leaves(Random draws);
  void someone_crashes(Random draws);

  const CallPlan& plan_;
  Agenda& agenda_;
  Cast& cast_;
};

}  // namespace lanternhall::scenario
