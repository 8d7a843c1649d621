#include <gtest/gtest.h>

#include <utility>

#include "keeper/bed.h"
#include "support/seeds.h"

// Members that stand, write and vanish at random, on a network that loses, repeats and cuts, while
// servers crash. Of three, one disk at a time may come back old or empty.
namespace lanternhall::keeper::testing {
namespace {

constexpr size_t kMembers = 4;

class Trial {
 public:
  Trial(size_t servers, uint64_t seed, bool mends_at_once = true)
      : servers_(servers), mends_at_once_(mends_at_once), bed_(servers, seed) {}

  // Servers also lose power and are stopped in good order, and pledge as soon as they miss one.
  Trial& with_pledges() {
    has_pledges_ = true;
    for (size_t server = 0; server < servers_; ++server) {
      bed_.server(server).config().pledge_after = {};
      bed_.restart(server);
    }
    return *this;
  }

  void play() {
    Member& creator = bed_.add(1);
    ASSERT_TRUE(creator.create());
    acknowledged_ = creator.texts();
    members_.push_back(&creator);
    for (uint8_t person = 2; person <= kMembers; ++person) members_.push_back(&bed_.add(person));
    bed_.loss = random_.chance(0.5) ? 0.25 * random_.unit() : 0;
    bed_.repeats = 0.05;
    bed_.stragglers = random_.chance(0.5) ? 0.02 : 0;
    bed_.jitter = random_.between({}, 30ms);
    const Duration calm = random_.chance(0.5) ? 150ms : 700ms;
    for (int step = 0; step < 150 && !::testing::Test::HasFailure(); ++step) {
      disturb();
      bed_.run_until([this] { return attend(), false; }, random_.between({}, calm));
    }
    settle();
  }

 private:
  Address any_address() {
    const size_t pick = random_.below(servers_ + kMembers);
    return pick < servers_ ? Bed::address_of(pick) : members_[pick - servers_]->address;
  }

  void disturb() {
    const size_t who = random_.below(kMembers);
    Member& member = *members_[who];
    const size_t server = random_.below(servers_);
    switch (random_.below(has_pledges_ ? 18 : 16)) {
      case 16:
        bed_.server(server).lose_power();
        return bed_.restart(server);
      case 17:
        if (Server* one = bed_.server(server).server()) one->retire(bed_.now);
        bed_.run_until([this] { return attend(), false; }, random_.between({}, 1s));
        return bed_.restart(server);
      case 0:
        member.is_up = false;
        members_[who] = &bed_.add(who + 1);
        return;
      case 1:
      case 2:
        return bed_.set_cut(Bed::address_of(server), any_address());
      case 3:
        return bed_.heal();
      case 4:
        if (random_.chance(0.5)) bed_.server(server).stop();
        return;
      case 5:
      case 6:
        return restart(server);
      case 7:
      case 8:
      case 9:
        member.objects = random_.chance(0.3);
        member.client.stay_connected(true);
        if (member.client.office() != Office::kHosting) member.stand(Purpose::kElect);
        return;
      default:
        for (Member* host : members_) write(*host);
    }
  }

  void write(Member& host) {
    if (host.client.office() != Office::kHosting) return;
    for (uint64_t n = random_.below(random_.chance(0.1) ? 60 : 4); n > 0; --n) {
      std::vector<Change> changes;
      if (random_.chance(0.1)) changes.push_back(Change::admit(MemberId{random_.next()}));
      host.append(std::to_string(++lines_) + std::string(random_.below(400), 'x'), changes);
    }
    if (random_.chance(0.1) && host.commit > host.start) {
      host.client.offer(
          {{host.log[host.commit - host.start - 1].term, host.commit}, Bytes(random_.below(3000))});
    }
  }

  void restart(size_t server) {
    const bool may_lose = servers_ > 1 && bad_.value_or(server) == server && random_.chance(0.5);
    if (!may_lose) return bed_.restart(server);
    if (!bad_ && random_.chance(0.3)) return take_backup(server);
    bad_ = server;
    not_serving_at_ = bed_.now;
    if (random_.chance(0.5)) {
      return bed_.restart(server, random_.chance(0.5) ? kLongAgo : backups_[server]);
    }
    bed_.restart(server, bed_.now - random_.between({}, 3s));
    if (!mends_at_once_) return;
    mend_servers();
    EXPECT_TRUE(bed_.run_until([this] { return attend(), !bad_; }, 60s));
  }

