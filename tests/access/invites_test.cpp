#include "access/devices.h"
#include "core/discovery/letter_body.h"

namespace lanternhall::access {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// None of its messages has a member's address. tests/keeper checks what else it may tell.
bool is_of_keeper(const World::Datagram& sent) {
  return sent.from == World::rendezvous() && keeper::is_keeper_datagram(sent.bytes);
}

class ReplacedInvite : public testing::Test {
 protected:
  explicit ReplacedInvite(CouncilPolicy council = kDefaultCouncilPolicy) : call(council) {}

  void gather(size_t size, bool behind_nats = false) {
    while (size-- > 0) join("m" + std::to_string(joined++), behind_nats);
    call.run_for(3s);
  }

  Device& join(const std::string& name, bool behind_nat) {
    Device& device = call.add(name);
    device.behind_nat = behind_nat;
    device.start();
    EXPECT_TRUE(device.connects()) << name;
    return device;
  }

  void replace() {
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
    call.run_for(500ms);
    current = call[0].invite;
  }

  Device& stranger_with(const Invite& invite) {
    Device& stranger = call.add("stranger");
    stranger.invite = invite;
    stranger.start();
    return stranger;
  }

  void expect_back(Device& member) {
    EXPECT_TRUE(member.is_acked(member.chat(member.name + " is back"), 30s));
    EXPECT_TRUE(member.connects());
    EXPECT_EQ(member.invite, current);
  }

  // Counts all that the device hears of members: a datagram from one, or the rendezvous's word.
  void count_leaks_to(const Device& device) {
    call.tap = [this, &device](const World::Datagram& sent) {
      if (sent.to != device.address() || is_of_keeper(sent)) return true;
      const auto reply = rendezvous::read_reply(sent.bytes);
      leaks += sent.from != World::rendezvous() || !reply ? 1 : reply->count;
      return true;
    };
  }

  // A kick alone leaves the secret, so sealed identities may be seen: those with no address and no
  // card.
  void count_addresses_given_to(const Device& device) {
    call.tap = [this, &device](const World::Datagram& sent) {
      if (sent.to != device.address() || is_of_keeper(sent)) return true;
      if (const auto reply = rendezvous::read_reply(sent.bytes)) {
        for (const auto& entry : std::span(reply->entries).first(reply->count))
          leaks += is_known(entry.address) || !is_bare(entry.origin, entry.note);
      } else {
        const auto delivery = rendezvous::read_delivery(sent.bytes);
        leaks +=
            !delivery || is_known(delivery->address) || !is_bare(delivery->origin, delivery->body);
      }
      leaks += sent.from != World::rendezvous();
      return true;
    };
  }

  bool is_bare(const rendezvous::Origin& origin, ByteView sealed) const {
    const auto letter = discovery::open_letter(
        cheap_suite(), InviteKey(cheap_suite(), first.secret), origin.handle, sealed);
    return letter && !letter->card;
  }

  static bool has_stored(const Device& device, const Secret& secret) {
    return std::ranges::any_of(device.disk.records, [&](const auto& record) {
      return std::search(record.begin(), record.end(), secret.begin(), secret.end()) !=
             record.end();
    });
  }

  void kick(const std::string& name) {
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, name)));
    call.run_for(500ms);
    current = call[0].invite;
  }

  World call;
  const Invite first{};
  Invite current;
  size_t joined = 0;
  size_t leaks = 0;
};

TEST_F(ReplacedInvite, AdmitsNoStrangerThroughAMemberThatSlept) {
  gather(3);
  call[2].asleep = true;
  replace();
  Device& stranger = stranger_with(first);
  call.run_for(3s);
  // It meets the stranger before it learns of the replacement.
  call.tap = [&](const World::Datagram& sent) {
    return sent.to != call[2].address() || sent.from == stranger.address() ||
           sent.from == World::rendezvous();
  };
  call[2].asleep = false;
  call.run_for(2s);
  call.tap = nullptr;

  EXPECT_TRUE(stranger.stops());
  EXPECT_THAT(stranger.turned_away, HasSubstr("the invite was replaced"));
  EXPECT_THAT(stranger.applied(EventKind::kJoin), IsEmpty());
  EXPECT_EQ(stranger.invite, first);
  expect_back(call[2]);
  call.join("invited");
}

