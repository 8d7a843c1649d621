#pragma once

#include <gmock/gmock.h>

#include "scenario/director/director.h"
#include "scenario/example.h"

namespace lanternhall::scenario {

// A stage with no peers. It writes down what it is told, and its tree never changes: p1 hosts
// p0, p2 and p3, p2 relays to everyone else, and p1, p3 and p4 vote.
class Rehearsal final : public Stage {
 public:
  struct Deed {
    double at_s;
    std::string what;
    Seat seat;
    Request request;
  };
  struct Packet {
    check::Stamp stamp;
    size_t bytes;
  };

  explicit Rehearsal(const Example& example, uint64_t index = 0)
      : Rehearsal(example.parsed(), index) {}
  Rehearsal(Scenario scenario, uint64_t index)
      : scenario_(std::move(scenario)),
        plan_(scenario_, {0, index}),
        network_(plan_),
        director_(plan_, network_, *this) {
    director_.follow_scenario();
  }

  Rehearsal& run_to(double at_s) {
    const Time limit = scenario_.measured_from() + from_seconds(at_s);
    for (now_ = std::max(now_, director_.next_deadline()); now_ <= limit;
         now_ = std::max(now_, director_.next_deadline())) {
      director_.run(now_);
    }
    now_ = limit;
    return *this;
  }
  // And p2 becomes the root.
  void lose_host() { hosted_ = false; }
  void cut_off(Seat seat) { cut_off_ = seat; }
  void trace(Seat seat, const Trace& step) { director_.on_trace(now_, seat, step); }
  void notify(Seat seat, const Event& event) { director_.on_event(now_, seat, event); }

  // Those of the measured time.
  std::vector<Deed> deeds(std::string_view what) const {
    std::vector<Deed> found;
    std::ranges::copy_if(deeds_, std::back_inserter(found),
                         [&](const Deed& deed) { return deed.what == what && deed.at_s >= 0; });
    return found;
  }
  std::vector<Seat> seats(std::string_view what) const {
    std::vector<Seat> found;
    for (const Deed& deed : deeds(what)) found.push_back(deed.seat);
    return found;
  }
  const std::vector<Packet>& packets() const { return packets_; }
  const Cast& cast() const { return director_.cast(); }
  const CallPlan& plan() const { return plan_; }
  Cast& cast() { return director_.cast(); }
  Network& network() { return network_; }
  Seat holder(uint32_t floor) { return director_.floors().holder(floor); }

 private:
  void note(std::string what, Seat seat, Request request = {}) {
    deeds_.push_back(
        {to_seconds(now_ - scenario_.measured_from()), std::move(what), seat, std::move(request)});
  }

  void add_member(Seat seat, const MemberPlan&, const check::Access&) override {
    note("add", seat);
  }
  void start(Seat seat, PeerConfig, DiskFate) override { note("start", seat); }
  void stop(Seat seat, DiskFate) override { note("stop", seat); }
  void set_paused(Seat seat, bool paused) override { note(paused ? "pause" : "wake", seat); }
  void leave(Seat seat) override { note("leave", seat); }
  void give_notice(Seat seat, Notice) override { note("notice", seat); }
  void submit(Seat seat, const Request& request) override { note("submit", seat, request); }
  void publish(Seat, const MediaPacket& packet) override {
    packets_.push_back(
        {check::read_synthetic(packet.payload).value_or(check::Stamp{}), packet.payload.size()});
  }
  void set_server_up(size_t server, bool up, DiskFate /*disk*/) override {
    if (server == 0) note(up ? "up" : "down", kNoSeat);
  }
  void set_access(Seat seat, const check::Access&) override { note("access", seat); }
  void floor_passed(uint32_t, Seat holder) override { note("floor", holder); }
  void captured(const check::Stamp&) override {}
  void struck(Occasion, Seat victim, check::Blow) override { note("struck", victim); }

  Seat host() const override { return hosted_ ? 1 : kNoSeat; }
  bool has_able_host() const override { return hosted_; }
  Seat root() const override { return hosted_ ? 1 : 2; }
  Seat parent_of(Seat seat) const override { return seat == 1 ? kNoSeat : seat > 3 ? 2 : 1; }
  bool has_children(Seat seat) const override { return seat == 1 || seat == 2; }
  bool is_apart(Seat seat) const override { return seat == cut_off_; }
  bool is_voter(Seat seat) const override { return seat == 1 || seat == 3 || seat == 4; }
  Seat seat_of(MemberId member) const override { return static_cast<Seat>(member); }

  Scenario scenario_;
  CallPlan plan_;
  Network network_;
  Director director_;
  Time now_;
  Seat cut_off_ = kNoSeat;
  bool hosted_ = true;
  std::vector<Deed> deeds_;
  std::vector<Packet> packets_;
};

}  // namespace lanternhall::scenario
