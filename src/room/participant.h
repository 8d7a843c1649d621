#pragma once

#include "json/minutes_request.h"
#include "lanternhall/call.h"

namespace lanternhall::room {

// The member of the call for whom a room stands. Its methods are those of the library's Call, and
// none of them calls back into the room.
class Participant {
 public:
  virtual ~Participant() = default;

  virtual std::string name() const = 0;
  virtual std::string invite() const = 0;
  virtual std::string moderator_link() const = 0;
  virtual std::vector<CallMember> members() const = 0;
  virtual CallMeeting meeting() const = 0;
  virtual CallStats stats() const = 0;
  virtual std::vector<ShownTrack> showing() const = 0;
  virtual std::vector<uint32_t> layers_kbps(Track track) const = 0;
  virtual bool microphone_on() const = 0;
  virtual bool camera_on() const = 0;

  virtual uint64_t request(Action action, std::string_view argument) = 0;
  virtual uint64_t order(Action action, const CallMember& target) = 0;
  virtual uint64_t vote(uint64_t index, std::string_view choice) = 0;
  virtual uint64_t send_message(std::string_view body, const CallMember& to,
                                std::chrono::milliseconds life) = 0;
  // Returns why that cannot be watched, or nothing.
  virtual std::string watch(const WatchOptions& options) = 0;
  virtual void set_switch(Track track, bool on) = 0;
  virtual void set_screen_sound(bool on) = 0;
  virtual void set_away(bool away) = 0;
  // `size` is the camera's, and otherwise 0.
  virtual void send_rtp(Track track, uint8_t size, std::span<const uint8_t> packet) = 0;
  virtual void request_keyframe(std::string_view speaker) = 0;
  virtual void replay_screen(std::string_view speaker) = 0;
  virtual void leave() = 0;

  // A tab needs neither: it knows its own address, and reads its stored log by itself.
  virtual std::string link() const { return {}; }
  virtual void keep_events_after(uint64_t /*index*/) {}
  // Only a tab has its whole stored log at hand.
  virtual Result<std::vector<SignedMinutes>> signed_minutes(WhichMeetings /*which*/) const {
    return Failure{"leave first, and then run lanternhall export on this program's state folder"};
  }
};

}  // namespace lanternhall::room