TEST_F(ReplacedInvite, LocksOutNoMemberWhoseAddressChangedMeanwhile) {
  gather(3, true);
  call[2].offline = true;
  replace();
  call.run_for(3s);
  call[2].offline = false;
  call[2].roam();
  expect_back(call[2]);
}

TEST_F(ReplacedInvite, LocksOutNoMemberWhoKnowsNobodyWhoIsLeft) {
  gather(3, true);
  call[2].offline = true;
  for (int times = 0; times < 3; ++times) replace();
  gather(2, true);
  call[1].leave();
  call[0].leave();
  call.run_for(10min);
  call[2].offline = false;
  call.run_for(10s);  // it refuses requests until it is back
  expect_back(call[2]);
}

TEST_F(ReplacedInvite, LocksOutNoMemberWhoWasRestarting) {
  gather(4, true);
  call[3].kill();
  replace();
  call.run_for(40s);
  call[3].start();
  expect_back(call[3]);
}

TEST_F(ReplacedInvite, DoesNotKeepAPairApartThatLosesItsPowerBeforeBothHaveApplied) {
  gather(2);
  replace();
  for (const size_t member : {0, 1}) call[member].kill();
  call.run_for(1min);
  call[1].invite = first;
  for (const size_t member : {0, 1}) call[member].start();
  for (const size_t member : {0, 1}) expect_back(call[member]);
}

TEST_F(ReplacedInvite, ThatIsGivenToAFolderWithANewerOneDoesNoHarm) {
  gather(3, true);
  for (int times = 0; times < 6; ++times) replace();
  call[2].leave();
  gather(2, true);
  call[1].leave();
  call[0].leave();
  call[2].invite = first;
  call[2].start();
  expect_back(call[2]);
}

TEST_F(ReplacedInvite, GivesAKickedPersonNoAddressThoughAMemberIsAway) {
  gather(5);
  Device& pest = call[4];
  call[3].kill();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, pest.name)));
  replace();
  call.run_for(rendezvous::kAnchorLifetime);
  pest.start();
  count_leaks_to(pest);
  call.run_for(1min);
  EXPECT_EQ(leaks, 0);
}

TEST_F(ReplacedInvite, GivesAKickedPersonNoAddressWhileTheNextMeetingWaitsForItsHost) {
  gather(3);
  Device& pest = call[2];
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, pest.name)));
  replace();
  call[1].leave();
  call[0].leave();
  call.run_for(rendezvous::kAnchorLifetime);
  pest.disk = {};
  pest.start();
  call[1].start();
  count_leaks_to(pest);
  call.run_for(20s);
  EXPECT_EQ(leaks, 0);
}

using AfterAKick = ReplacedInvite;

TEST_F(AfterAKick, AKickAloneGivesItsTargetNoAddress) {
  gather(3);
  kick("m2");
  Device& stranger = stranger_with(first);
  count_addresses_given_to(stranger);
  EXPECT_TRUE(stranger.waits(3s));
  call.run_for(1min);
  EXPECT_EQ(stranger.state(), PeerState::kWaiting);
  EXPECT_EQ(leaks, 0);
}

TEST_F(AfterAKick, ItsTargetIsToldSoWithNoAddressWhetherOrNotItHasItsFolder) {
  gather(4);
  kick("m3");
  Device& pest = call[2];
  pest.kill();
  kick(pest.name);
  call.run_for(rendezvous::kAnchorLifetime);
  count_addresses_given_to(pest);
  for (int run = 0; run < 2; ++run) {
    pest.start();
    EXPECT_TRUE(pest.stops(3s) && pest.kicked());
    pest.disk = {};
  }
  EXPECT_EQ(leaks, 0);
}

class ClosedDoor : public ReplacedInvite {
 protected:
  void order(RequestKind kind, const std::string& target) {
    ASSERT_TRUE(call[0].is_acked(call[0].request(kind, target)));
    call.run_for(500ms);
  }
};

