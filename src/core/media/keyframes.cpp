#include "core/media/keyframes.h"

namespace lanternhall::media {
namespace {

constexpr Duration kRepairHopeless = 500ms;  // since the last decodable packet's capture
constexpr Duration kShortestWait = 200ms;    // since the hole showed
constexpr Duration kNewcomerWait = 50ms;
constexpr Duration kFirstRetry = 600ms;
constexpr uint8_t kMostDoublings = 4;  // an encoder may never answer
constexpr Duration kMergeWindow = 300ms;
// Keyframes are large, so a run of them would deepen the overload that most often causes it.
constexpr Duration kShortestSpacing = 500ms;
constexpr Duration kLongestSpacing = 1200ms;
// A stream first seen this early will be repaired back to its start.
constexpr Number kYoungStream = kMaxGroupSize;
constexpr float kLossThatRepeatsAsks = 0.02F;
constexpr int kCopiesUnderLoss = 3;

}  // namespace

void KeyframeRequests::note_keyframe(Stream& stream, Number start) {
  Stream::Picture& picture = stream.picture;
  if (picture.keyframe >= start) return;
  picture.keyframe = start;
  picture.passed_on = kLongAgo;
}

void KeyframeRequests::on_released(Stream& stream, const Stream::Slot& slot) {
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
    const bool repairable = picture.next || slot.mark.keyframe();
    picture.next_ask = std::max(picture.decodable_born + kRepairHopeless,
                                now + (repairable ? kShortestWait : kNewcomerWait));
  }
  if (now < picture.next_ask) return;
  picture.next_ask = now + kFirstRetry * (1 << picture.asks);
  picture.asks = std::min<uint8_t>(picture.asks + 1, kMostDoublings);
  ask(stream, stream.released_end());
}

void KeyframeRequests::on_published(Stream& stream, const Stream::Slot& slot) {
  if (slot.mark.starts_keyframe()) {
    note_keyframe(stream, slot.number);
    last_published_ = context_.now;
    wanted_ = false;
  } else if (withheld_) {
    ask(stream, slot.number);
  }
  withheld_ = false;
}

void KeyframeRequests::on_outage_over() {
  if (context_.now - last_published_ < kShortestWait) return;
  wanted_ = true;
  last_wanted_ = kLongAgo;
  on_timer();
}

void KeyframeRequests::on_ask(Reader& body) {
  const StreamName name = read_stream_name(body);
  const Number from = read_number(body);
  Stream* stream = streams_.find_live(name);
  if (body.ok() && stream != nullptr && stream->is_video()) ask(*stream, from);
}

void KeyframeRequests::ask(Stream& stream, Number from) {
  Stream::Picture& picture = stream.picture;
  if (picture.keyframe >= from) return;
  const MemberId speaker = stream.name().speaker;
  if (speaker == transport_.self().id) {
    wanted_ = true;
    return on_timer();
  }
  if (context_.now - picture.passed_on < kMergeWindow) return;
  const Contact* next = transport_.find(parent_ == kNobody ? speaker : parent_);
  if (next == nullptr) return;
  picture.passed_on = context_.now;
  ++context_.counters.keyframe_requests_sent;

  Message message(Channel::kMedia);
  message.fixed(MessageType::kKeyframeAsk);
  write_stream_name(message, stream.name());
  message.varint(from);
  const int copies = next->loss >= kLossThatRepeatsAsks ? kCopiesUnderLoss : 1;
  for (int copy = 0; copy < copies; ++copy) transport_.send(next->id, message);
}

void KeyframeRequests::on_timer() {
  if (context_.now < deadline()) return;
  wanted_ = false;
  const bool in_a_run = context_.now - last_wanted_ < 2 * spacing_;
  spacing_ = in_a_run ? std::min(spacing_ * 3 / 2, kLongestSpacing) : kShortestSpacing;
  last_wanted_ = context_.now;
  context_.driver.notify(KeyframeWanted{});
}

Time KeyframeRequests::deadline() const { return wanted_ ? last_wanted_ + spacing_ : kNever; }

}  // namespace lanternhall::media
