#include "core/media/gallery/slide_copy.h"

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

bool SlideCopy::takes(const Stream& stream, const Stream::Slot& slot) {
  follow_run(stream.name().run);
  advance(stream, slot);
  const ByteView payload = stream.packet(slot.number).value_or(Packet{}).payload;
  const size_t digest = std::hash<std::string>()({payload.begin(), payload.end()});
  if (slot.mark.repeat() && std::ranges::find(given_, digest) != given_.end()) return false;
  if (given_.size() == kMostRemembered) given_.pop_front();
  given_.push_back(digest);
  return true;
}

void SlideCopy::advance(const Stream& stream, const Stream::Slot& slot) {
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
  given_.clear();
}

bool SlideCopy::is_present() const {
  return wanted_ && whole_end_ && edition_of(run_, *whole_end_) - *wanted_ < kMostRepeated;
}

}  // namespace lanternhall::media