TEST_F(ClosedDoor, ShowsNoAddressForAnyInviteThatWasEverPassedOn) {
  gather(4, true);
  kick("m3");
  order(RequestKind::kDoor, "lobby");
  for (const Invite& invite : {first, current}) {
    Device& stranger = stranger_with(invite);
    count_addresses_given_to(stranger);
    call.run_for(20s);
    EXPECT_EQ(stranger.state(), PeerState::kWaiting);
    stranger.leave();
    EXPECT_THAT(stranger.disk.records, IsEmpty());
  }
  EXPECT_EQ(leaks, 0);
}

TEST_F(ClosedDoor, IsNotOpenedByTheMembersOwnCode) {
  gather(3);
  order(RequestKind::kDoor, "lobby");
  Device& stranger = stranger_with(call[1].invite);
  call.run_for(30s);
  EXPECT_EQ(stranger.state(), PeerState::kWaiting);
  EXPECT_THAT(stranger.disk.records, IsEmpty());
  order(RequestKind::kAdmit, stranger.name);
  EXPECT_TRUE(stranger.connects());
}

TEST_F(ClosedDoor, HidesThoseWhoComeWithTheBareLinkFromOneWhoWaits) {
  gather(3, true);
  call[2].leave();
  order(RequestKind::kDoor, "lobby");
  Device& stranger = stranger_with(first);
  count_addresses_given_to(stranger);
  Device& guest = call.add("guest");
  guest.invite = first;
  guest.behind_nat = true;
  guest.start();
  call[2].start();
  EXPECT_TRUE(call[2].connects(2s));
  call.run_for(3s);
  order(RequestKind::kAdmit, "guest");
  EXPECT_TRUE(guest.connects(2s));
  call.run_for(30s);
  EXPECT_EQ(leaks, 0);
}

TEST_F(ClosedDoor, PartsTwoStrangersWhoMetBeforeAnyMemberCame) {
  gather(1);
  order(RequestKind::kDoor, "lobby");
  call[0].leave();
  call.run_for(1min);
  Device& stranger = stranger_with(first);
  Device& guest = call.add("guest");
  guest.invite = first;
  guest.start();
  call.run_for(3s);
  count_addresses_given_to(stranger);
  call[0].start();
  call.run_for(6s);
  order(RequestKind::kAdmit, "guest");
  EXPECT_TRUE(guest.connects(2s));
  call.run_for(30s);
  EXPECT_EQ(leaks, 0);
}

TEST_F(ClosedDoor, TellsOneWhoWaitsThatTheInviteWasReplaced) {
  gather(2);
  order(RequestKind::kDoor, "lobby");
  Device& stranger = stranger_with(first);
  call.run_for(3s);
  replace();
  EXPECT_TRUE(stranger.stops(3s));
  EXPECT_THAT(stranger.turned_away, HasSubstr("the invite was replaced"));
}

TEST_F(ClosedDoor, ListsEachNameOnceAndDoesNotSayWhichAreInside) {
  gather(2);
  order(RequestKind::kDoor, "lobby");
  const auto come_as = [&](const std::string& name) -> Device& {
    Device& device = call.add(name);
    device.invite = first;
    device.start();
    call.run_for(4s);
    return device;
  };
  EXPECT_EQ(come_as("m1").state(), PeerState::kWaiting);
  EXPECT_THAT(come_as("m1").turned_away, HasSubstr("someone else who is waiting"));
}

TEST_F(ClosedDoor, AdmitsOnlyUnderTheNameThatTheModeratorSaw) {
  gather(2);
  order(RequestKind::kDoor, "lobby");
  Device& stranger = stranger_with(first);
  call.run_for(3s);
  stranger.kill();
  order(RequestKind::kAdmit, stranger.name);
  stranger.name = "rude";
  stranger.start();
  EXPECT_FALSE(stranger.connects());
  EXPECT_EQ(stranger.state(), PeerState::kWaiting);
  order(RequestKind::kAdmit, "rude");
  EXPECT_TRUE(stranger.connects());
}

