#include "endpoint/endpoint.h"

namespace lanternhall::endpoint {
namespace {

using Kind = room::MediaRecord::Kind;

// More than a call carries to one listener at a time.
constexpr size_t kMostSpeakers = 128;
constexpr Duration kOldestRecording = 500ms;
// A sound card takes a whole buffer at once, and some have 16,384 samples.
constexpr Duration kMixerStoppedAfter = 500ms;
// It reports only while it hears from here.
constexpr Duration kTellMixerEvery = 500ms;
// What is sent to a member that has stopped only piles up.
constexpr Duration kMemberStoppedAfter = 2s;
constexpr std::array<std::string_view, 3> kTrackNames{"audio", "camera", "screen"};
constexpr std::array<std::string_view, room::kCameraSizes> kSizeNames{"small", "medium", "large"};

Figures figures_of(const VideoSender& sender, size_t size) {
  const VideoSender::Totals& totals = sender.totals(size);
  return {{"framesSent", totals.frames},
          {"keyFramesEncoded", totals.keyframes},
          {"packetsSent", totals.packets},
          {"bytesSent", totals.bytes},
          {"targetBitrate", 1000 * sender.kbps(size)}};
}

}  // namespace

Endpoint::Endpoint(Browser& browser, uint32_t random)
    : browser_(browser),
      microphone_(random),
      camera_(browser, Track::kVideo, random + 2),
      screen_(browser, Track::kScreen, random + 1) {}

Speaker& Endpoint::speaker(std::string_view name) {
  if (const auto known = speakers_.find(name); known != speakers_.end()) return known->second;
  if (speakers_.size() == kMostSpeakers) {
    speakers_.erase(std::ranges::min_element(
        speakers_, {}, [](const auto& entry) { return entry.second.last_heard(); }));
  }
  return speakers_.try_emplace(std::string(name), browser_, name).first->second;
}

void Endpoint::on_member_message(Time now, ByteView message) {
  room::for_each_record(message, [&](const room::MediaRecord& record) { take(now, record); });
  handle_timeout(now);
}

void Endpoint::on_reconnected(Time now) {
  dropped_message_ = true;
  for (auto& [name, one] : speakers_) one.follow_screen(now, false);
}

void Endpoint::take(Time now, const room::MediaRecord& record) {
  switch (record.kind) {
    case Kind::kRtp: {
      Speaker& from = speaker(record.name);
      if (record.track != Track::kAudio) return from.take_video(now, record.track, record.bytes);
      return from.take_audio(now, record.bytes, latest_voice_, [&](auto header, ByteView packet) {
        tell_mixer(now, header, packet);
      });
    }
    case Kind::kSenderReport:
      return speaker(record.name).take_report(record.bytes);
    case Kind::kKeyframe:
      return sender(record.track).want_keyframe(now, record.number);
    case Kind::kStatus:
      stamp_ = record.number;
      return follow(now, room::parse_status(record.bytes));
    case Kind::kReplayScreen:
      return;
  }
}

void Endpoint::follow(Time now, const room::MediaStatus& status) {
  member_heard_ = now;
  camera_.follow(now, status.camera_kbps);
  screen_.follow(now, status.screen_kbps);
  // A camera's next frame shows the loss, but a screen may have no next frame.
  if (std::exchange(dropped_message_, false)) screen_.want_keyframe(now, 0);
  for (const std::string& name : status.screens) speaker(name).follow_screen(now, true);
  for (auto& [name, one] : speakers_) {
    if (std::ranges::count(status.screens, name) == 0) one.follow_screen(now, false);
    one.tidy(now);
  }
}

void Endpoint::queue(const room::MediaRecord& record) {
  if (message_.empty()) room::append_record(message_, {.kind = Kind::kStatus, .number = stamp_});
  room::append_record(message_, record);
}

void Endpoint::flush(Time now) {
  if (message_.empty()) return;
  const bool sent = now - member_heard_ < kMemberStoppedAfter && browser_.send_to_member(message_);
  dropped_message_ |= !sent;
  message_.clear();
}

void Endpoint::set_sending(Track track, bool on) {
  sending_[static_cast<size_t>(track)] = on;
  track == Track::kAudio ? microphone_.restart(recording_hz_) : sender(track).stop();
}

void Endpoint::tell_mixer(Time now, ToMixer header, ByteView packet) {
  if (now - mixer_heard_ > kMixerStoppedAfter) return;
  mixer_told_ = now;
  header.keeps_audible = keeps_audible_;
  Bytes message;
  append_struct(message, header);
  message.insert(message.end(), packet.begin(), packet.end());
  browser_.send_to_mixer(message);
}

void Endpoint::on_mixer_report(Time now, Duration age, ByteView report) {
  mixer_heard_ = now;
  const auto mix = take_struct<MixReport>(report);
  played_ += mix.length;
  echo_.on_played(mix.power);
  const Time heard = now - std::max(age, Duration{}) + output_latency_;
  while (!report.empty()) {
    const auto voice = take_struct<VoiceReport>(report);
    for (auto& [name, one] : speakers_) one.take_played(voice, heard);
  }
  if (now - mixer_told_ >= kTellMixerEvery) tell_mixer(now, {}, {});
}

void Endpoint::on_recorded(Time now, Duration age, uint32_t hz, SoundView sound) {
  if (!sending_[static_cast<size_t>(Track::kAudio)] || age > kOldestRecording) return;
  if (std::exchange(recording_hz_, hz) != hz) microphone_.restart(hz);
  if (echo_.on_recorded(sound, hz)) browser_.on_echo();
  for (const Bytes& packet : microphone_.take(now - std::max(age, Duration{}), sound)) {
    queue({.kind = Kind::kRtp, .track = Track::kAudio, .bytes = packet});
  }
  flush(now);
}

void Endpoint::on_picture(Time now, Track track, uint32_t width, uint32_t height) {
  if (sending_[static_cast<size_t>(track)]) sender(track).on_picture(now, width, height);
}

void Endpoint::on_encoded(Time now, EncoderId id, const VideoSender::Encoded& frame) {
  for (const Bytes& packet : sender(id.track).on_encoded(id.size, frame)) {
    queue({.kind = Kind::kRtp, .track = id.track, .number = id.size, .bytes = packet});
  }
  flush(now);
}

void Endpoint::on_encoder_failed(Time now, EncoderId id) {
  if (sender(id.track).on_failed(now, id.size)) browser_.on_unable({{}, id.track});
}

void Endpoint::on_decoded(Time now, PictureId id) { speaker(id.name).on_decoded(now, id.track); }

void Endpoint::on_decoder_failed(Time now, PictureId id) {
  VideoPlayer* player = speaker(id.name).player(id.track);
  if (player != nullptr && player->on_failed(now)) browser_.on_unable(id);
}

// A camera's next frame is on its way, but a screen may stand still.
void Endpoint::on_picture_blanked(Time now, PictureId id) {
  VideoPlayer* player = speaker(id.name).player(id.track);
  if (player != nullptr && id.track == Track::kScreen) player->start_over(now);
}

void Endpoint::handle_timeout(Time now) {
  camera_.on_timer(now);
  screen_.on_timer(now);
  for (auto& [name, one] : speakers_) {
    for (const Track track : {Track::kVideo, Track::kScreen}) {
      if (one.player(track) == nullptr || !one.player(track)->on_timer(now)) continue;
      queue({.kind = Kind::kKeyframe, .name = name});
      if (track == Track::kScreen) queue({.kind = Kind::kReplayScreen, .name = name});
    }
  }
  flush(now);
}

Time Endpoint::next_deadline() const {
  Time earliest = std::min(camera_.deadline(), screen_.deadline());
  for (const auto& [name, one] : speakers_) earliest = std::min(earliest, one.deadline());
  return earliest;
}

std::vector<Endpoint::Row> Endpoint::take_statistics(Time now) {
  std::vector<Row> rows{{{}, "audio", {{"packetsSent", microphone_.packets_sent()}}},
                        {{}, "screen", figures_of(screen_, 0)},
                        {{},
                         "playout",
                         {{"totalSamplesDuration", to_seconds(length_of(played_))},
                          {"playoutDelay", to_seconds(output_latency_)}}}};
  for (size_t size = 0; size < camera_.sizes(); ++size) {
    rows.push_back({{}, kSizeNames.at(size), figures_of(camera_, size)});
  }
  for (auto& [name, one] : speakers_) {
    for (size_t track = 0; track < kTrackNames.size(); ++track) {
      rows.push_back({name, kTrackNames[track], one.take_figures(now, static_cast<Track>(track))});
    }
  }
  return rows;
}

}  // namespace lanternhall::endpoint
