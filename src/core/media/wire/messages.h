#pragma once

#include <optional>

#include "core/base/short_list.h"
#include "core/media/wire/packet.h"

// What media puts on the wire. A hop is one direction between two peers: down an edge of the tree,
// or from a speaker to a root. Its datagrams are a HopHeader and any number of Entries.

namespace lanternhall::media {

// The first byte of every Channel::kMedia message.
enum class MessageType : uint8_t {
  kUpload,        // HopHeader, Entry: from a speaker
  kFeedReport,    // Report: from a child
  kUploadReport,  // Report, then cursors while the hop is new: to a speaker
  kKeyframeAsk,   // a stream, and the number from which a keyframe would do
  kUploadOnward,  // as kUpload, but to the sender's parent, which is to pass it on to the root
  kNotice,        // a lineup or a wish
  kNoticeAck,
  kUploadToShare,  // as kUpload, but its video is for the other root of a transfer too
};

// What of an upload its receiver is to pass on.
enum class Onward : uint8_t { kNothing, kVideo, kAll };

// Counts a hop's datagrams. Only the low 16 bits travel.
using Sequence = uint32_t;
constexpr Sequence nearest_sequence(uint16_t low_bits, Sequence near) {
  return near + static_cast<int16_t>(low_bits - near);
}

struct HopHeader {
  uint8_t session = 0;  // new each time the sender opens the hop
  uint8_t status = 0;   // on a feed: the CallRate's step
  uint16_t sequence = 0;
};

enum class EntryType : uint8_t {
  kPacket,
  kPacketWithEarlier,  // audio that repeats some packets before it
  kParity,             // always last
  kEcho,  // sent to a speaker in place of its own packet: all up to this number are in the tree
};

// One erasure-coded row over a whole group. Rows are the same whoever computes them.
struct Parity {
  Number base = 0;
  Time born;
  uint8_t group_size = 0;
  uint8_t row = 0;
  ByteView symbol;
};

inline constexpr size_t kMostEarlier = 5;
using EarlierPackets = ShortList<Packet, kMostEarlier>;
// The most that an entry adds to a payload, and that each earlier packet does.
inline constexpr size_t kMostEntryBytes = 28;
inline constexpr size_t kMostEarlierBytes = 5;
inline constexpr size_t kMostMuteAckBytes = 12;

struct Entry {
  EntryType type = EntryType::kPacket;
  StreamName stream;
  Packet packet;  // of an echo, only the number
  EarlierPackets earlier;
  Parity parity;
  MuteAck mute_ack;
  Duration time_to_root{};  // of audio. Members of 0.6.0 judge by it whether speech is late
};

// What a stated age includes of the hop ahead. Only the receiver can tell how long a datagram
// really took, so it replaces this part with its own measure. A member of 0.6.0 takes the age as it
// is.
Duration stated_trip(Duration least_round_trip);

// Packets carry ages instead of times. The writer and the reader each pass, on their own clock, the
// moment at which those ages hold.
void write_packet(Writer& out, const StreamName& stream, const Packet& packet,
                  const EarlierPackets& earlier, Time as_of, Duration time_to_root = {});
// It belongs to the packet that the caller writes next.
void write_mute_ack(Writer& out, const MuteAck& mute_ack);
// The caller appends the symbol.
void write_parity_header(Writer& out, const StreamName& stream, const Parity& parity, Time as_of);
void write_echo(Writer& out, const StreamName& stream, Number number);
Entry read_entry(Reader& in, Time as_of);

void write_stream_name(Writer& out, const StreamName& stream);
StreamName read_stream_name(Reader& in);
Number read_number(Reader& in);

// Who depends on a hop's receiver, so that its sender knows what a delay costs.
struct Audience {
  uint8_t listeners = 0;  // not counting the receiver
  Duration reach{};       // from the receiver to the farthest of them
};

// How often a receiver reports when it has no loss to name.
struct ReportPace {
  Duration calm;
  Duration troubled;  // after recent loss
};
inline constexpr ReportPace kFeedReports{200ms, 100ms};
// The root sends these for every camera and open microphone, so it cannot afford a quicker pace.
inline constexpr ReportPace kUploadReports{160ms, 100ms};

// A receiver's account of a hop. It repeats recent losses, so a lost report costs only time.
struct Report {
  uint8_t session = 0;
  bool wants_video = true;
  uint16_t settled = 0;  // every datagram before this has arrived or is lost
  bool starved = false;  // nothing has come for longer than heartbeats allow
  Duration reordering{};
  Audience audience;
  ByteView losses;  // bit i is set if datagram settled - 1 - i is lost

  bool lost(uint32_t before_settled) const {
    return before_settled / 8 < losses.size() &&
           (losses[before_settled / 8] >> (before_settled % 8) & 1) != 0;
  }
};

void write_report(Writer& out, const Report& report);
Report read_report(Reader& in);

}  // namespace lanternhall::media