TEST_F(ClosedDoor, IsNotBlamedByOneWhoIsAdmittedAndSlowToConnect) {
  gather(2);
  order(RequestKind::kDoor, "lobby");
  Device& stranger = stranger_with(first);
  call.run_for(3s);
  call.tap = [&](const World::Datagram& sent) {
    return sent.to != stranger.address() || sent.from == World::rendezvous();
  };
  order(RequestKind::kAdmit, stranger.name);
  stranger.events.clear();
  call.run_for(40s);
  EXPECT_EQ(stranger.state(), PeerState::kDisconnected);
  for (const Event& event : stranger.events)
    EXPECT_THAT(std::get<StateChanged>(event).why,
                AllOf(HasSubstr("no path"), Not(HasSubstr("moderator"))));
  call.tap = nullptr;
  EXPECT_TRUE(stranger.connects());
}

TEST_F(ClosedDoor, ForgetsAnAdmissionThatWasNotUsedInItsMeeting) {
  gather(1);
  order(RequestKind::kDoor, "lobby");
  Device& stranger = stranger_with(first);
  call.run_for(3s);
  stranger.kill();
  order(RequestKind::kAdmit, stranger.name);
  call[0].leave();
  call.run_for(1min);
  call[0].start();
  ASSERT_TRUE(call[0].connects());
  stranger.start();
  EXPECT_FALSE(stranger.connects());
  EXPECT_EQ(stranger.state(), PeerState::kWaiting);
}

class InviteAmongVoters : public ReplacedInvite {
 protected:
  InviteAmongVoters() : ReplacedInvite(CouncilPolicy::kMembers) {}
};

TEST_F(InviteAmongVoters, AMeetingThatWaitsForItsHostGivesNoAddressAndRefusesNobodyYet) {
  gather(3);
  kick("m2");
  call.run_for(1s);
  call[1].kill();
  call[0].kill();
  call.run_for(rendezvous::kAnchorLifetime);
  call[1].start();
  Device& stranger = stranger_with(first);
  count_addresses_given_to(stranger);
  call.run_for(20s);
  EXPECT_TRUE(stranger.running());
  call[0].start();
  EXPECT_TRUE(stranger.waits(20s));
  call.run_for(20s);
  EXPECT_EQ(stranger.state(), PeerState::kWaiting);
  EXPECT_EQ(leaks, 0);
}

TEST_F(AfterAKick, AFormerMemberGetsInWithTheFirstInviteAfterManyAndKnowingNobody) {
  for (const size_t guest : {1, 2}) {
    gather(guest == 1 ? 2 : 1, true);
    call[guest].leave();
  }
  for (int kicks = 0; kicks < 6; ++kicks) {
    gather(1, true);
    kick(call[joined - 1].name);
  }
  gather(3, true);
  call[0].leave();
  call.run_for(1min);
  call[2].disk = {};
  for (const size_t guest : {1, 2}) {
    call[guest].start();
    expect_back(call[guest]);
  }
}

TEST_F(InviteAmongVoters, VotersWithDifferentCodesMeetAfterAPowerCut) {
  gather(4, true);
  kick("m3");
  for (const size_t member : {0, 1, 2}) call[member].kill();
  call.run_for(1min);
  call[1].invite = first;
  call[2].invite = first;
  for (const size_t member : {0, 1, 2}) call[member].start();
  for (const size_t member : {0, 1, 2}) expect_back(call[member]);
}

TEST_F(AfterAKick, AMemberThatIsBehindRefusesNoHolderOfTheNewInvite) {
  gather(5);
  kick("m4");
  call[1].offline = true;
  kick("m3");
  for (const size_t member : {0, 2}) call[member].asleep = true;
  call[1].offline = false;
  Device& invited = stranger_with(current);
  call.run_for(3s);
  for (const size_t member : {0, 2}) call[member].asleep = false;
  EXPECT_TRUE(invited.connects(20s));
}

TEST_F(ReplacedInvite, LocksOutNoGuestWhoLeftAfterItWithoutHavingStoredIt) {
  gather(3);
  replace();
  call[2].leave();
  call.run_for(rendezvous::kAnchorLifetime);
  call[2].disk = {};
  call[2].invite = first;
  call[2].start();
  expect_back(call[2]);
}

