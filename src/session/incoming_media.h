#pragma once

#include "core/peer.h"
#include "rtp/extensions.h"
#include "rtp/receiver.h"
#include "session/freeze_meter.h"
#include "session/kept_screens.h"
#include "session/nameless_media.h"

namespace lanternhall {

// Turns the packets that the peer delivers into RTP for this member's players.
class IncomingMedia {
 public:
  // Both come from inside the peer, so they may call only the session's const methods. Each packet
  // comes to the first at once, and to the second when its speaker's name is known.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_packet(const rtp::Delivery& /*delivery*/) {}
    virtual void on_media(std::string_view speaker, const rtp::Delivery& delivery) = 0;
  };

  IncomingMedia(const Peer& peer, Listener& listener) : peer_(peer), listener_(listener) {}
  IncomingMedia(const IncomingMedia&) = delete;

  // As in Driver.
  void deliver(Time now, MemberId speaker, const MediaPacket& packet);
  void recall(Time now, MemberId speaker, const MediaPacket& packet);
  void remind(Time now, MemberId speaker, ByteView payload);
  void put_away(MemberId camera) { freezes_.on_stopped(camera); }

  // Call before any later packet is delivered.
  void follow(const Showing& showing) { screens_.follow(showing, peer_); }
  void on_event(const Event& event);
  void release_named(Time now);
  void on_timer(Time now) { screens_.replay_due(now); }
  Time deadline() const { return screens_.deadline(); }

  void replay_screen(MemberId speaker) { screens_.replay(speaker); }
  void accept_extensions(rtp::ExtensionIds ids) { accepted_extensions_ = std::move(ids); }
  std::vector<MemberId> speakers_shown_as(uint32_t ssrc) const;
  const FreezeMeter::Totals& freezes() const { return freezes_.totals(); }
  // What the core delivered, but was not for the application.
  uint64_t undelivered() const { return undelivered_; }

 private:
  void play(Time now, MemberId speaker, const rtp::Delivery& delivery);
  void pass_on_by_name(Time now, MemberId speaker, const rtp::Delivery& delivery);
  rtp::Delivery numbered(rtp::Delivery delivery);
  void forget_those_who_left();

  const Peer& peer_;
  Listener& listener_;
  std::map<MemberId, rtp::Receiver> receivers_;
  NamelessMedia nameless_;
  KeptScreens screens_{std::bind_front(&IncomingMedia::pass_on_by_name, this)};
  std::optional<rtp::ExtensionIds> accepted_extensions_;
  Bytes renumbered_;
  FreezeMeter freezes_;
  uint64_t undelivered_ = 0;
};

}  // namespace lanternhall
