#include <map>
#include <set>

#include "core/base/random.h"
#include "support/seeds.h"
#include "support/story.h"

// A search that steers for the ends of meetings: orders to end, long sleeps and outages, staggered
// healing, restarted servers and late strangers. It knows what it did, so it believes no boundary.
namespace lanternhall::story {
namespace {

using enum RequestKind;

class RandomBoundaries {
 public:
  explicit RandomBoundaries(uint64_t seed) : random_(seed), call_(draw_setting(seed)) {
    for (uint64_t left = 2 + random_.below(4); left > 0; --left) {
      add_stranger();
      EXPECT_TRUE(call_.settle());
    }
  }

  void play() {
    constexpr std::array kEpisodes{
        &RandomBoundaries::end_for_all,     &RandomBoundaries::leave_together,
        &RandomBoundaries::vanish_together, &RandomBoundaries::sleep_through_the_end,
        &RandomBoundaries::meet_offline,    &RandomBoundaries::cut_the_power};
    for (int round = 0; round < 3 && !testing::Test::HasFailure(); ++round) {
      do_business();
      (this->*kEpisodes[random_.below(kEpisodes.size())])();
      gather();
    }
    expect_whole_meetings();
    expect_newcomers_to_see_only_theirs();
  }

 private:
  static constexpr const char* kChair = "p0";

  Setting draw_setting(uint64_t seed) {
    return {.seed = seed,
            .video_kbps = 0,
            .rtt_cross_region_ms = 20 + 100 * random_.unit(),
            .council = random_.chance(0.3) ? CouncilPolicy::kMembers : CouncilPolicy::kServers,
            .servers = random_.chance(0.5) ? 1U : 3U};
  }
  void add_stranger() {
    all_.push_back(fmt::format("p{}", all_.size()));
    call_.arrive(all_.back(), {.region = random_.chance(0.5) ? "east" : "west",
                               .link = random_.chance(0.3) ? kPhone : kCable});
  }
  std::string anyone() { return all_[random_.below(all_.size())]; }
  std::string any_guest() { return all_[1 + random_.below(all_.size() - 1)]; }
  void pass(Duration least, Duration most) { call_.run_for(random_.between(least, most)); }
  Ticket chat(const std::string& name) { return call_.chat(name, fmt::format("{}", ++lines_)); }
  void perhaps_restart_servers() {
    if (!random_.chance(0.4)) return;
    call_.set_rendezvous_up(false);
    call_.set_rendezvous_up(true);
  }
  void await_exit(const std::string& name) {
    EXPECT_TRUE(call_.run_until([&] { return !call_.is_up(name); }, 25s)) << name << " stays";
  }

  void do_business() {
    call_.run_for(4s);
    std::vector<Ticket> requests{chat(anyone())};
    const auto perhaps = [&](double chance, RequestKind kind, const std::string& target) {
      if (random_.chance(chance)) requests.push_back(call_.order(kChair, kind, target));
    };
    perhaps(0.2, kPromote, any_guest());
    perhaps(0.6, kMute, any_guest());
    perhaps(0.3, kWhoMayChat, "moderators");
    perhaps(0.15, kDeleteChat, "");
    requests.push_back(call_.order(anyone(), kRaiseHand, ""));
    requests.push_back(chat(kChair));
    for (const Ticket& request : requests) EXPECT_NE(call_.await(request), Answer::kNone);
    call_.run_for(3s);
  }

  void gather() {
    for (int round = 0; round < 2; ++round) {
      for (const std::string& name : all_) {
        if (call_.is_up(name)) continue;
        call_.restart(name);
        pass({}, 500ms);
      }
      call_.run_for(8s);
    }
    EXPECT_TRUE(call_.settle(30s));
    EXPECT_EQ(call_.await(chat(kChair)), Answer::kAcked);
  }

  // ---- Episodes.

  void end_for_all() {
    const size_t before = meetings();
    const std::string absent = random_.chance(0.7) ? any_guest() : "";
    const bool sleeps = !absent.empty() && random_.chance(0.5);
    if (!absent.empty()) sleeps ? call_.pause(absent) : call_.kill(absent);
    pass({}, 2s);
    const Ticket end = call_.order(kChair, kEnd, "");
    if (const std::string late = any_guest(); late != absent) chat(late);
    ASSERT_EQ(call_.await(end), Answer::kAcked);
    pass({}, random_.chance(0.5) ? 3s : 45s);
    add_stranger();
    pass({}, 5s);
    if (sleeps) call_.wake(absent);
    for (const std::string& name : std::span(all_).first(all_.size() - 1)) await_exit(name);
    expect_next_meeting(before);
  }

  void leave_together() {
    const size_t before = meetings();
    const Duration apart = random_.chance(0.5) ? 1ms : 200ms;
    for (const std::string& name : all_) {
      chat(name);
      call_.leave(name);
      pass({}, apart);
    }
    for (const std::string& name : all_) await_exit(name);
    add_stranger();
    expect_next_meeting(before);
  }

