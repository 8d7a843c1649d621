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
  for (NodeId node = 0; node < kNodes; ++node) add_peer(node);
  begin_hosting(0, 1);
  trace_term(0, TraceKind::kRootBegan, 1);
  const std::array voters = {id(0), id(1), id(2)};
  observer.on_trace(now, 0, {.kind = TraceKind::kVotersChanged, .term = 1, .voters = voters});
  for (NodeId node = 1; node < kNodes; ++node) attach(node, node < 3 ? 0 : 1, 1);
  for (NodeId node = 0; node < kNodes; ++node) say(node, PeerState::kConnected);
  observer.floor_passed(now, 0, speaker);
  play(kMeasuredFrom - now);
}

void ScriptedCall::add_peer(NodeId node, bool local) {
  observer.add_member(node, {name(node), {.up_kbps = 10'000}, local});
  observer.identify(node, id(node));
  observer.started(now, node, Disk::kIntact);
}

void ScriptedCall::restart(NodeId node, Disk disk) {
  observer.stopped(now, node);
  observer.started(now, node, disk);
}

void ScriptedCall::trace(NodeId node, TraceKind kind, NodeId other, uint64_t counter,
                         uint64_t detail) {
  observer.on_trace(now, node,
                    {.kind = kind,
                     .other = id(other),
                     .generation = {1, counter},
                     .detail = detail,
                     .lease = lease});
}

void ScriptedCall::trace_term(NodeId node, TraceKind kind, Term term) {
  observer.on_trace(now, node, {.kind = kind, .term = term, .epoch = {term}});
}

void ScriptedCall::begin_hosting(NodeId host, Term term) {
  trace_term(host, TraceKind::kHostBegan, term);
  for (NodeId node = 0; node < kNodes; ++node) {
    observer.on_event(now, node, HostChanged{name(host), term});
  }
}

void ScriptedCall::admit(NodeId node, NodeId from, uint64_t counter, Term term) {
  observer.on_trace(now, node,
                    {.kind = TraceKind::kAdmitted,
                     .other = id(from),
                     .generation = {1, counter},
                     .epoch = {term}});
}

void ScriptedCall::attach(NodeId node, NodeId parent, uint64_t counter, bool rollback) {
  trace(node, TraceKind::kAttemptBegan, parent, counter);
  trace(node, TraceKind::kSwapped, parent, counter, rollback ? 1 : 0);
}

void ScriptedCall::request_chat(NodeId node, RequestId request, const std::string& text) {
  observer.requested(now, node, {.id = request, .text = text});
}

void ScriptedCall::apply_chat(NodeId node, uint64_t index, NodeId from, const std::string& text) {
  observer.on_event(now, node, Applied{.index = index, .from = name(from), .text = text});
}

Delivery ScriptedCall::delivery_of(const Stamp& stamp, size_t bytes) {
  Bytes payload(bytes);
  write_synthetic(stamp, payload);
  return read_delivery(id(stamp.speaker), {.kind = stamp.kind,
                                           .keyframe = stamp.since_keyframe == 0,
                                           .ends_frame = stamp.part + 1 == stamp.parts,
                                           .payload = payload});
}

void ScriptedCall::deliver(NodeId node, const Stamp& stamp) {
  const Delivery delivery = delivery_of(stamp);
  observer.overhear(now, node, Opened{kUnknownLink, Sighting{delivery.packet, stamp.captured}});
  observer.on_deliver(now, node, delivery);
}

Stamp ScriptedCall::audio_stamp() const {
  return {
      .captured = now - kTransit, .number = audio_number_at(now - kTransit), .speaker = speaker};
}

void ScriptedCall::send(Stamp stamp) {
  observer.published(now, stamp);
  for (NodeId node = 0; node < kNodes; ++node) {
    if (node == speaker || starved.contains(node)) continue;
    if (stamp.kind == MediaKind::kVideo && without_video.contains(node)) continue;
    for (stamp.part = 0; stamp.part < stamp.parts; ++stamp.part) deliver(node, stamp);
  }
}

void ScriptedCall::play(Duration length) {
  for (const Time end = now + length; now < end;) {
    now += kAudioInterval;
    if (now.time_since_epoch() % CallObserver::kTickInterval == 0s) observer.tick(now);
    if (speaker == kNoNode) continue;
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

void ScriptedCall::starve(std::set<NodeId> nodes, Duration length) {
  starved.swap(nodes);
  play(length);
  starved.swap(nodes);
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
