#pragma once

#include <memory>
#include <optional>

#include "check/meters/picture_meter.h"
#include "check/meters/playout.h"

namespace lanternhall::check {

inline constexpr std::array kMediaKinds{MediaKind::kAudio, MediaKind::kVideo};
constexpr size_t index_of(MediaKind kind) { return static_cast<size_t>(kind); }

// The time between two advances of one floor at one peer, or since the last one.
struct Silence {
  MediaKind kind = MediaKind::kAudio;
  Time from;
  Time until;
  bool follows_media = true;  // false if `from` is only when the peer began to listen
  uint32_t floor = 0;
};

// Measures what reaches each peer against what a floor produces at its full rate.
class MediaMeter {
 public:
  struct Loss {
    uint64_t due = 0;
    uint64_t got = 0;
  };

  // What a listener would have noticed, on any floor. See Playout for the meaning of each.
  struct Noticed {
    bool lost_sound = false;
    bool missed_sound = false;
    bool concealed = false;
    bool froze = false;
  };

  explicit MediaMeter(CallState& call);

  void add_node();
  void on_started(NodeId node);
  // A newcomer's frames are due from when it gets into the call.
  void on_joined(NodeId node);
  // Call after the peer's liveness or floors change.
  void update(NodeId node);
  // The peer applied a mute or a kick, so it must drop what is still on its way from that speaker.
  void on_silenced(NodeId node, NodeId speaker) {
    nodes_[node].silenced.emplace_back(speaker, call_.now);
  }
  // As the member itself has applied.
  void set_muted(NodeId node, bool muted) { picture_meter_.set_muted(node, muted); }
  void on_published(const Stamp& stamp);
  // Returns the silence that the packet ends, if it advances its floor.
  std::optional<Silence> on_deliver(NodeId node, const Stamp& stamp, size_t bytes);
  void tick();
  void finish();

  // For each kind, if the peer listens to the floor.
  std::optional<Silence> open_silence(NodeId node, uint32_t floor, MediaKind kind) const;
  // Whether some floor's audio has not advanced for longer than that.
  bool is_silent(NodeId node, Duration length) const;
  // Of the packets that the chosen speakers captured in [from, until).
  Loss loss(NodeId node, Time from, Time until, const std::vector<bool>& speakers) const;
  // Of the same packets. The picture counts whoever has the floor.
  Noticed noticed(NodeId node, Time from, Time until, const std::vector<bool>& speakers) const;

 private:
  struct Span {
    Time from;
    Time until;
  };
  struct Track {
    std::array<Time, 2> advanced_at;  // by kind
    std::array<bool, 2> has_advanced{};
    int64_t newest_frame = -1;
    std::optional<Time> listening_since;
    std::vector<Span> listened;
    Reception reception;
    Playout playout;
  };
  struct NodeState {
    std::vector<Track> tracks;                        // by floor
    std::vector<std::unique_ptr<Reception>> streams;  // where the floors' do not suffice
    std::optional<Time> joining_since;
    std::optional<Time> live_since;
    std::vector<std::pair<NodeId, Time>> silenced;
    Time started_at;
    bool joined = false;
  };
  struct Sent {
    NodeId speaker = kNoNode;
    uint16_t parts = 0;
  };

  Reception& reception_of(NodeState& state, const Stamp& stamp);
  // Both return the track that the packet advances, if any.
  Track* add_audio(NodeId node, const Stamp& stamp);
  Track* add_video(NodeId node, const Stamp& stamp, size_t bytes);
  bool is_owed(NodeId node, MediaKind kind, uint32_t number, NodeId speaker,
               const std::vector<bool>& speakers) const;
  void note_duplicate(NodeId node, const Stamp& stamp);
  void set_listening(Track& track, bool listening, bool live);
  void add_freeze(Time from, Time until);
  void count_span(const Track& track, const Span& span);
  uint64_t measured_us(Time from, Time until) const;
  uint32_t number_at(MediaKind kind, Time time) const;
  bool has_video() const { return call_.truth.video_kbps > 0 && call_.truth.tiles > 0; }
  // A listener is not owed every frame of every layer.
  bool owes_frames() const { return has_video() && !call_.truth.layered; }

  CallState& call_;
  const Duration freeze_threshold_;
  PictureMeter picture_meter_{call_};
  std::vector<Picture> pictures_;  // scratch
  GroupResults totals_;
  std::vector<NodeState> nodes_;
  std::vector<std::array<std::vector<Sent>, 2>> sent_;  // by floor, kind and number
  bool media_began_ = false;
};

}  // namespace lanternhall::check
