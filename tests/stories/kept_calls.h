#pragma once

#include "support/story.h"

namespace lanternhall::story {

inline Setting kept_by_servers(uint64_t seed = 1) {
  return {.seed = seed, .council = CouncilPolicy::kServers};
}

inline void say(Story& call, const std::string& who, const std::string& text,
                Duration within = 6s) {
  EXPECT_EQ(call.await(call.chat(who, text), within), Answer::kAcked) << who << ": " << text;
}

inline std::string last_reason(const Story& call, const std::string& who) {
  return call.diary(who).all<StateChanged>().back().why;
}

}  // namespace lanternhall::story
