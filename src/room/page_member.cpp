#include "room/page_member.h"

#include "session/translation.h"

namespace lanternhall::room {

using Type = CallEvent::Type;

PageMember::PageMember(Membership membership, Platform& platform, Time now, Observer observer)
    : now_(now),
      observer_(std::move(observer)),
      session_(std::move(membership), platform, *this, now) {
  session_.outgoing().set_camera_sizes(kCameraSizes);
  session_.outgoing().declare_extensions({}, rtp::ExtensionIds(extensions_from_page()));
  session_.accept_extensions(rtp::ExtensionIds(extensions_to_page()));
}

Room& PageMember::room() {
  if (!room_) {
    room_.emplace(static_cast<Participant&>(*this)).attendance().arrive();
    room_->tick(now());
  }
  return *room_;
}

std::string PageMember::receive(Time now, std::string_view message) {
  now_ = now;
  return room().receive(message);
}

void PageMember::receive_media(Time now, ByteView message) {
  now_ = now;
  media_.receive(now, message);
}

std::optional<std::string> PageMember::next_view(Time now, bool page_is_ready) {
  now_ = now;
  if (std::exchange(members_changed_, false)) room().on_event({Type::kMembers});
  room().tick(now);
  return page_is_ready ? room().next_view() : std::nullopt;
}

void PageMember::on_event(const Event& event) {
  if (observer_) observer_(event);
  if (const auto* shown = std::get_if<Showing>(&event)) showing_ = translated(*shown);
  const CallEvent outer = translated(event, session_);
  if (outer.is_logged()) taken_through_ = outer.index;
  members_changed_ |= may_change_members(outer);
  media_.on_event(now(), outer);
  // A flood of joins would list the members once for each.
  if (outer.type != Type::kMembers || outer.since_switched_on || !outer.names.empty())
    room().on_event(outer);
}

void PageMember::on_media(std::string_view speaker, const rtp::Delivery& delivery) {
  if (delivery.recalled) return;  // a page that lacks a screen asks for its replay
  media_.on_event(now(), packet_event(speaker, delivery.media));
  if (const auto report = report_event(speaker, delivery)) media_.on_event(now(), *report);
}

void PageMember::on_warning(const Reason& what) {
  room().on_event(event_for(Type::kWarning, what));
}

void PageMember::on_ended() { room().on_event({Type::kEnded}); }

std::vector<CallMember> PageMember::members() const {
  return translated(session_.peer().stats().members);
}

CallMeeting PageMember::meeting() const { return translated(session_.peer().meeting()); }

CallStats PageMember::stats() const { return stats_of(session_); }

std::vector<uint32_t> PageMember::layers_kbps(Track track) const {
  return session_.outgoing().advice(track == Track::kScreen ? VideoTrack::kScreen
                                                            : VideoTrack::kCamera);
}

uint64_t PageMember::request(Action action, std::string_view argument) {
  return submit(request_for(action, argument));
}

uint64_t PageMember::order(Action action, const CallMember& target) {
  return submit(request_for(action, target));
}

uint64_t PageMember::vote(uint64_t index, std::string_view choice) {
  return submit(ballot_for(index, choice));
}

uint64_t PageMember::send_message(std::string_view body, const CallMember& to,
                                  std::chrono::milliseconds life) {
  return submit(message_for(body, to, life));
}

Result<std::vector<SignedMinutes>> PageMember::signed_minutes(WhichMeetings which) const {
  return sign_minutes ? sign_minutes(which, taken_through_) : Participant::signed_minutes(which);
}

uint64_t PageMember::submit(Request request) {
  request.id = ++last_request_;
  session_.submit(now(), std::move(request));
  return last_request_;
}

std::string PageMember::watch(const WatchOptions& options) {
  return session_.watch(now(), watching_for(options));
}

void PageMember::set_switch(Track track, bool on) {
  Devices devices = session_.devices();
  if (track == Track::kAudio) devices.microphone = on;
  if (track == Track::kVideo) devices.camera = on;
  if (track == Track::kScreen) devices.screen = on;
  session_.set_devices(now(), devices);
  members_changed_ = true;
}

void PageMember::set_screen_sound(bool on) {
  Devices devices = session_.devices();
  devices.screen_sound = on;
  session_.set_devices(now(), devices);
}

void PageMember::send_rtp(Track track, uint8_t size, ByteView packet) {
  const rtp::Input input{track == Track::kAudio ? MediaKind::kAudio : MediaKind::kVideo,
                         track == Track::kScreen ? VideoTrack::kScreen : VideoTrack::kCamera, size};
  session_.send_rtp(now(), input, packet, now());
}

void PageMember::set_away(bool away) {
  session_.set_away(now(), away);
  members_changed_ = true;
}

}  // namespace lanternhall::room
