#pragma once

#include <deque>
#include <vector>

#include "core/media/gallery/lineup.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

// Tracks how much of another member's screen the application has been given, if that screen has
// only one size. A screen that stands still sends nothing by which to notice a loss, so this
// compares what has arrived with what the sender offers.
class SlideCopy {
 public:
  void follow(const Source& source);
  // Call this for each packet that the application may have.
  void take(const Stream& stream, const Stream::Slot& slot);
  // Call this for each packet that the application may not have.
  void miss(const Stream& stream, const Stream::Slot& slot);
  // The application has put the picture away.
  void forget();

  // The screen stands still, and the application has all that its present picture needs.
  bool is_present() const;
  std::optional<uint32_t> wanted_edition() const { return wanted_; }

 private:
  void follow_run(uint32_t run);

  std::optional<uint32_t> wanted_;
  uint32_t run_ = 0;
  Number missed_end_ = 0;
  std::optional<Number> next_;       // the first packet since a keyframe that it lacks
  std::optional<Number> whole_end_;  // it has the picture that the packets before this one make
};

// Recognises the packets of a repeat by the digests of those that were already delivered. It
// outlasts a screen's tile, since a screen may be hidden for any time and come back unchanged.
class DeliveredScreens {
 public:
  enum class Verdict : uint8_t {
    kNew,
    kInPicture,
    kPutAway,  // it was delivered, but the picture has been put away since
  };

  // Unless the result is kNew, the packet must not be delivered.
  Verdict take(const Stream& stream, const Stream::Slot& slot);
  void put_away(MemberId presenter);

 private:
  struct Delivered {
    size_t digest = 0;
    uint64_t picture = 0;
    Number number = 0;
  };
  struct Screen {
    StreamName name;
    uint64_t picture = 0;  // how often it has been put away
    Number repeats_end = 0;
    std::deque<Delivered> packets;
  };

  Screen& screen_of(const StreamName& name);

  std::vector<Screen> screens_;  // the one that was heard last is last
};

}  // namespace lanternhall::media