  void mend_servers() {
    for (size_t server = 0; server < servers_; ++server) {
      if (!bed_.server(server).is_up()) bed_.restart(server);
      bed_.set_cut(Bed::address_of(server), Bed::address_of((server + 1) % servers_), false);
    }
  }

  // Both partners see the disk go further.
  void take_backup(size_t server) {
    backups_[server] = bed_.now;
    const double loss = std::exchange(bed_.loss, 0);
    bed_.restart(server);
    mend_servers();
    bed_.run_until([this] { return attend(), false; }, 3s);
    bed_.loss = loss;
  }

  void attend() {
    if (!bad_ || !bed_.serves(*bad_)) not_serving_at_ = bed_.now;
    if (bed_.now - not_serving_at_ > 1s) bad_.reset();
    for (Member* member : members_) {
      if (member->client.office() == Office::kElected) take_office(*member);
      if (member->client.is_outbid()) member->stand(Purpose::kElect);
      if (member->client.office() == Office::kHosting) note_stored(*member);
    }
  }

  void take_office(Member& member) {
    const auto [owner, is_new] = hosts_.emplace(member.reign.term, &member);
    EXPECT_EQ(owner->second, &member) << "two hosts in term " << member.reign.term;
    member.lead();
    member.append("term " + std::to_string(member.reign.term));
  }

  // All that hosts acknowledge lies on one line.
  void note_stored(Member& host) {
    for (; host.commit < host.client.stored(); ++host.commit) {
      if (host.commit < host.start) {
        EXPECT_LT(host.commit, acknowledged_.size());
        continue;
      }
      const Bytes& body = host.log[host.commit - host.start].body;
      const std::string text(body.begin(), body.end());
      if (host.commit == acknowledged_.size()) acknowledged_.push_back(text);
      ASSERT_EQ(acknowledged_.at(host.commit), text) << "at position " << host.commit + 1;
    }
  }

  // Once all is well again, a newcomer hosts with every acknowledged entry.
  void settle() {
    for (Member* member : members_) member->is_up = false;
    bed_.heal();
    bed_.loss = bed_.stragglers = 0;
    mend_servers();
    bed_.run_for(7s);
    for (size_t server = 0; server < servers_; ++server) ASSERT_TRUE(bed_.serves(server));
    if (servers_ > 1) bed_.server(random_.below(servers_)).stop();
    Member& heir = bed_.add(9);
    heir.start = heir.commit = 1;
    ASSERT_TRUE(heir.host()) << explain(heir.client.refusal());
    ASSERT_TRUE(heir.say("the end"));
    note_stored(heir);
    EXPECT_EQ(heir.commit, acknowledged_.size());
  }

  size_t servers_;
  bool mends_at_once_;  // after a disk is put back by a few seconds or less
  bool has_pledges_ = false;
  Bed bed_;
  Random& random_ = bed_.random;
  std::vector<Member*> members_;
  std::map<Term, Member*> hosts_;
  Texts acknowledged_;
  uint64_t lines_ = 0;
  std::optional<size_t> bad_;  // until it has caught up, and synced that
  Time not_serving_at_;
  std::array<Time, kMaxServers> backups_{kLongAgo, kLongAgo, kLongAgo};
};

TEST(RandomKeeper, OneServerLosesNothing) {
  for_each_seed(60, [](uint64_t seed) { Trial(1, seed).play(); });
}

TEST(RandomKeeper, ThreeServersLoseNothingWithOneBadDiskAtATime) {
  for_each_seed(100, [](uint64_t seed) { Trial(3, seed).play(); });
}

TEST(RandomKeeper, ThreeServersLoseNothingToAShortRollbackDuringOutages) {
  for_each_seed(100, [](uint64_t seed) { Trial(3, seed, false).play(); });
}

TEST(RandomKeeper, ThreeServersLoseNothingAsTheyPledgeAndLosePower) {
  for_each_seed(100, [](uint64_t seed) { Trial(3, seed, false).with_pledges().play(); });
}

}  // namespace
}  // namespace lanternhall::keeper::testing
