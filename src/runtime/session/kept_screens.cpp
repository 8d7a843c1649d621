#include "runtime/session/kept_screens.h"

namespace lanternhall {

KeptScreens::Fate KeptScreens::take(MemberId speaker, const rtp::Delivery& delivery) {
  const MediaPacket& media = delivery.media;
  if (media.kind != MediaKind::kVideo || media.track != VideoTrack::kScreen) return Fate::kPlay;
  const Fate fate = screens_[speaker].kept.take(loop_.now(), delivery);
  set_timer();
  return fate;
}

// A screen may come before the log has said whose it is, and is listed only then.
void KeptScreens::follow(const Showing& showing, const Peer& peer) {
  for (auto entry = screens_.begin(); entry != screens_.end();) {
    const std::string_view name = peer.name_of(entry->first);
    const bool listed = std::ranges::any_of(showing.tiles, [&](const Showing::Tile& tile) {
      return tile.name == name && tile.track == VideoTrack::kScreen;
    });
    const bool awaits_name = !std::exchange(entry->second.shown, listed) && name.empty();
    entry = listed || awaits_name ? std::next(entry) : screens_.erase(entry);
  }
  set_timer();
}

void KeptScreens::replay(MemberId speaker) {
  const auto entry = screens_.find(speaker);
  if (entry != screens_.end()) entry->second.kept.want_replay();
  set_timer();
}

void KeptScreens::replay_due() {
  for (auto& entry : screens_) {
    if (!entry.second.shown) continue;
    entry.second.kept.replay_due(loop_.now(),
                                 [&](const rtp::Delivery& again) { play_(entry.first, again); });
  }
  set_timer();
}

void KeptScreens::set_timer() {
  Time due = kNever;
  for (const auto& [speaker, screen] : screens_) {
    if (screen.shown) due = std::min(due, screen.kept.deadline());
  }
  timer_.set(due);
}

}  // namespace lanternhall
