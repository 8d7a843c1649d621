#include "support/story.h"

// A pair whose keeper lacks its latest entries.
namespace lanternhall::story {
namespace {

bool has_entries(Reader append) {
  append.fixed<control::MessageType>();
  return !read_as<control::Append>(append).entries.empty();
}

TEST(HeldUnmute, LetsNoMediaThroughUntilItIsApplied) {
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  call.set_rendezvous_up(false);
  // Once bo has stored its mute, it hears no more of the log, and so never applies it.
  Rule* appends = nullptr;
  call.watch(control::MessageType::kAppend).only_if(has_entries).then([&] {
    appends = &call.lose(control::MessageType::kAppend);
  });
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(2s);
  const Ticket unmute = call.order("ada", RequestKind::kUnmute, "bo");
  call.run_for(1s);
  ASSERT_EQ(call.answer(unmute), Answer::kNone);
  call.tell("bo", [](Peer& peer, Time now) {
    const Bytes payload(80);
    peer.publish(now, {.kind = MediaKind::kAudio, .payload = payload});
  });
  call.run_for(500ms);
  EXPECT_EQ(call.stats("ada").counters.packets_delivered, 0U);

  appends->end();
  EXPECT_EQ(call.await(unmute, 3s), Answer::kAcked);
}

class LineOfAVisitor : public testing::TestWithParam<std::tuple<DiskFate, bool>> {};

// The host's disk is lost at the instant of the acknowledgement, and bo never saw the visitor.
TEST_P(LineOfAVisitor, OutlivesTheHostsDisk) {
  const auto [disk, servers_miss_it] = GetParam();
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(12s);
  call.kill("bo");
  call.run_for(2s);
  call.join("cy");
  if (servers_miss_it) {
    call.run_for(2s);
    call.set_rendezvous_up(false);
  }
  ASSERT_EQ(call.await(call.chat("cy", "on two disks"), 2s), Answer::kAcked);
  call.kill("cy");
  call.kill("ada", disk);
  call.set_rendezvous_up(true);
  call.restart("ada");
  call.restart("bo");
  call.await(call.chat("bo", "back"), 40s);

  call.restart("cy");
  EXPECT_TRUE(call.settle(15s));
  call.run_for(1s);
  EXPECT_THAT(call.chats("bo"), testing::ElementsAre("on two disks", "back"));
}

INSTANTIATE_TEST_SUITE_P(DiskAndServers, LineOfAVisitor,
                         testing::Combine(testing::Values(DiskFate::kEmpty, DiskFate::kOld),
                                          testing::Bool()));

}  // namespace
}  // namespace lanternhall::story
