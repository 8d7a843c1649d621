#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/succession.h"
#include "core/media/store/payload_store.h"
#include "core/media/wire/packet.h"

namespace lanternhall::media {

// The recent packets of one stream. It is both the replay buffer and the guard against duplicates:
// a number that it has forgotten is never taken again.
class Stream {
 public:
  struct Slot {
    Number number = 0;
    Time born;
    PayloadStore::Reference symbol;
    Mark mark;
    uint8_t audio_level = kSilentLevel;
    Stage stage = Stage::kAbsent;
    uint16_t renewed_ms = 0;
  };

  // How far a decoder fed from here could get. Kept by KeyframeRequests.
  struct Picture {
    std::optional<Number> next;  // the first packet that it still lacks
    std::optional<Number> keyframe;
    Time keyframe_came = kLongAgo;
    Time keyframe_captured = kLongAgo;  // its real time of capture, with nothing forgiven
    Time decodable_born = kLongAgo;
    Time next_ask = kNever;
    Time passed_on = kLongAgo;
    uint8_t asks = 0;
    bool withheld = false;  // the application has missed packets that are here
  };

  Stream(const StreamName& name, PayloadStore& store) : name_(name), store_(&store) {}

  const StreamName& name() const { return name_; }
  bool is_video() const { return name_.kind == MediaKind::kVideo; }
  bool is_layered() const { return layered_; }
  // Every packet that may still be here has a number from first() up to, but not including, end().
  Number first() const;
  Number end() const { return end_; }
  Number released_end() const { return released_end_; }
  Time last_stored() const { return last_stored_; }
  // The shortest recent time from capture to arrival here.
  Duration quickest_trip() const { return quickest_trip_; }
  // On a very long path, packets count as this much younger than they are.
  Duration forgiven() const { return std::max(quickest_trip_ - kLongestTrip, Duration{}); }
  // The age of its packets when they arrive here without any mishap, less what is forgiven.
  Duration usual_age() const { return quickest_trip_ - forgiven(); }
  // How much younger one packet counts than it is, including any renewal.
  Duration forgiven(Number number) const {
    const Slot* slot = find(number, Stage::kHeld);
    return forgiven() + 1ms * (slot != nullptr ? slot->renewed_ms : 0);
  }
  Time last_released() const { return last_released_; }
  Time last_frame_end() const { return last_frame_end_; }

  bool may_be_from_a_mute(Number number) const {
    return mute_ack.mutes_obeyed < last_mute || number < mute_ack.first;
  }

  const Slot* find(Number number, Stage at_least) const {
    if (slots_.empty()) return nullptr;
    const Slot& slot = slots_[number & (slots_.size() - 1)];
    return slot.number == number && slot.stage >= at_least ? &slot : nullptr;
  }
  // Empty once the payload has been dropped.
  ByteView symbol(const Slot& slot) const { return store_->bytes(slot.symbol); }
  std::optional<Packet> packet(Number number) const;
  // The size of this packet's group, or 0 while any of it has yet to reach that stage.
  uint8_t whole_group_size(const Slot& slot, Stage at_least) const;

  // Holds the packet unless it is here already. Null if its number has been forgotten.
  const Slot* store(Time now, const Packet& packet);
  void release(Time now, const Slot& slot);
  // Treats the packet as younger at this peer, without hiding its real age from the peers below.
  void renew(const Slot& slot, Time born);
  // How many more packets are now too late to come. A hole counts only within speech or a running
  // picture, since silence and whole sizes are left out on purpose.
  uint64_t take_losses(Time now);
  // Frees the memory of a stream that has gone quiet.
  void forget_all();
  void outline(Footprint& footprint) const;

  bool silenced = false;
  bool is_tile = false;  // a layered camera that is neither on the stage nor pinned
  Succession succession = Succession::kUnknown;
  uint64_t last_mute = 0;         // the log position of this run's last mute
  MuteAck mute_ack;               // the latest
  Number withdrawn_end = 0;       // no newcomer is started on anything before it
  bool passed_up = false;         // this peer takes it to the root: its own, or a child's
  Time relayed_up_at = kLongAgo;  // when a member other than its speaker last uploaded it here
  Duration time_to_root{};        // of its newest audio. See Entry
  Time last_audible = kLongAgo;
  Time last_talked = kLongAgo;
  Number played_end = 0;  // in a layered base lane, nothing before this is delivered again
  Picture picture;

 private:
  bool make_room(Time now, Number number);

  StreamName name_;
  PayloadStore* store_;
  std::vector<Slot> slots_;
  bool layered_ = false;
  Number forgotten_end_ = 0;
  Number end_ = 0;
  Number released_end_ = 0;
  Number counted_end_ = 0;
  Time running_at_ = kLongAgo;  // when the packet before that was captured, unless it was silence
  Duration quickest_trip_{};
  Time last_stored_ = kLongAgo;
  Time last_released_ = kLongAgo;
  Time last_frame_end_ = kLongAgo;
};

// Every stream that this peer has seen. A Stream's address stays valid for good.
class Streams {
 public:
  PayloadStore& store() { return store_; }
  // Those that carried a packet in the last few seconds.
  std::span<Stream* const> live() const { return live_; }

  Stream* find_live(const StreamName& name) const {
    const uint32_t key = key_of(name);
    for (size_t index = 0; index < live_keys_.size(); ++index) {
      if (live_keys_[index] == key && live_[index]->name() == name) return live_[index];
    }
    return nullptr;
  }
  // Whether a later run of this screen's presenter has shown a screen. If a player were given the
  // two in the wrong order, a screen that stands still would never correct it.
  bool is_outlived(const Stream& stream) const;
  // Makes the stream live. Null if too many are.
  Stream* open(const StreamName& name);
  void retire_quiet(Time now);
  void outline(Footprint& footprint) const;

 private:
  static uint32_t key_of(const StreamName& name) { return name.run ^ stream_tag(name); }

  PayloadStore store_;
  std::vector<std::unique_ptr<Stream>> all_;
  std::vector<Stream*> live_;
  std::vector<uint32_t> live_keys_;  // so that a search need not visit each stream
};

}  // namespace lanternhall::media
