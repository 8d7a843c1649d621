#pragma once

#include "room/media_port.h"
#include "room/room.h"
#include "session/call_session.h"

namespace lanternhall::room {

// A member of a call that lives as long as its page does: a session, and the room on top of it.
// A page's Worker runs one.
class PageMember final : private CallSession::Listener, private Participant {
 public:
  // `observer` is shown each of the session's events before the room is.
  using Observer = std::function<void(const Event&)>;
  PageMember(Membership membership, Platform& platform, Time now, Observer observer = {});

  // For the platform to drive, once it has checked failure().
  CallSession& session() { return session_; }
  const CallSession& session() const { return session_; }
  // As Room::recall(), before any input.
  void recall(MinuteBook minutes) { room().recall(std::move(minutes)); }
  UnloggedLines take_unsaved_lines() { return room().take_unsaved_lines(); }
  // Takes a message from the page, and returns the answer.
  std::string receive(Time now, std::string_view message);
  // Call after each batch of input. The message for the page, if there is news and it is ready.
  std::optional<std::string> next_view(Time now, bool page_is_ready = true);
  // The same two for sound and picture. The second may give nothing.
  void receive_media(Time now, ByteView message);
  Bytes next_media(Time now) {
    return now < media_.deadline() ? Bytes() : media_.take_message(now);
  }
  Time next_deadline() const { return std::min(session_.next_deadline(), media_.deadline()); }

  // From the stored log, which the call has confirmed as far as that index.
  std::function<Result<std::vector<SignedMinutes>>(WhichMeetings which, uint64_t index)>
      sign_minutes;

 private:
  void on_event(const Event& event) override;
  uint64_t taken_through() const override { return taken_through_; }
  void on_warning(const Reason& what) override;
  void on_ended() override;
  void on_media(std::string_view speaker, const rtp::Delivery& delivery) override;

  std::string name() const override { return session_.name(); }
  std::string invite() const override { return meeting_fragment(session_.invite()); }
  std::string moderator_link() const override { return session_.moderator_link(); }
  std::vector<CallMember> members() const override;
  CallMeeting meeting() const override;
  CallStats stats() const override;
  std::vector<ShownTrack> showing() const override { return showing_; }
  std::vector<uint32_t> layers_kbps(Track track) const override;
  bool microphone_on() const override { return session_.devices().microphone; }
  bool camera_on() const override { return session_.devices().camera; }
  uint64_t request(Action action, std::string_view argument) override;
  uint64_t order(Action action, const CallMember& target) override;
  uint64_t vote(uint64_t index, std::string_view choice) override;
  uint64_t send_message(std::string_view body, const CallMember& to,
                        std::chrono::milliseconds life) override;
  Result<std::vector<SignedMinutes>> signed_minutes(WhichMeetings which) const override;
  std::string watch(const WatchOptions& options) override;
  void set_switch(Track track, bool on) override;
  void set_screen_sound(bool on) override;
  void set_away(bool away) override;
  void send_rtp(Track track, uint8_t size, ByteView packet) override;
  void request_keyframe(std::string_view speaker) override {
    session_.request_keyframe(now(), speaker);
  }
  void replay_screen(std::string_view speaker) override { session_.replay_screen(speaker); }
  void leave() override { session_.leave(now()); }

  Time now() const { return std::max(now_, session_.now()); }
  uint64_t submit(Request request);
  // It is made at its first use, since a session that has failed must be given no input.
  Room& room();

  Time now_;
  Observer observer_;
  std::vector<ShownTrack> showing_;
  RequestId last_request_ = 0;
  uint64_t taken_through_ = 0;
  bool members_changed_ = false;
  MediaPort media_{*this};
  CallSession session_;
  std::optional<Room> room_;
};

}  // namespace lanternhall::room
