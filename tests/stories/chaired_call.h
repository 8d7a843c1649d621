#pragma once

#include <cstdlib>

#include "support/story.h"

namespace lanternhall::story {

inline uint64_t story_seed() {
  const char* given = std::getenv("FIRST_SEED");
  return given ? std::stoull(given) : 1;
}

// A call with no video under either council, in which Ada is the chair.
class ChairedCall : public testing::TestWithParam<CouncilPolicy> {
 protected:
  void ask(const std::string& who, RequestKind kind, const std::string& target = {}) {
    EXPECT_EQ(call.await(call.order(who, kind, target)), Answer::kAcked) << who << " " << target;
  }
  std::string refusal_of(const std::string& who, RequestKind kind, const std::string& target = {}) {
    if (call.await(call.order(who, kind, target)) != Answer::kRefused) return {};
    return call.diary(who).all<Refused>().back().why;
  }
  const MeetingState& meeting(const std::string& at) const { return call.peer(at).meeting(); }
  std::vector<Applied> applied(const std::string& at, EventKind kind) const {
    std::vector<Applied> events = call.diary(at).all<Applied>();
    std::erase_if(events, [kind](const Applied& event) { return event.kind != kind; });
    return events;
  }
  void make_host_and_kill(const std::string& name) {
    if (call.host() != name) {
      EXPECT_EQ(call.await(call.transfer_host("ada", name)), Answer::kAcked);
    }
    call.run_for(3s);
    call.kill(name);
  }
  // Everyone leaves, and the meeting is long over.
  void part(const Names& names) {
    for (const std::string& name : names) {
      call.leave(name);
      EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); }, 25s));
    }
    call.run_for(40s);
  }

  Story call{{.seed = story_seed(),
              .video_kbps = 0,
              .council = GetParam(),
              .has_pages = true,
              .first_invite = true}};
};

inline const auto kBothCouncils = testing::Values(CouncilPolicy::kServers, CouncilPolicy::kMembers);

inline std::string name_of_council(const testing::TestParamInfo<CouncilPolicy>& council) {
  return std::string(word_for(council.param));
}

}  // namespace lanternhall::story
