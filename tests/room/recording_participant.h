#pragma once

#include <set>

#include "room/participant.h"

namespace lanternhall::room {

// Ada's end of a call, which notes what the room asks of it.
struct RecordingParticipant final : Participant {
  std::string name() const override { return "ada"; }
  std::string invite() const override { return invitation; }
  std::string moderator_link() const override { return {}; }
  std::vector<CallMember> members() const override { return listed; }
  CallMeeting meeting() const override { return rules; }
  CallStats stats() const override { return {.stopped_video = stopped}; }
  std::vector<ShownTrack> showing() const override { return {}; }
  std::vector<uint32_t> layers_kbps(Track /*track*/) const override { return {}; }
  bool microphone_on() const override { return on.contains(Track::kAudio); }
  bool camera_on() const override { return on.contains(Track::kVideo); }

  uint64_t request(Action action, std::string_view argument) override {
    return order(action, {std::string(argument)});
  }
  uint64_t order(Action action, const CallMember& target) override {
    requests.emplace_back(action, target.name, target.id);
    return requests.size();
  }
  uint64_t vote(uint64_t /*index*/, std::string_view /*choice*/) override { return 0; }
  uint64_t send_message(std::string_view body, const CallMember& to,
                        std::chrono::milliseconds /*life*/) override {
    messages.emplace_back(body, to.name);
    return 0;
  }
  std::string watch(const WatchOptions& options) override {
    if (options.tiles > 49) return "too many tiles";
    tiles = options.tiles;
    return {};
  }
  void set_switch(Track track, bool to) override {
    on.erase(track);
    if (to) on.insert(track);
  }
  void set_screen_sound(bool to) override { screen_sound = to; }
  void set_away(bool to) override { away = to; }
  void send_rtp(Track track, uint8_t size, std::span<const uint8_t> /*packet*/) override {
    sent.emplace_back(track, size);
  }
  void request_keyframe(std::string_view /*speaker*/) override {}
  void replay_screen(std::string_view /*speaker*/) override {}
  void leave() override { left = true; }

  std::string invitation = "first";
  std::vector<CallMember> listed;
  CallMeeting rules;
  std::vector<StoppedTrack> stopped;
  std::vector<std::tuple<Action, std::string, uint64_t>> requests;
  std::vector<std::pair<Track, int>> sent;
  std::vector<std::pair<std::string, std::string>> messages;
  std::set<Track> on{Track::kAudio, Track::kVideo};
  uint32_t tiles = 9;
  bool screen_sound = false;
  bool away = false;
  bool left = false;
};

}  // namespace lanternhall::room
