#include "core/log/replica/delivery_messages.h"
#include "support/story.h"

// Members whose line passes heartbeats, and is too full for anything that carries an entry.
namespace lanternhall::story {
namespace {

using control::MessageType;

template <class Body>
bool carries_entries(Reader in) {
  in.fixed<MessageType>();
  return !read_as<Body>(in).entries.empty();
}

void starve_of_entries(Story& call, const std::string& name) {
  call.lose(MessageType::kAppend).to(name).only_if(carries_entries<control::Append>);
  call.lose(MessageType::kNews).to(name).only_if(carries_entries<control::News>);
}

TEST(LaggingMembers, GetNoMajorityOfTheSeats) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  ASSERT_TRUE(call.run_until([&] { return call.voters().size() == 5; }));
  const Names house{"fay", "gus", "hal"};
  call.join_all(house);
  call.run_for(2s);
  ASSERT_THAT(call.voters(), testing::UnorderedElementsAre("ada", "bo", "cy", "di", "eli"));
  for (const std::string& name : house) starve_of_entries(call, name);
  ASSERT_EQ(call.await(call.chat("ada", "they miss this")), Answer::kAcked);
  for (const char* name : {"bo", "cy", "di"}) {
    call.tell(name, [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  }

  for (int line = 0; line < 8; ++line) {
    call.run_for(500ms);
    ASSERT_EQ(call.await(call.chat("eli", std::to_string(line)), 500ms), Answer::kAcked) << line;
  }
  call.heal();
  EXPECT_TRUE(call.settle());
}

TEST(LaggingMembers, LoseTheirSeatsToOthers) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  ASSERT_TRUE(call.run_until([&] { return call.voters().size() == 5; }));
  call.join_all({"fay", "gus"});
  call.set_rendezvous_up(false);  // or they would catch up there
  for (const char* name : {"bo", "cy"}) starve_of_entries(call, name);
  ASSERT_EQ(call.await(call.chat("ada", "they miss this")), Answer::kAcked);
  call.run_for(4s);

  EXPECT_THAT(call.voters(), testing::UnorderedElementsAre("ada", "di", "eli", "fay", "gus"));
  call.heal();
  EXPECT_TRUE(call.settle());
}

TEST(FullDisk, KeepsASeatThatNobodyElseCanTake) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  for (const char* name : {"cy", "ada"}) {
    call.set_disk_full(name, true);
    call.chat("bo", "a line");
    call.run_for(2s);
  }
  call.set_disk_full("cy", false);

  EXPECT_EQ(call.await(call.chat("bo", "two disks have room"), 6s), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
