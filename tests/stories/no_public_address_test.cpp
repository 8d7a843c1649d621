#include "stories/kept_calls.h"

// Calls in which everyone is behind a NAT, and some behind symmetric ones.
namespace lanternhall::story {
namespace {

const Person kHome{.nat = NatKind::kCone};

class NoPublicAddress : public testing::TestWithParam<NatPorts> {
 protected:
  const Person mobile{.link = kPhone, .nat = NatKind::kSymmetric, .ports = GetParam()};
  Story call{{.video_kbps = 900}};
};

INSTANTIATE_TEST_SUITE_P(Ports, NoPublicAddress,
                         testing::Values(NatPorts::kRandom, NatPorts::kSequential));

TEST_P(NoPublicAddress, PhonesSpeakAndListenThroughATransferAndTheHostsDeath) {
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay"}, kHome);
  call.arrive("gus", mobile);
  call.arrive("hal", mobile);
  ASSERT_TRUE(call.settle(6s));
  call.give_floor("gus");
  call.run_for(5s);

  call.mark();
  EXPECT_EQ(call.await(call.transfer_host("ada", "eli")), Answer::kAcked);
  call.run_for(8s);
  call.kill("eli");
  call.run_for(3s);
  for (const std::string name : {"bo", "hal"}) EXPECT_LT(call.gap(name), 300ms) << name;
  EXPECT_EQ(call.await(call.chat("hal", "still here")), Answer::kAcked);
}

TEST_P(NoPublicAddress, TwoWhoHaveOnlyEachOtherMeetAgainWhenEitherChangesItsAddress) {
  call.join("ada", kHome);
  call.arrive("bo", mobile);
  ASSERT_TRUE(call.settle(6s));
  for (const std::string name : {"ada", "bo", "ada", "bo"}) {
    call.run_for(31s);
    call.mark();
    call.roam(name, 500ms);
    call.run_for(10s);
    EXPECT_LT(call.gap("bo"), 6s) << name;
  }
}

TEST_P(NoPublicAddress, APhoneComesBackAfterTheCallHasDroppedIt) {
  call.join_all({"ada", "bo"}, kHome);
  call.arrive("cy", mobile);
  ASSERT_TRUE(call.settle(6s));
  for (const Duration outage : {40s, 200s, 400s}) {
    call.run_for(5s);
    call.roam("cy", outage);
    call.run_for(outage);
    say_when_back(call, "cy", "back", 15s);
  }
}

TEST_P(NoPublicAddress, AFounderOnAPhoneGathersACall) {
  call.join("ada", mobile);
  for (const std::string name : {"bo", "cy", "di", "eli", "fay"}) call.arrive(name, kHome);
  ASSERT_TRUE(call.settle(6s));
  EXPECT_EQ(call.await(call.chat("fay", "hello")), Answer::kAcked);
}

TEST_P(NoPublicAddress, AHomeMeetsMorePhonesThanItsCardCanName) {
  call.join("ada", {.link = kFibre, .nat = NatKind::kCone, .max_children = 12});
  const Names phones{"bo", "cy", "di", "eli", "fay", "gus", "hal", "ida", "jo", "kim", "lu"};
  for (const std::string& name : phones) {
    call.arrive(name, mobile);
    call.run_for(8s);
  }

  EXPECT_TRUE(call.settle());
}

}  // namespace
}  // namespace lanternhall::story
