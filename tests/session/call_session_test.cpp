#include "session/call_session.h"

#include <gmock/gmock.h>

#include <deque>

namespace lanternhall {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A member with no network, whose saves wait until the test answers them.
class Session : public testing::Test, Platform, CallSession::Listener {
 protected:
  Applicant applicant() const {
    return {.invite = invite, .name = "ada", .identity = {1}, .entropy = {2}, .profile = saved};
  }
  void start(Applicant who) {
    Result<Membership> membership = membership_of(std::move(who));
    ASSERT_EQ(membership.why(), "");
    saved = membership->profile;
    Platform& platform = *this;
    Listener& listener = *this;
    session.emplace(std::move(*membership), platform, listener, now);
  }
  void run_for(Duration duration) {
    const Time end = now + duration;
    while (session->next_deadline() <= end) {
      now = std::max(now, session->next_deadline());
      session->handle_timeout(now);
    }
    now = end;
  }
  void answer_saves(const std::string& failure = "") {
    for (const auto& [part, profile] : std::exchange(saves, {})) {
      if (failure.empty()) saved = profile;
      session->handle_save_done(now, part, failure);
    }
    run_for({});
  }

  Invite invite = *new_invite("192.0.2.1:7100", {3}, {4});
  Time now{1h};
  StoredProfile saved;
  std::deque<std::pair<ProfilePart, StoredProfile>> saves;
  std::vector<RequestId> acked;
  std::vector<std::pair<Cause, std::string>> warnings;
  Time ended_at = kNever;
  std::optional<CallSession> session;

 private:
  void send(const Address& /*to*/, ByteView /*datagram*/, Cargo /*cargo*/) override {}
  void write(DiskWrite /*write*/) override {}
  void read(const DiskRead& /*read*/) override {}
  void save(ProfilePart part, const StoredProfile& profile) override {
    saves.emplace_back(part, profile);
  }
  void on_event(const Event& event) override {
    if (const auto* answer = std::get_if<Acked>(&event)) acked.push_back(answer->request);
  }
  uint64_t taken_through() const override { return UINT64_MAX; }
  void on_media(std::string_view /*speaker*/, const rtp::Delivery& /*delivery*/) override {}
  void on_warning(const Reason& what) override { warnings.emplace_back(what.cause, what.text); }
  void on_ended() override { ended_at = now; }
};

TEST_F(Session, ASwitchActsAtOnceAndIsAcknowledgedOnceItIsStored) {
  start(applicant());
  session->set_devices(now, {.microphone = false}, 7);
  EXPECT_FALSE(session->peer().gate().live().microphone);
  run_for(900ms);
  EXPECT_THAT(acked, ElementsAre());
  answer_saves();
  EXPECT_THAT(acked, ElementsAre(7));

  start(applicant());
  EXPECT_EQ(session->peer().gate().live(), Devices{.microphone = false});
}

TEST_F(Session, ASwitchThatCannotBeStoredIsReportedOnceAndTriedAgain) {
  start(applicant());
  session->set_devices(now, {.camera = false});
  for (int tries = 0; tries < 3; ++tries) {
    answer_saves("the disk is full");
    run_for(500ms);
  }
  answer_saves();
  EXPECT_FALSE(saved.switches.camera);
  EXPECT_THAT(warnings, ElementsAre(testing::Pair(Cause::kDiskFails, "the disk is full")));
}

TEST_F(Session, BeingAwayIsNotStoredAsASwitch) {
  start(applicant());
  session->set_away(now, true);
  session->set_devices(now, {.camera = false});
  answer_saves();
  EXPECT_FALSE(session->peer().gate().live().microphone);
  EXPECT_EQ(saved.switches, (Switches{true, false}));
}

TEST_F(Session, ASwitchThatIsSetAfterTheEndIsStillStored) {
  start(applicant());
  session->leave(now);
  run_for(3s);
  for (bool Devices::*device : {&Devices::microphone, &Devices::camera}) {
    Devices devices = session->devices();
    devices.*device = false;
    session->set_devices(now, devices);
  }
  answer_saves();
  EXPECT_EQ(saved.switches, (Switches{false, false}));
}

TEST_F(Session, ALeaveEndsWithItsLastSave) {
  start(applicant());
  session->leave(now);
  run_for(1s);
  EXPECT_EQ(ended_at, kNever);
  answer_saves();
  EXPECT_EQ(ended_at, now);
}

TEST_F(Session, ALeaveEndsInTimeThoughStorageNeverAnswers) {
  start(applicant());
  const Time began = now;
  session->leave(now);
  run_for(10s);
  EXPECT_EQ(ended_at, began + leave_budget::kLastWrite);
}

TEST_F(Session, StoredStateThatCannotBeReadIsNamedAndNothingRuns) {
  start(applicant());
  Applicant returning = applicant();
  returning.stored.header = {99};
  start(returning);
  EXPECT_THAT(session->failure(), HasSubstr("format 99"));
  EXPECT_EQ(session->next_deadline(), kNever);
}

TEST_F(Session, ALogOfAnotherCallOrPersonIsNotStartedOver) {
  start(applicant());
  Applicant stranger = applicant();
  stranger.identity = {9};
  EXPECT_TRUE(membership_of(stranger)->starts_over);
  stranger.was_let_in = true;
  EXPECT_THAT(membership_of(stranger).why(), HasSubstr("another call or person"));
}

}  // namespace
}  // namespace lanternhall
