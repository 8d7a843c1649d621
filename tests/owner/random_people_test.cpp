#include "owner/owned_call.h"
#include "support/seeds.h"

// Accounts with several devices come and go with all kinds of grant, while the owner promotes,
// demotes, bans and holds votes. Every answer is judged by the person.
namespace lanternhall::story {
namespace {

using enum RequestKind;

constexpr uint64_t kSteps = 60;
constexpr size_t kAccounts = 2;
constexpr size_t kDevicesEach = 3;

class RandomCall final : OwnedCall {
 public:
  explicit RandomCall(uint64_t seed) : OwnedCall(seed), random_(seed) {}

  void TestBody() override {
    EXPECT_EQ(ask("ada", kWhoMayJoin, "granted"), "");
    // The calls have the latest rules from the start, from some step on, or never.
    const uint64_t finalised_at = random_.chance(0.5) ? 0 : random_.below(2 * kSteps);
    retires_devices_ = finalised_at == 0;
    for (uint64_t step = 0; step < kSteps && !HasFailure(); ++step) {
      if (step == finalised_at) call.finalise_servers();
      call.run_for(2s);
      play(std::to_string(random_.below(kAccounts)));
    }
  }

 private:
  // What the manual says of one account.
  struct Account {
    std::string present;  // the device that is in the call
    std::string last;     // the one with which it last joined
    std::set<std::string> devices;
    std::set<std::string> promoted;
    std::set<std::string> forgotten;  // by the keeper, perhaps
    bool has_role_by_grant = false;
    bool is_banned = false;
    Duration role_ended{};
  };

  void play(const std::string& id) {
    Account& account = accounts_[id];
    const uint64_t choice = random_.below(20);
    if (choice < 2 || (choice < 9 && account.present.empty())) return come(id, account);
    if (choice < 9) return go(account);
    if (choice == 9 || (choice < 13 && !call.is_up("ada"))) return toggle_owner();
    if (!call.is_up("ada") || account.last.empty()) return come(id, account);
    if (choice == 10) return hold_a_vote();
    if (choice < 15) return account.present.empty() ? come(id, account) : go(account);
    order(id, account);
  }

  void come(const std::string& id, Account& account) {
    const std::string name = "m" + id + static_cast<char>('a' + random_.below(kDevicesEach));
    if (name == account.present) return;
    const bool is_live = random_.chance(0.7);
    const bool is_entitled = is_live && !account.is_banned;
    // The checker holds that a member is owed all that it has missed. That is not so for a device
    // which the keeper has forgotten, so the owner first deletes the chat.
    if (is_entitled && account.forgotten.contains(name)) {
      if (!call.is_up("ada")) return;
      EXPECT_EQ(ask("ada", kDeleteChat), "");
    }
    const bool moderates = random_.chance(0.5);
    const Duration issued = random_.chance(0.3) ? Duration(1s) : date();
    grants[name] = {id, moderates, is_live ? 1440min : -30min,
                    [issued](Grant& grant, auto&) { grant.issued = issued; }};
    if (!is_live && random_.chance(0.7)) grants.erase(name);
    const size_t shown = devices_.contains(name) ? call.chats(name).size() : 0;
    devices_.insert(name).second ? call.arrive(name) : call.restart(name);
    ASSERT_TRUE(call.run_until(
        [&] { return !call.is_up(name) || call.state(name) == PeerState::kConnected; }, 20s));

    const bool is_outdated = moderates && issued <= account.role_ended;
    if (!call.is_up(name)) {
      EXPECT_TRUE(!is_entitled || !account.present.empty() || is_outdated) << name;
      EXPECT_TRUE(is_entitled || call.chats(name).size() <= shown) << name;
      return;
    }
    ASSERT_TRUE(is_entitled && account.present.empty()) << name;
    if (!retires_devices_) account.forgotten.insert(account.last);
    account.forgotten.erase(name);
    account.devices.insert(name);
    account.present = account.last = name;
    account.has_role_by_grant = moderates && !is_outdated;
    const MemberSummary own = member(name, name);
    EXPECT_EQ(own.moderator && !own.stand_in,
              account.has_role_by_grant || account.promoted.contains(name))
        << name;
  }

  void go(Account& account) {
    const std::string name = std::exchange(account.present, {});
    if (name.empty()) return;
    if (random_.chance(0.7)) return leave(name);
    call.kill(name);
    call.run_for(45s);
  }

  void toggle_owner() {
    if (!call.is_up("ada")) return come_back("ada");
    EXPECT_EQ(ask("ada", {.kind = kChat, .text = "line " + std::to_string(++lines_)}), "");
    leave("ada");
  }

  void order(const std::string& id, Account& account) {
    const uint64_t choice = random_.below(6);
    if (account.is_banned) {
      EXPECT_EQ(ask("ada", kUnban, account.last), "");
      account.is_banned = false;
    } else if (choice < 3) {
      EXPECT_EQ(ask("ada", {.kind = kPromote, .account = id}), "");
      account.promoted.insert(account.last);
    } else if (choice < 5) {
      if (!account.has_role_by_grant && account.promoted.empty()) return;
      EXPECT_EQ(ask("ada", {.kind = kDemote, .account = id}), "");
      end_role(account);
    } else {
      EXPECT_EQ(ask("ada", kKick, account.last), "");
      EXPECT_EQ(ask("ada", {.kind = kChat, .text = "line " + std::to_string(++lines_)}), "");
      EXPECT_TRUE(call.run_until([&] { return !call.is_up(account.last); }));
      end_role(account);
      account.present.clear();
      account.is_banned = true;
      account.forgotten = account.devices;
    }
  }

  void end_role(Account& account) {
    account.promoted.clear();
    account.has_role_by_grant = false;
    account.role_ended = date();
  }

  void hold_a_vote() {
    ASSERT_EQ(ask("ada", {.kind = kOpenVote, .text = "Well?\nYes\nNo"}), "");
    const auto is_present = [](const auto& each) { return !each.second.present.empty(); };
    EXPECT_EQ(call.peer("ada").meeting().vote->electorate,
              1 + std::ranges::count_if(accounts_, is_present));
    EXPECT_EQ(ask("ada", kCloseVote), "");
  }

  Random random_;
  std::map<std::string, Account> accounts_;
  std::set<std::string> devices_;
  bool retires_devices_ = false;
  int lines_ = 0;
};

TEST(RandomPeople, AreAdmittedAndGivenRolesByTheirAccounts) {
  for_each_seed(12, [](uint64_t seed) { RandomCall(seed).TestBody(); });
}

}  // namespace
}  // namespace lanternhall::story
