#include <set>

#include "core/base/random.h"
#include "stories/lost_calls.h"
#include "support/seeds.h"

// Three moderators and their guests ask for everything at once, while the server comes and goes.
// Requests wait for each other in many ways, and no combination may wait in a circle.
namespace lanternhall::story {
namespace {

using enum RequestKind;

// Shorter than any limit after which a host ceases to wait.
constexpr Duration kAnsweredWithin = 20s;
// A closing need not wait for a ballot that is cast at nearly the same moment.
constexpr Duration kClearlyEarlier = 100ms;

class Assembly {
 public:
  explicit Assembly(uint64_t seed)
      : random_(seed),
        call_({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1}) {}

  void play() {
    call_.join_all(everyone_);
    for (const char* name : {"bo", "cy"})
      ASSERT_EQ(call_.await(call_.order("ada", kPromote, name)), Answer::kAcked);
    ASSERT_EQ(call_.await(call_.submit("ada", {.kind = kOpenVote, .text = "Now?\nYes\nNo"})),
              Answer::kAcked);
    call_.run_for(3s);
    vote_ = call_.peer("ada").meeting().vote.value_or(VoteState{}).index;
    call_.set_rendezvous_up(false);
    call_.run_for(one_in(2) ? 0s : 6s);
    for (int step = 0; step < 16; ++step) {
      ask_something();
      if (one_in(12)) call_.set_rendezvous_up(true);
      if (one_in(2)) call_.run_for(random_.between(0s, 1200ms));
    }
    call_.set_rendezvous_up(true);
    check();
  }

 private:
  struct Asked {
    Ticket ticket;
    RequestKind kind;
    Time at;
  };

  bool one_in(uint64_t count) { return random_.below(count) == 0; }
  const std::string& one_of(size_t first, size_t count) {
    return everyone_[first + random_.below(count)];
  }
  void ask(const std::string& who, const Request& request) {
    if (call_.is_active(who) && !kicked_.contains(who))
      asked_.push_back({call_.submit(who, request), request.kind, call_.now()});
  }

  void ask_something() {
    const std::string& who = one_of(0, 4);
    switch (random_.below(9)) {
      case 0:
        for (int line = 0; line < 4; ++line)
          ask(who, {.text = std::to_string(asked_.size()) + std::string(800, '.')});
        return;
      case 1:
        return ask(who, {.kind = kRaiseHand});
      case 2:
      case 3:
        if (voters_.insert(who).second) ask(who, {.kind = kVote, .target = "Yes", .vote = vote_});
        return;
      default:
        return give_order(one_of(0, 3));
    }
  }

  void give_order(const std::string& who) {
    switch (random_.below(9)) {
      case 0:
      case 1: {
        const std::string& target = one_in(3) && who == "ada" ? everyone_[2] : one_of(4, 2);
        ask(who, {.kind = kKick, .target = target});
        kicked_.insert(target);
        return;
      }
      case 2:
        return ask(who, {.kind = kWhoMayChat, .target = one_in(2) ? "moderators" : "everyone"});
      case 3:
        return ask(who, {.kind = kReplaceInvite});
      case 4:
        return ask(who, {.kind = kDoor, .target = one_in(2) ? "locked" : "open"});
      case 5:
        return ask(who, {.kind = kMute, .target = one_in(2) ? "di" : "nobody"});
      case 6:
        return ask(who, {.kind = kSetTitle, .text = std::to_string(asked_.size())});
      case 7:
        closed_at_ = std::min(closed_at_, call_.now());
        return ask(who, {.kind = kCloseVote});
      default:
        if (!one_in(4)) return;
        closed_at_ = kLongAgo;
        return ask(who, {.kind = kEnd});
    }
  }

  void check() {
    const Time ends = call_.now() + kAnsweredWithin;
    for (const auto& [ticket, kind, at] : asked_) {
      if (kicked_.contains(ticket.who)) continue;
      const Answer answer = call_.await(ticket, std::max(ends - call_.now(), Duration{}));
      ASSERT_NE(answer, Answer::kNone) << ticket.who << " " << ticket.id;
      if (kind == kVote && at + kClearlyEarlier < closed_at_) {
        ASSERT_EQ(answer, Answer::kAcked) << ticket.who << " " << ticket.id;
      }
    }
  }

  const Names everyone_{"ada", "bo", "cy", "di", "ed", "flo"};
  Random random_;
  Story call_;
  uint64_t vote_ = 0;
  Time closed_at_ = kNever;
  std::vector<Asked> asked_;
  std::set<std::string> voters_;
  std::set<std::string> kicked_;
};

TEST(RandomPrecedence, EveryRequestIsAnsweredAndNoEarlierBallotIsLeftOut) {
  for_each_seed(60, [](uint64_t seed) { Assembly(seed).play(); });
}

}  // namespace
}  // namespace lanternhall::story
