#pragma once

#include <gtest/gtest-spi.h>

#include "stories/kept_calls.h"

// For stories in which a lone server loses a call.
namespace lanternhall::story {

inline Setting with_a_lone_server(CouncilPolicy council = CouncilPolicy::kServers) {
  return {.video_kbps = 0, .council = council, .servers = 1};
}

enum class Loss : uint8_t { kLogs, kLogsAndKey, kRestored, kRolledBack };

inline void suffer(Story& call, Loss loss) {
  call.set_server_up(0, false, loss >= Loss::kRestored ? DiskFate::kOld : DiskFate::kEmpty);
  if (loss == Loss::kLogsAndKey) ++call.keeper_config().secret[0];
  call.keeper_config().restore = loss == Loss::kRestored;
  call.set_server_up(0, true);
  call.keeper_config().restore = false;
}

inline void leave_in_turn(Story& call, const Names& names) {
  for (const std::string& name : names) {
    call.leave(name);
    EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); })) << name;
  }
}

inline bool is_told_to_reopen(const Story& call, const std::string& who) {
  return call.diary(who).all<StateChanged>().back().needs_reopening;
}

inline void reopen_when_told(Story& call, const std::string& who) {
  EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, who); }, 20s)) << who;
  EXPECT_EQ(call.await(call.submit(who, {.kind = RequestKind::kReopen}), 15s), Answer::kAcked);
}

inline Request forced_reopening() {
  return {.kind = RequestKind::kReopen, .target = std::string(kForce)};
}

// The events that it was told it will not get, apart from the indexes that reopenings skipped.
inline std::vector<Forgotten> gaps_of(const Story& call, const std::string& who) {
  std::vector<Forgotten> gaps = call.diary(who).all<Forgotten>();
  std::erase_if(gaps, [](const Forgotten& gap) { return gap.by_reopening; });
  return gaps;
}

inline Names awaited_by(const Story& call, const std::string& who) {
  return call.diary(who).all<StateChanged>().back().reopening_waits_for;
}

// A story itself sends no more requests for someone who was kicked.
inline Ticket submit_though_kicked(Story& call, const std::string& who, Request request) {
  if (call.is_active(who)) return call.submit(who, request);
  request.id = call.diary(who).events.size() + 1000;
  call.tell(who, [&](Peer& peer, Time now) { peer.submit(now, request); });
  return {who, request.id};
}

inline Answer ask_though_kicked(Story& call, const std::string& who, const Request& request) {
  return call.await(submit_though_kicked(call, who, request), 20s);
}

// The reopening must wait for exactly those members, and is then forced.
inline void reopen_without(Story& call, const std::string& who, const Names& absent) {
  EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, who); }, 20s)) << who;
  const Ticket asked = submit_though_kicked(call, who, {.kind = RequestKind::kReopen});
  EXPECT_TRUE(call.run_until([&] { return awaited_by(call, who) == absent; }, 20s))
      << who << " waits for " << testing::PrintToString(awaited_by(call, who));
  if (!absent.empty()) submit_though_kicked(call, who, forced_reopening());
  EXPECT_EQ(call.await(asked, 15s), Answer::kAcked);
}

// The checker knows one history, so it is right to object when a branch uses indexes again. This
// sets aside what it finds during `play`. Whatever the story itself expects still counts.
inline void play_unchecked(const Setting& setting, const std::function<void(Story&)>& play) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter set_aside(&results);
    Story call(setting);
    play(call);
  }
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    const auto is_named = [&](std::string_view violation) {
      return std::string_view(result.message()).starts_with("Failed\n" + std::string(violation));
    };
    if (std::ranges::none_of(check::kViolationNames, is_named))
      ADD_FAILURE_AT(result.file_name(), result.line_number()) << result.message();
  }
}

}  // namespace lanternhall::story
