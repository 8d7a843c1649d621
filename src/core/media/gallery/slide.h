#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/boundary/context.h"
#include "core/media/gallery/clearance.h"

namespace lanternhall::media {

// Stores this peer's own shared screen, from its last keyframe on, so that it can be repeated to
// members who lack it. An encoder may send nothing while the screen stands still, and may ignore
// requests for a keyframe.
class Slide {
 public:
  using Publish = std::function<void(const MediaPacket& packet, bool first, bool last)>;

  explicit Slide(const Context& context) : context_(context) {}

  // A keyframe ends a repeat.
  void keep(const MediaPacket& packet, const Clearance::Arrival& arrival);
  void clear();
  // Asks `stays` about each stored packet in turn, and drops the others. The first that stays must
  // start a keyframe. If all stay, returns the number with which that keyframe was sent.
  std::optional<Number> sift(const std::function<bool(ByteView)>& stays);
  // Clearance explains these three.
  void on_carried(Number number) { clearance_.on_carried(number, context_.place.epoch); }
  void on_informed(Time as_of) { clearance_.on_informed(as_of); }
  void on_mute(std::optional<Epoch> informed_tree, Time ended);

  // Does nothing while the screen moves, since the repeat would be long and soon out of date.
  void begin_repeat();
  // Paces a repeat. If a large slide were sent at once, it would always grow too old in a slow
  // link's queue.
  void set_pace(uint32_t kbps);
  // Publishes what is due by then, or gives the repeat up if it is still waiting for clearance.
  void repeat_until(Time time, const Publish& publish);
  bool is_repeating() const { return next_.has_value(); }
  Time deadline() const { return next_ && is_cleared() ? due_ : kNever; }

 private:
  struct Kept {
    Bytes payload;
    bool keyframe = false;
    bool ends_frame = false;
  };

  bool is_cleared() const { return clearance_.allows_repeat(context_.place.epoch); }

  const Context& context_;
  Clearance clearance_;
  std::vector<Kept> packets_;
  size_t bytes_ = 0;
  bool in_keyframe_ = false;
  std::optional<Number> sent_from_;  // set only while no packet has been removed
  Time last_ = kLongAgo;
  Time frame_began_ = kLongAgo;
  std::optional<size_t> next_;  // the next packet to be repeated
  Time due_;
  uint32_t kbps_ = UINT32_MAX;
};

}  // namespace lanternhall::media