TEST_F(ReplacedInvite, LocksOutNoMemberHoweverManyReplacementsItMissed) {
  gather(4);
  call[3].kill();
  for (int count = 0; count < 30; ++count) replace();
  call.run_for(5min);
  call[3].start();
  EXPECT_TRUE(call[3].connects(20s));
  expect_back(call[3]);
}

TEST_F(ReplacedInvite, IsNeededByAGuestWhoHadSaidGoodbye) {
  gather(4);
  call[3].kill();
  call[2].leave();
  replace();
  call.run_for(rendezvous::kAnchorLifetime);
  call[2].start();
  EXPECT_FALSE(call[2].connects(30s));
  call[2].invite = current;
  call[2].other_secrets = {first.secret};
  call[2].start();
  expect_back(call[2]);
}

// The whole log fits in the one datagram with which members compare theirs.
TEST_F(ReplacedInvite, IsNotToldToAGuestWhoHadSaidGoodbyeByAMemberThatSlept) {
  gather(4);
  Device& guest = call[3];
  guest.leave();
  call.run_for(2s);
  call[1].asleep = true;
  call.run_for(1500ms);
  replace();
  call.run_for(1s);
  guest.start();
  call.run_for(4s);
  call[1].asleep = false;
  call.run_for(15s);
  EXPECT_FALSE(has_stored(guest, current.secret));

  guest.start();
  EXPECT_FALSE(guest.connects(15s));
  EXPECT_EQ(guest.invite, first);
}

TEST_F(ReplacedInvite, IsNotAskedOfAGuestWhoCameBackSinceByAHostThatStartedFromASnapshot) {
  gather(4);
  Device& guest = call[3];
  guest.kill();
  call.run_for(1min);
  replace();
  guest.start();
  expect_back(guest);
  guest.leave();
  for (int line = 0; line < 700; ++line)
    ASSERT_TRUE(call[0].is_acked(call[0].chat(std::to_string(line) + std::string(400, '.'))));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  for (const size_t member : {0, 1, 2}) call[member].start();
  for (const size_t member : {0, 1, 2}) expect_back(call[member]);
  call[2].leave();
  call.run_for(1min);

  // It meets a moderator under the first invite.
  guest.disk = {};
  guest.invite = call[2].invite = first;
  call[2].disk = {};
  guest.start();
  call.run_for(6s);
  call[2].start();
  EXPECT_TRUE(guest.connects(30s)) << guest.turned_away;
}

TEST_F(InviteAmongVoters, DoesNotHideAVoterWithAnEmptyFolderFromTheOnlyLogThatHoldsIt) {
  gather(3);
  const StoredState before = call[0].disk;
  replace();
  for (const size_t member : {0, 1, 2}) call[member].kill();
  call[0].disk = before;
  call[2].disk = {};
  call[0].invite = call[1].invite = first;
  for (const size_t member : {0, 1, 2}) call[member].start();
  for (const size_t member : {0, 1, 2}) expect_back(call[member]);
}

class UncommittedKick : public ReplacedInvite, public testing::WithParamInterface<RequestKind> {};

TEST_P(UncommittedKick, DoesNotKeepItsAuthorFromItsTargetOnceTheInviteHasChanged) {
  gather(4);
  std::vector<Device*> others{&call[1], &call[2], &call[3]};
  std::stable_partition(others.begin(), others.end(),
                        [](const Device* one) { return !one->stats().voter; });
  Device& target = *others[0];
  Device& moderator = *others[1];
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, moderator.name)));
  call.run_for(1s);
  call[0].offline = true;
  call[0].request(RequestKind::kKick, target.name);
  call.run_for(2s);
  call[0].kill();
  call[0].offline = false;
  const std::string whom = GetParam() == RequestKind::kKick ? others[2]->name : "";
  ASSERT_TRUE(moderator.is_acked(moderator.request(GetParam(), whom), 20s));
  call.run_for(1s);
  current = moderator.invite;
  if (others[2]->running()) others[2]->leave();
  moderator.leave();
  call.run_for(1min);

  call[0].start();
  expect_back(call[0]);
}

INSTANTIATE_TEST_SUITE_P(Changes, UncommittedKick,
                         testing::Values(RequestKind::kReplaceInvite, RequestKind::kKick));

