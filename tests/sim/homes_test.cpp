#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scenario/file/parser.h"
#include "sim/fleet/scenario_run.h"

// Homes whose links carry more than the call: housemates, downloads and uploads.
namespace lanternhall::sim {
namespace {

check::Results run(const std::string& tables, int seed = 3) {
  const scenario::Scenario scenario = scenario::parse(
      "name = 'homes'\nduration_s = 30\ntold = []\nseed = " + std::to_string(seed) + "\n" + tables,
      "homes.toml");
  check::Results results = run_fleet(scenario_fleet(scenario, 1, ""), 2, 1).run.results;
  for (const check::ViolationTally& violation : results.violations) EXPECT_EQ(violation.count, 0U);
  return results;
}

double share(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

double frames_on_time(const check::Results& results) {
  return share(results.groups.at(0).frames_on_time, results.groups.at(0).frames_due);
}

double bulk_share(const check::Results& results) {
  return share(results.events.at(0).bulk_bytes, results.events.at(0).bulk_capacity_bytes);
}

TEST(Homes, HousematesShareOneUplinkAndDoNotMeasureTheirLan) {
  const check::Results results = run(R"(
links = [{name = "house", weight = 1, up_kbps = 8000, down_kbps = 50000, household = 3, nat = "cone"},
         {name = "flat", weight = 2, up_kbps = 4000, down_kbps = 50000}]
calls = [{name = "a", count = 6, size = 14, speaker_change_s = 10}]
)");

  EXPECT_GT(frames_on_time(results), 0.98);
}

TEST(Homes, HousematesDivideAThinDownlink) {
  const check::Results results = run(R"(
links = [{name = "house", weight = 1, up_kbps = 4000, down_kbps = 2600, queue_ms = 600, household = 3},
         {name = "fibre", weight = 1, up_kbps = 50000, down_kbps = 100000}]
calls = [{name = "a", count = 4, size = 10, cameras = 8, layers_kbps = [150, 450, 1400]}]
)");

  EXPECT_GT(share(results.groups.at(0).audio_on_time, results.groups.at(0).audio_due), 0.995);
}

// Together they send more than any one uplink carries, so only a trial can show whose queue it is.
TEST(Homes, ALargeCallStopsGivingWayWhenEveryHomeUploads) {
  const check::Results results = run(R"(
links = [{name = "l", weight = 1, up_kbps = 8000, down_kbps = 50000}]
calls = [{name = "a", count = 2, size = 10, video_kbps = 600}]
events = [{at_s = 1, do = "bulk", who = "all", direction = "up", for_s = 28}]
)");

  EXPECT_GT(frames_on_time(results), 0.8);
}

// Behind a bucket an upload overshoots, and so fills the queue at once and then backs off.
TEST(Homes, SmallCamerasGoOnWhenEveryHomeStartsAnUploadAbruptly) {
  const check::Results results = run(R"(
rtt_same_region_ms = [30, 30]
links = [{name = "l", weight = 1, up_kbps = 8000, down_kbps = 100000, queue_ms = 200, burst_kb = 400}]
calls = [{name = "a", count = 16, size = 4, cameras = [4, 4], video_kbps = 150, speaker_change_s = 0}]
events = [{at_s = 1, do = "bulk", who = "all", direction = "up", for_s = 29}]
)");

  const check::GroupResults& calls = results.groups.at(0);
  EXPECT_GT(share(calls.tiles_seen_ppm, calls.tile_seconds) / 1e6, 0.92);
}

TEST(Homes, HousematesWithoutANatShareOneUplinkToo) {
  const check::Results results = run(R"(
links = [{name = "house", weight = 1, up_kbps = 8000, down_kbps = 50000, household = 3},
         {name = "flat", weight = 2, up_kbps = 4000, down_kbps = 50000}]
calls = [{name = "a", count = 6, size = 14, speaker_change_s = 10}]
)");

  EXPECT_GT(frames_on_time(results), 0.98);
}

TEST(Homes, ASpeakerKeepsItsPictureBesideAnUploadAndLeavesItHalf) {
  const check::Results results = run(R"(
links = [{name = "l", weight = 1, up_kbps = 3000, down_kbps = 20000}]
calls = [{name = "a", count = 6, size = 2}]
events = [{at_s = 1, do = "bulk", who = "speaker", direction = "up", for_s = 28}]
)");

  EXPECT_GT(frames_on_time(results), 0.95);
  EXPECT_GT(bulk_share(results), 0.5);
}

// The picture and its sound need a little under half of the link.
std::string upload_beside_a_talker(int calls) {
  return R"(
rtt_same_region_ms = [4, 30]
links = [{name = "l", weight = 1, up_kbps = 2700, down_kbps = 50000, queue_ms = 80, jitter_ms = 6, stalls_per_min = 10, stall_ms = [30, 120], stall_holds = true}]
events = [{at_s = 1, do = "bulk", who = "speaker", direction = "up", for_s = 28}]
calls = [{name = "a", size = 3, speaker_change_s = 0, video_kbps = 900, count = )" +
         std::to_string(calls) + "}]";
}

TEST(Homes, ATalkersPictureComesBackAfterAnUploadHasPassedForItsOwnQueue) {
  const check::Results results = run(upload_beside_a_talker(60));

  EXPECT_GT(frames_on_time(results), 0.87);
  EXPECT_GT(bulk_share(results), 0.5);
}

// A share is taken of the rate that trains last found, and none can go while the upload lasts.
TEST(KnownIssue, AnUploadStopsNoPictureThatNeedsUnderHalfOfTheLink) {
  double least = 1;
  for (int seed = 1; seed <= 300 && least > 0.5; ++seed)
    least = frames_on_time(run(upload_beside_a_talker(1), seed));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(least, 0.5), "least");
}

TEST(Homes, ARelayThatFillsItsUplinkMakesRoomForAnUpload) {
  const check::Results results = run(R"(
links = [{name = "l", weight = 1, up_kbps = 8000, down_kbps = 50000, queue_ms = 300}]
calls = [{name = "a", count = 6, size = 14}]
events = [{at_s = 1, do = "bulk", who = "relay", direction = "up", for_s = 28}]
)");

  EXPECT_GT(frames_on_time(results), 0.97);
  EXPECT_GT(bulk_share(results), 0.5);
}

TEST(Homes, TheRolesLeaveAHostWhoseDownlinkADownloadFills) {
  const check::Results results = run(R"(
links = [{name = "l", weight = 1, up_kbps = 12000, down_kbps = 20000, queue_ms = 500}]
calls = [{name = "a", count = 6, size = 10, speaker_change_s = 3}]
events = [{at_s = 3, do = "bulk", who = "host", direction = "down", for_s = 26}]
)");

  EXPECT_GT(frames_on_time(results), 0.8) << "the downloader itself gets little in time";
}

}  // namespace
}  // namespace lanternhall::sim
