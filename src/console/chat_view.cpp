#include "console/chat_view.h"

#include <fmt/format.h>

#include "runtime/session/words.h"
#include "runtime/text/text.h"

namespace lanternhall {
namespace {

constexpr std::array kHelp{
    "/who                    who is here, and who feeds whom",
    "/invite                 what others need to join",
    "/mute, /unmute NAME     stop or allow someone's media (moderators)",
    "/kick NAME              remove someone for good (moderators)",
    "/promote NAME           make someone a moderator (moderators)",
    "/replace_invite         stop the old invite from working (moderators)",
    "/move [NAME]            take the call from another parent",
    "/transfer_host [NAME]   hand over the host's job",
    "/sleep, /wake           give away duties, and take them up again",
    "/stats                  figures for this peer",
    "/leave                  leave, as Ctrl-C does",
    "//text                  send a line that starts with a slash",
};

std::string label_of(const MemberSummary& member, const PeerStats& stats, std::string_view self) {
  std::vector<std::string_view> notes;
  if (member.name == self) notes.emplace_back("you");
  if (member.name == stats.host) notes.emplace_back("host");
  if (member.name == stats.parent) notes.emplace_back("your parent");
  if (std::ranges::count(stats.children, member.name) > 0) notes.emplace_back("your child");
  if (member.moderator) notes.emplace_back("moderator");
  if (member.muted) notes.emplace_back("muted");
  return notes.empty() ? member.name : fmt::format("{} ({})", member.name, fmt::join(notes, ", "));
}

}  // namespace

ChatView::ChatView(CallSession& session, Output& out)
    : session_(session), screen_(out, [this](std::optional<std::string_view> line) {
        line ? on_line(trimmed(*line)) : notice("that line is too long to send");
      }) {}

void ChatView::on_line(std::string_view line) {
  if (line.empty()) return;
  if (!line.starts_with('/')) return submit(*find_verb("chat"), line);
  line.remove_prefix(1);
  if (line.starts_with('/')) return submit(*find_verb("chat"), line);
  const size_t space = std::min(line.find_first_of(" \t"), line.size());
  on_command(line.substr(0, space), trimmed(line.substr(space)));
}

void ChatView::on_command(std::string_view name, std::string_view argument) {
  if (const Verb* verb = find_verb(name)) return submit(*verb, argument);
  if (name == "who") return show_roster();
  if (name == "stats") return show_stats();
  if (name == "invite") return notice("invite: " + session_.invite());
  if (name == "sleep") return session_.prepare_to_sleep();
  if (name == "wake") return session_.network_changed();
  if (name == "leave" || name == "quit") return session_.leave();
  if (name != "help") return notice(fmt::format("unknown command /{}; try /help", name));
  for (const char* line : kHelp) notice(line);
}

void ChatView::submit(const Verb& verb, std::string_view argument) {
  if (argument.empty() && !verb.argument.empty() && !verb.argument_optional) {
    return notice(fmt::format("/{} needs a {}; try /help", verb.name, verb.argument));
  }
  open_requests_[++last_request_] = &verb;
  session_.submit(request_for(verb, last_request_, argument));
}

void ChatView::on_ready(const Addresses& addresses) {
  notice(fmt::format("you are {}. Type to chat, or /help", session_.name()));
  notice("invite: " + session_.invite());
  for (const auto& [port, address] : addresses) notice(port + ": " + to_string(address));
  show_status();
}

void ChatView::on_event(const Event& event) {
  std::visit([this](const auto& each) { show(each); }, event);
  show_status();
}

void ChatView::on_sdp(const std::string& speaker, const std::filesystem::path& file) {
  notice(fmt::format("to play {}, open {}", speaker, file.native()));
}

void ChatView::show(const StateChanged& event) {
  notice(fmt::format("{}{}{}", word_for(event.state), event.why.empty() ? "" : ": ", event.why));
  if (event.state == PeerState::kConnected && !std::exchange(roster_shown_, true)) show_roster();
}

void ChatView::show(const HostChanged& event) { notice("the host is " + event.name); }

void ChatView::show(const ParentChanged& event) {
  if (event.name) notice("your parent is " + *event.name);
}

void ChatView::show(const Applied& event) {
  switch (event.kind) {
    case EventKind::kChat:
      return screen_.print(fmt::format("<{}> {}", event.from, event.text));
    case EventKind::kJoin:
      return notice(event.from + " joined");
    case EventKind::kLeave:
      return notice(event.from + " left");
    case EventKind::kMute:
      return notice(event.from + " muted " + event.target);
    case EventKind::kUnmute:
      return notice(event.from + " unmuted " + event.target);
    case EventKind::kKick:
      return notice(event.from + " kicked " + event.target);
  }
}

// An ordered event shows itself when it is applied.
void ChatView::show(const Acked& event) {
  const auto request = open_requests_.extract(event.request);
  if (request && !event.index) notice(fmt::format("{}: done", request.mapped()->name));
}

void ChatView::show(const Refused& event) {
  const auto request = open_requests_.extract(event.request);
  if (request) notice(fmt::format("{} refused: {}", request.mapped()->name, event.why));
}

void ChatView::show(const InviteReplaced& /*event*/) {
  notice("the invite was replaced: " + session_.invite());
}

void ChatView::show_roster() {
  const PeerStats stats = session_.peer().stats();
  notice(fmt::format("{} in the call:", stats.members.size()));
  for (const MemberSummary& member : stats.members) {
    notice("  " + label_of(member, stats, session_.name()));
  }
}

void ChatView::show_stats() {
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
