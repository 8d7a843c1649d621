#pragma once

#include <map>

#include "core/log/replica/keeper_link.h"
#include "core/membership/grant.h"
#include "stories/chaired_call.h"

namespace lanternhall::story {

// A call that Ada owns. Whoever is listed in `grants` comes with one that she has signed.
class OwnedCall : public testing::Test {
 protected:
  struct Terms {
    std::string account;
    bool moderates = false;
    Duration lasts = 5min;
    std::function<void(Grant&, SigningKey&)> spoil;
  };

  explicit OwnedCall(uint64_t seed = story_seed())
      : call({.seed = seed,
              .video_kbps = 0,
              .has_pages = true,
              .first_invite = true,
              .founder_owns = true}) {
    call.outfit([this](PeerConfig& config) {
      if (config.name == "ada") owner_ = config.suite->signing_key(config.identity);
      const auto terms = grants.find(config.name);
      if (terms == grants.end()) return;
      Grant grant{.call = control::record_of(config),
                  .device = config.suite->signing_key(config.identity).key,
                  .account = terms->second.account,
                  .name = config.name,
                  .moderates = terms->second.moderates,
                  .expires = date() + terms->second.lasts,
                  .issued = date()};
      SigningKey signer = owner_;
      if (terms->second.spoil) terms->second.spoil(grant, signer);
      config.grant = sign_grant(*config.suite, signer, grant);
    });
    call.join("ada");
  }

  // The simulated servers', which is an hour ahead of the members'.
  Duration date() const { return 1h + call.now().time_since_epoch(); }

  // Why it was refused, or nothing once it is acknowledged.
  std::string ask(const std::string& who, const Request& request) {
    const Answer answer = call.await(call.submit(who, request));
    if (answer == Answer::kAcked) return {};
    return answer == Answer::kNone ? "no answer" : call.diary(who).all<Refused>().back().why;
  }
  std::string ask(const std::string& who, RequestKind kind, const std::string& target = {}) {
    return ask(who, {.kind = kind, .target = target});
  }
  std::string why_kept_out(const std::string& name) {
    if (!call.run_until([&] { return !call.is_up(name); }, 20s)) return "it was not";
    return call.diary(name).all<JoinRefused>().back().why;
  }
  MemberSummary member(const std::string& name, const std::string& at = "ada") const {
    const std::vector<MemberSummary> members = call.stats(at).members;
    const auto found = std::ranges::find(members, name, &MemberSummary::name);
    return found == members.end() ? MemberSummary{} : *found;
  }
  void leave(const std::string& name) {
    call.leave(name);
    EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); })) << name;
  }
  void come_back(const std::string& name) {
    call.restart(name);
    EXPECT_TRUE(call.run_until([&] {
      return call.is_up(name) && call.state(name) == PeerState::kConnected;
    })) << name;
  }
  void make_host_and_kill(const std::string& name) {
    EXPECT_EQ(call.await(call.transfer_host("ada", name)), Answer::kAcked);
    call.run_for(3s);
    call.kill(name);
  }

  std::map<std::string, Terms> grants;
  Story call;

 private:
  SigningKey owner_;
};

}  // namespace lanternhall::story
