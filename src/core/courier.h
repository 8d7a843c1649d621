#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "core/base/rate_limit.h"
#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/membership/call_view.h"

namespace lanternhall {

// Carries applications' messages that are not stored, such as captions. They need no host and no
// server. Until a message expires, each member hands it to every neighbour in the tree that has not
// confirmed it, so it also reaches those who are moved or orphaned meanwhile. It also
// expires when the next meeting begins, since a newcomer is shown nothing of earlier ones.
//
// A private one goes the same way, sealed under a key that only the two identities can derive. Its
// recipient sends an acknowledgement back.
class Courier {
 public:
  // That member may be given nothing, and nothing is taken from it.
  using ShutsOut = std::function<bool(MemberId)>;

  // `stored` is how far the log of this member's earlier runs goes.
  Courier(Context& context, Transport& transport, const CallView& call, ShutsOut shuts_out,
          control::Position stored)
      : context_(context),
        transport_(transport),
        call_(call),
        shuts_out_(std::move(shuts_out)),
        stored_(stored) {}

  void submit(const Request& request);
  void on_message(const Contact& from, Reader& body);
  Time deadline() const { return next_round_; }
  void on_timer();
  // Call this when the peer stops.
  void close();

 private:
  struct Name {
    MemberId author = kNobody;
    BootId boot{};
    uint64_t number = 0;

    friend auto operator<=>(const Name&, const Name&) = default;
    static void fields(auto& self, auto& codec) { codec(self.author, self.boot, self.number); }
  };
  struct Handing {
    MemberId neighbour = kNobody;
    Time again_at = kLongAgo;  // kNever once it has the message
  };
  struct Held {
    Name name;
    MemberId to = kNobody;
    bool is_ack = false;  // it acknowledges the private message that its body names
    Bytes body;
    Time sent;  // by its author, as far as the trips since can be estimated
    Time expires;
    control::Position meeting = 0;  // where the meeting in which it was sent began
    std::vector<Handing> handings;
    std::optional<RequestId> request;  // that waits for the acknowledgement

    Handing& handing(MemberId neighbour);
  };

  Reason objection_to(const Request& request, const Member* recipient);
  bool is_in_call(MemberId member) const;
  bool is_over(const Held& message) const;
  Held& originate(MemberId to, Duration lifetime);
  Held& hold(Held message);
  void give_up(Held& message);
  bool may_have_reached_earlier_run(const Held& message) const;
  bool is_overtaken(const Name& name) const;
  void take(const Held& message);
  Duration byte_cost_to(const Contact& neighbour) const;
  std::optional<TrafficKey> key_for(const Name& name, MemberId other) const;
  void hand_on(MemberId neighbour);

  Context& context_;
  Transport& transport_;
  const CallView& call_;
  ShutsOut shuts_out_;
  control::Position stored_;
  Time started_ = context_.now;
  std::vector<Held> held_;  // oldest first
  std::set<Name> seen_;
  std::vector<std::pair<Name, Time>> seen_until_;  // oldest first
  std::map<MemberId, RateLimit> paces_;            // by neighbour
  std::map<MemberId, Name> latest_;  // the latest message that each author has sent to everyone
  RateLimit own_pace_;
  uint64_t last_number_ = 0;
  Time next_round_ = kNever;
};

}  // namespace lanternhall
