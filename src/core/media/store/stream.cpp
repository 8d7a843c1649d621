#include "core/media/store/stream.h"

#include <algorithm>

namespace lanternhall::media {
namespace {

constexpr size_t kFirstSlots = 64;
constexpr size_t kMaxSlots = 4096;
constexpr size_t kMaxLiveStreams = 4 * kMaxMembers;
constexpr size_t kMaxStreams = 2 * kMaxLiveStreams;
constexpr Duration kRetireAfter = 3s;
constexpr int kTripCreep = 4;  // a longer path is believed four times slower than the clock runs
// Until then, a stream's newest packet must still count as worth passing on.
constexpr Duration kOldestNews = kDecodable - 2 * kLongestHop;

}  // namespace

Number Stream::first() const { return end_ - std::min<Number>(end_, slots_.size()); }

std::optional<Packet> Stream::packet(Number number) const {
  const Slot* slot = find(number, Stage::kHeld);
  if (slot == nullptr) return std::nullopt;
  const ByteView bytes = symbol(*slot);
  if (bytes.empty()) return std::nullopt;
  return Packet{number, slot->born, slot->mark, slot->audio_level,
                bytes.subspan(kSymbolHeaderBytes)};
}

uint8_t Stream::whole_group_size(const Slot& slot, Stage at_least) const {
  if (!is_video()) return 1;
  const Slot* last = &slot;
  while (last != nullptr && !last->mark.ends_group()) last = find(last->number + 1, at_least);
  const Number base = slot.number - slot.mark.index();
  if (last == nullptr || last->number - base != last->mark.index()) return 0;
  for (Number number = base; number < slot.number; ++number) {
    if (find(number, at_least) == nullptr) return 0;
  }
  return static_cast<uint8_t>(last->number - base + 1);
}

const Stream::Slot* Stream::store(Time now, const Packet& packet) {
  if (const Slot* known = find(packet.number, Stage::kHeld)) return known;
  if (packet.number < forgotten_end_ || !make_room(now, packet.number)) return nullptr;

  const auto reference = store_->allocate(now, kSymbolHeaderBytes + packet.payload.size());
  Writer out(store_->bytes(reference));
  out.fixed(static_cast<uint16_t>(packet.payload.size()));
  out.fixed(packet.mark);
  out.raw(packet.payload);

  quickest_trip_ = std::min(quickest_trip_ + (now - last_stored_) / kTripCreep, now - packet.born);
  last_stored_ = now;
  layered_ = packet.mark.layered();
  Time born = packet.born + forgiven();
  if (packet.number >= end_) born = std::max(born, now - kOldestNews);
  end_ = std::max(end_, packet.number + 1);
  Slot& slot = slots_[packet.number & (slots_.size() - 1)];
  slot = {packet.number, born, reference, packet.mark, packet.audio_level, Stage::kHeld};
  return &slot;
}

void Stream::renew(const Slot& slot, Time born) {
  Slot& own = slots_[slot.number & (slots_.size() - 1)];
  own.renewed_ms = static_cast<uint16_t>(std::min(born - own.born, kKept) / 1ms);
  own.born = born;
}

bool Stream::make_room(Time now, Number number) {
  if (slots_.empty()) slots_.resize(kFirstSlots);
  while (true) {
    const Slot& taken = slots_[number & (slots_.size() - 1)];
    if (taken.stage == Stage::kAbsent) return true;
    if (store_->may_drop(now, taken.born) || slots_.size() == kMaxSlots) {
      if (taken.number > number) return false;
      forgotten_end_ = std::max(forgotten_end_, taken.number + 1);
      return true;
    }
    std::vector<Slot> larger(slots_.size() * 2);
    for (const Slot& slot : slots_) {
      if (slot.stage != Stage::kAbsent) larger[slot.number & (larger.size() - 1)] = slot;
    }
    slots_ = std::move(larger);
  }
}

void Stream::release(Time now, const Slot& slot) {
  slots_[slot.number & (slots_.size() - 1)].stage = Stage::kReleased;
  released_end_ = std::max(released_end_, slot.number + 1);
  last_released_ = now;
  if (slot.mark.ends_frame()) last_frame_end_ = now;
}

uint64_t Stream::take_losses(Time now) {
  if (counted_end_ < first()) running_at_ = kLongAgo;
  uint64_t lost = 0;
  for (Number number = std::max(counted_end_, first()); number < released_end_; ++number) {
    const Slot* slot = find(number, Stage::kReleased);
    if (slot == nullptr) continue;
    if (now - slot->born <= kPlayable) break;
    if (slot->born - running_at_ < kKept) lost += number - counted_end_;
    counted_end_ = number + 1;
    running_at_ = is_video() || is_talk(slot->audio_level) ? slot->born : kLongAgo;
  }
  return lost;
}

void Stream::forget_all() {
  forgotten_end_ = end_;
  slots_ = std::vector<Slot>();
  picture = {};
}

void Stream::outline(Footprint& footprint) const {
  constexpr size_t kEachSide = 3;
  footprint.add(*this);
  if (slots_.empty()) return;
  footprint.add_bytes(&slots_[(end_ - kEachSide) & (slots_.size() - 1)],
                      2 * kEachSide * sizeof(Slot));
}

void Streams::outline(Footprint& footprint) const {
  constexpr size_t kFewStreams = 6;  // among more, which is next is anyone's guess
  footprint.add_items(live_);
  footprint.add_items(live_keys_);
  if (live_.size() <= kFewStreams) {
    for (const Stream* stream : live_) stream->outline(footprint);
  }
  store_.outline(footprint);
}

bool Streams::is_outlived(const Stream& stream) const {
  const StreamName& name = stream.name();
  return name.track == VideoTrack::kScreen && std::ranges::any_of(live_, [&](const Stream* other) {
           const StreamName& its = other->name();
           return its.speaker == name.speaker && its.track == name.track &&
                  other->succession > stream.succession;
         });
}

Stream* Streams::open(const StreamName& name) {
  if (live_.size() == kMaxLiveStreams) return nullptr;
  auto known = std::ranges::find(all_, name, &Stream::name);
  if (known == all_.end() && all_.size() < kMaxStreams) {
    known = all_.insert(all_.end(), std::make_unique<Stream>(name, store_));
  } else if (known == all_.end()) {
    known = std::ranges::min_element(all_, {}, [this](const auto& stream) {
      return find_live(stream->name()) != nullptr ? kNever : stream->last_stored();
    });
    **known = Stream(name, store_);
  }
  live_keys_.push_back(key_of(name));
  return live_.emplace_back(known->get());
}

void Streams::retire_quiet(Time now) {
  std::erase_if(live_, [now](Stream* stream) {
    if (now - stream->last_stored() < kRetireAfter) return false;
    stream->forget_all();
    return true;
  });
  live_keys_.clear();
  for (const Stream* stream : live_) live_keys_.push_back(key_of(stream->name()));
}

}  // namespace lanternhall::media
