#include "core/link/messages.h"
#include "open_microphones.h"
#include "stories/lost_calls.h"

namespace lanternhall::story {
namespace {

// Two members behind symmetric NATs can take many seconds to find a relay that knows them both.
TEST(ASpeakerWhoHasNeverMetTheRoot, IsHeardThroughItsParent) {
  play_unchecked({.video_kbps = 0}, [](Story& call) {
    const auto is_relayed = [](Reader body) {
      const auto kind = body.fixed<link::Kind>();
      return kind == link::Kind::kForward || kind == link::Kind::kForwarded;
    };
    call.join_all({"ada", "bo", "cy"});
    call.lose(kEverything).from("di").to("bo");
    call.lose(kEverything).from("bo").to("di");
    call.lose(Channel::kLink).from("di").only_if(is_relayed);
    call.lose(Channel::kLink).to("di").only_if(is_relayed);
    call.join("di");
    ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    call.run_for(3s);

    call.give_floor("di");
    const Time since = call.now();
    call.run_for(3s);
    ASSERT_EQ(call.stats("bo").depth, 0U);
    for (const char* name : {"ada", "bo", "cy"})
      EXPECT_GT(voice_in_time(call, name, since), 0.95) << name;
  });
}

}  // namespace
}  // namespace lanternhall::story
