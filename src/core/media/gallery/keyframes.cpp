#include "core/media/gallery/keyframes.h"

#include <utility>

namespace lanternhall::media {
namespace {

constexpr Duration kRepairHopeless = 500ms;  // since the last decodable packet's capture
constexpr Duration kShortestWait = 200ms;    // since the hole showed
constexpr Duration kNewcomerWait = 50ms;
constexpr Duration kFirstRetry = 600ms;
constexpr uint8_t kQuickAsks = 2;
constexpr uint8_t kMostDoublings = 4;  // an encoder may never answer
constexpr Duration kAnswerTime = 150ms;
constexpr Duration kMergeWindow = 300ms;
// Keyframes are large, so a run of them would deepen the overload that most often causes it.
constexpr Duration kShortestSpacing = 500ms;
constexpr Duration kLongestSpacing = 1200ms;
constexpr Duration kSpacingInABurst = 250ms;
constexpr Duration kBurst = 4s;  // of the usual spacing, which may be spent at once
// A stream first seen this early will be repaired back to its start.
constexpr Number kYoungStream = kMaxGroupSize;
constexpr float kLossThatRepeatsAsks = 0.02F;
constexpr int kCopiesUnderLoss = 3;
constexpr Number kAnyFrom = Number{1} << 56;

}  // namespace

void KeyframeRequests::note_keyframe(Stream& stream, Number start) {
  Stream::Picture& picture = stream.picture;
  if (picture.keyframe >= start) return;
  picture.keyframe = start;
  picture.keyframe_came = context_.now;
  picture.keyframe_captured = stream.find(start, Stage::kHeld)->born - stream.forgiven(start);
  picture.passed_on = kLongAgo;
}

void KeyframeRequests::on_released(Stream& stream, const Stream::Slot& slot) {
  if (is_droppable(stream.name().lane)) return;
  Stream::Picture& picture = stream.picture;
  const Time now = context_.now;
  if (!picture.next && slot.number < kYoungStream) picture.next = 0;
  if (slot.mark.starts_keyframe()) {
    note_keyframe(stream, slot.number);
    if (picture.next < slot.number) picture.next = slot.number;
  }
  while (picture.next) {
    const Stream::Slot* decodable = stream.find(*picture.next, Stage::kReleased);
    if (decodable == nullptr) break;
    ++*picture.next;
    picture.decodable_born = decodable->born;
    picture.next_ask = kNever;
    picture.asks = 0;
  }
  if (picture.next >= stream.released_end()) return;

  if (picture.next_ask == kNever) {
    picture.next_ask = std::max(picture.decodable_born + kRepairHopeless,
                                now + (picture.next ? kShortestWait : kNewcomerWait));
  }
  // A keyframe that is arriving answers the ask that was due, and has its own time for repair.
  if (slot.mark.keyframe()) {
    picture.next_ask =
        std::max({picture.next_ask, slot.born + kRepairHopeless, now + kShortestWait});
  }
  if (now < picture.next_ask) return;
  picture.next_ask = now + kFirstRetry * (1 << std::max(picture.asks - kQuickAsks, 0));
  picture.asks = std::min<uint8_t>(picture.asks + 1, kQuickAsks + kMostDoublings);
  ask(stream, stream.released_end());
}

void KeyframeRequests::on_published(Stream& stream, const Stream::Slot& slot) {
  Encoding& own = encoder(stream.name().track, size_of(stream.name().lane));
  if (slot.mark.starts_frame()) {
    own.frame_interval =
        std::min(context_.now - std::exchange(own.last_frame, context_.now), kKept);
  }
  if (slot.mark.starts_keyframe()) {
    note_keyframe(stream, slot.number);
    own.keyframe_bytes = 0;
    own.wanted = false;
    if (stream.name().track == VideoTrack::kScreen) screen_answer_due_ = kNever;
  } else if (own.withheld) {
    want(stream.name().track, size_of(stream.name().lane));
  }
  if (slot.mark.keyframe()) own.keyframe_bytes += slot.symbol.size + kMostEntryBytes;
  own.withheld = false;
  own.layered = slot.mark.layered() && stream.name().track == VideoTrack::kCamera;
}

void KeyframeRequests::on_withheld(VideoTrack track) {
  for (size_t size = 0; size < kMaxLayers; ++size) encoder(track, size).withheld = true;
}

KeyframeCost KeyframeRequests::cost(const StreamName& own) {
  const Encoding& encoding = encoder(own.track, size_of(own.lane));
  const Duration since = context_.now - encoding.last_frame;
  return {abs(encoding.frame_interval - since), encoding.keyframe_bytes};
}

void KeyframeRequests::want_at_once(const StreamName& own) {
  Encoding& encoding = encoder(own.track, size_of(own.lane));
  if (context_.now - encoding.last_wanted < kAnswerTime) return;
  encoding.next_at = kLongAgo;
  want(own.track, size_of(own.lane));
}

void KeyframeRequests::on_ask(Reader& body) {
  const StreamName name = read_stream_name(body);
  const Number from = read_number(body);
  if (!body.ok() || name.kind != MediaKind::kVideo || is_droppable(name.lane)) return;
  if (Stream* stream = streams_.find_live(name)) {
    ask(*stream, from);
  } else if (name.speaker == transport_.self().id) {
    want(name.track, size_of(name.lane));
  }
}

void KeyframeRequests::ask(Stream& stream, Number from) {
  Stream::Picture& picture = stream.picture;
  const StreamName& name = stream.name();
  if (picture.keyframe >= from || is_droppable(name.lane)) return;
  if (name.speaker == transport_.self().id) return want(name.track, size_of(name.lane));
  if (context_.now - picture.passed_on < kMergeWindow) return;
  const MemberId parent = context_.place.parent;
  const Contact* next = transport_.find(parent == kNobody ? name.speaker : parent);
  if (next == nullptr) return;
  picture.passed_on = context_.now;
  send(*next, name, from);
}

void KeyframeRequests::ask_sender(const SourceId& source, size_t size) {
  if (source.member == transport_.self().id) return want(source.track, size);
  if (const Contact* sender = transport_.find(source.member)) {
    send(*sender, {source.member, 0, MediaKind::kVideo, source.track, base_lane(size)}, kAnyFrom);
  }
}

void KeyframeRequests::send(const Contact& to, const StreamName& stream, Number from) {
  ++context_.counters.keyframe_requests_sent;
  Message message(Channel::kMedia);
  message.fixed(MessageType::kKeyframeAsk);
  write_stream_name(message, stream);
  message.varint(from);
  const int copies = to.loss >= kLossThatRepeatsAsks ? kCopiesUnderLoss : 1;
  for (int copy = 0; copy < copies; ++copy) transport_.send(to.id, message);
}

void KeyframeRequests::want(VideoTrack track, size_t size) {
  encoder(track, size).wanted = true;
  deadline_ = context_.now;
  on_timer();
}

bool KeyframeRequests::take_unanswered_screen() {
  if (context_.now < screen_answer_due_) return false;
  screen_answer_due_ = kNever;
  return true;
}

// A change of the tree or of the talker brings several asks within a second, each from someone
// whose picture stands still until the answer. A camera's sizes may answer those quickly, since
// relays thin what does not fit. A longer run is slowed down as for any other video.
void KeyframeRequests::space_next(Encoding& own) const {
  const bool is_cheap =
      own.layered && !transport_.budget().congested && !transport_.is_large_call();
  own.paid_at =
      std::max(own.paid_at, context_.now) + (is_cheap ? kShortestSpacing : kLongestSpacing);
  own.next_at = own.layered
                    ? std::max(context_.now + kSpacingInABurst, own.paid_at - kBurst)
                    : std::max(context_.now + kShortestSpacing, own.paid_at - kLongestSpacing);
}

void KeyframeRequests::on_timer() {
  const Time now = context_.now;
  if (now < deadline_) return;
  deadline_ = kNever;
  for (size_t index = 0; index < encoders_.size(); ++index) {
    Encoding& own = encoders_[index];
    if (own.wanted && now >= own.next_at) {
      space_next(own);
      own.wanted = false;
      own.last_wanted = now;
      const auto track = static_cast<VideoTrack>(index / kMaxLayers);
      if (track == VideoTrack::kScreen) screen_answer_due_ = now + kAnswerTime;
      context_.driver.notify(KeyframeWanted{track, static_cast<uint8_t>(index % kMaxLayers)});
    }
    if (own.wanted) deadline_ = std::min(deadline_, own.next_at);
  }
}

}  // namespace lanternhall::media
