#include "endpoint/speaker.h"

namespace lanternhall::endpoint {
namespace {

constexpr size_t kMostReports = 8;
// A camera may pause for 30 s, and go on without a keyframe.
constexpr Duration kLongestPause = 35s;
constexpr Duration kSoundLeadsFor = 2s;

}  // namespace

void Speaker::take_report(ByteView datagram) {
  for (const rtp::SenderReport& report : rtp::sender_reports(datagram)) {
    std::erase_if(reports_, [&](const auto& old) { return old.ssrc == report.ssrc; });
    if (reports_.size() == kMostReports) reports_.erase(reports_.begin());
    reports_.push_back(report);
  }
}

std::optional<rtp::WallTime> Speaker::captured(ByteView datagram, uint32_t clock_hz) const {
  const rtp::Packet packet = rtp::parse(datagram).value_or(rtp::Packet{});
  const auto report = std::ranges::find(reports_, packet.ssrc, &rtp::SenderReport::ssrc);
  if (report == reports_.end()) return std::nullopt;
  return report->time + rtp::time_from(report->timestamp, packet.timestamp, clock_hz);
}

void Speaker::note_gap(Time now) {
  if (sound_packets_ > 0) longest_sound_gap_ = std::max(longest_sound_gap_, now - sound_arrived_);
}

void Speaker::take_audio(Time now, ByteView datagram, VoiceId& latest_voice, const Play& play) {
  note_gap(now);
  ++sound_packets_;
  last_heard_ = sound_arrived_ = now;
  if (!voice_) voice_ = std::make_unique<Voice>(Voice{++latest_voice});
  const auto pass_on = [&](ByteView spliced) {
    const rtp::Codec codec = voice_->track.stream().value_or(rtp::Stream{}).codec;
    play({.voice = voice_->id,
          .codec = codec,
          .captured = captured(datagram, rtp::clock_hz(codec, false))},
         spliced);
  };
  voice_->track.take(now, {{.kind = MediaKind::kAudio, .payload = datagram}}, pass_on);
}

void Speaker::take_played(const VoiceReport& report, Time heard) {
  if (!voice_ || voice_->id != report.voice) return;
  sound_totals_ += report.totals;
  sound_waited_ += length_of(report.waited);
  if (report.captured) sound_ = {*report.captured, heard + length_of(report.leaves_in)};
}

VideoPlayer& Speaker::open_player(Time now, Track track) {
  std::unique_ptr<VideoPlayer>& player = picture(track).player;
  if (!player) player = std::make_unique<VideoPlayer>(now, decoders_, PictureId{name_, track});
  last_heard_ = now;
  return *player;
}

void Speaker::take_video(Time now, Track track, ByteView datagram) {
  ++picture(track).packets;
  std::optional<Time> heard;
  const std::optional<rtp::WallTime> time = captured(datagram, rtp::kVideoClockHz);
  if (time && std::chrono::abs(*time - sound_.captured) < kSoundLeadsFor) {
    heard = sound_.heard + (*time - sound_.captured);
  }
  open_player(now, track).take(now, datagram, time, heard);
}

// A screen that is listed but has not come is asked for. One that comes may not be listed yet.
void Speaker::follow_screen(Time now, bool shown) {
  if (shown) open_player(now, Track::kScreen);
  if (std::exchange(screen_shown_, shown) && !shown) screen_.player.reset();
}

void Speaker::on_decoded(Time now, Track track) {
  if (player(track) == nullptr) return;
  player(track)->on_decoded();
  ++picture(track).frames;
  if (track == Track::kVideo) freezes_.on_frame(now, {});
}

void Speaker::tidy(Time now) {
  if (now - sound_arrived_ > kLongestPause) voice_.reset();
  for (Picture* one : {&camera_, &screen_}) {
    const bool stays = one == &screen_ && screen_shown_;
    if (one->player && !stays && now - one->player->arrived() > kLongestPause) one->player.reset();
  }
}

Time Speaker::deadline() const {
  return std::min(camera_.player ? camera_.player->deadline() : kNever,
                  screen_.player ? screen_.player->deadline() : kNever);
}

Figures Speaker::take_figures(Time now, Track track) {
  if (track == Track::kAudio) {
    note_gap(now);
    return {{"packetsReceived", sound_packets_},
            {"packetsDiscarded", sound_totals_.discarded},
            {"totalSamplesReceived", sound_totals_.decoded + sound_totals_.concealed},
            {"concealedSamples", sound_totals_.concealed},
            {"insertedSamplesForDeceleration", sound_totals_.added},
            {"removedSamplesForAcceleration", sound_totals_.removed},
            {"totalAudioEnergy", sound_totals_.energy},
            {"totalPacketWait", to_seconds(sound_waited_)},
            {"longestPacketGap", to_seconds(std::exchange(longest_sound_gap_, {}))}};
  }
  Figures figures{{"packetsReceived", picture(track).packets},
                  {"framesDecoded", picture(track).frames}};
  if (track == Track::kVideo) {
    figures.emplace_back("freezeCount", freezes_.totals().freezes);
    figures.emplace_back("totalFreezesDuration", to_seconds(freezes_.totals().frozen));
  }
  return figures;
}

}  // namespace lanternhall::endpoint
