#include <gmock/gmock.h>

#include "keeper/bed.h"

// What servers say of how long a call has had no host. They go only by their running time.
namespace lanternhall::keeper::testing {
namespace {

class HostSilence : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(ada.create() && ada.say("hello")); }

  View view_of_an_outsider(Duration date_ahead = {}) {
    Member& outsider = bed.add(2);
    outsider.date_ahead = date_ahead;
    EXPECT_TRUE(outsider.look());
    outsider.is_up = false;
    return outsider.client.view();
  }
  void stop_servers(Duration length, Duration step_of_date) {
    for (size_t server = 0; server < GetParam(); ++server) bed.server(server).lose_power();
    bed.run_for(length);
    for (size_t server = 0; server < GetParam(); ++server) {
      bed.server(server).shift_date(bed.now, step_of_date);
      bed.restart(server);
    }
    bed.run_for(6s);
  }

  Bed bed{GetParam()};
  Member& ada = bed.add(1);
};

TEST_P(HostSilence, AnOutsidersFastClockChangesNothing) {
  ada.is_up = false;
  stop_servers(3s, {});
  const View view = view_of_an_outsider(7h);
  EXPECT_LT(view.host_silence, 15s);
  EXPECT_FALSE(view.is_dormant);
}

TEST_P(HostSilence, AHeartbeatThatWaitedForAFrozenServerCountsFromWhenItWasSent) {
  Bytes heartbeat;
  bed.tap = [&](const Address& from, const Address& to, Bytes& datagram) {
    if (from == ada.address && to == Bed::address_of(0)) heartbeat = datagram;
    return from != ada.address;
  };
  ASSERT_TRUE(bed.run_until([&] { return !heartbeat.empty(); }));
  bed.run_for(1s);
  bed.tap = nullptr;
  ada.is_up = false;
  bed.now += kMeetingEndsAfter;
  bed.server().handle_datagram(bed.now, ada.address, heartbeat);
  EXPECT_GE(view_of_an_outsider().host_silence, kMeetingEndsAfter);
}

TEST_P(HostSilence, ACallIsDormantAfterSixHoursWithNoHost) {
  bed.run_for(1min);
  ada.is_up = false;
  bed.run_for(kOrdersEndAfter - 10s);
  EXPECT_FALSE(view_of_an_outsider().is_dormant);
  bed.run_for(20s);
  EXPECT_TRUE(view_of_an_outsider().is_dormant);
}

TEST_P(HostSilence, AMeetingOfSevenHoursIsNotDormantAsItsServersRestart) {
  bed.run_for(7h);
  ada.is_up = false;
  stop_servers(3s, {});
  EXPECT_FALSE(view_of_an_outsider().is_dormant);
}

INSTANTIATE_TEST_SUITE_P(Servers, HostSilence, ::testing::Values(1, 3));

class HostSilenceAtThree : public HostSilence {};

TEST_P(HostSilenceAtThree, OneServerThatTheHostCannotReachMakesNoCallDormant) {
  bed.set_cut(ada.address, Bed::address_of(0));
  bed.run_for(7h);
  ada.is_up = false;
  bed.server(1).stop();
  const View view = view_of_an_outsider();
  EXPECT_LT(view.host_silence, 15s);
  EXPECT_FALSE(view.is_dormant);
}

INSTANTIATE_TEST_SUITE_P(Servers, HostSilenceAtThree, ::testing::Values(3));

}  // namespace
}  // namespace lanternhall::keeper::testing
