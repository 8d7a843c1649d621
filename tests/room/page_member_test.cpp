// Real sessions and a real rendezvous on virtual time, driven only by the page's messages.

#include "room/page_member.h"

#include <gmock/gmock.h>

#include <list>

#include "core/keeper/model/model_server.h"
#include "core/rendezvous/server.h"

namespace lanternhall::room {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr Address kServer = Address::v4(0xc6336401, 7100);
constexpr Duration kStep = 2ms;

// What has been sent or written in one step, and is done in the next.
struct Pending {
  std::vector<std::tuple<Address, Address, Bytes>> datagrams;
  std::vector<std::function<void(Time)>> answers;
};

class Page final : Platform {
 public:
  Page(Pending& pending, Membership membership, Address address, Time now)
      : pending_(pending), address_(address), member_(std::move(membership), *this, now) {}

  const Address& address() const { return address_; }
  CallSession& session() { return member_.session(); }
  const json& view() const { return view_; }
  // Each as its kind, a space and its text.
  const std::vector<std::string>& lines() const { return lines_; }

  void ask(Time now, const json& request) {
    const json message{{"number", ++number_}, {"request", request}};
    EXPECT_EQ(json::parse(member_.receive(now, message.dump()))["error"], "");
  }
  void turn(Time now) {
    if (session().next_deadline() <= now) session().handle_timeout(now);
    const std::optional<std::string> news = member_.next_view(now);
    if (!news) return;
    view_ = json::parse(*news)["view"];
    for (const json& line : view_["lines"])
      lines_.push_back(line["kind"].get<std::string>() + " " + line["text"].get<std::string>());
  }

 private:
  void send(const Address& to, ByteView datagram, Cargo /*cargo*/) override {
    pending_.datagrams.emplace_back(address_, to, Bytes(datagram.begin(), datagram.end()));
  }
  void write(DiskWrite write) override {
    const WriteId id = write.id;
    EXPECT_TRUE(disk_.apply(std::move(write)));
    pending_.answers.emplace_back(
        [this, id](Time now) { session().handle_write_done(now, id, ""); });
  }
  void read(const DiskRead& read) override {
    pending_.answers.emplace_back(
        [this, read](Time now) { session().handle_read_done(now, disk_.read(read), ""); });
  }
  void save(ProfilePart part, const StoredProfile& /*profile*/) override {
    pending_.answers.emplace_back(
        [this, part](Time now) { session().handle_save_done(now, part, ""); });
  }

