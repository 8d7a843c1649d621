#include "session/incoming_media.h"

namespace lanternhall {

void IncomingMedia::deliver(Time now, MemberId speaker, const MediaPacket& packet) {
  const std::optional<rtp::Delivery> delivery = receivers_[speaker].receive(now, packet);
  const bool ends_stream =
      packet.track == VideoTrack::kScreen && rtp::parse_end_note(packet.payload);
  if (ends_stream) screens_.take(now, speaker, {packet});
  if (!delivery || ends_stream) {
    ++undelivered_;
    return;
  }
  if (packet.kind == MediaKind::kVideo && packet.track == VideoTrack::kCamera &&
      packet.ends_frame) {
    freezes_.on_frame(now, speaker);
  }
  listener_.on_packet(numbered(*delivery));
  play(now, speaker, *delivery);
}

void IncomingMedia::recall(Time now, MemberId speaker, const MediaPacket& packet) {
  std::optional<rtp::Delivery> delivery = receivers_[speaker].receive(now, packet);
  if (!delivery) return;
  delivery->recalled = true;
  play(now, speaker, *delivery);
}

void IncomingMedia::remind(Time now, MemberId speaker, ByteView payload) {
  const rtp::Delivery delivery{{.kind = MediaKind::kVideo,
                                .payload = payload,
                                .track = VideoTrack::kScreen,
                                .repeat = true}};
  screens_.mend(now, speaker, delivery);
}

void IncomingMedia::play(Time now, MemberId speaker, const rtp::Delivery& delivery) {
  if (screens_.take(now, speaker, delivery) == KeptScreens::Fate::kPlay)
    pass_on_by_name(now, speaker, delivery);
}

void IncomingMedia::pass_on_by_name(Time now, MemberId speaker, const rtp::Delivery& delivery) {
  const std::string_view name = peer_.name_of(speaker);
  if (name.empty() || nameless_.has(speaker)) return nameless_.keep(now, speaker, delivery);
  listener_.on_media(name, numbered(delivery));
}

void IncomingMedia::release_named(Time now) {
  nameless_.release(
      now, [this](MemberId speaker) { return peer_.name_of(speaker); },
      [this](std::string_view name, const rtp::Delivery& kept) {
        listener_.on_media(name, numbered(kept));
      });
}

// Only as a packet goes to the listener, whose ids may change while it is kept. Where neither end
// has declared any, it stays as it was sent.
rtp::Delivery IncomingMedia::numbered(rtp::Delivery delivery) {
  ByteView& datagram = delivery.media.payload;
  if (accepted_extensions_) {
    delivery.extensions = &*accepted_extensions_;
  } else if (rtp::parse(datagram).value_or(rtp::Packet{}).extension_profile == rtp::kNamedProfile) {
    delivery.extensions = &rtp::ExtensionIds::usual();
  }
  if (delivery.extensions != nullptr)
    datagram = delivery.extensions->numbered(datagram, renumbered_);
  return delivery;
}

void IncomingMedia::on_event(const Event& event) {
  if (receivers_.size() > kMaxMembers) forget_those_who_left();
  const auto* changed = std::get_if<DevicesChanged>(&event);
  if (changed != nullptr && !changed->devices.camera) put_away(peer_.id_of(changed->name));
  const auto* applied = std::get_if<Applied>(&event);
  if (applied == nullptr) return;
  if (applied->kind == EventKind::kMute) put_away(peer_.id_of(applied->target));
  if (applied->kind == EventKind::kJoin) put_away(peer_.id_of(applied->from));
}

void IncomingMedia::forget_those_who_left() {
  const PeerStats stats = peer_.stats();
  std::erase_if(receivers_, [&](const auto& entry) {
    const std::string_view name = peer_.name_of(entry.first);
    return std::ranges::count(stats.members, name, &MemberSummary::name) == 0;
  });
}

std::vector<MemberId> IncomingMedia::speakers_shown_as(uint32_t ssrc) const {
  std::vector<MemberId> speakers;
  for (const auto& [speaker, receiver] : receivers_) {
    if (receiver.shows(ssrc)) speakers.push_back(speaker);
  }
  return speakers;
}

}  // namespace lanternhall
