#include "session/kept_screens.h"

namespace lanternhall {

KeptScreens::Fate KeptScreens::take(Time now, MemberId speaker, const rtp::Delivery& delivery) {
  const MediaPacket& media = delivery.media;
  if (media.kind != MediaKind::kVideo || media.track != VideoTrack::kScreen) return Fate::kPlay;
  return screens_[speaker].kept.take(now, delivery);
}

void KeptScreens::mend(Time now, MemberId speaker, const rtp::Delivery& delivery) {
  const auto entry = screens_.find(speaker);
  if (entry != screens_.end()) entry->second.kept.mend(now, delivery);
}

// A screen may come before the log has said whose it is, and is listed only then. One that returns
// may be listed before it comes.
void KeptScreens::follow(const Showing& showing, const Peer& peer) {
  for (const Showing::Tile& tile : showing.tiles) {
    if (tile.track == VideoTrack::kScreen) screens_.try_emplace(peer.id_of(tile.name));
  }
  for (auto entry = screens_.begin(); entry != screens_.end();) {
    const std::string_view name = peer.name_of(entry->first);
    const bool listed = std::ranges::any_of(showing.tiles, [&](const Showing::Tile& tile) {
      return tile.name == name && tile.track == VideoTrack::kScreen;
    });
    entry->second.shown = listed;
    entry->second.named |= !name.empty();
    const bool awaits_name = !entry->second.named;
    if (!listed && !awaits_name) entry->second.kept.put_away();
    entry = awaits_name || !name.empty() ? std::next(entry) : screens_.erase(entry);
  }
}

void KeptScreens::replay(MemberId speaker) {
  const auto entry = screens_.find(speaker);
  if (entry != screens_.end()) entry->second.kept.want_replay();
}

void KeptScreens::replay_due(Time now) {
  for (auto& entry : screens_) {
    if (!entry.second.shown) continue;
    entry.second.kept.replay_due(
        now, [&](const rtp::Delivery& again) { play_(now, entry.first, again); });
  }
}

Time KeptScreens::deadline() const {
  Time due = kNever;
  for (const auto& [speaker, screen] : screens_) {
    if (screen.shown) due = std::min(due, screen.kept.deadline());
  }
  return due;
}

}  // namespace lanternhall