class KickThatWasNeverCommitted : public ReplacedInvite {};

// A code that is nowhere in its log must not pass for the one that followed its own kick.
TEST_F(KickThatWasNeverCommitted, ItsAuthorGetsInWithALaterInviteThatIsOutdatedAgain) {
  gather(4);
  std::vector<Device*> others{&call[1], &call[2], &call[3]};
  std::stable_partition(others.begin(), others.end(),
                        [](const Device* one) { return !one->stats().voter; });
  Device& moderator = *others[1];
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, moderator.name)));
  call.run_for(1s);
  call[0].offline = true;
  call[0].request(RequestKind::kKick, others[0]->name);
  call.run_for(2s);
  call[0].kill();
  call[0].offline = false;
  ASSERT_TRUE(moderator.is_acked(moderator.request(RequestKind::kKick, others[2]->name), 20s));
  call.run_for(1s);
  call[0].invite = moderator.invite;
  call.join("visitor");
  ASSERT_TRUE(moderator.is_acked(moderator.request(RequestKind::kKick, "visitor"), 20s));
  call.run_for(1s);
  moderator.leave();
  call.run_for(1min);

  call[0].start();
  EXPECT_TRUE(call[0].connects(40s));
}

// One reply of the rendezvous has no room for all who wait.
class CrowdedInvite : public ReplacedInvite, public testing::WithParamInterface<size_t> {};

TEST_P(CrowdedInvite, HidesNoModeratorBehindGuestsFromBeforeEachKick) {
  constexpr size_t kGuests = 6;
  gather(1);
  std::vector<Device*> guests;
  for (size_t kicks = 0; kicks < GetParam(); ++kicks) {
    gather(kGuests + 1);
    for (size_t guest = joined - kGuests; guest < joined; ++guest) {
      guests.push_back(&call[guest]);
      call[guest].leave();
    }
    const std::string pest = call[joined - kGuests - 1].name;
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, pest)));
    call.run_for(1s);
  }
  Device& moderator = call.join("moderator");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "moderator")));
  moderator.leave();
  replace();
  call[0].leave();
  call.run_for(1min);
  for (Device* guest : guests) guest->start();
  call.run_for(2s);
  moderator.start();
  call.run_for(12s);
  call[0].start();
  EXPECT_TRUE(moderator.connects(30s));
}

INSTANTIATE_TEST_SUITE_P(Kicks, CrowdedInvite, testing::Values(1, 2, 4));

// The guest and the moderator meet under the old invite, and the call then finds the moderator.
class BesideAModerator : public ReplacedInvite {
 protected:
  void SetUp() override {
    gather(4);
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
    call[2].leave();
    call[3].leave();
    replace();
    ASSERT_TRUE(call[0].is_acked(call[0].chat("now that they are gone")));
    call.run_for(2s);
    call[3].start();
    call.run_for(6s);
  }
};

TEST_F(BesideAModerator, AGuestWhoHadSaidGoodbyeIsRefusedAndReadsNothingNew) {
  const StoredState before = call[3].disk;
  call[2].start();
  expect_back(call[2]);

  EXPECT_TRUE(call[3].stops());
  EXPECT_THAT(call[3].turned_away, HasSubstr("the invite was replaced"));
  EXPECT_EQ(call[3].invite, first);
  EXPECT_THAT(call[3].applied(EventKind::kChat), IsEmpty());
  EXPECT_LE(call[3].disk.records.size(), before.records.size() + 1);
  call[3].invite = current;
  call[3].start();
  expect_back(call[3]);
}

// With either invite she answers under the old one too, because of her folder or her command line.
class BesideASlowModerator : public ReplacedInvite,
                             public testing::WithParamInterface<std::pair<bool, bool>> {};

