#pragma once

#include "console/screen.h"
#include "console/view.h"

namespace lanternhall {

// A chat for people. A line is sent to the call, unless it is a command that starts with a slash.
class ChatView final : public View {
 public:
  ChatView(NativeSession& native, Output& out);

  void on_ready(const Addresses& addresses) override;
  void on_event(const Event& event) override;
  void on_sdp(const std::string& speaker, VideoTrack track,
              const std::filesystem::path& file) override;
  void on_warning(const std::string& text) override { notice(text); }
  bool shows_failure(std::string_view line) override { return screen_.print_for_stderr(line); }
  void on_ready_to_sleep() override { notice("ready to sleep; /wake takes up duties again"); }
  void on_input(std::string_view chunk) override { screen_.on_input(chunk); }
  void on_continued() override { screen_.on_continued(); }

 private:
  void on_line(std::string_view line);
  void on_command(std::string_view name, std::string_view argument);
  void submit(const Verb& verb, std::string_view argument);
  void switch_device(std::string_view name, std::string_view argument);
  void change_watching(std::string_view name, std::string_view argument);
  void show_invite(const std::string& label);
  void show_link();
  void show_roster();
  void show_stats();
  void show_status();
  void notice(std::string_view text);

  void show(const StateChanged& event);
  void show(const HostChanged& event);
  void show(const RootChanged& event);
  void show(const DevicesChanged& event);
  void show(const Showing& event) { showing_ = event; }
  void show(const HistoryBegan& event);
  void show(const PresenceChanged& event);
  void show(const ModeratorsChanged& event);
  void show(const ParentChanged& event);
  void show(const Applied& event);
  void show(const MeetingState& event);
  void show(const MicrophoneMuted& event);
  void show(const UnsavedLine& event);
  void show(const Forgotten& event);
  void show(const ChatDeleted& event);
  void show(const Acked& event);
  void show(const Refused& event);
  void show(const InviteReplaced& event);
  void show(const SpeakersChanged& event) { speakers_ = event.names; }
  template <class Other>
  void show(const Other& /*event*/) {}

  NativeSession& native_;
  CallSession& session_ = native_.session();
  Screen screen_;
  RequestId last_request_ = 0;
  std::map<RequestId, const Verb*> open_requests_;
  std::vector<std::string> speakers_;
  std::optional<uint64_t> history_;
  std::string root_;
  Showing showing_;
  MeetingState meeting_;
  size_t unsaved_ = 0;  // lines that are shown as such
  bool next_line_is_shown_ = false;
  bool roster_shown_ = false;
};

}  // namespace lanternhall
