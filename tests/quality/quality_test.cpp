// The page's verdict on a call, against simulated calls in which the bad link is known.

#include "room/quality_log.h"
#include "session/translation.h"
#include "support/seeds.h"
#include "support/story.h"

namespace lanternhall::room {
namespace {

using namespace story;
using nlohmann::json;
using testing::AnyOf;
using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Ada talks, and cy gets that through bo.
class JudgedCall {
 public:
  explicit JudgedCall(uint64_t seed, const Names& names = {"ada", "bo", "cy", "di", "ed"})
      : call({.seed = seed}), names_(names) {
    call.join_all(names);
    if (names.size() > 2) call.place("cy", "bo");
    for (const std::string& name : names) logs_.emplace(name, name);
    run(3);
  }

  void run(int seconds) {
    for (; seconds > 0; --seconds) {
      call.run_for(1s);
      for (auto& [name, log] : logs_) {
        const std::string root = call.diary(name).all<RootChanged>().back().name.value_or("");
        log.on_event(call.now(), {CallEvent::Type::kRoot, root});
        log.read(call.now(), stats_at(name));
      }
    }
  }
  // Each as the link and whose it is.
  Names blamed_by(const std::string& name) const {
    Names blamed;
    for (const json& trouble : json(logs_.at(name).record({})["troubles"]))
      blamed.push_back(trouble.value("link", "") + " " + trouble.value("of", ""));
    return blamed;
  }

  bool is_fine_at(const std::string& name) const { return logs_.at(name).is_fine(); }
  void kill(const std::string& name) {
    call.kill(name);
    logs_.erase(name);
  }

  Story call;

 private:
  CallStats stats_at(const std::string& name) const {
    CallStats stats{.state = static_cast<CallState>(call.state(name)),
                    .parent = call.parent(name),
                    .members = names_};
    stats.paths = translated(call.peer(name).paths());
    stats.stopped_video = translated(call.stats(name).stopped_video);
    return stats;
  }

  Names names_;
  std::map<std::string, QualityLog> logs_;
};

TEST(Quality, NobodyIsBlamedInAGoodCall) {
  for_each_seed(2, [](uint64_t seed) {
    JudgedCall judged(seed);
    judged.call.impair({"cy"}, {.loss = {0.01}});
    judged.run(20);
    for (const char* name : {"ada", "bo", "cy"}) EXPECT_THAT(judged.blamed_by(name), IsEmpty());
  });
}

TEST(Quality, AMemberThatHasDiedIsNoLongerSaidToBeLosingData) {
  for_each_seed(2, [](uint64_t seed) {
    JudgedCall judged(seed);
    judged.call.impair({"ada"}, {.loss = {0.15}});
    judged.run(10);
    ASSERT_FALSE(judged.is_fine_at("bo"));
    judged.kill("ada");
    judged.run(2);  // the first reading still has her last datagrams
    EXPECT_TRUE(judged.is_fine_at("bo"));
  });
}

TEST(Quality, ALossyLinkIsBlamedByItsOwner) {
  for_each_seed(2, [](uint64_t seed) {
    JudgedCall judged(seed);
    judged.call.impair({"cy"}, {.loss = {0.15}});
    judged.run(20);
    EXPECT_THAT(judged.blamed_by("cy"), Contains("own "));
    EXPECT_THAT(judged.blamed_by("cy"), Each(Not(HasSubstr("theirs"))));
  });
}

TEST(Quality, ALossyTalkerIsBlamedByItsListeners) {
  for_each_seed(2, [](uint64_t seed) {
    JudgedCall judged(seed);
    judged.call.give_floor("ed");
    judged.call.impair({"ed"}, {.loss = {0.15}});
    judged.run(20);
    EXPECT_THAT(judged.blamed_by("ada"), Contains("theirs ed"));
    for (const char* name : {"ada", "bo", "cy", "di"})
      EXPECT_THAT(judged.blamed_by(name), Each(AnyOf("theirs ed", "between ed"))) << name;
  });
}

TEST(Quality, ALossyRelayIsBlamedByItsChild) {
  for_each_seed(2, [](uint64_t seed) {
    JudgedCall judged(seed);
    judged.call.impair({"bo"}, {.loss = {0.15}});
    judged.run(20);
    EXPECT_THAT(judged.blamed_by("cy"), Contains("theirs bo"));
    EXPECT_THAT(judged.blamed_by("cy"), Each(AnyOf("theirs bo", "between bo")));
  });
}

TEST(Quality, APairCannotTellWhoseLinkItIs) {
  JudgedCall judged(1, {"ada", "bo"});
  judged.call.impair({"bo"}, {.loss = {0.15}});
  judged.run(15);
  EXPECT_THAT(judged.blamed_by("bo"), testing::AllOf(Not(IsEmpty()), Each("between ada")));
}

TEST(Quality, SomeoneWhoHearsNobodyIsOffline) {
  JudgedCall judged(1);
  judged.call.partition({"ed"}, 8s);
  judged.run(15);
  EXPECT_THAT(judged.blamed_by("ed"), testing::AllOf(Not(IsEmpty()), Each("own ")));
}

TEST(Quality, TheRecordOfADayIsBoundedAndHoldsNoWordsOfTheCall) {
  QualityLog log("ada");
  CallStats stats{.state = CallState::kConnected};
  for (int second = 0; second < 11'000; ++second) {
    const Time now{second * 8s};
    log.on_event(now, {.type = CallEvent::Type::kState, .text = "the folder /home/secret is full"});
    log.on_event(now, {.type = CallEvent::Type::kChat, .text = "secret"});
    log.on_event(now, {.type = CallEvent::Type::kInvite, .text = "secret"});
    stats.stopped_video = {{.link = "uplink", .of = std::to_string(second)}};
    log.read(now, stats);
  }
  const json record = log.record({});
  EXPECT_EQ(record["samples"].size(), QualityLog::kMostSamples);
  EXPECT_EQ(record["troubles"].size(), QualityLog::kMostTroubles);
  EXPECT_EQ(record["changes"].size(), QualityLog::kMostChanges);
  EXPECT_EQ(record.dump().find("secret"), std::string::npos);
}

}  // namespace
}  // namespace lanternhall::room
