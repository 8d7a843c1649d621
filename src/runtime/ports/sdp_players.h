#pragma once

#include <filesystem>
#include <map>

#include "core/boundary/gallery.h"
#include "rtp/pacer.h"
#include "rtp/played_track.h"
#include "runtime/os/workers.h"
#include "runtime/ports/bound_sockets.h"
#include "runtime/ports/keepalive.h"
#include "runtime/ports/player_ports.h"

namespace lanternhall {

// Gives each speaker, and each shared screen, loopback ports of its own and an SDP file that
// describes them, for players that know nothing of the call.
class SdpPlayers {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_sdp(const std::string& speaker, VideoTrack track,
                        const std::filesystem::path& file) = 0;
    virtual void on_warning(const std::string& text) = 0;
  };
  using Ask = std::function<void(const std::string& speaker)>;

  // Removes the files that a crash has left. Throws std::runtime_error, naming the cause.
  SdpPlayers(EventLoop& loop, UdpBuffers& buffers, std::filesystem::path folder, Listener& listener,
             Ask ask_keyframe, Ask replay_screen);
  // Removes the files, whose ports a later run may give to other speakers.
  ~SdpPlayers();

  void play(std::string_view speaker, const rtp::Delivery& delivery);
  void forget(const std::string& speaker);
  void follow(const Showing& showing) { showing_ = showing; }

 private:
  using Key = std::pair<std::string, VideoTrack>;  // audio goes with the camera

  struct Player {
    std::array<rtp::PlayedTrack, 2> tracks{rtp::PlayedTrack(MediaKind::kAudio),
                                           rtp::PlayedTrack(MediaKind::kVideo)};
    rtp::Pacer video;
    std::unique_ptr<PlayerPorts> ports;
    std::array<Keepalive, 2> keepalives;
    uint64_t descriptions = 0;
    std::string description;  // the latest, unless it could not be written
    bool outdated = false;
    Time failed = kLongAgo;  // to get ports, or to write the file
    Time began = kNever;
    Time filmed = kLongAgo;
    Time reported = kLongAgo;
    Time unknown_since = kNever;  // shown, with no codec
    bool asked = false;           // for a keyframe to tell it
    // The inode of a screen's player's socket, as last seen and as last sent the picture.
    uint64_t socket_seen = 0;
    uint64_t socket_served = 0;
  };

  void send(const Key& key, Player& player, MediaKind kind, ByteView datagram);
  void release_video(const Key& key, Player& player);
  void describe(const Key& key, Player& player);
  void open_ports(const Key& key, Player& player);
  void try_again_later(const Key& key, const std::string& failure);
  void withdraw(Player& player);
  void report(const Key& key, Player& player);
  void report_to_all();
  void ask_for_missing_pictures();
  void look_for_players();
  bool has_screen() const;
  void keep_players_waiting(const BoundSockets& sockets);
  void serve_new_players(const BoundSockets& sockets);

  EventLoop& loop_;
  UdpBuffers& buffers_;
  std::filesystem::path folder_;
  Listener& listener_;
  Ask ask_keyframe_;
  Ask replay_screen_;
  std::map<Key, Player> players_;
  Showing showing_;
  Time looked_ = kLongAgo;
  Timer report_timer_{loop_, [this] { report_to_all(); }};
  Timer look_timer_{loop_, [this] { look_for_players(); }};
  Timer pace_timer_{loop_, [this] {
                      for (auto& [key, player] : players_) release_video(key, player);
                    }};
  Workers look_thread_{1};
  Workers file_thread_{1};
};

}  // namespace lanternhall
