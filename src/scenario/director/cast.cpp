#include "scenario/director/cast.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/crypto/members_code.h"
#include "core/membership/ledger.h"
#include "scenario/file/words.h"

namespace lanternhall::scenario {
namespace {

// A process that was told to leave is ended after this long, whatever it says.
constexpr Duration kLongestFarewell = 22s;
constexpr Seat kMostSeats = 5000;
constexpr Duration kBetweenLooksAtLinks = 100ms;
// A host obeys a mute or a kick as soon as it has it. One that is answered sooner than this is left
// to take its course, so that the speaker still talks into it.
constexpr Duration kPromptAnswer = 200ms;

}  // namespace

std::string_view Cast::name(Seat seat) const {
  return seat < size() ? std::string_view(actors_[seat].plan.name) : "nobody";
}

Seat Cast::named(std::string_view name) const {
  return pick_one(0, [&](Seat seat) { return actors_[seat].plan.name == name; });
}

std::vector<Seat> Cast::pick(uint64_t draw, size_t count,
                             const std::function<bool(Seat)>& eligible) const {
  std::vector<Seat> seats;
  for (Seat seat = 0; seat < size(); ++seat) {
    if (eligible(seat)) seats.push_back(seat);
  }
  std::ranges::sort(seats, {}, [&](Seat seat) { return derive(draw, {seat}); });
  seats.resize(std::min(count, seats.size()));
  return seats;
}

Seat Cast::pick_one(uint64_t draw, const std::function<bool(Seat)>& eligible) const {
  const std::vector<Seat> seats = pick(draw, 1, eligible);
  return seats.empty() ? kNoSeat : seats.front();
}

Seat Cast::add(const MemberPlan& newcomer) {
  const Seat seat = size();
  if (seat == kMostSeats) {
    throw std::runtime_error(fmt::format("at most {} people may join one call", kMostSeats));
  }
  const MemberPlan member = households_.house(seat, newcomer);
  network_.add_member(member, agenda_.now());
  actors_.push_back({.plan = member, .access = network_.access(seat)});
  stage_.add_member(seat, member, actors_.back().access);
  const Scenario& scenario = plan_.scenario();
  const LinkKind& link = scenario.links[member.link];
  stage_.narrate(fmt::format("{} arrives: region {}, link {}, NAT {}, uplink {} kbit/s, claims {}",
                             member.name, scenario.regions[member.region].name, link.name,
                             word(kNatWords, link.nat), link.up_kbps, member.claimed_kbps));
  if (member.lives_with != kNoSeat) {
    stage_.narrate(fmt::format("{} lives with {}", member.name, name(member.lives_with)));
  }
  watch_links();
  return seat;
}

void Cast::start(Seat seat) {
  Actor& actor = actors_[seat];
  if (actor.is_up()) return;
  if (actor.runs > 0) {
    stage_.narrate(fmt::format("{} restarts, disk {}", name(seat), word(kDiskWords, actor.disk)));
  }
  PeerConfig config = plan_.config(seat, actor.plan, actor.runs++);
  config.may_retry = true;
  config.wall_clock = agenda_.now().time_since_epoch() + actor.plan.date_ahead;
  config.call_secret = actor.secret.value_or(config.call_secret);
  config.invite_code = config.folders_code = actor.code = code_for(actor);
  config.rendezvous = Network::rendezvous_addresses();
  config.rendezvous.resize(plan_.scenario().servers);
  config.local_addresses = {network_.socket_address(seat)};
  actor.presence = Presence::kRunning;
  actor.has_connected = actor.turned_away = actor.moved_asleep = false;
  actor.waits = actor.kept_out = false;
  actor.last_applied = 0;
  actor.unanswered = 0;
  ++revision_;
  stage_.start(seat, std::move(config), actor.disk);
}

void Cast::kill(Seat seat, DiskFate disk, std::optional<Duration> restart_after) {
  Actor& actor = actors_[seat];
  if (!actor.is_up()) return;
  stage_.narrate(fmt::format("{} stops", name(seat)));
  const bool returns = restart_after && actor.presence != Presence::kLeaving;
  actor.presence = returns ? Presence::kRestarting : Presence::kGone;
  actor.disk = disk;
  ++revision_;
  stage_.stop(seat, disk);
  if (returns) agenda_.after(*restart_after, [this, seat] { start(seat); });
}

void Cast::pause(Seat seat, Duration length) {
  if (actors_[seat].presence != Presence::kRunning) return;
  stage_.narrate(fmt::format("{} is paused for {:.3f} s", name(seat), to_seconds(length)));
  actors_[seat].presence = Presence::kPaused;
  ++revision_;
  stage_.set_paused(seat, true);
  in_this_run(seat, agenda_.now() + length, [this, seat, pause = ++actors_[seat].pauses] {
    if (actors_[seat].pauses == pause) resume(seat);
  });
}

void Cast::resume(Seat seat) {
  if (actors_[seat].presence != Presence::kPaused) return;
  stage_.narrate(fmt::format("{} wakes", name(seat)));
  actors_[seat].presence = Presence::kRunning;
  ++revision_;
  stage_.set_paused(seat, false);
  if (std::exchange(actors_[seat].moved_asleep, false)) give_notice(seat, Notice::kNetworkChanged);
}

void Cast::leave(Seat seat) {
  if (actors_[seat].presence != Presence::kRunning) return;
  stage_.narrate(fmt::format("{} is told to leave", name(seat)));
  actors_[seat].presence = Presence::kLeaving;
  actors_[seat].unwanted = true;
  ++revision_;
  stage_.leave(seat);
  stop_later(seat, agenda_.now() + kLongestFarewell);
}

void Cast::give_notice(Seat seat, Notice notice) {
  const bool sleeps = notice == Notice::kAboutToSleep;
  actors_[seat].moved_asleep |= !sleeps && actors_[seat].presence == Presence::kPaused;
  if (!actors_[seat].is_active()) return;
  stage_.narrate(fmt::format("{} is told that {}", name(seat),
                             sleeps ? "it is about to sleep" : "its network has changed"));
  stage_.give_notice(seat, notice);
}

void Cast::in_this_run(Seat seat, Time when, std::function<void()> task) {
  agenda_.at(when, [this, seat, run = actors_[seat].runs, task = std::move(task)] {
    if (actors_[seat].runs == run) task();
  });
}

void Cast::stop_later(Seat seat, Time when) {
  in_this_run(seat, when, [this, seat] { kill(seat); });
}

RequestId Cast::submit(Seat seat, Request request) {
  if (seat == kNoSeat || !actors_[seat].is_active()) return 0;
  request.id = ++actors_[seat].last_request;
  ++actors_[seat].unanswered;
  const Seat target = request.kind == RequestKind::kKick ? named(request.target) : kNoSeat;
  if (target != kNoSeat) actors_[target].unwanted = true;
  if (request.kind == RequestKind::kMute || request.kind == RequestKind::kKick)
    note_order(seat, request);
  stage_.submit(seat, request);
  return request.id;
}

void Cast::note_order(Seat seat, const Request& request) {
  const Seat target = named(request.target);
  if (target == kNoSeat) return;
  const Time binds_at = agenda_.now() + (stage_.has_able_host() ? kPromptAnswer : 0ms);
  open_orders_.push_back({seat, actors_[seat].runs, request.id, target, binds_at});
  agenda_.at(binds_at, [this, target] { revision_ += is_silenced(target) ? 1 : 0; });
}

void Cast::on_answered(Seat seat, RequestId request) {
  --actors_[seat].unanswered;
  const auto is_answered = [&](const OpenOrder& order) {
    return order.from == seat && order.request == request;
  };
  revision_ += std::erase_if(open_orders_, is_answered);
}

bool Cast::is_silenced(Seat seat) const {
  return actors_[seat].muted || std::ranges::any_of(open_orders_, [&](const OpenOrder& order) {
           return order.target == seat && order.binds_at <= agenda_.now();
         });
}

void Cast::impair(Seat seat, TroubleId id, const Impairment& impairment, Duration length) {
  network_.impair(seat, id, impairment, agenda_.now());
  trouble_began(
      seat, id,
      fmt::format("is impaired (loss {:.3}, delay {:.0f} ms, duplicate {:.3}, uplink {:.0f})",
                  impairment.loss.share, impairment.delay_ms, impairment.duplicate,
                  impairment.up_kbps),
      length);
}

void Cast::partition(Seat seat, TroubleId id, bool one_way, Duration length, bool keeps_servers,
                     uint8_t lost_servers) {
  network_.partition(seat, id, one_way, keeps_servers, lost_servers);
  trouble_began(seat, id, one_way ? "hears but is not heard" : "is partitioned", length);
}

void Cast::block(Seat seat, TroubleId id, Seat receiver, Duration length) {
  network_.block(seat, id, receiver);
  trouble_began(seat, id, fmt::format("is not heard by {}", name(receiver)), length);
}

void Cast::stop_turn(Duration length) {
  const std::optional<size_t> server = network_.busiest_turn();
  if (!server) return;
  const auto set_up = [this, server = *server](bool up) {
    stage_.narrate(fmt::format("TURN server {} {}", server, up ? "comes back" : "stops"));
    network_.set_turn_up(server, up);
    for (Seat seat = 0; seat < size(); ++seat) report_access(seat);
  };
  set_up(false);
  agenda_.after(length, [set_up] { set_up(true); });
}

void Cast::roam(Seat seat, TroubleId id, Duration length) {
  const auto left =
      pick(0, size(), [&](Seat other) { return network_.are_housemates(seat, other); });
  network_.begin_roaming(seat, id, agenda_.now());
  if (!left.empty()) report_access(left.front());
  trouble_began(seat, id, "roams", length);
}

void Cast::start_bulk(Seat seat, TroubleId id, Direction direction, Duration length,
                      Occasion occasion) {
  network_.begin_bulk(seat, id, direction, agenda_.now());
  watch_links();
  const Time measured_until = std::max(plan_.scenario().end(), agenda_.now());
  agenda_.at(std::min(agenda_.now() + length, measured_until), [=, this] {
    const BulkUse use = network_.bulk_use(seat, id, agenda_.now());
    stage_.narrate(fmt::format("{}'s flow has had {:.0f} of {:.0f} bytes", name(seat), use.bytes,
                               use.capacity_bytes));
    stage_.bulk_measured(occasion, seat, use);
  });
  trouble_began(seat, id, direction == Direction::kUp ? "uploads" : "downloads", length);
}

void Cast::trouble_began(Seat seat, TroubleId id, std::string_view what, Duration length) {
  stage_.narrate(fmt::format("{} {} for {:.3f} s", name(seat), what, to_seconds(length)));
  report_access(seat);
  agenda_.after(length, [this, seat, id, over = fmt::format("{} no longer {}", name(seat), what)] {
    stage_.narrate(over);
    end_trouble(seat, id);
  });
}

void Cast::end_trouble(Seat seat, TroubleId id) {
  network_.end_trouble(seat, id, agenda_.now());
  report_access(seat);
}

void Cast::report_access(Seat seat) {
  ++revision_;
  for (Seat other = 0; other < size(); ++other) {
    if (other != seat && !network_.are_housemates(seat, other)) continue;
    const check::Waits waits = actors_[other].access.waits;
    actors_[other].access = network_.access(other);
    actors_[other].access.waits = waits;
    stage_.set_access(other, actors_[other].access);
  }
}

void Cast::watch_links() {
  if (std::exchange(watches_links_, true)) return;
  agenda_.after(kBetweenLooksAtLinks, [this] {
    watches_links_ = false;
    for (Seat seat = 0; seat < size(); ++seat) {
      const AccessLink& link = network_.link(seat);
      if (link.has_changing_waits()) watch_links();
      const check::Waits waits = link.waits(agenda_.now());
      check::Access& access = actors_[seat].access;
      if (std::exchange(access.waits, waits) != waits) stage_.set_access(seat, access);
    }
  });
}

void Cast::on_event(Time now, Seat seat, const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event)) {
    actors_[seat].last_applied = applied->index;
    actors_[seat].was_member |= applied->kind == EventKind::kJoin && applied->from == name(seat);
    on_applied(*applied);
  }
  if (const auto* acked = std::get_if<Acked>(&event)) on_answered(seat, acked->request);
  if (const auto* refused = std::get_if<Refused>(&event)) on_answered(seat, refused->request);
  const auto* invite = std::get_if<InviteReplaced>(&event);
  if (invite != nullptr) actors_[seat].code = invite->code;
  if (invite != nullptr && actors_[seat].last_applied >= invite_index_) {
    invite_index_ = actors_[seat].last_applied;
    invite_code_ = invite->code;
  }
  if (const auto* refused = std::get_if<JoinRefused>(&event))
    on_turned_away(seat, now, refused->why);
  if (const auto* changed = std::get_if<StateChanged>(&event)) {
    ++revision_;
    actors_[seat].has_connected |= changed->state == PeerState::kConnected;
    actors_[seat].waits = changed->state == PeerState::kWaiting;
    if (actors_[seat].waits) on_waiting(seat, now);
    actors_[seat].kicked |= changed->state == PeerState::kKicked;
    if (changed->state == PeerState::kLeft || changed->state == PeerState::kKicked) {
      stop_later(seat, now);
    }
  }
}

