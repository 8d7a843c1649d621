#include "gap_tap.h"

#include <fmt/format.h>

namespace lanternhall::phases {

// The director names an event, and then its victim. A transfer has none.
void GapTap::on_note(Time now, std::string_view line) {
  constexpr std::string_view kEvent = "event \"";
  if (line.starts_with(kEvent)) {
    line.remove_prefix(kEvent.size());
    label_ = line.substr(0, line.find('"'));
    if (line.ends_with(": transfer_host")) strike(now, kNoNode);
  } else if (!label_.empty() &&
             (line.ends_with(" stops") || line.find(" is impaired") != line.npos)) {
    strike(now, call_.cast().named(line.substr(0, line.find(' '))));
  }
}

void GapTap::strike(Time now, NodeId victim) {
  const check::CallObserver& observer = call_.observer();
  const bool strikes_all = victim == kNoNode || victim == ways_.talker() ||
                           victim == observer.root() || victim == observer.host();
  Blow& blow = blows_.emplace_back(Blow{std::exchange(label_, {}), now, victim, {}});
  const auto name = fmt::format("{}:{}", call_.plan().group().name, call_.plan().id().index);
  for (NodeId node = 0; node < call_.cast().size(); ++node) {
    parents_[node] = observer.parent_of(node);
    if (ways_.is_up(node) && (strikes_all || call_.is_under(node, victim)))
      blow.listeners[node] = {.call = name, .listener = std::string(call_.cast().name(node))};
  }
}

void GapTap::pass(Time now, NodeId node, Phase phase, Time caused_after) {
  if (blows_.empty() || caused_after < blows_.back().at) return;
  Blow& blow = blows_.back();
  const auto listener = blow.listeners.find(node);
  if (listener != blow.listeners.end() && !listener->second.through[phase])
    listener->second.through[phase] = now - blow.at;
}

void GapTap::on_capture(Time now, const check::Stamp& stamp) {
  if (stamp.floor != 0) return;
  ways_.on_capture(now, stamp);
  end_gap(now, stamp.speaker, stamp.kind);
  pass(now, stamp.speaker, stamp.kind == MediaKind::kAudio ? kSound : kPicture);
}

void GapTap::on_trace(Time now, NodeId node, const Trace& step) {
  ways_.on_trace(now, node, step);
  if (blows_.empty()) return;
  const bool was_child = parents_[node] == blows_.back().victim;
  const bool asks =
      (step.kind == TraceKind::kAttemptBegan || step.kind == TraceKind::kAttemptRenewed) &&
      AttemptKind(step.detail) == AttemptKind::kRepair;
  const bool reigns = step.kind == TraceKind::kRootBegan;
  if (was_child && (asks || reigns)) pass(now, node, kNoticed);
  if (was_child && (reigns || step.kind == TraceKind::kSwapped)) pass(now, node, kSwapped);
  for (NodeId other = 0; reigns && other < call_.cast().size(); ++other) pass(now, other, kNewRoot);
}

void GapTap::on_event(Time now, NodeId node, const Event& event) {
  if (std::holds_alternative<HostChanged>(event)) pass(now, node, kNewHost);
}

void GapTap::on_deliver(Time now, NodeId node, const MediaPacket& packet) {
  const std::optional<check::Stamp> stamp = check::read_synthetic(packet.payload);
  if (!stamp || !ways_.on_deliver(now, node, *stamp)) return;
  end_gap(now, node, stamp->kind);
  pass(now, node, stamp->kind == MediaKind::kAudio ? kSound : kPicture, stamp->captured);
}

void GapTap::end_gap(Time now, NodeId node, MediaKind kind) {
  const auto index = static_cast<size_t>(kind);
  const OpenGap open = std::exchange(open_[node][index], {now, {}});
  for (Blow& blow : blows_) {
    if (now <= blow.at || open.since >= blow.at + check::kRecoveryLimit) continue;
    const auto listener = blow.listeners.find(node);
    if (listener == blow.listeners.end()) continue;
    Gap& longest = listener->second.gaps[index];
    if (now - open.since > longest.length)
      longest = {now - open.since, open.since - blow.at, open.causes};
  }
}

void GapTap::tick(Time now) {
  if (now < call_.plan().scenario().measured_from()) return;
  for (auto& [node, gaps] : open_) {
    if (!ways_.is_up(node)) continue;
    auto& [sound, picture] = gaps;
    if (sound.since < now - check::kAudioInterval)
      sound.causes[ways_.why_no_sound(now, node)] += kStep;
    if (picture.since < now - 4 * check::kAudioInterval)
      picture.causes[ways_.why_no_picture(now, node)] += kStep;
  }
  // Once the listener knows a host that can acknowledge, its next request is ordered.
  const NodeId host = call_.observer().host();
  if (blows_.empty() || host == kNoNode || !call_.observer().can_acknowledge(host)) return;
  for (auto& [node, listener] : blows_.back().listeners) {
    if (listener.through[kNewHost]) pass(now, node, kEvents);
  }
}

void GapTap::finish(Time now, Passages& passages) {
  for (NodeId node = 0; node < call_.cast().size(); ++node) {
    if (!ways_.is_up(node)) continue;
    for (const MediaKind kind : {MediaKind::kAudio, MediaKind::kVideo}) end_gap(now, node, kind);
  }
  for (Blow& blow : blows_) {
    for (auto& [node, listener] : blow.listeners) {
      const bool has_died = node == blow.victim && !ways_.is_up(node);
      if (!has_died && listener.gaps[0].length > Duration{})
        passages[blow.label].push_back(std::move(listener));
    }
  }
}

}  // namespace lanternhall::phases
