#pragma once

#include <deque>
#include <functional>

#include "rtp/receiver.h"
#include "rtp/splicer.h"
#include "rtp/unit_gate.h"

namespace lanternhall::rtp {

// A speaker's audio or video as a simple player needs it: one SSRC, in one unbroken run, with
// sender reports.
class PlayedTrack {
 public:
  explicit PlayedTrack(MediaKind kind) : kind_(kind), inspector_(kind), splicer_(kind) {}

  // Calls `play` for each datagram that is due: none, this one, or also some that had to wait.
  void take(Time now, const Delivery& delivery, const std::function<void(ByteView)>& play);

  // What the player is to be told of. Its codec may be unknown.
  std::optional<Stream> stream() const { return splicer_.stream(); }
  // Its first packets have just come, and a few more will tell the codec.
  bool undecided(Time now) const { return now < undecided_until_; }
  // RTCP for the player. Empty until there is something to play.
  Bytes report(Time now, std::string_view canonical_name) const;
  // Those that it has had under the listener's own ids.
  const Extmap& extensions() const { return extensions_; }

 private:
  struct Waiting {
    Time arrived;
    Packet header;  // without its payload
    Bytes datagram;
  };

  void hold(Time now, const Packet& packet, ByteView datagram);
  bool awaits_beginning(Time now, const Packet& packet, Codec codec) const;
  std::vector<Waiting> take_waiting(Time now, const Packet& packet);
  void play_one(Time now, const Delivery& delivery, const Stream& stream,
                const std::function<void(ByteView)>& play);
  void note_extensions(const Packet& packet, const ExtensionIds& ids);

  MediaKind kind_;
  Inspector inspector_;
  Splicer splicer_;
  UnitGate units_;
  // What may be of the encoder's next run: other SSRCs, and packets that overtook its first.
  std::deque<Waiting> waiting_;
  SenderReport report_;
  uint32_t clock_hz_ = 0;
  Time timed_ = kLongAgo;  // when the report was true
  Time undecided_until_ = kLongAgo;
  Extmap extensions_;
};

}  // namespace lanternhall::rtp
