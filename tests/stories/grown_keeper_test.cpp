#include "support/story.h"

namespace lanternhall::story {
namespace {

TEST(AnInviteThatLeadsToOneServerOfThree, OutlivesThatServerAndAnyNumberOfHosts) {
  Story call{{.council = CouncilPolicy::kServers}};
  Names present{"ada", "bo", "cy", "di", "eli", "flo", "gus", "hal", "ida", "jo"};
  for (const std::string& name : present) {
    call.arrive(name);
    call.tell(name, [](Peer& peer, Time now) {
      for (const size_t server : {1, 2}) peer.move_rendezvous(now, server, {});
    });
    call.run_for(3s);
  }
  call.run_for(20s);
  call.set_server_up(0, false);
  while (present.size() > 2) {
    call.run_for(3s);
    const std::string host = call.host();
    call.leave(host);
    std::erase(present, host);
    call.run_for(1s);
    ASSERT_EQ(call.await(call.chat(present.back(), "after " + host)), Answer::kAcked);
  }
}

}  // namespace
}  // namespace lanternhall::story
