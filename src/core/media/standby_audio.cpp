#include "core/media/media.h"

// A standby sends each speaker's newest audio once, with no repair. It only has to bridge the round
// trip until a real feed opens, and that replays the rest.
namespace lanternhall {
namespace {

void write_if_audible(Writer& out, const media::Stream& stream, media::Number number,
                      Time arrives) {
  const std::optional<media::Packet> packet = stream.packet(number);
  if (!packet || !media::audible(packet->audio_level)) return;
  Message entry(Channel::kTree);
  media::write_packet(entry, stream.name(), *packet, {}, arrives, stream.time_to_root);
  if (entry.size() + sizeof(uint16_t) <= out.room()) out.blob(entry.written());
}

}  // namespace

void Media::write_newest_audio(Writer& out, Time since, Duration trip) const {
  for (const media::Stream* stream : streams_.live()) {
    if (stream->is_video() || stream->silenced || stream->last_released() <= since) continue;
    write_if_audible(out, *stream, stream->released_end() - 1, context_.now + trip);
  }
}

void Media::write_uploaded_audio(Writer& out, Duration trip) const {
  for (const media::Stream* stream : streams_.live()) {
    if (stream->is_video() || stream->silenced || !choice_.admits(stream->name())) continue;
    // Only a root may pass down what a member other than its parent has forwarded.
    if (context_.now - stream->relayed_up_at < media::kKept) continue;
    const media::Stream::Slot* newest = stream->find(stream->end() - 1, media::Stage::kHeld);
    if (newest == nullptr || newest->stage != media::Stage::kHeld ||
        context_.now - newest->born >= media::kPlayable ||
        stream->may_be_from_a_mute(newest->number)) {
      continue;
    }
    write_if_audible(out, *stream, newest->number, context_.now + trip);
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
