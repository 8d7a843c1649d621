#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/codec.h"
#include "core/media/gallery/quality.h"

// What peers tell each other about pictures. A lineup says which pictures exist. It flows as media
// does, from a sender to the root and then down the tree. Wishes say which pictures are wanted, and
// flow the other way.

namespace lanternhall::media {

// As many as fit one message.
inline constexpr size_t kMaxSources = 88;

template <class List>
void code_list(List& list, auto& codec) {
  auto count = static_cast<uint32_t>(list.size());
  codec(count);
  codec.require(count <= kMaxSources);
  if constexpr (!std::is_const_v<List>) list.resize(std::min<size_t>(count, kMaxSources));
  for (auto& item : list) codec(item);
}

// A member's camera or screen.
struct SourceId {
  MemberId member = kNobody;
  VideoTrack track = VideoTrack::kCamera;

  friend bool operator==(const SourceId&, const SourceId&) = default;
  static void fields(auto& self, auto& codec) {
    codec(self.member, self.track);
    codec.require(self.track <= VideoTrack::kScreen);
  }
};

constexpr SourceId source_of(const StreamName& stream) { return {stream.speaker, stream.track}; }

// A wire bitrate on a logarithmic scale. 0 has yet to be measured, and counts as nothing.
using RateStep = uint8_t;
RateStep step_of_rate(double kbps);
uint32_t rate_of_step(RateStep step);

// Where a picture has stopped for want of room, as a lineup's receiver sees it.
enum class Stop : uint8_t {
  kNowhere,
  kSendersUplink,
  kRootsDownlink,
  kAboveParent,
  kParentsUplink,
  kOwnDownlink,
};

// Identifies how far one run of a screen has come. `end` is one more than its last packet that is
// not a repeat.
constexpr uint32_t edition_of(uint32_t run, Number end) {
  constexpr uint32_t kScatter = 0x9e37'79b1;  // so that successive runs lie far apart
  return run * kScatter + static_cast<uint32_t>(end);
}

struct Source {
  enum Trait : uint8_t {
    kLayered = 1,
    kTalking = 2,
    kStill = 4,      // its encoder has sent nothing lately
    kWithdrawn = 8,  // no new viewer may get some of what it has sent since its last keyframe
  };
  static constexpr int kStopUnit =
      16;  // a Stop lies above the traits, so that 88 sources still fit

  SourceId id;
  uint8_t traits = 0;
  Lanes offered = 0;  // those that its sender makes, and could upload
  Level cap = kBest;  // the most that the links on the way here allow
  std::array<RateStep, kLanes> rates{};
  uint32_t edition = 0;  // only for a slide, which is a screen that stands still and has no rates
  uint16_t withdrawn_end = 0;  // the low bits of the first number that is not withdrawn

  bool is(Trait trait) const { return (traits & trait) != 0; }
  void set(Trait trait, bool holds) { traits = holds ? traits | trait : traits & ~trait; }
  Stop stop() const { return static_cast<Stop>(traits / kStopUnit); }
  void set(Stop stop) {
    traits = static_cast<uint8_t>(traits % kStopUnit + static_cast<int>(stop) * kStopUnit);
  }
  bool is_screen() const { return id.track == VideoTrack::kScreen; }
  bool is_slide() const { return is_screen() && is(kStill); }
  // Each layer has its own numbers, and a lineup has no room for one number each.
  bool has_withdrawn_end() const { return is(kWithdrawn) && !is(kLayered); }
  bool is_on_stage() const { return is_screen() || is(kTalking); }
  uint32_t kbps(Lanes lanes) const;

  friend bool operator==(const Source&, const Source&) = default;
  static void fields(auto& self, auto& codec) {
    codec(self.id, self.traits, self.offered, self.cap);
    if (self.has_withdrawn_end()) {
      codec(self.withdrawn_end);
      self.is_slide() ? codec(self.edition) : codec(self.rates[0]);
    } else {
      self.is_slide() ? codec(self.edition) : codec(self.rates);
    }
    codec.require(self.offered <= kAllLanes && self.cap <= kBest &&
                  self.stop() <= Stop::kOwnDownlink);
  }
};

template <class List>
auto* find_source(List& list, const SourceId& id) {
  const auto found = std::ranges::find_if(list, [&](const auto& item) { return item.id == id; });
  return found == list.end() ? nullptr : &*found;
}

struct Lineup {
  bool narrow = false;          // the receiver's own downlink is what limits it
  std::vector<Source> sources;  // those who talk, then the latest to have talked

  static void fields(auto& self, auto& codec) {
    codec(self.narrow);
    code_list(self.sources, codec);
  }
};

// What a subtree wants of one source.
struct Want {
  SourceId id;
  Lanes lanes = 0;
  Lanes kept = 0;     // no longer wanted, but shown until the keyframe of one that is
  Lanes resumed = 0;  // someone has been getting these by another way, and needs no keyframe
  bool pinned = false;
  bool as_talker = false;  // the source was known to be talking

  static void fields(auto& self, auto& codec) {
    codec(self.id, self.lanes, self.kept, self.resumed, self.pinned, self.as_talker);
    codec.require((self.lanes | self.kept | self.resumed) <= kAllLanes);
  }
};

struct Wish {
  bool open = true;           // it also wants whoever begins to talk, or to send video
  uint32_t max_kbps = 0;      // 0 is no cap
  RateStep room = UINT8_MAX;  // for one picture on the narrowest edge below, roughly
  uint8_t tiles = 0;          // the most that anyone below watches
  Level largest = kBest;      // the highest level that anyone below wants of a talker
  bool sparing = false;       // its maker saves data and feeds nobody, so it wants no spare sound
  bool declines_sound = false;
  std::vector<Want> wants;

  bool is_for_sound_only() const { return sparing && !open; }
  // What the wish's maker will want of that source once it knows what this peer knows. So a new
  // talker need not wait for the lineup to go down the tree and for the wishes to come back.
  Want of(const Source& source) const;

  static void fields(auto& self, auto& codec) {
    codec.flags(self.open, self.sparing, self.declines_sound);
    codec(self.max_kbps, self.room, self.tiles, self.largest);
    codec.require(self.largest <= kBest);
    code_list(self.wants, codec);
  }
};

}  // namespace lanternhall::media
