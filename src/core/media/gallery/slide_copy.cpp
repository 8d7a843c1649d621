#include "core/media/gallery/slide_copy.h"

#include <utility>

namespace lanternhall::media {
namespace {

// Repeats take numbers too, so a whole copy may reach past its edition.
constexpr uint32_t kMostRepeated = 1 << 22;
// Late repairs of an earlier picture may lie among a slide's packets.
constexpr size_t kMostRemembered = 2 * kMaxSlidePackets;

}  // namespace

void SlideCopy::follow(const Source& source) {
  wanted_ = source.is_slide() ? std::optional(source.edition) : std::nullopt;
}

void SlideCopy::follow_run(uint32_t run) {
  if (run == run_) return;
  const std::optional<uint32_t> wanted = wanted_;
  *this = {};
  wanted_ = wanted;
  run_ = run;
}

void SlideCopy::take(const Stream& stream, const Stream::Slot& slot) {
  follow_run(stream.name().run);
  const Mark mark = slot.mark;
  const bool opens = mark.repeat() ? mark.starts_repeat() : mark.starts_keyframe();
  if (opens && slot.number >= missed_end_ && next_ < slot.number) next_ = slot.number;
  while (next_) {
    const Stream::Slot* had = stream.find(*next_, Stage::kReleased);
    if (had == nullptr) break;
    ++*next_;
    if (!had->mark.repeat() || had->mark.ends_repeat()) whole_end_ = next_;
  }
}

void SlideCopy::miss(const Stream& stream, const Stream::Slot& slot) {
  follow_run(stream.name().run);
  missed_end_ = std::max(missed_end_, slot.number + 1);
  forget();
}

void SlideCopy::forget() {
  next_.reset();
  whole_end_.reset();
}

bool SlideCopy::is_present() const {
  return wanted_ && whole_end_ && edition_of(run_, *whole_end_) - *wanted_ < kMostRepeated;
}

DeliveredScreens::Verdict DeliveredScreens::take(const Stream& stream, const Stream::Slot& slot) {
  Screen& screen = screen_of(stream.name());
  // A late packet of an earlier run takes the place of the present run's picture.
  for (Screen& other : screens_) {
    if (other.name.speaker == screen.name.speaker && &other != &screen) ++other.picture;
  }
  const ByteView payload = stream.packet(slot.number).value_or(Packet{}).payload;
  const size_t digest = std::hash<std::string>()({payload.begin(), payload.end()});
  const bool repeat = slot.mark.repeat();
  if (repeat) screen.repeats_end = std::max(screen.repeats_end, slot.number + 1);
  // A packet that is repaired or replayed may come after its own repeat.
  if (slot.number < screen.repeats_end) {
    const auto had =
        std::find_if(screen.packets.rbegin(), screen.packets.rend(), [&](const Delivered& packet) {
          return packet.digest == digest && (repeat || packet.number > slot.number);
        });
    if (had != screen.packets.rend()) {
      const bool in_picture = std::exchange(had->picture, screen.picture) == screen.picture;
      return in_picture ? Verdict::kInPicture : Verdict::kPutAway;
    }
  }
  if (screen.packets.size() == kMostRemembered) screen.packets.pop_front();
  screen.packets.push_back({digest, screen.picture, slot.number});
  return Verdict::kNew;
}

void DeliveredScreens::put_away(MemberId presenter) {
  for (Screen& screen : screens_) screen.picture += screen.name.speaker == presenter ? 1 : 0;
}

DeliveredScreens::Screen& DeliveredScreens::screen_of(const StreamName& name) {
  const auto known = std::ranges::find(screens_, name, &Screen::name);
  if (known != screens_.end()) {
    std::rotate(known, known + 1, screens_.end());
    return screens_.back();
  }
  if (screens_.size() == kMaxSources) screens_.erase(screens_.begin());
  return screens_.emplace_back(Screen{name});
}

}  // namespace lanternhall::media
