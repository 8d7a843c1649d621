#pragma once

#include <set>

#include "stories/lost_calls.h"

namespace lanternhall::story {

// Ada chairs a meeting whose events a lone server stores.
class SmallMeeting : public testing::Test {
 protected:
  void meet(const Names& names) {
    call.join_all(names);
    call.run_for(3s);
  }
  void lose_server() {
    call.set_rendezvous_up(false);
    call.run_for(7s);
  }
  void ask(const std::string& who, RequestKind kind, const std::string& target = {}) {
    expect_acked({call.order(who, kind, target)});
  }
  void expect_acked(const std::vector<Ticket>& requests) {
    for (const Ticket& request : requests)
      EXPECT_EQ(call.await(request, 20s), Answer::kAcked) << request.who << " " << request.id;
  }
  void come_back(const std::string& name) {
    call.restart(name);
    EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kConnected; }, 20s));
  }
  // The lines fill several datagrams, so whatever follows them has to wait.
  void paste(const std::string& who) {
    for (char letter = 'a'; letter < 'g'; ++letter) call.chat(who, std::string(800, letter));
  }

  Ticket open_vote(const std::string& who) {
    return call.submit(who, {.kind = RequestKind::kOpenVote, .text = "A shed?\nYes\nNo"});
  }
  void hold_vote() {
    expect_acked({open_vote("ada")});
    call.run_for(1s);
    vote_index_ = vote("ada").index;
  }
  Ticket cast(const std::string& who, RequestToken token = 0) {
    return call.submit(who, {.kind = RequestKind::kVote,
                             .target = "Yes",
                             .token = token,
                             .may_be_retry = token != 0,
                             .vote = vote_index_});
  }
  VoteState vote(const std::string& at) const { return meeting(at).vote.value_or(VoteState{}); }

  const MeetingState& meeting(const std::string& at) const { return call.peer(at).meeting(); }
  size_t count_of(const std::string& at, EventKind kind) const {
    return std::ranges::count(call.diary(at).all<Applied>(), kind, &Applied::kind);
  }
  size_t meetings_at(const std::string& name) const {
    std::set<uint64_t> first_events;
    for (const Applied& event : call.diary(name).all<Applied>()) {
      if (event.begins_meeting) first_events.insert(event.index);
    }
    return first_events.size();
  }

  Story call{with_a_lone_server()};

 private:
  uint64_t vote_index_ = 0;
};

}  // namespace lanternhall::story
