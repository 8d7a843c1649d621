#pragma once

#include <gmock/gmock.h>

#include "tab/fake_tabs.h"

namespace lanternhall::browser {

using Tabs = std::vector<FakeTab*>;

class Meeting : public testing::Test {
 protected:
  explicit Meeting(size_t servers = 1) : site(servers) {}

  void TearDown() override {
    if (HasFailure()) std::cout << site.transcript;
  }
  FakeTab& open(const std::string& name) { return site.open(profiles[name], name, link); }
  FakeTab& join(const std::string& name) {
    FakeTab& tab = open(name);
    EXPECT_TRUE(time.run_until([&] { return tab.is_connected(); }, 10s)) << name << tab.view;
    link = tab.link();
    return tab;
  }
  Tabs gather(size_t count) {
    Tabs tabs;
    while (tabs.size() < count) tabs.push_back(&join("guest" + std::to_string(tabs.size())));
    time.run_for(15s);
    return tabs;
  }
  void say(FakeTab& tab, const std::string& text) {
    tab.chat(text);
    const auto is_shown = [&] { return !tab.chat_lines.empty() && tab.chat_lines.back() == text; };
    EXPECT_TRUE(time.run_until(is_shown, 10s));
  }
  void order(FakeTab& tab, const nlohmann::json& request) {
    tab.ask(request);
    time.run_for(5s);
  }
  // And closes the tab.
  void leave(FakeTab& tab) {
    order(tab, {{"do", "leave"}});
    tab.crash();
  }
  std::string failure_of(FakeTab& tab) {
    time.run_until([&] { return tab.start_failure.has_value(); }, 30s);
    return tab.start_failure.value_or("it never started");
  }
  // Each says a line, and all must show all of those in one order.
  testing::AssertionResult all_chat(const Tabs& tabs, Duration within) {
    std::vector<std::string> said;
    for (FakeTab* tab : tabs) tab->chat(said.emplace_back(std::to_string(++lines)));
    const auto latest = [&](const FakeTab* tab) {
      const std::vector<std::string>& all = tab->chat_lines;
      return std::vector(all.end() - std::min(all.size(), said.size()), all.end());
    };
    const auto agrees = [&](const FakeTab* tab) {
      return latest(tab) == latest(tabs[0]) && std::ranges::is_permutation(latest(tab), said);
    };
    if (time.run_until([&] { return std::ranges::all_of(tabs, agrees); }, within)) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << (*std::ranges::find_if_not(tabs, agrees))->view;
  }
  static FakeTab* take_host(Tabs& tabs) {
    FakeTab* host = *std::ranges::find(tabs, tabs[0]->view["host"],
                                       [](const FakeTab* tab) { return tab->view["name"]; });
    std::erase(tabs, host);
    return host;
  }

  FakeSite site;
  Timeline& time = site.internet.time;
  std::map<std::string, FakeProfile> profiles;
  std::string link;
  int lines = 0;
};

}  // namespace lanternhall::browser
