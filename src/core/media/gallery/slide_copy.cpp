#include "core/media/gallery/slide_copy.h"

namespace lanternhall::media {
namespace {

// Repeats take numbers too, so a whole copy may reach past its edition.
constexpr uint32_t kMostRepeated = 1 << 22;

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
  bool taken = true;
  if (slot.mark.repeat()) {
    const Number start = slot.number - slot.mark.place_in_repeat();
    if (start > repeat_start_) {
      repeat_start_ = start;
      takes_repeat_ = next_ < start && !is_present();
    }
    taken = takes_repeat_ && start == repeat_start_;
  }
  if (slot.mark.starts_keyframe() && slot.number >= missed_end_ && next_ < slot.number) {
    next_ = slot.number;
  }
  while (next_) {
    const Stream::Slot* had = stream.find(*next_, Stage::kReleased);
    if (had == nullptr) break;
    ++*next_;
    if (!had->mark.repeat() || had->mark.ends_repeat()) whole_end_ = next_;
  }
  return taken;
}

void SlideCopy::miss(const Stream& stream, const Stream::Slot& slot) {
  follow_run(stream.name().run);
  missed_end_ = std::max(missed_end_, slot.number + 1);
  forget();
}

void SlideCopy::forget() {
  next_.reset();
  whole_end_.reset();
  // The rest of a repeat that is under way would not make a picture.
  takes_repeat_ = false;
}

bool SlideCopy::is_present() const {
  return wanted_ && whole_end_ && edition_of(run_, *whole_end_) - *wanted_ < kMostRepeated;
}

}  // namespace lanternhall::media
