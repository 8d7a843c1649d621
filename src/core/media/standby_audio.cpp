#include "core/media/media.h"

// A standby sends each speaker's newest audio once, with no repair. It only has to bridge the round
// trip until a real feed opens, and that replays the rest.
namespace lanternhall {

void Media::write_newest_audio(Writer& out, Time since, Duration trip) const {
  for (const media::Stream* stream : streams_.live()) {
    if (stream->is_video() || stream->silenced || stream->last_released() <= since) continue;
    const std::optional<media::Packet> packet = stream->packet(stream->released_end() - 1);
    if (!packet || !media::audible(packet->audio_level)) continue;
    Message entry(Channel::kTree);
    media::write_packet(entry, stream->name(), *packet, {}, context_.now + trip,
                        stream->time_to_root);
    if (entry.size() + sizeof(uint16_t) <= out.room()) out.blob(entry.written());
  }
}

void Media::on_standby_audio(ByteView audio) {
  for (Reader in(audio); in.ok() && in.remaining() > 0;) {
    Reader bytes(in.blob());
    const media::Entry entry = media::read_entry(bytes, context_.now);
    if (bytes.ok()) relay_.on_entry(entry, media::Stage::kReleased);
  }
}

}  // namespace lanternhall