  void vanish_together() {
    const size_t before = meetings();
    for (const std::string& name : all_) call_.kill(name);
    pass({}, 35s);
    perhaps_restart_servers();
    call_.run_for(35s);
    perhaps_restart_servers();
    add_stranger();
    pass({}, 3s);
    expect_next_meeting(before);
  }

  void sleep_through_the_end() {
    const size_t before = meetings();
    call_.partition({kChair}, 4s);
    const std::array stale{call_.order(kChair, kDeleteChat, ""), call_.order(kChair, kEnd, ""),
                           chat(kChair)};
    call_.run_for(3s);
    call_.pause(kChair);
    call_.run_for(40s);
    for (const std::string& name : std::span(all_).subspan(1)) {
      call_.leave(name);
      await_exit(name);
    }
    if (random_.chance(0.7)) add_stranger();
    pass({}, 5s);
    call_.wake(kChair);
    expect_next_meeting(before);
    for (const Ticket& request : stale) EXPECT_EQ(call_.answer(request), Answer::kRefused);
  }

  void meet_offline() {
    const size_t before = meetings();
    const Names standing = orders();
    const Duration length = random_.between(32s, 50s);
    const bool is_servers_outage = random_.chance(0.5);
    call_.partition(all_, length);
    const Time ends = call_.now() + length;
    pass(is_servers_outage ? 1s : 31s, is_servers_outage ? 20s : length);
    add_stranger();
    if (is_servers_outage)
      call_.partition({all_.back()}, ends - call_.now() - random_.between({}, 3s));
    call_.run_for(ends - call_.now());
    gather();
    EXPECT_EQ(orders(), standing);
    EXPECT_TRUE(!is_servers_outage || meetings() == before) << "a live meeting was split";
  }

  void cut_the_power() {
    const size_t before = meetings();
    const Names standing = orders();
    for (const std::string& name : all_) call_.kill(name);
    call_.set_rendezvous_up(false);
    pass({}, 15s);
    call_.set_rendezvous_up(true);
    gather();
    EXPECT_EQ(orders(), standing);
    EXPECT_EQ(meetings(), before);
  }

  // ---- Checks.

  std::map<uint64_t, Applied> log() const {
    std::map<uint64_t, Applied> events;
    for (const std::string& name : all_) {
      for (const Applied& event : call_.diary(name).all<Applied>()) events[event.index] = event;
    }
    return events;
  }
  size_t meetings() const {
    return std::ranges::count_if(log(), [](const auto& one) { return one.second.begins_meeting; });
  }
  // The mutes and limits that stand.
  Names orders() const {
    Names standing;
    for (const MemberSummary& member : call_.stats(kChair).members) {
      if (member.muted) standing.push_back(member.name);
    }
    if (call_.peer(kChair).meeting().only_moderators_chat) standing.emplace_back("a limit");
    std::ranges::sort(standing);
    return standing;
  }

  void expect_next_meeting(size_t before) {
    gather();
    EXPECT_EQ(meetings(), before + 1);
    EXPECT_EQ(orders(), Names{});
    EXPECT_EQ(call_.peer(kChair).meeting().hands, Names{});
  }

  void expect_whole_meetings() const {
    std::set<std::string> present;
    bool is_over = true;
    for (const auto& [index, event] : log()) {
      SCOPED_TRACE(index);
      if (event.begins_meeting) {
        EXPECT_TRUE(present.empty() && event.kind == EventKind::kJoin);
        is_over = false;
      }
      const bool winds_up = event.kind == EventKind::kLeave || event.from == event.target;
      EXPECT_TRUE(!is_over || winds_up);
      if (event.kind == EventKind::kJoin) present.insert(event.from);
      if (event.kind == EventKind::kLeave) present.erase(event.from);
      is_over |= event.kind == EventKind::kEnd || present.empty();
    }
  }

  void expect_newcomers_to_see_only_theirs() const {
    std::map<std::string, uint64_t> first_meetings;
    uint64_t began = 0;
    for (const auto& [index, event] : log()) {
      if (event.begins_meeting) began = index;
      first_meetings.try_emplace(event.from, began);
    }
    for (const auto& [name, first] : first_meetings) {
      for (const Applied& event : call_.diary(name).all<Applied>())
        ASSERT_GE(event.index, first) << name << " is shown an earlier meeting";
    }
  }

  Random random_;
  Story call_;
  Names all_;
  uint64_t lines_ = 0;
};

TEST(RandomBoundaries, LetNothingAcrossAndDivideNobody) {
  for_each_seed(125, [](uint64_t seed) { RandomBoundaries(seed).play(); });
}

}  // namespace
}  // namespace lanternhall::story