void Cast::on_turned_away(Seat seat, Time now, std::string_view why) {
  using enum control::Verdict;
  Actor& actor = actors_[seat];
  const auto is_cause = [why](control::Verdict verdict) {
    return control::explain(verdict) == why;
  };
  actor.kept_out =
      !actor.was_member && plan_.group().chairing_per_min > 0 &&
      std::ranges::any_of(std::array{kLocked, kLobbyFull, kTurnedAway, kMustWait}, is_cause);
  actor.turned_away = true;
  stop_later(seat, now);
}

// With nobody to answer the lobby, a newcomer whose invite a kick has just replaced asks for the
// new one.
void Cast::on_waiting(Seat seat, Time now) {
  constexpr Duration kAskingTime = 1s;
  if (plan_.group().chairing_per_min > 0 || plan_.group().first_invite ||
      is_members_code(invite_code_))
    return;
  in_this_run(seat, now, [=, this] { kill(seat, DiskFate::kIntact, kAskingTime); });
}

std::optional<Secret> Cast::code_for(const Actor& actor) const {
  if (!plan_.group().first_invite && !is_members_code(invite_code_)) return invite_code_;
  return actor.disk == DiskFate::kEmpty ? std::nullopt : actor.code;
}

// An order counts from the moment that any peer applies it.
void Cast::on_applied(const Applied& applied) {
  if (applied.index <= newest_applied_) return;
  newest_applied_ = applied.index;
  // The log goes on, so the orders of those who are gone have been applied or lost.
  revision_ += std::erase_if(open_orders_, [&](const OpenOrder& order) {
    return !actors_[order.from].is_up() || actors_[order.from].runs != order.run;
  });
  const Seat target = applied.target.empty() ? kNoSeat : named(applied.target);
  if (target == kNoSeat) return;
  if (applied.kind == EventKind::kMute) actors_[target].muted = true;
  if (applied.kind == EventKind::kUnmute) actors_[target].muted = false;
  if (applied.kind == EventKind::kKick) actors_[target].kicked = true;
  ++revision_;
}

}  // namespace lanternhall::scenario
