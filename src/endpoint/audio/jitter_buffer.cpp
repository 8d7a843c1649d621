#include "endpoint/audio/jitter_buffer.h"

#include <numeric>

#include "endpoint/audio/time_stretch.h"

namespace lanternhall::endpoint {
namespace {

// journal/playout.md has the measurements behind these, and behind kDelay.
constexpr size_t kMostPackets = 500;
constexpr Samples kLatestRepair = samples_in(1s);
// Concealment has faded by then.
constexpr Samples kLongestConcealment = samples_in(200ms);
// Sound that is further behind is skipped, since stretching would take seconds to catch up.
constexpr Samples kMostArrears = samples_in(150ms);
// An encoder may stamp by its sound card's clock.
constexpr Samples kStampTolerance = samples_in(3ms);
// Speech changes its pace by a tenth or so, and only where it is periodic, unless it is far off.
constexpr Samples kBetweenStretches = samples_in(60ms);
constexpr float kLeastLikeness = 0.8F;
constexpr Samples kFarOff = samples_in(60ms);

}  // namespace

JitterBuffer::Totals& JitterBuffer::Totals::operator+=(const Totals& more) {
  decoded += more.decoded;
  concealed += more.concealed;
  added += more.added;
  removed += more.removed;
  discarded += more.discarded;
  energy += more.energy;
  return *this;
}

JitterBuffer::JitterBuffer(Totals& totals, Samples burst)
    : totals_(totals),
      estimator_({kDelay.window, kDelay.late_share, kDelay.least, kDelay.most + burst}) {}

void JitterBuffer::set_codec(rtp::Codec codec) {
  if (codec == codec_) return;
  if (decoder_) packets_.clear();
  codec_ = codec;
  decoder_ = AudioDecoder::make(codec);
}

// A packet is decoded up to one block before it is played.
Samples JitterBuffer::target() const { return estimator_.target() + kBlock; }

bool JitterBuffer::is_resting() const { return !last_ || concealed_ >= kLongestConcealment; }

Samples JitterBuffer::push(Samples clock, const rtp::Packet& packet) {
  const Samples begin = timeline_.place(packet.timestamp, kSampleHz / rtp::clock_hz(codec_, false));
  estimator_.add(clock - begin);
  // Further behind than any repair, it shows that the last one's timestamp was wrong.
  const Samples behind = last_ ? last_->begin - begin : -1;
  if (behind >= 0 && (behind < kLatestRepair || !is_resting())) {
    ++totals_.discarded;
  } else {
    packets_.emplace(begin,
                     Packet{packet.sequence, {packet.payload.begin(), packet.payload.end()}});
  }
  if (packets_.size() > kMostPackets) {
    packets_.erase(packets_.begin());
    ++totals_.discarded;
  }
  return begin + (is_resting() ? target() : delay_) - clock;
}

void JitterBuffer::pull(Samples clock, std::span<float, kBlock> mix) {
  if (ready_.empty() && packets_.empty() && is_resting()) {
    concealed_ += kBlock;
    return;
  }
  while (std::ssize(ready_) < kBlock) {
    const Sound more = next_sound(clock + std::ssize(ready_));
    ready_.insert(ready_.end(), more.begin(), more.end());
  }
  for (size_t i = 0; i < mix.size(); ++i) mix[i] += ready_[i];
  ready_.erase(ready_.begin(), ready_.begin() + kBlock);
}

// A packet that is late is still played if no later one has been, and the delay grows by that.
Sound JitterBuffer::next_sound(Samples clock) {
  if (!decoder_ || packets_.empty()) return conceal();
  const auto delay_of = [clock](auto packet) { return clock - packet->first; };
  if (delay_of(packets_.begin()) > target() + kMostArrears) {
    while (packets_.size() > 1 && delay_of(std::next(packets_.begin())) >= target()) {
      packets_.erase(packets_.begin());
      ++totals_.discarded;
    }
    return decode_first(clock);
  }
  const bool follows =
      last_ && concealed_ == 0 && packets_.begin()->first <= last_->end + kStampTolerance;
  // Behind a hole, the delay is kept up for the sake of a repair.
  const Samples due = is_resting() ? target() : std::max(delay_, target()) - kBlock / 2;
  return follows || delay_of(packets_.begin()) >= due ? decode_first(clock) : conceal();
}

Sound JitterBuffer::decode_first(Samples clock) {
  const auto entry = packets_.extract(packets_.begin());
  const Samples begin = entry.key();
  const uint16_t sequence = entry.mapped().sequence;
  Sound sound = decoder_->decode(entry.mapped().payload);
  if (sound.empty()) {
    ++totals_.discarded;
    return sound;
  }
  if (last_) {
    const Samples pause = rtp::steps_from(last_->sequence, sequence) == 1 ? begin - last_->end : 0;
    if (pause <= kStampTolerance) totals_.concealed += concealed_;
  }
  totals_.decoded += std::ssize(sound);
  totals_.energy += std::inner_product(sound.begin(), sound.end(), sound.begin(), 0.0) / kSampleHz;
  last_ = {begin, begin + std::ssize(sound), sequence};
  concealed_ = 0;
  delay_ = clock - begin;
  stretch(sound);
  return sound;
}

Sound JitterBuffer::conceal() {
  Sound sound = decoder_ && !is_resting() ? decoder_->conceal() : Sound();
  sound.resize(kBlock);
  concealed_ += kBlock;
  return sound;
}

void JitterBuffer::stretch(Sound& sound) {
  unstretched_ += std::ssize(sound);
  const Samples excess = delay_ - target();
  const bool hurries = excess >= kBlock && !packets_.empty();
  if (excess >= 0 && !hurries) return;
  const Period period = find_period(sound);
  const bool fits = period.likeness >= kLeastLikeness || std::abs(excess) >= kFarOff;
  if (!period.quiet && !(fits && unstretched_ >= kBetweenStretches)) return;
  hurries ? drop_period(sound, period) : repeat_period(sound, period);
  (hurries ? totals_.removed : totals_.added) += period.length;
  delay_ += hurries ? -period.length : period.length;
  unstretched_ = 0;
}

}  // namespace lanternhall::endpoint
