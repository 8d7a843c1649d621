#include "core/media/gallery/viewer.h"

namespace lanternhall::media {
namespace {

constexpr Duration kShownFor = 1500ms;
// A lineup says a little late that a screen stands still, and a little early that it moves again.
constexpr Duration kSlideShownFor = 2 * kShownFor;
// Long enough to see a source through a change of root.
constexpr Duration kForgetAfter = 3s;
constexpr Duration kFirstRetry = 600ms;
constexpr uint8_t kMostDoublings = 4;  // an encoder may never answer
constexpr Duration kArriving = 300ms;

// With repair and control, and both ways, this comes to under 200 MB an hour.
constexpr uint32_t kSaverKbps = 360;

// Sizes are taken to have 180, 360 and 720 lines. A picture may be drawn a third larger than it is.
Level level_for(uint32_t height) {
  if (height <= 240) return kSmallest;
  return height <= 480 ? kFair : kBest;
}

}  // namespace

void Viewer::forget_picture(Tile& tile) {
  tile.has_picture = false;
  tile.slide.forget();
  if (tile.id.track == VideoTrack::kScreen) delivered_.put_away(tile.id.member);
}

Viewer::Tile& Viewer::tile(const SourceId& source) {
  Tile* known = find_source(tiles_, source);
  if (known != nullptr) return *known;
  forget_picture(tiles_.emplace_back(Tile{.id = source, .listed = context_.now}));
  return tiles_.back();
}

void Viewer::watch(Watching watching) {
  watching_ = std::move(watching);
  if (watching_.data == DataUse::kSaver) watching_.tiles = std::min(watching_.tiles, 1U);
  if (watching_.data >= DataUse::kSoundOnly) watching_.tiles = 0;
  pinned_.clear();
  pinned_among_.clear();
}

Level Viewer::stage_level() const {
  if (context_.saves_data()) return kSmallest;
  return watching_.stage_height == 0 ? kBest : level_for(watching_.stage_height);
}

// Nobody misses every other frame of a thumbnail.
Level Viewer::tile_level() const {
  constexpr uint32_t kThumbnailHeight = 150;
  const uint32_t height = watching_.tile_height;
  if (context_.saves_data() || (height != 0 && height <= kThumbnailHeight)) return kLowest;
  return level_for(height);
}

// A screen is what the meeting is about, so a member that saves data takes it on top of its
// allowance.
Allowance Viewer::allowance(std::span<const Source> sources, uint32_t audio_kbps) const {
  const Allowance capped = Allowance::capped(watching_.max_kbps, audio_kbps);
  if (!context_.saves_data()) return capped;
  uint32_t kbps = kSaverKbps;
  for (const Source& source : sources) {
    if (source.is_screen()) kbps += source.kbps(fit(lanes_at(kLowest), kBest, source.offered));
  }
  return capped.within(Allowance::capped(kbps, audio_kbps));
}

// Comparing names by sight is too slow to do at every plan.
void Viewer::find_pinned(const Roster& roster) {
  const auto is_same = [](const auto& known, const Member& member) {
    return known.first == member.id && known.second == member.name;
  };
  if (watching_.pins.empty() && watching_.page.empty()) return;
  if (std::ranges::equal(pinned_among_, roster.members(), is_same)) return;
  pinned_among_.clear();
  for (const Member& member : roster.members()) pinned_among_.emplace_back(member.id, member.name);
  pinned_.clear();
  for (const std::string& name : watching_.pins) {
    if (const Member* member = roster.find_by_sight(name)) pinned_.push_back(member->id);
  }
  on_page_ = pinned_;
  for (const std::string& name : watching_.page) {
    if (const Member* member = roster.find_by_sight(name)) on_page_.push_back(member->id);
  }
}

bool Viewer::is_off_page(const SourceId& source) const {
  return source.track == VideoTrack::kCamera && !watching_.page.empty() &&
         std::ranges::count(on_page_, source.member) == 0;
}

void Viewer::pick(MemberId self, const Roster& roster, std::span<const Source> sources) {
  claim_.shares.resize(sources.size());
  // The offers of members who have left stay in the lineup for a few seconds, and must not keep
  // another camera out.
  std::vector<MemberId> leavers;
  for (size_t index = 0; index < sources.size(); ++index) {
    const Source& source = sources[index];
    Tile& own = tile(source.id);
    const bool is_member = roster.find(source.id.member) != nullptr;
    own.was_member = own.was_member || is_member;
    if (own.was_member && !is_member) leavers.push_back(source.id.member);
    claim_.shares[index] = {.want = {.id = source.id, .as_talker = source.is(Source::kTalking)},
                            .cap = own.wanted};
  }
  find_pinned(roster);
  for (const MemberId member : pinned_) {
    const Source* source = find_source(sources, {member});
    if (source != nullptr) claim_.shares[source - sources.data()].want.pinned = true;
  }
  if (watching_.tiles == 0) return;

  uint32_t left = watching_.tiles;
  const auto take = [&](Level level, auto chosen) {
    for (size_t index = 0; index < sources.size(); ++index) {
      const Source& source = sources[index];
      Want& want = claim_.shares[index].want;
      const bool can_be_had =
          source.offered != 0 && source.id.member != self && !is_off_page(source.id);
      if (want.lanes != 0 || !can_be_had || !chosen(source, want)) continue;
      if (!source.is_screen() && left == 0) continue;
      left -= source.is_screen() ? 0 : 1;
      want.lanes = lanes_at(source.is_screen() ? kBest : level);
    }
  };
  take(stage_level(),
       [](const Source& one, const Want& want) { return one.is_screen() || want.pinned; });
  const auto stays = [&](const Source& one) {
    return std::ranges::count(leavers, one.id.member) == 0;
  };
  take(stage_level(),
       [&](const Source& one, const Want&) { return stays(one) && one.is(Source::kTalking); });
  take(tile_level(),
       [&](const Source& one, const Want&) { return stays(one) && !one.is(Source::kStill); });
  take(tile_level(), [&](const Source& one, const Want&) { return stays(one); });
  take(tile_level(), [](const Source&, const Want&) { return true; });
}

const Claim& Viewer::choose(MemberId self, const Roster& roster, std::span<const Source> sources,
                            uint32_t audio_kbps) {
  const Time now = context_.now;
  pick(self, roster, sources);
  claim_.own = allowance(sources, audio_kbps);
  Claim* const claim = &claim_;
  allot(now, sources, {&claim, 1}, {});

  for (size_t index = 0; index < sources.size(); ++index) {
    const Source& source = sources[index];
    Share& share = claim_.shares[index];
    Tile& shown = tile(source.id);
    const bool chosen = fit(share.want.lanes, share.cap, source.offered) != 0;
    const Level supplied =
        level_of(fit(share.want.lanes, std::min(share.cap, source.cap), source.offered));
    const Level before = std::exchange(shown.wanted, chosen ? std::max(supplied, kLowest) : 0);
    shown.listed = now;
    shown.still = source.is(Source::kStill);
    if (source.is_slide()) shown.stood = now;
    const std::optional<uint32_t> edition = shown.slide.wanted_edition();
    if (!source.is(Source::kLayered)) shown.slide.follow(source);
    if (!chosen) {
      shown.line.interrupt();
      forget_picture(shown);
      if (before > 0 && source.offered != 0 && !source.is_screen()) {
        context_.driver.put_away(source.id.member);
      }
      continue;
    }
    if (shown.wanted != before || shown.slide.wanted_edition() != edition) {
      shown.asks = 0;
      shown.next_ask = kLongAgo;
    }
    advance(shown);
    ask_if_waiting(shown);
    const std::optional<size_t> size = shown.line.size();
    if (size && *size != size_of(shown.wanted - 1)) share.want.kept = lanes_of_size(*size);
  }
  put_away_withdrawn_screens(sources);
  std::erase_if(tiles_, [now](const Tile& old) {
    return now - std::max(old.listed, old.shown) > kForgetAfter;
  });
  return claim_;
}

void Viewer::put_away_withdrawn_screens(std::span<const Source> sources) {
  for (Tile& old : tiles_) {
    if (old.id.track != VideoTrack::kScreen) continue;
    const bool was_listed = std::exchange(old.in_lineup, find_source(sources, old.id) != nullptr);
    if (!was_listed || old.in_lineup) continue;
    forget_picture(old);
    old.slide = {};
    old.shown = kLongAgo;
  }
}

// A size that is on its way begins with a keyframe. One that is here already needs a new one, and
// so does the full frame rate of an encoder that marks no sync frames.
void Viewer::ask_if_waiting(Tile& tile) {
  const Time now = context_.now;
  if (now < tile.next_ask) return;
  const size_t size = size_of(tile.wanted - 1);
  Stream* stream = tile.line.stream(base_lane(size));
  // A slide is asked for until it is here, since nothing else would ever bring it.
  if (tile.lacks_slide() ? now - tile.arrived > kArriving
                         : tile.still && !tile.has_picture && tile.asks < kMostDoublings) {
    keyframes_.ask_sender(tile.id, 0);
  } else if (stream != nullptr && (tile.line.size() != size || tile.line.lacks_sync(now)) &&
             now - stream->last_released() < kArriving &&
             now - stream->picture.keyframe_came > kArriving) {
    keyframes_.ask(*stream, stream->end());
  } else {
    return;
  }
  tile.next_ask = now + kFirstRetry * (1 << tile.asks);
  tile.asks = std::min<uint8_t>(tile.asks + 1, kMostDoublings);
}

void Viewer::ask_keyframe(const Source& source) {
  Tile& shown = tile(source.id);
  if (context_.now - shown.player_asked < kArriving) return;
  shown.player_asked = context_.now;
  const size_t size = shown.line.size().value_or(size_of(std::max(shown.wanted, kLowest) - 1));
  keyframes_.ask_sender(source.id, source.is(Source::kLayered) ? size : 0);
}

bool Viewer::has_room_for(const SourceId& stranger) const {
  if (stranger.track == VideoTrack::kScreen) return watching_.tiles > 0;
  if (is_off_page(stranger)) return false;
  return std::ranges::count_if(tiles_, [this](const Tile& other) {
           return other.wanted > 0 && other.id.track == VideoTrack::kCamera &&
                  context_.now - other.shown < kShownFor;
         }) < watching_.tiles;
}

void Viewer::on_released(Stream& stream, const Stream::Slot& slot) {
  if (streams_.is_outlived(stream)) {
    stream.picture.withheld = !slot.mark.layered();
    return;
  }
  const SourceId source = source_of(stream.name());
  Tile* shown = find_source(tiles_, source);
  if (shown == nullptr) {
    const bool welcome = !slot.mark.layered() && has_room_for(source);
    shown = &tile(source);
    shown->wanted = welcome ? kLowest : 0;
  }
  if (slot.mark.layered()) shown->line.note(stream);
  if (slot.mark.starts_keyframe()) shown->player_asked = kLongAgo;
  if (stream.silenced || shown->wanted == 0) {
    shown->line.interrupt();
    shown->slide.miss(stream, slot);
    if (source.track == VideoTrack::kScreen) delivered_.put_away(source.member);
    stream.picture.withheld = !slot.mark.layered();
  } else if (slot.mark.layered()) {
    advance(*shown);
  } else {
    play_plain(*shown, stream, slot);
  }
}

void Viewer::play_plain(Tile& tile, Stream& stream, const Stream::Slot& slot) {
  using Verdict = DeliveredScreens::Verdict;
  tile.line.interrupt();
  tile.arrived = context_.now;
  Verdict verdict = Verdict::kNew;
  if (tile.id.track == VideoTrack::kScreen) {
    tile.slide.take(stream, slot);
    verdict = delivered_.take(stream, slot);
  }
  if (verdict == Verdict::kInPicture) {
    return context_.driver.remind(tile.id.member,
                                  stream.packet(slot.number).value_or(Packet{}).payload);
  }
  tile.shown = context_.now;
  tile.has_picture = tile.has_picture || slot.mark.keyframe();
  if (verdict == Verdict::kNew) {
    play_(stream, slot);
  } else if (const std::optional<Packet> packet = stream.packet(slot.number)) {
    context_.driver.recall(tile.id.member, {.kind = MediaKind::kVideo,
                                            .keyframe = slot.mark.keyframe(),
                                            .ends_frame = slot.mark.ends_frame(),
                                            .payload = packet->payload,
                                            .track = VideoTrack::kScreen,
                                            .repeat = true});
  }
  if (std::exchange(stream.picture.withheld, false)) keyframes_.ask(stream, slot.number);
}

void Viewer::advance(Tile& tile) {
  const std::optional<size_t> before = tile.line.size();
  if (!tile.line.advance(context_.now, tile.wanted, play_)) return;
  tile.shown = context_.now;
  tile.has_picture = true;
  news_ = news_ || tile.line.size() != before;
}

bool Viewer::receives_video() const {
  return std::ranges::any_of(
      tiles_, [this](const Tile& tile) { return context_.now - tile.shown < kShownFor; });
}

// A slide that is out of date stays for as long as the present one may be on its way.
bool Viewer::is_shown(const Tile& tile) const {
  const Time now = context_.now;
  if (tile.wanted == 0) return false;
  if (now - tile.shown < kShownFor) return true;
  return tile.id.track == VideoTrack::kScreen && tile.has_picture && tile.in_lineup &&
         now - std::max(tile.shown, tile.stood) < kSlideShownFor &&
         !(tile.lacks_slide() && tile.asks == kMostDoublings);
}

void Viewer::announce(const Roster& roster) {
  std::vector<std::pair<SourceId, uint8_t>> now_shown;
  for (Tile& tile : tiles_) {
    if (is_shown(tile)) {
      now_shown.emplace_back(tile.id, static_cast<uint8_t>(tile.line.size().value_or(0)));
    } else if (tile.id.track == VideoTrack::kScreen && tile.has_picture) {
      forget_picture(tile);
    }
  }
  if (now_shown == announced_) return;
  std::erase_if(now_shown,
                [&](const auto& shown) { return roster.find(shown.first.member) == nullptr; });
  if (now_shown == announced_) return;
  announced_ = std::move(now_shown);
  // The application may discard the screen of a member who is not on the roster, so the picture
  // must be fetched again once it is. The presenter may already be back before the log says so.
  for (Tile& tile : tiles_) {
    if (tile.id.track == VideoTrack::kScreen && !roster.find(tile.id.member)) forget_picture(tile);
  }

  Showing event;
  for (const auto& [source, size] : announced_) {
    event.tiles.push_back({roster.find(source.member)->name, source.track, size});
  }
  std::ranges::sort(event.tiles, {},
                    [](const Showing::Tile& tile) { return std::tie(tile.name, tile.track); });
  context_.driver.notify(std::move(event));
}

}  // namespace lanternhall::media
