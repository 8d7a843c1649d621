#include <set>

#include "core/base/random.h"
#include "support/seeds.h"
#include "support/story.h"

// One group meets again and again, and everything that happens to it is plain use.
namespace lanternhall::story {
namespace {

class RandomMeetings {
 public:
  explicit RandomMeetings(uint64_t seed) : random_(seed), call_(draw_setting(seed)) {
    for (uint64_t left = 2 + random_.below(6); left > 0; --left) {
      group_.push_back(fmt::format("p{}", group_.size()));
      call_.join(group_.back(), {.region = random_.chance(0.5) ? "east" : "west",
                                 .link = random_.chance(0.3) ? kPhone : kCable});
    }
  }

  void play() {
    for (int meeting = 0; meeting < 3 && !testing::Test::HasFailure(); ++meeting) {
      for (int step = 0; step < 10; ++step) {
        chat(anyone());
        disturb(random_.chance(0.3) && !call_.host().empty() ? call_.host() : anyone());
        pass_up_to(random_.chance(0.1) ? 40s : 2s);
      }
      end_meeting();
      pass_up_to(1min);
      meet_again();
      expect_every_line();
    }
  }

 private:
  struct Line {
    Ticket ticket;
    std::string text;
  };

  Setting draw_setting(uint64_t seed) {
    return {.seed = seed,
            .video_kbps = 0,
            .rtt_cross_region_ms = 20 + 200 * random_.unit(),
            .fsync_ms = random_.chance(0.2) ? 80. : 5.};
  }

  const std::string& anyone() { return group_[random_.below(group_.size())]; }
  void pass_up_to(Duration longest) { call_.run_for(random_.between({}, longest)); }

  Names shuffled() {
    Names names = group_;
    for (size_t left = names.size(); left > 1; --left) {
      std::swap(names[left - 1], names[random_.below(left)]);
    }
    return names;
  }

  void chat(const std::string& name) {
    if (!call_.is_active(name)) return;
    const std::string text = fmt::format("line {}", lines_.size());
    lines_.push_back({call_.chat(name, text), text});
  }

  void disturb(const std::string& name) {
    if (!call_.is_active(name)) return bring_back(name);
    switch (random_.below(8)) {
      case 0:
        return fill_disk_for_a_moment(name);
      case 1:
        return go_to_sleep(name);
      case 2:
        return call_.pause(name);
      case 3:
        return replace_invite();
      case 4:
        call_.transfer_host(group_[0], name);
        return;
      case 5:
        call_.kill(name);
        pass_up_to(2s);
        return call_.restart(name);
      case 6:
        leave(anyone());
        pass_up_to(300ms);
        [[fallthrough]];
      default:
        return leave(name);
    }
  }

  // A replacement keeps out whoever left before it, so the two wait for each other. Those who crash
  // or sleep through one must still get back in.
  void replace_invite() {
    std::erase_if(left_, [&](const std::string& name) {
      return call_.is_active(name) && call_.state(name) == PeerState::kConnected;
    });
    if (!left_.empty() || is_replacing() || !call_.is_active(group_[0])) return;
    replacement_ = call_.submit(group_[0], {.kind = RequestKind::kReplaceInvite});
  }

  bool is_replacing() const { return replacement_ && call_.answer(*replacement_) == Answer::kNone; }

  void leave(const std::string& name) {
    if (is_replacing()) return;
    left_.insert(name);
    call_.leave(name);
  }

  void fill_disk_for_a_moment(const std::string& name) {
    call_.set_disk_full(name, true);
    chat(anyone());
    pass_up_to(2s);
    call_.set_disk_full(name, false);
  }

  void go_to_sleep(const std::string& name) {
    call_.tell(name, [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    std::ignore = call_.run_until([&] { return call_.peer(name).ready_to_sleep(); }, 3s);
    call_.pause(name);
  }

  void bring_back(const std::string& name) {
    if (!call_.is_up(name)) return call_.restart(name);
    call_.wake(name);
    if (!call_.is_active(name)) return;
    call_.tell(name, [](Peer& peer, Time now) { peer.network_changed(now); });
  }

  // By leaving, which may overlap, or else by a power cut. Sleepers never wake.
  void end_meeting() {
    if (random_.chance(0.7)) {
      const Duration apart = random_.chance(0.5) ? 300ms : 4s;
      for (const std::string& name : shuffled()) {
        chat(name);
        leave(name);
        pass_up_to(apart);
      }
      call_.run_for(5s);
    }
    for (const std::string& name : group_) call_.kill(name);
  }

  void meet_again() {
    for (const std::string& name : shuffled()) {
      call_.restart(name);
      chat(name);
      pass_up_to(random_.chance(0.2) ? 40s : 2s);
    }
    ASSERT_TRUE(call_.settle(30s));
    chat(anyone());
    ASSERT_EQ(call_.await(lines_.back().ticket), Answer::kAcked);
    call_.run_for(3s);
    replacement_.reset();
  }

  void expect_every_line() const {
    for (const std::string& name : group_) {
      const Names applied = call_.chats(name);
      for (const Line& line : lines_) {
        const Answer answer = call_.answer(line.ticket);
        if (answer == Answer::kNone) continue;
        const bool is_due = answer == Answer::kUnknown
                                ? std::ranges::count(call_.chats(*group_.begin()), line.text) > 0
                                : answer == Answer::kAcked;
        EXPECT_EQ(std::ranges::count(applied, line.text), is_due) << name << ": " << line.text;
      }
    }
  }

  Random random_;
  Story call_;
  Names group_;
  std::vector<Line> lines_;
  std::set<std::string> left_;
  std::optional<Ticket> replacement_;
};

TEST(RandomMeetings, ResumeWithEveryAcknowledgedLine) {
  for_each_seed(30, [](uint64_t seed) { RandomMeetings(seed).play(); });
}

}  // namespace
}  // namespace lanternhall::story
