#include "scenario/network/access_link.h"

namespace lanternhall::scenario {
namespace {

// Every machine's own interface is Ethernet, and IP splits a larger datagram to fit it.
constexpr size_t kInterfaceMtu = 1500;
constexpr size_t kIpHeaderBytes = 20;
constexpr size_t kJitterPackets = 4;
constexpr double kLongQueueUs = 100'000;

// Both directions were recorded together, so they start at the same place.
Shaper shaper_of(const LinkKind& kind, Direction direction, Random random) {
  const bool up = direction == Direction::kUp;
  if (const auto& trace = up ? kind.trace_up : kind.trace_down) {
    const double place = Random(derive(random.next(), {0})).unit();
    return {*trace, static_cast<uint64_t>(place * trace->period_ms())};
  }
  return up ? Shaper(kind.up_kbps, kind.burst_kb * 1e3) : Shaper(kind.down_kbps);
}

}  // namespace

AccessLink::AccessLink(const LinkKind& kind, Random random, Time now)
    : random_(random),
      lanes_{
          Lane{shaper_of(kind, Direction::kUp, random), {kind.loss, Random(random_.next()), now}},
          Lane{shaper_of(kind, Direction::kDown, random),
               {kind.loss, Random(random_.next()), now}}},
      delay_(from_ms(kind.delay_ms)),
      jitter_(from_ms(kind.jitter_ms)),
      queue_us_(kind.queue_ms * 1e3),
      mtu_(kind.mtu),
      kind_(kind) {
  if (kind.stalls_per_min <= 0) return;
  stall_begins_ = stall_ends_ = now;
  draw_next_stall();
}

void AccessLink::draw_next_stall() {
  stall_begins_ += exponential(random_, mean_wait(kind_.stalls_per_min));
  stall_ends_ = stall_begins_ + from_ms(kind_.stall_ms.draw(random_));
}

Duration AccessLink::transmission_time(Direction direction, size_t bytes) const {
  const Shaper& shaper = lanes_[static_cast<size_t>(direction)].shaper;
  return scaled(1us, shaper.us_to_send(static_cast<double>(bytes + kIpAndUdpHeaderBytes)));
}

std::optional<Time> AccessLink::carry(Direction direction, size_t bytes, Time now, Duration early) {
  if (!bulk_.empty()) [[unlikely]]
    play_bulk(now - early);
  size_t left = bytes + kIpAndUdpHeaderBytes;
  Load& load = lane(direction).load;
  load.bytes += left;
  ++load.datagrams;
  const double wait_us = lane(direction).shaper.turn(micros(now - early)) - micros(now - early);
  load.held_up += wait_us > std::min(queue_us_, kLongQueueUs) ? 1 : 0;
  bool whole = true;
  for (; left > kInterfaceMtu; left -= kInterfaceMtu - kIpHeaderBytes) {
    whole &= carry_packet(lane(direction), kInterfaceMtu, now, early).has_value();
  }
  const std::optional<Time> through = carry_packet(lane(direction), left, now, early);
  return whole ? through : std::nullopt;
}

std::optional<Time> AccessLink::carry_packet(Lane& lane, size_t ip_bytes, Time now,
                                             Duration early) {
  if (ip_bytes > mtu_) return std::nullopt;
  while (stall_ends_ <= now) draw_next_stall();

  double offered = micros(now - early);
  double turn = lane.shaper.turn(offered);
  if (const Time due = std::max(now, instant(turn)); due >= stall_begins_) [[unlikely]] {
    if (!kind_.stall_holds && due < stall_ends_) return std::nullopt;
    // A stall's own wait does not count against the queue, but the backlog that it leaves does.
    if (kind_.stall_holds) {
      offered = micros(stall_ends_);
      turn = lane.shaper.turn(offered);
    }
  }
  if (turn - offered > queue_us_) return std::nullopt;

  const Time through =
      std::max(now, instant(lane.shaper.send(offered, static_cast<double>(ip_bytes))));
  if (lane.loss.loses(through)) return std::nullopt;
  return through;
}

void AccessLink::limit_uplink(double kbps, Time now) {
  count_capacity(now);
  lane(Direction::kUp)
      .shaper.set_rate(kind_.trace_up ? kbps : std::min(kbps, kind_.up_kbps), micros(now));
}

size_t AccessLink::segment_bytes() const { return std::min(mtu_, kInterfaceMtu); }

Duration AccessLink::foreign_queue(Direction direction, Time now) const {
  size_t packets = 0;
  for (const Bulk& bulk : bulk_) {
    if (bulk.direction == direction) packets += bulk.flow.packets_queued(now);
  }
  if (packets == 0) return {};
  const Shaper& shaper = lanes_[static_cast<size_t>(direction)].shaper;
  const double bytes_a_second = shaper.capacity_bytes(micros(now), micros(now + 1s));
  return from_seconds(static_cast<double>(packets * segment_bytes()) /
                      std::max(bytes_a_second, static_cast<double>(segment_bytes())));
}

// In whole steps, so that there is seldom a change to tell of.
check::Waits AccessLink::waits(Time now) const {
  using Steps = std::chrono::duration<int64_t, std::ratio<1, 20>>;
  const auto wait = [&](Direction direction, Duration queue) -> Duration {
    const Shaper& shaper = lanes_[static_cast<size_t>(direction)].shaper;
    return std::chrono::ceil<Steps>(
        std::max(queue, instant(shaper.turn_when_idle(micros(now))) - now));
  };
  const Duration upload = foreign_queue(Direction::kUp, now);
  return {std::chrono::ceil<Steps>(upload), wait(Direction::kUp, upload),
          wait(Direction::kDown, foreign_queue(Direction::kDown, now))};
}

void AccessLink::play_bulk(Time now) {
  const auto next_step = [](const Bulk& bulk) { return bulk.flow.next_step(); };
  while (!bulk_.empty()) {
    Bulk& next = *std::ranges::min_element(bulk_, {}, next_step);
    if (next_step(next) > now) return;
    next.flow.step(
        [&](Time at) { return carry_packet(lane(next.direction), segment_bytes(), at, 0us); });
  }
}

void AccessLink::count_capacity(Time now) {
  play_bulk(now);
  for (Bulk& bulk : bulk_) {
    if (&*std::ranges::find(bulk_, bulk.id, &Bulk::id) != &bulk) continue;
    bulk.capacity_bytes +=
        lane(bulk.direction).shaper.capacity_bytes(micros(capacity_counted_), micros(now));
  }
  capacity_counted_ = now;
}

void AccessLink::begin_bulk(check::NodeId owner, TroubleId id, Direction direction, Time now) {
  count_capacity(now);
  const Duration jitter = transmission_time(direction, kJitterPackets * segment_bytes());
  bulk_.push_back({owner, id, direction, BulkFlow(now, jitter, Random(derive(id, {owner})))});
}

std::optional<BulkUse> AccessLink::bulk_use(check::NodeId owner, TroubleId id, Time now) {
  count_capacity(now);
  for (const Bulk& bulk : bulk_) {
    if (bulk.owner != owner || bulk.id != id) continue;
    return BulkUse{static_cast<double>(bulk.flow.packets_delivered() * segment_bytes()),
                   bulk.capacity_bytes};
  }
  return std::nullopt;
}

void AccessLink::end_bulk(check::NodeId owner, TroubleId id, Time now) {
  count_capacity(now);
  std::erase_if(bulk_, [&](const Bulk& bulk) { return bulk.owner == owner && bulk.id == id; });
}

}  // namespace lanternhall::scenario
