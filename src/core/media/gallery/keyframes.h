#pragma once

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/media/gallery/lineup.h"
#include "core/media/store/stream.h"
#include "core/media/wire/messages.h"

namespace lanternhall::media {

// What a new keyframe would take, going by the encoder's last.
struct KeyframeCost {
  Duration wait{};  // for the next frame
  size_t bytes = 0;
};

// Notices when a picture cannot be repaired, and asks for a keyframe. Requests go up the tree and
// are merged at each hop, and the speaker limits how often its encoder is asked.
class KeyframeRequests {
 public:
  KeyframeRequests(Context& context, Transport& transport, Streams& streams)
      : context_(context), transport_(transport), streams_(streams) {}

  void on_released(Stream& stream, const Stream::Slot& slot);
  void on_published(Stream& stream, const Stream::Slot& slot);
  // Some of this peer's own video was given no number, for example during a mute, so no listener
  // can notice that it is missing.
  void on_withheld(VideoTrack track);
  KeyframeCost cost(const StreamName& own);
  // The whole call has lost this picture, so it asks the encoder without the usual wait.
  void want_at_once(const StreamName& own);
  void on_ask(Reader& body);
  // Any keyframe that starts at or after `from` will do.
  void ask(Stream& stream, Number from);
  // Asks the sender directly, which also works for a stream that stands still or is not carried
  // here.
  void ask_sender(const SourceId& source, size_t size);
  // Returns true, once, when the screen's encoder has had time to answer a request and has not.
  bool take_unanswered_screen();

  void on_timer();
  Time deadline() const { return std::min(deadline_, screen_answer_due_); }

 private:
  // The state of one of this peer's own encoders.
  struct Encoding {
    bool wanted = false;
    bool withheld = true;  // as is all that the encoder made before this run
    Time last_wanted = kLongAgo;
    Time last_frame = kLongAgo;
    Duration frame_interval{};
    size_t keyframe_bytes = 0;
    Time next_at = kLongAgo;
    Time paid_at = kLongAgo;  // when its keyframes so far would have ended at the usual spacing
    bool layered = false;
  };

  void space_next(Encoding& own) const;
  Encoding& encoder(VideoTrack track, size_t size) {
    return encoders_[static_cast<size_t>(track) * kMaxLayers + size];
  }
  void want(VideoTrack track, size_t size);
  void send(const Contact& to, const StreamName& stream, Number from);
  void note_keyframe(Stream& stream, Number start);

  Context& context_;
  Transport& transport_;
  Streams& streams_;
  std::array<Encoding, 2 * kMaxLayers> encoders_;
  Time deadline_ = kNever;
  Time screen_answer_due_ = kNever;
};

}  // namespace lanternhall::media