  Pending& pending_;
  Address address_;
  StoredState disk_;
  uint64_t number_ = 0;
  json view_;
  std::vector<std::string> lines_;
  PageMember member_;
};

class PageMembers : public testing::Test, RendezvousServer::Output, keeper::Server::Output {
 protected:
  // The first starts the meeting, and the others come with the link that it shows.
  Page& join(const std::string& name) {
    const bool starts = pages_.empty();
    const auto number = static_cast<uint8_t>(pages_.size() + 1);
    const Invite invite = starts ? *new_invite("198.51.100.1:7100", {1}, {2})
                                 : *read_invite("https://example.org/#" + link_fragment_shown());
    Membership membership = *membership_of({.invite = invite,
                                            .creates_call = starts,
                                            .name = name,
                                            .identity = {number, 1},
                                            .entropy = {number, 2},
                                            .wall_clock = 500'000h + now_.time_since_epoch()});
    const Address address = Address::v4(0xcb007100 + number, 7000);
    membership.config.rendezvous = {kServer};
    membership.config.local_addresses = {address};
    membership.config.council = council;
    Page& page = pages_.emplace_back(pending_, std::move(membership), address, now_);
    settle();
    return page;
  }
  void ask(Page& page, const json& request) {
    page.ask(now_, request);
    settle();
  }
  void submit(Page& page, const Request& request) {
    page.session().submit(now_, request);
    settle();
  }
  std::string link_fragment_shown() const { return pages_.front().view()["invite"]; }
  void set_server_up(bool up) {
    server_is_up_ = up;
    settle();
  }

  CouncilPolicy council = CouncilPolicy::kMembers;

 private:
  void settle() {
    for (const Time end = now_ + 4s; now_ < end;) {
      now_ += kStep;
      if (!keeper_.is_up()) keeper_.start(now_);
      if (keeper_.deadline() <= now_) keeper_.handle_timer(now_);
      Pending due = std::exchange(pending_, {});
      for (const auto& answer : due.answers) answer(now_);
      for (auto& [from, to, bytes] : due.datagrams) {
        if (to == kServer && server_is_up_) {
          keeper::is_keeper_datagram(bytes) ? keeper_.handle_datagram(now_, from, bytes)
                                            : server_.handle_datagram(now_, from, bytes);
        }
        const auto page = std::ranges::find(pages_, to, &Page::address);
        if (page != pages_.end()) page->session().handle_datagram(now_, from, bytes);
      }
      for (Page& page : pages_) page.turn(now_);
    }
  }
  void send(const Address& to, ByteView datagram) override {
    pending_.datagrams.emplace_back(kServer, to, Bytes(datagram.begin(), datagram.end()));
  }

  Time now_{1h};
  bool server_is_up_ = true;
  Pending pending_;
  RendezvousServer server_{real_suite(), {3}, *this};
  keeper::ModelServer keeper_{{.suite = &real_suite()}, *this};
  std::list<Page> pages_;
};

TEST_F(PageMembers, MeetByTheLinkAndChat) {
  Page& ada = join("ada");
  Page& bo = join("bo");
  EXPECT_EQ(bo.view()["state"], "connected");
  ask(bo, {{"do", "camera"}, {"on", false}});
  ask(bo, {{"do", "chat"}, {"text", "hello"}});
  EXPECT_THAT(ada.lines(), Contains("chat hello").Times(1));
  EXPECT_EQ(bo.view()["waiting"], json::array());
  EXPECT_EQ(ada.view()["members"], bo.view()["members"]);
  EXPECT_EQ(ada.view()["members"][1]["camera"], false);
  EXPECT_EQ(ada.view()["members"][1]["away"], false);
}

TEST_F(PageMembers, AMuteSwitchesOffAndLeavingIsNoUnmute) {
  Page& ada = join("ada");
  Page& bo = join("bo");
  ask(ada, {{"do", "mute"}, {"target", "bo"}, {"id", ada.view()["members"][1]["id"]}});
  EXPECT_EQ(bo.view()["muted"], true);
  EXPECT_FALSE(bo.session().devices().microphone);
  ask(bo, {{"do", "leave"}});
  EXPECT_EQ(bo.view()["state"], "left");
  EXPECT_EQ(bo.view()["ended"], true);
  EXPECT_THAT(bo.lines(), Not(Contains("unmuted ")));
}

TEST_F(PageMembers, AMuteThatWaitsForTheServerIsShownAndSwitchesOffOnlyOnce) {
  council = CouncilPolicy::kServers;
  Page& ada = join("ada");
  Page& bo = join("bo");
  set_server_up(false);
  ask(ada, {{"do", "mute"}, {"target", "bo"}});
  EXPECT_EQ(bo.view()["muted"], true);
  EXPECT_EQ(bo.view()["microphone"], false);
  EXPECT_EQ(ada.view()["members"][1]["muted"], true);

  ask(ada, {{"do", "unmute"}, {"target", "bo"}});
  EXPECT_EQ(bo.view()["muted"], false);
  EXPECT_FALSE(bo.session().devices().microphone);

  ask(bo, {{"do", "microphone"}, {"on", true}});
  set_server_up(true);
  ASSERT_THAT(bo.lines(), Contains("unmute bo"));
  EXPECT_TRUE(bo.session().devices().microphone);
  EXPECT_THAT(bo.lines(), Contains("unmuted ").Times(1));
}

TEST_F(PageMembers, TheLinkOutlastsAKickAndLeadsToTheLobby) {
  Page& ada = join("ada");
  Page& bo = join("bo");
  const std::string before = link_fragment_shown();
  ask(ada, {{"do", "kick"}, {"target", "bo"}});
  EXPECT_EQ(bo.view()["state"], "kicked");
  EXPECT_EQ(link_fragment_shown(), before);
  const Page& cy = join("cy");
  EXPECT_EQ(cy.view()["state"], "waiting");
  submit(ada, {.kind = RequestKind::kAdmit, .target = "cy"});
  EXPECT_EQ(cy.view()["state"], "connected");
}

TEST_F(PageMembers, MutingAllSwitchesOffOnlyMicrophonesAndTheirOwnersMayUndoIt) {
  Page& ada = join("ada");
  Page& bo = join("bo");
  submit(ada, {.kind = RequestKind::kMuteAll});
  EXPECT_TRUE(ada.session().devices().microphone);
  EXPECT_EQ(ada.view()["members"][1]["microphone"], false);
  EXPECT_EQ(ada.view()["members"][1]["camera"], true);
  ask(bo, {{"do", "microphone"}, {"on", true}});
  EXPECT_EQ(ada.view()["members"][1]["microphone"], true);
}

TEST_F(PageMembers, ABanIsListedUntilItIsLifted) {
  Page& ada = join("ada");
  join("bo");
  ask(ada, {{"do", "kick"}, {"target", "bo"}});
  EXPECT_EQ(ada.view()["banned"], json{"bo"});
  ask(ada, {{"do", "unban"}, {"target", "bo"}});
  EXPECT_EQ(ada.view()["banned"], json::array());
}

TEST_F(PageMembers, ANewcomerSeesTheHandsAndTheRecordingButNoOldReaction) {
  Page& ada = join("ada");
  Page& bo = join("bo");
  for (Page* page : {&bo, &ada}) ask(*page, {{"do", "raise_hand"}});
  ask(bo, {{"do", "record"}, {"on", true}});
  ask(bo, {{"do", "react"}, {"with", "agree"}});
  EXPECT_EQ(ada.view()["reactions"].size(), 1);
  const json view = join("cy").view();
  EXPECT_EQ(view["meeting"]["hands"], (json{"bo", "ada"}));
  EXPECT_EQ(view["meeting"]["recording"], json{"bo"});
  EXPECT_EQ(view["reactions"], json::array());
}

TEST_F(PageMembers, OneWhoIsLockedOutIsToldSoInPlainWords) {
  ask(join("ada"), {{"do", "door"}, {"to", "locked"}});
  EXPECT_THAT(join("bo").view()["notice"].get<std::string>(), HasSubstr("is locked, so ask"));
}

TEST_F(PageMembers, OneWhoIsRefusedKeepsTheReason) {
  join("ada");
  const json view = join("ada").view();
  EXPECT_EQ(view["ended"], true);
  EXPECT_THAT(view["why"].get<std::string>(), HasSubstr("name"));
}

}  // namespace
}  // namespace lanternhall::room
