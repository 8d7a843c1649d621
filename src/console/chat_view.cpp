#include "console/chat_view.h"

#include <fmt/format.h>

#include <charconv>

#include "core/membership/names.h"
#include "session/text.h"
#include "session/words.h"

namespace lanternhall {
namespace {

constexpr std::array kHelp{
    "/who                    who is here, and who feeds whom",
    "/invite                 what others need to join",
    "/moderator_link         a secret with which you can come back from anywhere (moderators)",
    "/hand, /lower_hand      ask to speak, or no longer. Moderators may add a NAME to lower",
    "/recording on|off       tell everyone whether you are recording",
    "/door open|lobby|locked let strangers in, have them wait, or refuse them (moderators)",
    "/admit, /turn_away NAME answer someone who waits (moderators)",
    "/mute_microphone NAME   switch off a microphone, which its owner may undo (moderators)",
    "/mute_all               the same for all guests (moderators)",
    "/who_may_chat WHO       everyone or moderators, and likewise /who_may_share (moderators)",
    "/who_may_speak WHO      the same, and likewise /who_may_record (moderators)",
    "/give_floor NAME        let a guest speak all the same, until /take_floor (moderators)",
    "/title TEXT             name the meeting (moderators)",
    "/open_vote QUESTION     ask for Yes, No or Abstain, until /close_vote (moderators)",
    "/vote CHOICE            cast your ballot, which everyone sees",
    "/end                    end the meeting for everyone (moderators)",
    "/mute, /unmute NAME     stop or allow someone's media (moderators)",
    "/kick NAME              remove and ban someone (moderators)",
    "/unban NAME             let someone who was kicked come back (moderators)",
    "/promote NAME           make someone a moderator, until /demote (moderators)",
    "/set_council WHO        have members or servers store the events (moderators)",
    "/replace_invite         stop the old invite from working (moderators)",
    "/delete_chat            erase all chat so far from the rendezvous (moderators)",
    "/move [NAME]            take the call from another parent",
    "/transfer_host [NAME]   hand over the host's job",
    "/reopen                 go on after the rendezvous has lost events (moderators)",
    "/reopen force           the same, without waiting for absent members' events",
    "/mic, /camera on|off    stop or restart your own, and likewise /screen",
    "/tiles N                see up to N cameras; 0 for no video",
    "/pin, /unpin NAME       always see someone, at their best",
    "/max_kbps N             cap the video that you take; 0 for no cap",
    "/data MODE              normal, saver (only the talker, small), sound or none",
    "/sleep, /wake           give away duties, and take them up again",
    "/stats                  figures for this peer",
    "/leave                  leave, as Ctrl-C does",
    "//text                  send a line that starts with a slash",
};

bool takes_nothing(std::string_view command) {
  constexpr std::array<std::string_view, 8> kOwn{"who",   "stats", "invite", "moderator_link",
                                                 "sleep", "wake",  "leave",  "quit"};
  const Verb* verb = find_verb(command);
  return verb != nullptr ? verb->argument.empty() : std::ranges::count(kOwn, command) > 0;
}

std::string label_of(const MemberSummary& member, const PeerStats& stats, std::string_view self,
                     std::string_view root) {
  std::vector<std::string_view> notes;
  if (member.name == self) notes.emplace_back("you");
  if (member.name == stats.host) notes.emplace_back("host");
  if (member.name == stats.parent) notes.emplace_back("your parent");
  if (std::ranges::count(stats.children, member.name) > 0) notes.emplace_back("your child");
  if (member.moderator) notes.emplace_back(member.stand_in ? "stand-in moderator" : "moderator");
  if (member.is_service) notes.emplace_back("service");
  if (member.muted) notes.emplace_back("muted");
  if (member.name == root && member.name != stats.host) notes.emplace_back("root");
  if (member.availability.silent) notes.emplace_back("not answering");
  if (member.availability.away) notes.emplace_back("away");
  if (member.relay_only) notes.emplace_back("only relays");
  if (!member.relay_only && !member.devices.microphone) notes.emplace_back("microphone off");
  if (!member.relay_only && !member.devices.camera) notes.emplace_back("camera off");
  return notes.empty() ? member.name : fmt::format("{} ({})", member.name, fmt::join(notes, ", "));
}

std::vector<std::string> lines_of(const MeetingState& meeting) {
  // No word in a list's place can stand for an empty one, since any word may be a name.
  const auto list = [](const char* label, const std::vector<std::string>& names, const char* none) {
    return names.empty() ? none : fmt::format("{}: {}", label, fmt::join(names, ", "));
  };
  const auto who = [](bool limited) { return limited ? "only moderators" : "everyone"; };
  std::vector<std::string> waiting;
  waiting.reserve(meeting.waiting.size());
  for (const MeetingState::Visitor& visitor : meeting.waiting)
    waiting.push_back(visitor.name + (visitor.is_silent ? " (not answering)" : ""));
  std::string vote = "no vote has been held";
  if (const std::optional<VoteState>& state = meeting.vote) {
    vote = fmt::format("{} vote: {}", state->is_open ? "open" : "closed", state->question);
    for (size_t at = 0; at < state->choices.size(); ++at)
      vote += fmt::format(" {}: {}.", state->choices[at], state->totals[at]);
  }
  return {fmt::format("door: {}", word_for(meeting.door)),
          list("waiting in the lobby", waiting, "the lobby is empty"),
          list("raised hands", meeting.hands, "no hand is raised"),
          list("recording", meeting.recording, "no recording is running"),
          fmt::format("{} may chat", who(meeting.only_moderators_chat)),
          fmt::format("{} may share a screen", who(meeting.only_moderators_share)),
          fmt::format("{} may speak", who(meeting.only_moderators_speak)),
          fmt::format("{} may record", who(meeting.only_moderators_record)),
          list("given the floor", meeting.floor, "no guest has been given the floor"),
          meeting.title.empty() ? "the meeting has no title" : "title: " + meeting.title,
          vote};
}

}  // namespace

ChatView::ChatView(NativeSession& native, Output& out)
    : native_(native), screen_(out, [this](std::optional<std::string_view> line) {
        line ? on_line(trimmed(*line)) : notice("that line is too long to send");
      }) {
  session_.expect_voice();
}

void ChatView::on_line(std::string_view line) {
  if (line.empty()) return;
  if (!line.starts_with('/')) return submit(*find_verb("chat"), line);
  line.remove_prefix(1);
  if (line.starts_with('/')) return submit(*find_verb("chat"), line);
  const size_t space = std::min(line.find_first_of(" \t"), line.size());
  on_command(line.substr(0, space), trimmed(line.substr(space)));
}

void ChatView::on_command(std::string_view name, std::string_view argument) {
  if (!argument.empty() && takes_nothing(name))
    return notice(fmt::format("/{} takes no further words, so nothing was done; try /help", name));
  if (const Verb* verb = find_verb(name)) return submit(*verb, argument);
  if (name == "who") return show_roster();
  if (name == "stats") return show_stats();
  if (name == "invite") return show_invite("invite: ");
  if (name == "moderator_link") {
    const std::string link = session_.moderator_link();
    return notice(link.empty() ? "moderator_link refused: " + session_.why_no_moderator_link()
                               : "keep this to yourself. Whoever joins with it is you: " + link);
  }
  if (name == "mic" || name == "camera" || name == "screen") return switch_device(name, argument);
  if (name == "tiles" || name == "max_kbps" || name == "data" || name == "pin" || name == "unpin") {
    return change_watching(name, argument);
  }
  if (name == "sleep") return session_.prepare_to_sleep(boot_time());
  if (name == "wake") return native_.network_changed();
  if (name == "leave" || name == "quit") return session_.leave(boot_time());
  if (name != "help") return notice(fmt::format("unknown command /{}; try /help", name));
  for (const char* line : kHelp) notice(line);
}

void ChatView::switch_device(std::string_view name, std::string_view argument) {
  if (argument != "on" && argument != "off")
    return notice(fmt::format("/{} takes on or off", name));
  Devices devices = session_.devices();
  bool& video = name == "screen" ? devices.screen : devices.camera;
  (name == "mic" ? devices.microphone : video) = argument == "on";
  session_.set_devices(boot_time(), devices);
  const SendGate& gate = session_.peer().gate();
  std::string_view state = argument;
  if (argument == "on" && gate.is_muted()) {
    state = "not sent while you are muted. It goes live when you are unmuted";
  } else if (argument == "on" && gate.is_in_audience()) {
    state = "not sent while only moderators may speak. It goes live when you may";
  } else if (argument == "on" && name == "screen" && gate.is_screen_barred()) {
    state = "not sent while only moderators may share. It goes live when you may";
  }
  notice(fmt::format("your {} is {}", name == "mic" ? "microphone" : name, state));
}

void ChatView::change_watching(std::string_view name, std::string_view argument) {
  Watching watching = session_.watching();
  if (name.ends_with("pin")) {
    if (argument.empty()) return notice(fmt::format("/{} needs a name; try /help", name));
    std::erase_if(watching.pins,
                  [&](const std::string& pin) { return control::look_alike(pin, argument); });
    if (name == "pin") watching.pins.emplace_back(argument);
  } else if (name == "data") {
    const std::optional<DataUse> use = data_use_named(argument);
    if (!use) return notice("/data takes normal, saver, sound or none");
    watching.data = *use;
  } else {
    uint32_t& number = name == "tiles" ? watching.tiles : watching.max_kbps;
    const auto [end, error] = std::from_chars(argument.begin(), argument.end(), number);
    if (error != std::errc{} || end != argument.end()) {
      return notice(fmt::format("/{} needs a whole number; try /help", name));
    }
  }
  const std::string why = session_.watch(boot_time(), std::move(watching));
  notice(why.empty() ? fmt::format("{}: done", name) : fmt::format("{} refused: {}", name, why));
}

void ChatView::submit(const Verb& verb, std::string_view argument) {
  if (argument.empty() && !verb.argument.empty() && !verb.argument_optional) {
    return notice(fmt::format("/{} needs a {}; try /help", verb.name,
                              verb.argument == "to" ? "setting" : verb.argument));
  }
  open_requests_[++last_request_] = &verb;
  Request request = request_for(verb, last_request_, argument);
  if (meeting_.vote) request.vote = meeting_.vote->index;
  session_.submit(boot_time(), std::move(request));
}

void ChatView::on_ready(const Addresses& addresses) {
  notice(fmt::format("you are {}. Type to chat, or /help", session_.name()));
  show_invite("invite: ");
  native_.when_link_is_known([this] { show_link(); });
  for (const auto& [port, each] : addresses) {
    for (const Address& address : each) notice(port + ": " + to_string(address));
  }
  show_status();
}

void ChatView::on_event(const Event& event) {
  std::visit([this](const auto& each) { show(each); }, event);
  show_status();
}

void ChatView::on_sdp(const std::string& speaker, VideoTrack track,
                      const std::filesystem::path& file) {
  notice(fmt::format("to play {}{}, open {}", speaker,
                     track == VideoTrack::kScreen ? "'s screen" : "", file.native()));
}

void ChatView::show(const StateChanged& event) {
  notice(fmt::format("{}{}{}", word_for(event.state), event.why.empty() ? "" : ": ", event.why));
  if (event.state == PeerState::kConnected && !std::exchange(roster_shown_, true)) show_roster();
}

void ChatView::show(const HostChanged& event) { notice("the host is " + event.name); }

// The root is nearly always the host, which has a line of its own.
void ChatView::show(const RootChanged& event) {
  const std::string before = std::exchange(root_, event.name.value_or(""));
  const std::optional<std::string> host = session_.peer().stats().host;
  if (event.name && root_ != before && host && root_ != host) notice("media comes from " + root_);
}

void ChatView::show(const DevicesChanged& event) {
  const auto word = [](bool on) { return on ? "on" : "off"; };
  notice(fmt::format("{}: microphone {}, camera {}", event.name, word(event.devices.microphone),
                     word(event.devices.camera)));
}

void ChatView::show(const PresenceChanged& event) {
  const auto [away, silent] = event.availability;
  notice(event.name + (silent ? " is not answering" : away ? " is away" : " is back"));
}

void ChatView::show(const HistoryBegan& event) {
  if (std::exchange(history_, event.id).value_or(0) == event.id) return;
  notice("the call has resumed from its saved log");
}

void ChatView::show(const ModeratorsChanged& event) {
  if (roster_shown_)
    notice(fmt::format("the moderators are now: {}", fmt::join(event.names, ", ")));
}

void ChatView::show(const ParentChanged& event) {
  if (event.name) notice("your parent is " + *event.name);
}

void ChatView::show(const Applied& event) {
  switch (event.kind) {
    case EventKind::kChat:
      if (std::exchange(next_line_is_shown_, false)) return;
      return screen_.print(fmt::format("<{}> {}", event.from, event.text));
    case EventKind::kJoin:
      return notice(event.from + " joined");
    case EventKind::kLeave:
      return notice(event.from + " left");
    case EventKind::kMute:
      if (event.from == event.target) return notice(event.target + " is muted");
      return notice(event.from + " muted " + event.target);
    case EventKind::kUnmute:
      // Also how a mute ends with its meeting.
      if (event.from == event.target) return notice(event.target + " is no longer muted");
      return notice(event.from + " unmuted " + event.target);
    case EventKind::kKick:
      return notice(event.from + " kicked " + event.target);
    case EventKind::kMuteMicrophone:
      return notice(fmt::format("{} switched off {}'s microphone", event.from, event.target));
    case EventKind::kMuteAll:
      return notice(event.from + " switched off all guests' microphones");
    case EventKind::kEnd:
      return notice(event.from + " ended the meeting");
    case EventKind::kAdmit:
      return notice(event.from + " admitted " + event.target);
    case EventKind::kTurnAway:
      return notice(event.from + " turned away " + event.target);
    default:  // it is for applications, or shows in the meeting's state
      return;
  }
}

void ChatView::show(const MeetingState& event) {
  const std::vector<std::string> before = lines_of(std::exchange(meeting_, event));
  for (const std::string& line : lines_of(event)) {
    if (std::ranges::count(before, line) == 0) notice(line);
  }
}

void ChatView::show(const MicrophoneMuted& event) {
  notice(event.is_whole_mute ? "your microphone, camera and screen are off, and stay off after an "
                               "unmute; /mic on, /camera on and /screen on switch them on again"
                             : "your microphone is off; /mic on switches it on again");
}

void ChatView::show(const UnsavedLine& event) {
  if (event.fate == UnsavedLine::Fate::kWaiting) {
    ++unsaved_;
    return screen_.print(fmt::format("(not yet saved) <{}> {}", event.from, event.text));
  }
  if (event.fate == UnsavedLine::Fate::kUnknown)
    return notice(fmt::format("this line of {} may not be saved: {}", event.from, event.text));
  --unsaved_;
  if (event.fate == UnsavedLine::Fate::kLost) {
    if (event.why == UnsavedLine::Loss::kAuthorGone)
      notice(fmt::format("{} went before this was saved: {}", event.from, event.text));
    if (event.why == UnsavedLine::Loss::kRefused)
      notice(fmt::format("this line of {} was refused: {}", event.from, event.text));
    return;
  }
  next_line_is_shown_ = true;
  if (unsaved_ == 0) notice("the lines that were waiting are saved");
}

void ChatView::show(const Forgotten& event) {
  if (event.by_reopening)
    return notice("the call was reopened here, without any events that only absent members had");
  notice(fmt::format("events {} to {} are no longer kept", event.first, event.last));
}

void ChatView::show(const ChatDeleted& event) { notice(event.by + " deleted the chat so far"); }

// An ordered event shows itself when it is applied.
void ChatView::show(const Acked& event) {
  const auto request = open_requests_.extract(event.request);
  if (request && !event.index) notice(fmt::format("{}: done", request.mapped()->name));
}

void ChatView::show(const Refused& event) {
  const auto request = open_requests_.extract(event.request);
  const char* fate = event.may_have_applied ? "may or may not have taken effect" : "refused";
  if (request) notice(fmt::format("{} {}: {}", request.mapped()->name, fate, event.why));
}

void ChatView::show(const InviteReplaced& /*event*/) { show_invite("the invite was replaced: "); }

void ChatView::show_invite(const std::string& label) {
  notice(label + to_string(session_.invite()));
  show_link();
}

void ChatView::show_link() {
  const std::string link = native_.meeting_link();
  if (!link.empty()) notice("link for browsers: " + link);
}

void ChatView::show_roster() {
  const PeerStats stats = session_.peer().stats();
  notice(fmt::format("{} in the call:", stats.members.size()));
  for (const MemberSummary& member : stats.members) {
    notice("  " + label_of(member, stats, session_.name(), root_));
  }
  if (!stats.banned.empty()) notice(fmt::format("banned: {}", fmt::join(stats.banned, ", ")));
  show(std::exchange(meeting_, {}));
}

void ChatView::show_stats() {
  for (const Showing::Tile& tile : showing_.tiles) {
    notice(fmt::format("showing {}'s {} in size {}", tile.name, word_for(tile.track), tile.layer));
  }
  for (const VideoTrack track : {VideoTrack::kCamera, VideoTrack::kScreen}) {
    if (session_.outgoing().advice(track).empty()) continue;
    notice(fmt::format("your {} should send up to {} kbit/s", word_for(track),
                       fmt::join(session_.outgoing().advice(track), ", ")));
  }
  for (const Figure& figure : session_.figures()) {
    notice(fmt::format("{:>12}  {}", figure.value, figure.meaning));
  }
}

void ChatView::show_status() {
  const PeerStats stats = session_.peer().stats();
  std::vector<std::string> names;
  for (const MemberSummary& member : stats.members) {
    const bool speaking = std::ranges::count(speakers_, member.name) > 0;
    names.push_back(member.name + (member.muted ? " (muted)" : speaking ? " (speaking)" : ""));
  }
  screen_.set_status(fmt::format(" {} | host {} | parent {} | {} here: {} ",
                                 word_for(session_.peer().state()), stats.host.value_or("-"),
                                 stats.parent.value_or("-"), names.size(), fmt::join(names, ", ")));
}

// Chat starts with '<' and cannot hold a line end, so nobody can forge one of these.
void ChatView::notice(std::string_view text) { screen_.print(fmt::format("* {}", text)); }

}  // namespace lanternhall
