#include "open_microphones.h"
#include "scenario/file/parser.h"
#include "sim/fleet/scenario_run.h"

// Links that audio and control alone overfill. One call is a matter of luck, so these play many.
namespace lanternhall::story {
namespace {

check::Results play(const std::string& file) {
  const scenario::Scenario scenario = scenario::parse(file, "thin.toml");
  return sim::run_fleet(sim::scenario_fleet(scenario, 1, ""), 1, 1).run.results;
}

double audio_on_time(const check::Results& results) {
  const auto& totals = results.groups.at(0);
  return static_cast<double>(totals.audio_on_time) / static_cast<double>(totals.audio_due);
}

uint64_t wire_bits(const Story& call, const Names& names) {
  uint64_t bytes = 0;
  for (const std::string& name : names) {
    const Counters counters = call.stats(name).counters;
    bytes += counters.bytes_sent + 28 * counters.datagrams_sent;
  }
  return 8 * bytes;
}

TEST(ACappedUplink, DrainsAQueueThatAudioAloneKeepsLong) {
  const check::Results results = play(R"(
name = "cap"
seed = 1
warm_up_s = 4
duration_s = 9
links = [{name = "l", weight = 1, up_kbps = 9000, down_kbps = 9000, queue_ms = 500, delay_ms = 20, loss = 0.02}]
calls = [{name = "a", count = 30, size = 10, video_kbps = 0, chat_per_min = 120}]
events = [{at_s = 0, do = "impair", who = "all", up_kbps = 420, loss = 0.06, for_s = 9}]
)");
  EXPECT_GT(audio_on_time(results), 0.28);
}

// In calm the call takes 3,900 kbit/s, so copies, trains or a needless transfer would fill it
// again.
TEST(ASharedLink, IsNotOverfilledAgainAfterASqueeze) {
  const Names all = numbered(12);
  int overfilled = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .rtt_same_region_ms = 20});
    OpenRooms rooms = gather_and_squeeze(call, kVoice);
    rooms.run_for(11s);
    for (int second = 0; second < 12; ++second) {
      const uint64_t before = wire_bits(call, all);
      rooms.run_for(1s);
      overfilled += wire_bits(call, all) - before > 4'600'000 ? 1 : 0;
    }
  }

  EXPECT_LE(overfilled, 4);
}

}  // namespace
}  // namespace lanternhall::story
