#pragma once

#include <stdexcept>

#include "room/media_port.h"

namespace meet {

// The library's Call, as a room needs it.
class LibraryParticipant final : public lanternhall::room::Participant {
 public:
  using Action = lanternhall::Action;
  using Track = lanternhall::Track;

  explicit LibraryParticipant(lanternhall::Call& call) : call_(call), name_(call.name()) {
    call.set_camera_layers(lanternhall::room::kCameraSizes);
    call.declare_extensions(Track::kAudio, lanternhall::room::extensions_from_page());
    call.accept_extensions(lanternhall::room::extensions_to_page());
  }

  std::string name() const override { return name_; }
  std::string invite() const override { return call_.invite(); }
  std::string moderator_link() const override { return call_.moderator_link(); }
  std::vector<lanternhall::CallMember> members() const override { return call_.members(); }
  lanternhall::CallMeeting meeting() const override { return call_.meeting(); }
  lanternhall::CallStats stats() const override { return call_.stats(); }
  std::vector<lanternhall::ShownTrack> showing() const override { return call_.showing(); }
  std::vector<uint32_t> layers_kbps(Track track) const override { return call_.layers_kbps(track); }
  bool microphone_on() const override { return call_.microphone_on(); }
  bool camera_on() const override { return call_.camera_on(); }

  uint64_t request(Action action, std::string_view argument) override {
    return call_.request(action, argument);
  }
  uint64_t order(Action action, const lanternhall::CallMember& target) override {
    return call_.order(action, target);
  }
  uint64_t vote(uint64_t index, std::string_view choice) override {
    return call_.vote(index, choice);
  }
  uint64_t send_message(std::string_view body, const lanternhall::CallMember& to,
                        std::chrono::milliseconds life) override {
    return call_.send_message(body, to, life);
  }
  std::string watch(const lanternhall::WatchOptions& options) override {
    try {
      call_.watch(options);
      return {};
    } catch (const std::invalid_argument& error) {
      return error.what();
    }
  }
  void set_switch(Track track, bool on) override {
    if (track == Track::kAudio) call_.set_microphone(on);
    if (track == Track::kVideo) call_.set_camera(on);
    if (track == Track::kScreen) call_.set_screen(on);
  }
  void set_screen_sound(bool on) override { call_.set_screen_sound(on); }
  void set_away(bool away) override { call_.set_away(away); }
  void send_rtp(Track track, uint8_t size, std::span<const uint8_t> packet) override {
    track == Track::kVideo ? call_.send_camera_rtp(size, packet) : call_.send_rtp(track, packet);
  }
  void request_keyframe(std::string_view speaker) override { call_.request_keyframe(speaker); }
  void replay_screen(std::string_view speaker) override { call_.replay_screen(speaker); }
  void leave() override { call_.leave(); }
  std::string link() const override { return call_.link(); }
  void keep_events_after(uint64_t index) override { call_.keep_events_after(index); }

 private:
  lanternhall::Call& call_;
  std::string name_;
};

}  // namespace meet