TEST_P(BesideASlowModerator, AGuestAndAStrangerAreGivenNoAddressOfAMember) {
  const auto [given_new, folder_has_new] = GetParam();
  gather(4);
  Device& moderator = call[2];
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m2")));
  if (!folder_has_new) moderator.leave();
  call[3].leave();
  replace();
  if (folder_has_new) moderator.leave();
  call[3].start();
  const Device& stranger = stranger_with(first);
  call.run_for(6s);

  // Whoever is given a card calls its owner.
  call.tap = [&](const World::Datagram& sent) {
    const bool to_member = sent.to == call[0].address() || sent.to == call[1].address();
    leaks += to_member && (sent.from == call[3].address() || sent.from == stranger.address());
    return true;
  };
  moderator.invite = given_new ? current : first;
  if (given_new != folder_has_new)
    moderator.other_secrets = {folder_has_new ? current.secret : first.secret};
  moderator.disk_full = true;
  moderator.start();
  call.run_for(5s);
  moderator.disk_full = false;
  expect_back(moderator);
  EXPECT_EQ(leaks, 0);
}

INSTANTIATE_TEST_SUITE_P(Invites, BesideASlowModerator,
                         testing::Values(std::pair(false, false), std::pair(true, false),
                                         std::pair(false, true)));

TEST_F(ReplacedInvite, IsNotAskedOfAGuestWhoseFolderHoldsIt) {
  gather(3);
  replace();
  gather(1);
  call[3].leave();
  for (int line = 0; line < 700; ++line)
    ASSERT_TRUE(call[0].is_acked(call[0].chat(std::to_string(line) + std::string(400, '.'))));
  // A host that starts from a snapshot does not know who joined after the replacement.
  for (const size_t member : {0, 1, 2}) call[member].start();
  for (const size_t member : {0, 1, 2}) expect_back(call[member]);
  call[3].invite = first;
  call[3].start();
  expect_back(call[3]);
}

TEST(ANewcomer, ThatRacesWithAReplacementGetsInOrIsToldOfIt) {
  for (const bool behind_nats : {false, true}) {
    for (Duration lead = -100ms; lead <= 300ms; lead += 10ms) {
      World call;
      for (int member = 0; member < 3; ++member) {
        Device& device = call.add("m" + std::to_string(member));
        device.behind_nat = behind_nats;
        device.start();
        ASSERT_TRUE(device.connects());
      }
      call.run_for(3s);
      Device& newcomer = call.add("newcomer");
      newcomer.behind_nat = behind_nats;
      if (lead > 0s) newcomer.start();
      call.run_for(lead);
      call[0].request(RequestKind::kReplaceInvite);
      call.run_for(-lead);
      if (lead <= 0s) newcomer.start();
      call.run_for(40s);
      if (newcomer.state() == PeerState::kConnected) continue;
      std::vector<std::string> whys;
      if (!newcomer.turned_away.empty()) whys.push_back(newcomer.turned_away);
      for (const Event& event : newcomer.events) {
        const auto* change = std::get_if<StateChanged>(&event);
        if (change && change->state == PeerState::kDisconnected) whys.push_back(change->why);
      }
      EXPECT_THAT(whys,
                  testing::AllOf(testing::Not(IsEmpty()), testing::Each(HasSubstr("replaced"))))
          << lead / 1ms << " ms, behind NATs: " << behind_nats;
    }
  }
}

// Two voters can reach each other only through a member whose log ends before they joined.
class OnlyRelay : public testing::TestWithParam<bool> {};

TEST_P(OnlyRelay, ThatReturnsAfterAKickLetsTheVotersElect) {
  World call{CouncilPolicy::kMembers};
  call.gather(3);
  Device& relay = call[1];
  relay.leave();
  if (GetParam()) relay.disk = {};
  Device& one = call.join("one");
  Device& other = call.join("other");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, "m2")));
  call.run_for(4s);
  ASSERT_TRUE(one.stats().voter && other.stats().voter);
  call.tap = [&](const World::Datagram& sent) {
    const auto is_voter = [&](const Address& end) {
      return end == one.address() || end == other.address();
    };
    return !is_voter(sent.from) || !is_voter(sent.to);
  };
  call[0].kill();
  call.run_for(2s);
  relay.start();
  EXPECT_TRUE(one.is_acked(one.chat("after"), 30s));
}

INSTANTIATE_TEST_SUITE_P(WithAnEmptyFolder, OnlyRelay, testing::Bool());

}  // namespace
}  // namespace lanternhall::access
