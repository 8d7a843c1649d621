#include "core/log/replica/messages.h"
#include "open_microphones.h"
#include "stories/lost_calls.h"

// The host still reaches the servers and is heard by all, but hears no member.
namespace lanternhall::story {
namespace {

bool says_unheard(Reader body) {
  body.fixed<control::MessageType>();
  return read_as<control::Append>(body).regard == control::Regard::kUnheard;
}

void on_each_seed(const std::function<void(Story&, const Names&)>& play) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    play_unchecked({.seed = seed, .video_kbps = 0}, [&](Story& call) {
      const Names all = numbered(6);
      call.join_all(all);
      call.run_for(static_cast<int>(seed) * 150ms);  // at each phase of the host's idle messages
      play(call, all);
    });
  }
}

TEST(UnheardMembers, AreToldSoWithinFiveSecondsThoughThreeWordsAreLost) {
  on_each_seed([](Story& call, const Names& all) {
    call.run_for(2s);
    const std::string deaf = call.host();
    call.lose(control::MessageType::kSuspicion);  // so that this host stays
    std::vector<const Rule*> words;
    for (const std::string& name : all) {
      if (name == deaf) continue;
      call.lose(kEverything).from(name).to(deaf);
      words.push_back(&call.watch(control::MessageType::kAppend).to(name).only_if(says_unheard));
      call.lose(control::MessageType::kAppend).to(name).only_if(says_unheard).times(3);
    }
    call.run_for(5s);
    for (const Rule* sent : words) EXPECT_GT(sent->hits(), 3U);
  });
}

TEST(UnheardMembers, FindSupportThoughALossyPathTakesTheFirstCopyOfEachAsk) {
  on_each_seed([](Story& call, const Names& all) {
    call.impair(all, {.loss = {0.1}});
    call.run_for(10s);
    for (const std::string& from : all) {
      for (const std::string& to : all) {
        const auto is_first_copy = [&call, last = kLongAgo](Reader) mutable {
          return std::exchange(last, call.now()) < call.now() - 100ms;
        };
        call.lose(control::MessageType::kSuspicion).from(from).to(to).only_if(is_first_copy);
      }
    }
    const std::string deaf = call.host();
    ASSERT_FALSE(deaf.empty());
    for (const std::string& name : all) call.lose(kEverything).from(name).to(deaf);
    EXPECT_TRUE(call.run_until([&] { return !call.host().empty() && call.host() != deaf; }, 6s));
  });
}

}  // namespace
}  // namespace lanternhall::story
