#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "core/boundary/events.h"
#include "scenario/director/agenda.h"
#include "scenario/network/network.h"
#include "scenario/stage.h"

namespace lanternhall::scenario {

enum class Presence : uint8_t { kRunning, kPaused, kLeaving, kRestarting, kGone };

struct Actor {
  MemberPlan plan;
  Presence presence = Presence::kRestarting;
  uint32_t runs = 0;
  DiskFate disk = DiskFate::kIntact;
  bool was_member = false;
  uint32_t pauses = 0;
  bool muted = false;
  bool kicked = false;
  bool unwanted = false;  // it has been told to leave, or someone has asked to kick it
  RequestId last_request = 0;
  check::Access access;
  std::optional<Secret> code;    // that it was last given
  std::optional<Secret> secret;  // likewise, if not the first
  // Of its present run.
  bool has_connected = false;
  bool turned_away = false;
  bool waits = false;         // in the lobby
  bool kept_out = false;      // refused at the door, as a stranger
  bool moved_asleep = false;  // it is told of its new network when it wakes
  uint64_t last_applied = 0;
  int unanswered = 0;

  bool is_up() const { return presence < Presence::kRestarting; }
  bool is_active() const { return presence == Presence::kRunning && !kicked; }
};

// The members of one call, and everything that can be done to one of them. An action that makes no
// sense in the member's present state does nothing.
class Cast {
 public:
  Cast(const CallPlan& plan, Agenda& agenda, Network& network, Stage& stage)
      : plan_(plan), agenda_(agenda), network_(network), stage_(stage) {}

  NodeId size() const { return static_cast<NodeId>(actors_.size()); }
  const Actor& operator[](NodeId node) const { return actors_[node]; }
  std::string_view name(NodeId node) const;
  NodeId named(std::string_view name) const;
  // By a mute that has been applied, or by a mute or a kick that a host may be obeying and cannot
  // yet acknowledge.
  bool is_silenced(NodeId node) const;
  // Rises whenever who may hold a floor could have changed.
  uint64_t revision() const { return revision_; }

  // The `count` eligible nodes that rank first under `draw`. A node's rank does not depend on who
  // else is eligible, so machines whose views differ a little mostly still agree.
  std::vector<NodeId> pick(uint64_t draw, size_t count,
                           const std::function<bool(NodeId)>& eligible) const;
  NodeId pick_one(uint64_t draw, const std::function<bool(NodeId)>& eligible) const;

  // Adds a node for a newcomer, which start() then runs.
  NodeId add(const MemberPlan& newcomer);
  void start(NodeId node);
  // For its next runs.
  void give_invite(NodeId node, const Secret& secret) { actors_[node].secret = secret; }
  void kill(NodeId node, DiskFate disk = DiskFate::kIntact,
            std::optional<Duration> restart_after = std::nullopt);
  void pause(NodeId node, Duration length);
  void resume(NodeId node);
  void leave(NodeId node);
  void give_notice(NodeId node, Notice notice);
  // Gives the request its id. 0 if the member cannot take requests now.
  RequestId submit(NodeId node, Request request);

  void impair(NodeId node, TroubleId id, const Impairment& impairment, Duration length);
  void partition(NodeId node, TroubleId id, bool one_way, Duration length,
                 bool keeps_servers = false, uint8_t lost_servers = 0);
  void block(NodeId node, TroubleId id, NodeId receiver, Duration length);
  // The busiest TURN server stops for so long.
  void stop_turn(Duration length);
  void roam(NodeId node, TroubleId id, Duration length);
  void start_bulk(NodeId node, TroubleId id, Direction direction, Duration length,
                  Occasion occasion);
  void end_trouble(NodeId node, TroubleId id);

  void on_event(Time now, NodeId node, const Event& event);

 private:
  struct OpenOrder {
    NodeId from;
    uint32_t run;
    RequestId request;
    NodeId target;
    Time binds_at;
  };

  void note_order(NodeId node, const Request& request);
  void on_answered(NodeId node, RequestId request);
  // Tells the stage of each link's waits, for as long as they can change.
  void watch_links();
  void trouble_began(NodeId node, TroubleId id, std::string_view what, Duration length);
  // Also of its housemates, whose uplink is the same.
  void report_access(NodeId node);
  void on_turned_away(NodeId node, Time now, Cause cause);
  void on_waiting(NodeId node, Time now);
  std::optional<Secret> code_for(const Actor& actor) const;
  void on_applied(const Applied& applied);
  // The task is dropped if the member restarts first.
  void in_this_run(NodeId node, Time when, std::function<void()> task);
  void stop_later(NodeId node, Time when);

  const CallPlan& plan_;
  Agenda& agenda_;
  Network& network_;
  Stage& stage_;
  Households households_;
  std::deque<Actor> actors_;
  std::vector<OpenOrder> open_orders_;
  bool watches_links_ = false;
  uint64_t newest_applied_ = 0;
  std::optional<Secret> invite_code_;  // the newest that any member has announced
  uint64_t invite_index_ = 0;          // how far that member had got
  uint64_t revision_ = 0;
};

}  // namespace lanternhall::scenario
