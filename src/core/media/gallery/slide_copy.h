#pragma once

#include <deque>

#include "core/media/gallery/lineup.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

// How much of another member's plain screen the application has been given. A screen that stands
// still sends nothing by which to notice a loss, so this is compared with what its sender offers.
class SlideCopy {
 public:
  void follow(const Source& source);
  // For each packet that the application may have. False for a repeat of one that it has had.
  bool takes(const Stream& stream, const Stream::Slot& slot);
  // For each packet that it may not.
  void miss(const Stream& stream, const Stream::Slot& slot);
  // The application has put the picture away.
  void forget();

  // The screen stands still, and the application has all that its present picture needs.
  bool is_present() const;
  std::optional<uint32_t> wanted_edition() const { return wanted_; }

 private:
  void follow_run(uint32_t run);
  void advance(const Stream& stream, const Stream::Slot& slot);

  std::optional<uint32_t> wanted_;
  uint32_t run_ = 0;
  Number missed_end_ = 0;
  std::optional<Number> next_;       // the first packet since a keyframe that it lacks
  std::optional<Number> whole_end_;  // it has the picture that the packets before this one make
  std::deque<size_t> given_;         // digests of the latest packets, by which to know a repeat's
};

}  // namespace lanternhall::media
