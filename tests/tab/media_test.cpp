#include <gtest/gtest.h>

#include "endpoint/fake_page.h"
#include "tab/fake_tabs.h"

namespace lanternhall::browser {
namespace {

// Real tabs, each with a real page's sound and picture.
struct Gathering {
  struct Person {
    std::string name;
    FakeTab& tab;
    endpoint::FakePage page;
  };

  Gathering() { step(); }

  void step() {
    for (const auto& person : people) person->page.step(time.now());
    time.after(1ms, [this] { step(); });
  }
  Person& join(const std::string& name) {
    FakeTab& tab = site.open(profiles[name], name, people.empty() ? "" : people[0]->tab.link());
    people.emplace_back(new Person{name, tab, endpoint::FakePage(100 * (people.size() + 1))});
    endpoint::FakePage& page = people.back()->page;
    page.to_member = [&tab](ByteView message) { tab.send_media(message); };
    tab.on_media = [&](ByteView message) { page.endpoint.on_member_message(time.now(), message); };
    page.endpoint.set_sending(Track::kVideo, true);
    EXPECT_TRUE(time.run_until([&] { return tab.is_connected(); }, 10s));
    return *people.back();
  }

  FakeSite site;
  Timeline& time = site.internet.time;
  std::map<std::string, FakeProfile> profiles;
  std::vector<std::unique_ptr<Person>> people;
};

class TabsMeet : public testing::Test, protected Gathering {};

TEST_F(TabsMeet, TheTalkerIsHeardAndSeenThroughLossAndTheHostsCrash) {
  site.internet.loss = 0.1;
  for (const char* name : {"ada", "bo", "cy"}) join(name);
  time.run_for(4s);
  std::partition(people.begin(), people.end(),
                 [](const auto& one) { return one->tab.view["host"] == one->name; });
  Person& talker = *people[1];
  endpoint::FakePage& listener = people[2]->page;
  talker.page.endpoint.set_sending(Track::kAudio, true);
  time.run_for(2s);
  const auto& shown = listener.shown(talker.name);
  ASSERT_FALSE(shown.empty());
  EXPECT_EQ(people[2]->tab.view["speakers"], nlohmann::json::array({talker.name}));

  people[0]->tab.crash();
  time.run_for(4s);
  EXPECT_LT(time.now() - listener.heard, 100ms);
  EXPECT_LT(time.now() - shown.back().at, 500ms);
  EXPECT_LT(listener.figure(talker.name, "audio", "concealedSamples"), 48'000);
  EXPECT_LT(listener.figure(talker.name, "camera", "totalFreezesDuration"), 3);
  EXPECT_EQ(listener.damaged_frames, 0U);
}

TEST_F(TabsMeet, ANewcomerIsShownAScreenThatStandsStill) {
  Person& ada = join("ada");
  ada.tab.ask({{"do", "screen"}, {"on", true}});
  ada.page.endpoint.set_sending(Track::kScreen, true);
  ada.page.endpoint.on_picture(time.now(), Track::kScreen, 1920, 1080);
  time.run_for(2s);
  Person& bo = join("bo");
  EXPECT_TRUE(time.run_until([&] { return !bo.page.shown("ada", Track::kScreen).empty(); }, 5s));
  EXPECT_EQ(bo.page.damaged_frames, 0U);
}

bool squeezes_a_camera(uint64_t seed) {
  Gathering call;
  call.site.internet.random = Random(seed);
  call.site.internet.loss = 0.1;
  for (const char* name : {"ada", "bo", "cy"}) call.join(name);
  call.time.run_for(2s);
  return std::ranges::any_of(call.people, [](const auto& one) {
    const double rate = one->page.figure("", "small", "targetBitrate");
    return rate > 0 && rate < 70'000;
  });
}

TEST(NewConnections, AreNotTakenForAThinLinkWhileTheyHaveTwoTracks) {
  for (uint64_t seed = 0; seed < 12; ++seed) EXPECT_FALSE(squeezes_a_camera(seed)) << seed;
}

}  // namespace
}  // namespace lanternhall::browser
