#include "gap_tap.h"

#include <fmt/format.h>

namespace lanternhall::phases {

// The director names an event, and then its victim. A transfer has none.
void GapTap::on_note(Time now, std::string_view line) {
  constexpr std::string_view kEvent = "event \"";
  if (line.starts_with(kEvent)) {
    line.remove_prefix(kEvent.size());
    label_ = line.substr(0, line.find('"'));
    if (line.ends_with(": transfer_host")) strike(now, kNoSeat);
  } else if (!label_.empty() &&
             (line.ends_with(" stops") || line.find(" is impaired") != line.npos)) {
    strike(now, call_.cast().named(line.substr(0, line.find(' '))));
  }
}

void GapTap::strike(Time now, Seat victim) {
  const check::CallObserver& observer = call_.observer();
  const bool strikes_all = victim == kNoSeat || victim == ways_.talker() ||
                           victim == observer.root() || victim == observer.host();
  Blow& blow = blows_.emplace_back(Blow{std::exchange(label_, {}), now, victim, {}});
  const auto name = fmt::format("{}:{}", call_.plan().group().name, call_.plan().id().index);
  for (Seat seat = 0; seat < call_.cast().size(); ++seat) {
    parents_[seat] = observer.parent_of(seat);
    if (ways_.is_up(seat) && (strikes_all || call_.is_under(seat, victim)))
      blow.listeners[seat] = {.call = name, .listener = std::string(call_.cast().name(seat))};
  }
}

void GapTap::pass(Time now, Seat seat, Phase phase, Time caused_after) {
  if (blows_.empty() || caused_after < blows_.back().at) return;
  Blow& blow = blows_.back();
  const auto listener = blow.listeners.find(seat);
  if (listener != blow.listeners.end() && !listener->second.through[phase])
    listener->second.through[phase] = now - blow.at;
}

void GapTap::on_capture(Time now, const check::Stamp& stamp) {
  if (stamp.floor != 0) return;
  ways_.on_capture(now, stamp);
  end_gap(now, stamp.speaker, stamp.kind);
  pass(now, stamp.speaker, stamp.kind == MediaKind::kAudio ? kSound : kPicture);
}

void GapTap::on_trace(Time now, Seat seat, const Trace& step) {
  ways_.on_trace(now, seat, step);
  if (blows_.empty()) return;
  const bool was_child = parents_[seat] == blows_.back().victim;
  const bool asks =
      (step.kind == TraceKind::kAttemptBegan || step.kind == TraceKind::kAttemptRenewed) &&
      AttemptKind(step.detail) == AttemptKind::kRepair;
  const bool reigns = step.kind == TraceKind::kRootBegan;
  if (was_child && (asks || reigns)) pass(now, seat, kNoticed);
  if (was_child && (reigns || step.kind == TraceKind::kSwapped)) pass(now, seat, kSwapped);
  for (Seat other = 0; reigns && other < call_.cast().size(); ++other) pass(now, other, kNewRoot);
}

void GapTap::on_event(Time now, Seat seat, const Event& event) {
  if (std::holds_alternative<HostChanged>(event)) pass(now, seat, kNewHost);
}

void GapTap::on_deliver(Time now, Seat seat, const MediaPacket& packet) {
  const std::optional<check::Stamp> stamp = check::read_synthetic(packet.payload);
  if (!stamp || !ways_.on_deliver(now, seat, *stamp)) return;
  end_gap(now, seat, stamp->kind);
  pass(now, seat, stamp->kind == MediaKind::kAudio ? kSound : kPicture, stamp->captured);
}

void GapTap::end_gap(Time now, Seat seat, MediaKind kind) {
  const auto index = static_cast<size_t>(kind);
  const OpenGap open = std::exchange(open_[seat][index], {now, {}});
  for (Blow& blow : blows_) {
    if (now <= blow.at || open.since >= blow.at + check::kRecoveryLimit) continue;
    const auto listener = blow.listeners.find(seat);
    if (listener == blow.listeners.end()) continue;
    Gap& longest = listener->second.gaps[index];
    if (now - open.since > longest.length)
      longest = {now - open.since, open.since - blow.at, open.causes};
  }
}

void GapTap::tick(Time now) {
  if (now < call_.plan().scenario().measured_from()) return;
  for (auto& [seat, gaps] : open_) {
    if (!ways_.is_up(seat)) continue;
    auto& [sound, picture] = gaps;
    if (sound.since < now - check::kAudioInterval)
      sound.causes[ways_.why_no_sound(now, seat)] += kStep;
    if (picture.since < now - 4 * check::kAudioInterval)
      picture.causes[ways_.why_no_picture(now, seat)] += kStep;
  }
  // Once the listener knows a host that can acknowledge, its next request is ordered.
  const Seat host = call_.observer().host();
  if (blows_.empty() || host == kNoSeat || !call_.observer().can_acknowledge(host)) return;
  for (auto& [seat, listener] : blows_.back().listeners) {
    if (listener.through[kNewHost]) pass(now, seat, kEvents);
  }
}

void GapTap::finish(Time now, Passages& passages) {
  for (Seat seat = 0; seat < call_.cast().size(); ++seat) {
    if (!ways_.is_up(seat)) continue;
    for (const MediaKind kind : {MediaKind::kAudio, MediaKind::kVideo}) end_gap(now, seat, kind);
  }
  for (Blow& blow : blows_) {
    for (auto& [seat, listener] : blow.listeners) {
      const bool has_died = seat == blow.victim && !ways_.is_up(seat);
      if (!has_died && listener.gaps[0].length > Duration{})
        passages[blow.label].push_back(std::move(listener));
    }
  }
}

}  // namespace lanternhall::phases
