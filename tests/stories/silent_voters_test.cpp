#include "stories/lost_calls.h"

// Under `members`, a voter falls silent, and then something else fails.
namespace lanternhall::story {
namespace {

void play_among(const Names& names, const std::function<void(Story&)>& play) {
  play_unchecked(with_a_lone_server(CouncilPolicy::kMembers), [&](Story& call) {
    call.join_all(names);
    call.run_for(5s);
    play(call);
  });
}

TEST(SilentVoters, ANewcomerDoesNotTakeTheKeepersSeatBesideADeadCompanion) {
  for (const Duration until_join : {0ms, 200ms, 400ms, 600ms}) {
    play_among({"ada", "bo"}, [&](Story& call) {
      call.kill("bo");
      call.run_for(until_join);
      call.arrive("cy");
      call.run_for(1200ms - until_join);
      call.kill("ada");
      call.restart("ada");
      say(call, "ada", "back", 6s);
    });
  }
}

TEST(SilentVoters, ANapperHasItsSeatBackWithinASecondThoughTheServersHaveGone) {
  play_among({"ada", "bo", "cy"}, [](Story& call) {
    call.pause("cy", 5s);
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.run_for(3s);
    call.kill("ada");
    say(call, "cy", "awake", 6s);
  });
}

// The host hears the same in both stories. Had it left cy the seat, bo's folder could not count
// after a restart, since bo and cy might have gone on and that folder be old.
TEST(SilentVoters, ANapCannotBeToldFromADeath) {
  for (const bool is_dead : {true, false}) {
    play_among({"ada", "bo", "cy"}, [&](Story& call) {
      is_dead ? call.kill("cy") : call.pause("cy", 3s);
      call.run_for(3s);
      if (is_dead) {
        call.kill("bo");
        call.restart("bo");
      } else {
        call.kill("ada");
        call.set_rendezvous_up(false);
        EXPECT_EQ(call.await(call.chat("bo", "waits")), Answer::kNone);
        call.set_rendezvous_up(true);
      }
      say(call, "bo", "goes on");
    });
  }
}

}  // namespace
}  // namespace lanternhall::story
