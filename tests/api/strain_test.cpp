// The library in an application that is hard on it.

#include <atomic>
#include <thread>

#include "lanternhall/call.h"
#include "runtime/descriptor_limit.h"
#include "runtime/fixtures.h"
#include "runtime/local_rendezvous.h"

namespace lanternhall {
namespace {

class Strain : public testing::Test {
 protected:
  ScratchFolder scratch;
  LocalRendezvous rendezvous;
  // On every address, so that it has to ask the system for them.
  Call call{{.rendezvous = rendezvous.address(), .name = "ada", .state_dir = scratch / "ada"}};
};

TEST_F(Strain, APinOfInvisibleCharactersIsRefusedToItsCaller) {
  EXPECT_THROW(call.watch({.pins = {" \ufeff"}}), std::invalid_argument);
  EXPECT_EQ(call.name(), "ada");
}

TEST_F(Strain, WithNoDescriptorLeftAMicrophoneStillGoesOff) {
#ifdef __has_feature
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
#endif
  const DescriptorLimit limit(256);
  const std::vector<Descriptor> taken = use_up_descriptors();
  for (int round = 0; round < 50; ++round) {
    call.set_microphone(true);
    std::this_thread::sleep_for(2ms);
    call.network_changed();
    call.set_microphone(false);
    std::this_thread::sleep_for(2ms);
    ASSERT_FALSE(call.microphone_on());
  }
}

TEST_F(Strain, ThreadsThatOutrunItAllGetTheirTurn) {
  const std::vector<uint8_t> packet(200);
  for (const Time end = boot_time() + 3s; boot_time() < end;) {
    std::atomic<int> unsent = 5000;
    std::atomic<int> sending = 8;
    std::vector<std::jthread> threads(sending);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (unsent-- > 0) call.send_rtcp(Track::kAudio, packet);
        --sending;
      });
    }
    for (const Time patience = boot_time() + 60s; sending > 0; std::this_thread::sleep_for(1ms)) {
      if (boot_time() < patience) continue;
      ADD_FAILURE() << sending << " threads wait for good";
      std::_Exit(1);  // they cannot be joined
    }
  }
}

}  // namespace
}  // namespace lanternhall
