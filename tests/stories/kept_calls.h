#pragma once

#include "support/story.h"

namespace lanternhall::story {

inline Setting kept_by_servers(uint64_t seed = 1) {
  return {.seed = seed, .council = CouncilPolicy::kServers};
}

// Until a call has the rules of 0.6.1, a guest who finds its meeting gone silent at a lone server
// gets no answer until 10 s after that.
inline constexpr Duration kVisitorsWait = 10500ms;

inline void say(Story& call, const std::string& who, const std::string& text,
                Duration within = 6s) {
  EXPECT_EQ(call.await(call.chat(who, text), within), Answer::kAcked) << who << ": " << text;
}

// A member who has heard nobody for 30 s refuses the line until it is back, and so does one whose
// meeting turns out to have ended.
inline void say_when_back(Story& call, const std::string& who, const std::string& text,
                          Duration within = 20s) {
  const Time ends = call.now() + within;
  Answer answer = Answer::kNone;
  while ((answer = call.await(call.chat(who, text), ends - call.now())) == Answer::kRefused &&
         call.now() + 250ms < ends) {
    const std::string why = call.diary(who).all<Refused>().back().why;
    EXPECT_TRUE(why.starts_with("you have been out of touch") || why == "the meeting has ended")
        << why;
    call.run_for(250ms);
  }
  EXPECT_EQ(answer, Answer::kAcked) << who << ": " << text;
}

inline std::string last_reason(const Story& call, const std::string& who) {
  return call.diary(who).all<StateChanged>().back().why;
}

}  // namespace lanternhall::story
