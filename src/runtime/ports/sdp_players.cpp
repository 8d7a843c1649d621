#include "runtime/ports/sdp_players.h"

#include <fmt/format.h>

#include "rtp/sdp.h"
#include "runtime/os/files.h"
#include "runtime/ports/sdp_folder.h"

namespace lanternhall {
namespace {

// Reports also keep a player from giving up on a speaker who is muted, which takes it 10 s.
constexpr Duration kReportInterval = 1s;
// A player that starts without a report aligns the tracks by their first packets, and has to jump.
constexpr Duration kReportIntervalUntilPlayed = 20ms;

constexpr Duration kLookInterval = 250ms;
constexpr Duration kLookIntervalWithNoScreen = 1s;
constexpr Duration kStillAfter = 200ms;
constexpr Duration kOtherTrackWait = 100ms;
constexpr Duration kRetryInterval = 1s;

constexpr std::array kKinds{MediaKind::kAudio, MediaKind::kVideo};
constexpr size_t index_of(MediaKind kind) { return static_cast<size_t>(kind); }

}  // namespace

SdpPlayers::SdpPlayers(EventLoop& loop, UdpBuffers& buffers, std::filesystem::path folder,
                       Listener& listener, Ask ask_keyframe, Ask replay_screen)
    : loop_(loop),
      buffers_(buffers),
      folder_(std::move(folder)),
      listener_(listener),
      ask_keyframe_(std::move(ask_keyframe)),
      replay_screen_(std::move(replay_screen)) {
  make_private_folder(folder_);
  remove_sdp_files(folder_, std::not_fn(PlayerPorts::is_held));
  report_to_all();
  look_for_players();
}

SdpPlayers::~SdpPlayers() {
  for (auto& [key, player] : players_) withdraw(player);
}

void SdpPlayers::play(std::string_view speaker, const rtp::Delivery& delivery) {
  const MediaKind kind = delivery.media.kind;
  auto& [key, player] = *players_.try_emplace({std::string(speaker), delivery.media.track}).first;
  player.began = std::min(player.began, loop_.now());
  if (kind == MediaKind::kVideo) player.filmed = loop_.now();
  rtp::PlayedTrack& track = player.tracks[index_of(kind)];
  const std::optional<rtp::Stream> before = track.stream();
  const size_t extensions = track.extensions().size();
  track.take(loop_.now(), delivery, [&, &whose = key, &to = player](ByteView datagram) {
    if (to.ports)
      kind == MediaKind::kVideo ? to.video.add(datagram) : send(whose, to, kind, datagram);
  });
  if (kind == MediaKind::kVideo) {
    player.video.on_arrival();
    release_video(key, player);
  }
  player.outdated =
      player.outdated || track.stream() != before || track.extensions().size() != extensions;
  describe(key, player);
}

void SdpPlayers::release_video(const Key& key, Player& player) {
  const Time next = player.video.release(
      loop_.now(), [&](ByteView datagram) { send(key, player, MediaKind::kVideo, datagram); });
  if (next < pace_timer_.due()) pace_timer_.set(next);
}

void SdpPlayers::send(const Key& key, Player& player, MediaKind kind, ByteView datagram) {
  player.keepalives[index_of(kind)].on_packet(loop_.now());
  const bool awaited = kind == MediaKind::kVideo && !player.ports->watched();
  if (awaited && loop_.now() - player.reported >= kReportIntervalUntilPlayed) report(key, player);
  if (player.ports->send(kind, datagram))
    loop_.post([this, name = key.first] { ask_keyframe_(name); });
}

void SdpPlayers::report(const Key& key, Player& player) {
  player.reported = loop_.now();
  const std::string name = fmt::format("lanternhall-{}", player.ports->port(MediaKind::kAudio));
  for (const MediaKind kind : kKinds) {
    const Bytes rtcp = player.tracks[index_of(kind)].report(loop_.now(), name);
    const bool opened = !rtcp.empty() && player.ports->send_rtcp(kind, rtcp);
    // A picture that stands still sends nothing else by which to notice a new player.
    if (opened && loop_.now() - player.filmed > kStillAfter) {
      loop_.post([this, name = key.first] { ask_keyframe_(name); });
    }
  }
}

void SdpPlayers::report_to_all() {
  report_timer_.set(loop_.now() + kReportInterval);
  for (auto& [key, player] : players_) {
    describe(key, player);
    if (player.ports) report(key, player);
  }
  ask_for_missing_pictures();
}

// Media may overtake the log, and be forgotten at a leave that is older, or be dropped for want of
// a name. Only a keyframe tells the codec again, and an encoder need not send one by itself.
void SdpPlayers::ask_for_missing_pictures() {
  for (const Showing::Tile& tile : showing_.tiles) {
    const auto found = players_.find({tile.name, tile.track});
    if (found != players_.end()) {
      Player& player = found->second;
      const std::optional<rtp::Stream> video = player.tracks[index_of(MediaKind::kVideo)].stream();
      if (video && video->codec != rtp::Codec::kUnknown) continue;
      // Only once, since the codec may be one that no keyframe would tell.
      player.unknown_since = std::min(player.unknown_since, loop_.now());
      if (loop_.now() - player.unknown_since >= kReportInterval &&
          !std::exchange(player.asked, true))
        ask_keyframe_(tile.name);
    }
    if (tile.track == VideoTrack::kScreen) replay_screen_(tile.name);
  }
}

// A player that is started again may be back before any packet has found its port closed.
void SdpPlayers::look_for_players() {
  if (players_.empty() || (!has_screen() && loop_.now() - looked_ < kLookIntervalWithNoScreen))
    return look_timer_.set(loop_.now() + kLookInterval);
  looked_ = loop_.now();
  look_thread_.add([this] {
    loop_.post([this, sockets = read_bound_sockets()] {
      look_timer_.set(loop_.now() + kLookInterval);
      keep_players_waiting(sockets);
      serve_new_players(sockets);
    });
  });
}

bool SdpPlayers::has_screen() const {
  return std::ranges::any_of(
      players_, [](const auto& one) { return one.first.second == VideoTrack::kScreen; });
}

void SdpPlayers::keep_players_waiting(const BoundSockets& sockets) {
  for (auto& [key, player] : players_) {
    if (!player.ports) continue;
    for (const MediaKind kind : kKinds) {
      const auto bound = sockets.find(player.ports->port(kind));
      const uint64_t socket = bound == sockets.end() ? 0 : bound->second;
      if (player.keepalives[index_of(kind)].on_look(loop_.now(), socket))
        player.ports->send_filler(kind);
    }
  }
}

// A socket is served when it is seen again, since a player opens it before it is ready to read.
void SdpPlayers::serve_new_players(const BoundSockets& sockets) {
  for (auto& [key, player] : players_) {
    if (key.second != VideoTrack::kScreen || !player.ports) continue;
    const auto bound = sockets.find(player.ports->port(MediaKind::kVideo));
    // With no /proc, not even this peer's own sockets are listed.
    const uint64_t socket = sockets.empty()          ? player.ports->reports_reader()
                            : bound == sockets.end() ? 0
                                                     : bound->second;
    if (socket == 0) continue;
    if (std::exchange(player.socket_seen, socket) == socket &&
        std::exchange(player.socket_served, socket) != socket) {
      replay_screen_(key.first);
    }
  }
}

// A player reads the file once, so it waits for audio that is about to come or to be recognised.
void SdpPlayers::describe(const Key& key, Player& player) {
  const Time now = loop_.now();
  if (!player.outdated || now - player.failed < kRetryInterval) return;
  if (now - player.began < kOtherTrackWait ||
      player.tracks[index_of(MediaKind::kAudio)].undecided(now)) {
    return report_timer_.set(std::min(report_timer_.due(), now + kOtherTrackWait));
  }
  player.outdated = false;
  try {
    if (!player.ports) open_ports(key, player);
  } catch (const std::runtime_error& error) {
    return try_again_later(key, error.what());
  }
  std::vector<rtp::Track> tracks;
  for (const MediaKind kind : kKinds) {
    const rtp::PlayedTrack& track = player.tracks[index_of(kind)];
    const std::optional<rtp::Stream> stream = track.stream();
    if (stream) tracks.push_back({*stream, player.ports->port(kind), track.extensions()});
  }
  // No two speakers on one machine hold the same port.
  const auto text_of = [&](uint64_t version) {
    return rtp::describe(key.first, {player.ports->port(MediaKind::kAudio), version},
                         PlayerPorts::kIp, tracks);
  };
  if (text_of(player.descriptions) == player.description) return;
  const std::optional<std::string> text = text_of(++player.descriptions);
  if (!text) return withdraw(player);
  player.description = *text;
  file_thread_.add([this, key, text = *text] {
    try {
      const std::filesystem::path file = folder_ / sdp_file_name(key.first, key.second);
      write_private_file(file, text, IfPresent::kReplace);
      loop_.post([this, key, file] { listener_.on_sdp(key.first, key.second, file); });
    } catch (const std::runtime_error& error) {
      loop_.post(
          [this, key, failure = std::string(error.what())] { try_again_later(key, failure); });
    }
  });
}

void SdpPlayers::open_ports(const Key& key, Player& player) {
  player.ports =
      std::make_unique<PlayerPorts>(buffers_, sdp_file_name(key.first, key.second),
                                    [this, name = key.first](const Address&, ByteView datagram) {
                                      if (!rtp::keyframe_requests(datagram).empty())
                                        ask_keyframe_(name);
                                    });
  withdraw(player);  // a peer that shared the folder may have crashed with these ports
}

// One warning does for a run of failures.
void SdpPlayers::try_again_later(const Key& key, const std::string& failure) {
  const auto found = players_.find(key);
  if (found == players_.end()) return;
  Player& player = found->second;
  player.description.clear();
  player.outdated = true;
  const Time before = std::exchange(player.failed, loop_.now());
  if (loop_.now() - before > 2 * (kRetryInterval + kReportInterval)) listener_.on_warning(failure);
}

void SdpPlayers::forget(const std::string& speaker) {
  for (const VideoTrack track : {VideoTrack::kCamera, VideoTrack::kScreen}) {
    if (auto gone = players_.extract({speaker, track})) withdraw(gone.mapped());
  }
}

// By the ports, since a peer that shares the folder may have put its own file in this one's place.
void SdpPlayers::withdraw(Player& player) {
  if (!player.ports) return;
  player.description.clear();
  file_thread_.add([this, own = player.ports->port(MediaKind::kAudio)] {
    remove_sdp_files(folder_, [own](uint16_t first_port) { return first_port == own; });
  });
}

}  // namespace lanternhall
