#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

// p0, p1 and p2 vote. A chat is acknowledged at index 1, and only p0 and p1 have applied it.
class Histories : public ScriptedCall {
 protected:
  Histories() {
    request_chat(3, 1, "kept");
    request_chat(4, 1, "other");
    for (const NodeId node : {0, 1}) apply_chat(node, 1, 3, "kept");
    observer.on_event(now, 3, Acked{1, 1});
  }

  // The other holder of the chat is out of reach.
  void return_as_host(Disk disk) {
    observer.set_paused(now, 1, true);
    restart(0, disk);
    follow(0);
    trace_term(0, TraceKind::kHostBegan, 1);
  }
  void follow(NodeId node) { observer.on_event(now, node, HistoryBegan{9}); }
};

TEST_F(Histories, AnOldDiskMayUseATermAgainInANewOneButNoIndex) {
  return_as_host(Disk::kOld);
  trace_term(0, TraceKind::kRootBegan, 1);
  EXPECT_EQ(violations(), Counts{});
  apply_chat(0, 1, 4, "other");
  EXPECT_EQ(violations(), (Counts{{"order", 1}, {"acked_lost", 1}}));
}

TEST_F(Histories, AnOldDiskMayNotUseAnIndexAgainInTheSameHistory) {
  restart(0, Disk::kOld);
  apply_chat(0, 1, 4, "other");
  EXPECT_EQ(violations(), (Counts{{"order", 1}, {"acked_lost", 1}}));
}

TEST_F(Histories, ANewOneFromIntactDisksKeepsEveryEvent) {
  return_as_host(Disk::kIntact);
  apply_chat(0, 1, 3, "kept");
  EXPECT_EQ(violations(), Counts{});
  follow(2);
  apply_chat(2, 1, 4, "other");
  EXPECT_EQ(violations(), (Counts{{"order", 1}, {"acked_lost", 1}}));
}

TEST_F(Histories, AnEventIsLostThoughAnAbsentMemberStillHoldsIt) {
  request_chat(3, 2, "unseen");
  observer.on_event(now, 3, Acked{2, 2});
  return_as_host(Disk::kOld);
  apply_chat(0, 1, 3, "kept");
  now += 3s;
  observer.finish(now);
  EXPECT_EQ(violations(), (Counts{{"acked_lost", 1}}));
}

TEST_F(Histories, NobodyMayRepeatAGenerationInANewOne) {
  restart(3, Disk::kEmpty);
  restart(4, Disk::kIntact);
  for (const NodeId node : {3, 4}) {
    follow(node);
    attach(node, 0, 1);
  }
  EXPECT_EQ(violations(), (Counts{{"revived", 4}}));
}

}  // namespace
}  // namespace lanternhall::check
