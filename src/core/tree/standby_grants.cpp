#include "core/tree/standby_grants.h"

#include <algorithm>

#include "core/tree/standby.h"

namespace lanternhall::tree {
namespace {

// A pulse without audio only shows the child that its own link works, and costs it a wake-up. So a
// clean path gets one only every few beacons. The root's death is detected without pulses.
constexpr uint32_t kCalmBeacons = 2;
constexpr uint32_t kCalmBeaconsBelowRoot = 3;
// On an uplink of 3 Mbit/s, this carries one voice to three members.
constexpr double kShareFromPictures = 0.08;

}  // namespace

// Grants that back up different parents share slots, but each has its own pulses. Together
// these get half of the uplink that the children leave free, since this peer's audio would
// otherwise wait behind them. Layered pictures fill any uplink, but are thinned to make way.
size_t StandbyGrants::bytes_for_a_pulse() const {
  const double feeds = static_cast<double>(slots_.slots().size()) * around_.media.feed_kbps();
  const double spare_kbps = std::max(around_.media.uplink_kbps() * kUsableUplinkShare - feeds, 0.);
  const double least_kbps =
      around_.media.layered() ? around_.media.uplink_kbps() * kShareFromPictures : 0;
  return static_cast<size_t>(std::max(spare_kbps / 2, least_kbps) * 1000 / 8 *
                             to_seconds(kBeaconInterval));
}

bool StandbyGrants::fits(MemberId child, MemberId covers) const {
  const auto others = std::ranges::count_if(
      grants_, [&](const Held& grant) { return grant.covers == covers && grant.child != child; });
  return slots_.slots().size() + others < slots_.room().audio_only;
}

void StandbyGrants::on(MemberId from, const Reserve& reserve) {
  auto grant = std::ranges::find(grants_, from, &Held::child);
  const bool renews = grant != grants_.end() && grant->generation == reserve.generation &&
                      around_.now() < grant->expires;
  if (!renews) end(from, reserve.generation);
  const bool fresh = renews || slots_.take_if_newest(from, reserve.generation);
  if (!fresh || !fits(from, reserve.covers)) {
    end(from, reserve.generation);
    // A late copy of the request is not refused, since that would end the slot that the grant has
    // become.
    if (fresh || !slots_.holds(from, reserve.generation)) {
      around_.send(
          from, Refusal{reserve.generation, fresh ? RefusalReason::kFull : RefusalReason::kStale});
    }
    return;
  }
  if (!renews) grant = grants_.insert(grants_.end(), {from, reserve.generation, reserve.covers});
  grant->ask = std::max(grant->ask, reserve.ask);
  grant->epoch = reserve.epoch;
  grant->wants_audio = reserve.wants_audio;
  grant->lossy = reserve.lossy;
  grant->sparing = reserve.sparing;
  grant->expires = around_.now() + kStandbyLease;
  around_.trace({.kind = TraceKind::kStandbyGranted,
                 .other = from,
                 .generation = reserve.generation,
                 .detail = slots_.room().audio_only,
                 .lease = kStandbyLease,
                 .covers = grant->covers});
  if (upstream_.beats_slowly() || reserve.sparing) send_pulse(*grant);
}

void StandbyGrants::honour(MemberId child, Generation generation) {
  const auto grant = std::ranges::find(grants_, child, &Held::child);
  if (grant != grants_.end() && grant->generation == generation && around_.now() < grant->expires) {
    slots_.honour(child, generation);
  }
}

void StandbyGrants::on_member_gone(MemberId member) { end(member, {UINT64_MAX, UINT64_MAX}); }

void StandbyGrants::make_way(MemberId child) {
  for (size_t i = grants_.size(); i-- > 0;) {
    const Held grant = grants_[i];
    if (grant.child == child || fits(child, grant.covers)) continue;
    around_.send(grant.child, Refusal{grant.generation, RefusalReason::kFull});
    end(grant.child, grant.generation);
  }
  on_member_gone(child);
}

void StandbyGrants::end(MemberId child, Generation generation) {
  const auto grant = std::ranges::find(grants_, child, &Held::child);
  if (grant == grants_.end() || grant->generation > generation) return;
  around_.trace(
      {.kind = TraceKind::kStandbyFreed, .other = child, .generation = grant->generation});
  grants_.erase(grant);
}

// In an idle call a pulse answers each renewal, and the timer only ends grants that have run out.
Time StandbyGrants::deadline() const {
  if (bridges_) return pulsed_at_ + kBeaconInterval;
  if (grants_.empty()) return kNever;
  if (upstream_.beats_slowly()) return std::ranges::min(grants_, {}, &Held::expires).expires;
  return pulsed_at_ + kBeaconInterval;
}

void StandbyGrants::send_pulse(const Held& grant, ByteView audio, bool bridges) {
  around_.trace({.kind = TraceKind::kStandbySent,
                 .other = grant.child,
                 .generation = grant.generation,
                 .epoch = upstream_.epoch()});
  const Pulse pulse{upstream_.header_for(grant.child, grant.generation, grant.epoch), grant.ask,
                    audio, bridges};
  around_.send(grant.child, pulse, audio.empty() ? Priority::kRoutine : Priority::kAudio);
}

// The backup's first packets as the root would reach the root's other children a trip after they
// have given the root up. So it sends them the speakers' audio ahead. If the root is alive, they
// hear it again before their time is up, and drop these packets.
void StandbyGrants::bridge() {
  std::array<uint8_t, kMessageBudget - 100> storage;
  size_t bytes = bytes_for_a_pulse();
  const auto audio_for = [&](MemberId child) {
    Writer audio(storage);
    if (bytes > 0) around_.media.write_uploaded_audio(audio, around_.round_trip(child) / 2);
    bytes -= std::min(bytes, audio.size() + media::kLinkOverheadBytes);
    return audio.written();
  };
  upstream_.note_bridging();
  // A claim has turned these children's grants into slots, which cannot open yet.
  for (const Slot& slot : slots_.slots()) {
    if (slot.state != Slot::State::kCommitted || slot.plea.parent_gone != upstream_.root() ||
        around_.now() >= slot.expires) {
      continue;
    }
    const FeedHeader header = upstream_.header_for(slot.child, slot.generation, upstream_.epoch());
    around_.trace({.kind = TraceKind::kFeedSent,
                   .other = slot.child,
                   .generation = slot.generation,
                   .epoch = upstream_.epoch()});
    around_.send(slot.child, Pulse{header, 0, audio_for(slot.child), true}, Priority::kAudio);
  }
  for (const Held& grant : grants_) {
    if (grant.covers == upstream_.root() && around_.now() < grant.expires)
      send_pulse(grant, audio_for(grant.child), true);
  }
}

void StandbyGrants::pulse(bool bridges) {
  if (upstream_.is_root()) upstream_.beat();
  const Time since = std::exchange(pulsed_at_, around_.now());
  ++beacons_;
  bridges_ = bridges;
  if (bridges_) bridge();
  size_t bytes = bytes_for_a_pulse();
  bytes -= std::min(bytes, grants_.size() * media::kLinkOverheadBytes);
  for (size_t i = grants_.size(); i-- > 0;) {
    const Held& grant = grants_[i];
    if (around_.now() >= grant.expires || around_.transport.find(grant.child) == nullptr) {
      on_member_gone(grant.child);
      continue;
    }
    if (bridges_ && grant.covers == upstream_.root()) continue;
    std::array<uint8_t, kMessageBudget - 100> storage;
    Writer audio(storage);
    const bool orphaned = grant.epoch < upstream_.epoch();
    const uint32_t every = grant.covers == upstream_.root() ? kCalmBeaconsBelowRoot : kCalmBeacons;
    if (!orphaned && grant.sparing) continue;
    if (!orphaned && !grant.wants_audio && !grant.lossy && beacons_ % every != 0) continue;
    if ((orphaned || grant.wants_audio) && bytes > 0) {
      around_.media.write_newest_audio(audio, since, around_.round_trip(grant.child) / 2);
      bytes -= std::min(bytes, audio.size());
    }
    send_pulse(grant, audio.written());
  }
}

}  // namespace lanternhall::tree
