#include "check/scripted_call.h"

namespace lanternhall::check {

ScriptedCall::ScriptedCall(uint32_t floors, CouncilPolicy council)
    : observer({.number = 7,
                .floors = floors,
                .fps = kFps,
                .max_children = 3,
                .council = council,
                .measured_from = kMeasuredFrom,
                .measured_until = kMeasuredFrom + kMeasured},
               results) {
  for (Seat seat = 0; seat < kSeats; ++seat) add_peer(seat);
  begin_hosting(0, 1);
  trace_term(0, TraceKind::kRootBegan, 1);
  const std::array voters = {id(0), id(1), id(2)};
  observer.on_trace(now, 0, {.kind = TraceKind::kVotersChanged, .term = 1, .voters = voters});
  for (Seat seat = 1; seat < kSeats; ++seat) attach(seat, seat < 3 ? 0 : 1, 1);
  for (Seat seat = 0; seat < kSeats; ++seat) say(seat, PeerState::kConnected);
  observer.floor_passed(now, 0, speaker);
  play(kMeasuredFrom - now);
}

void ScriptedCall::add_peer(Seat seat, bool local) {
  observer.add_member(seat, {name(seat), {.up_kbps = 10'000}, local});
  observer.identify(seat, id(seat));
  observer.started(now, seat, Disk::kIntact);
}

void ScriptedCall::restart(Seat seat, Disk disk) {
  observer.stopped(now, seat);
  observer.started(now, seat, disk);
}

void ScriptedCall::trace(Seat seat, TraceKind kind, Seat other, uint64_t counter, uint64_t detail) {
  observer.on_trace(now, seat,
                    {.kind = kind,
                     .other = id(other),
                     .generation = {1, counter},
                     .detail = detail,
                     .lease = lease});
}

void ScriptedCall::trace_term(Seat seat, TraceKind kind, Term term) {
  observer.on_trace(now, seat, {.kind = kind, .term = term, .epoch = {term}});
}

void ScriptedCall::begin_hosting(Seat host, Term term) {
  trace_term(host, TraceKind::kHostBegan, term);
  for (Seat seat = 0; seat < kSeats; ++seat) {
    observer.on_event(now, seat, HostChanged{name(host), term});
  }
}

void ScriptedCall::admit(Seat seat, Seat from, uint64_t counter, Term term) {
  observer.on_trace(now, seat,
                    {.kind = TraceKind::kAdmitted,
                     .other = id(from),
                     .generation = {1, counter},
                     .epoch = {term}});
}

void ScriptedCall::attach(Seat seat, Seat parent, uint64_t counter, bool rollback) {
  trace(seat, TraceKind::kAttemptBegan, parent, counter);
  trace(seat, TraceKind::kSwapped, parent, counter, rollback ? 1 : 0);
}

void ScriptedCall::request_chat(Seat seat, RequestId request, const std::string& text) {
  observer.requested(now, seat, {.id = request, .text = text});
}

void ScriptedCall::apply_chat(Seat seat, uint64_t index, Seat from, const std::string& text) {
  observer.on_event(now, seat, Applied{.index = index, .from = name(from), .text = text});
}

Delivery ScriptedCall::delivery_of(const Stamp& stamp, size_t bytes) {
  Bytes payload(bytes);
  write_synthetic(stamp, payload);
  return read_delivery(id(stamp.speaker), {.kind = stamp.kind,
                                           .keyframe = stamp.since_keyframe == 0,
                                           .ends_frame = stamp.part + 1 == stamp.parts,
                                           .payload = payload});
}

void ScriptedCall::deliver(Seat seat, const Stamp& stamp) {
  const Delivery delivery = delivery_of(stamp);
  observer.overhear(now, seat, Opened{kUnknownLink, Sighting{delivery.packet, stamp.captured}});
  observer.on_deliver(now, seat, delivery);
}

Stamp ScriptedCall::audio_stamp() const {
  return {
      .captured = now - kTransit, .number = audio_number_at(now - kTransit), .speaker = speaker};
}

void ScriptedCall::send(Stamp stamp) {
  observer.published(now, stamp);
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (seat == speaker || starved.contains(seat)) continue;
    if (stamp.kind == MediaKind::kVideo && without_video.contains(seat)) continue;
    for (stamp.part = 0; stamp.part < stamp.parts; ++stamp.part) deliver(seat, stamp);
  }
}

void ScriptedCall::play(Duration length) {
  for (const Time end = now + length; now < end;) {
    now += kAudioInterval;
    if (now.time_since_epoch() % CallObserver::kTickInterval == 0s) observer.tick(now);
    if (speaker == kNoSeat) continue;
    for (const auto& [root, term] : roots) {
      if (!starved.contains(root)) trace_term(root, TraceKind::kOriginated, term);
    }
    Stamp stamp = audio_stamp();
    send(stamp);
    if (stamp.number % 2 != 0) continue;
    stamp.kind = MediaKind::kVideo;
    stamp.number = frame_number_at(stamp.captured, kFps);
    stamp.since_keyframe = stamp.number % kFramesPerKeyframe;
    stamp.parts = kParts;
    send(stamp);
  }
}

void ScriptedCall::starve(std::set<Seat> seats, Duration length) {
  starved.swap(seats);
  play(length);
  starved.swap(seats);
}

void ScriptedCall::finish() {
  play(kMeasuredFrom + kMeasured + CallObserver::kRunOut - now);
  observer.finish(now);
}

ScriptedCall::Counts ScriptedCall::violations() const {
  Counts counts;
  for (size_t i = 0; i < kViolationNames.size(); ++i) {
    const uint64_t count = results.violations[i].count;
    if (count > 0) counts[std::string(kViolationNames[i])] = count;
  }
  return counts;
}

}  // namespace lanternhall::check
