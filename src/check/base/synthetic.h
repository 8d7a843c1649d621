#pragma once

#include <optional>
#include <vector>

#include "check/base/truth.h"
#include "core/base/wire.h"
#include "core/boundary/media_packet.h"

namespace lanternhall::check {

inline constexpr Duration kAudioInterval = 20ms;
// In place of a floor, for a camera that holds none.
inline constexpr uint8_t kNoFloor = UINT8_MAX;

// The head of every synthetic payload. The rest is a pattern that follows from it, so a receiver
// can tell what was sent, by whom and when, without hearing from the sender.
//
// Packets are numbered by the scenario's clock, not by their speaker: a floor captures number n
// during [n, n + 1) intervals after time 0, at most once. Its numbers thus carry on across a change
// of speaker, even between machines.
struct Stamp {
  Time captured;
  uint32_t number = 0;          // of the audio packet or the video frame
  uint16_t since_keyframe = 0;  // frames back to this frame's keyframe; 0 in a keyframe
  uint16_t part = 0;            // of the frame
  uint16_t parts = 1;
  NodeId speaker = 0;
  uint8_t floor = 0;
  MediaKind kind = MediaKind::kAudio;
  // Layered video has every other frame droppable, and the rest need only each other.
  bool layered = false;
  uint8_t layer = 0;
  VideoTrack track = VideoTrack::kCamera;

  bool is_droppable() const { return layered && since_keyframe % 2 == 1; }
};

inline constexpr size_t kStampBytes = 32;

constexpr uint32_t audio_number_at(Time time) { return time.time_since_epoch() / kAudioInterval; }
constexpr uint32_t frame_number_at(Time time, double fps) {
  return static_cast<uint32_t>(to_seconds(time.time_since_epoch()) * fps);
}

// Fills all of `payload`, which holds kStampBytes to kMaxPayloadBytes.
void write_synthetic(const Stamp& stamp, std::span<uint8_t> payload);
// With the flags that go with the stamp.
MediaPacket packet_of(const Stamp& stamp, ByteView payload);
// Nothing if any byte, or the length, differs from what write_synthetic made.
std::optional<Stamp> read_synthetic(ByteView payload);

// A synthetic packet, or the start of one, in the plain text of a datagram.
struct Sighting {
  uint64_t packet = 0;  // differs between any two
  Time captured;
  uint16_t bytes = 0;
  NodeId speaker = 0;
  uint8_t floor = 0;
  MediaKind kind = MediaKind::kAudio;
};

// Finds packets by their heads, whatever the wire's format, in a text that is about to be sealed
// (`seals` is 1) or has just been opened (-1). Each head counts the seals around it, so that under
// a cipher that hides nothing, a peer still does not seem to read what it only relays: those are
// `nested`. Returns how many of the bytes belong to no packet.
size_t find_packets(std::span<uint8_t> text, int seals, std::vector<Sighting>& found,
                    std::vector<Sighting>& nested);
// A message that is split may be cut through a packet's head. Appends the low 32 bits of the
// `packet` of each that may have been, at either end of this piece.
void find_cut_heads(ByteView text, std::vector<uint32_t>& checks);

// All that the checker needs of a delivered packet, for a driver that cannot keep the packet.
struct Delivery {
  MemberId speaker = kNobody;
  std::optional<Stamp> stamp;  // nothing if the payload or its flags are not as sent
  uint32_t bytes = 0;
  uint64_t packet = 0;  // as in a Sighting
  uint64_t during = 0;  // Wiretap::handling() at the time
};

Delivery read_delivery(MemberId speaker, const MediaPacket& packet, uint64_t during = 0);

}  // namespace lanternhall::check
