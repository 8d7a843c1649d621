#include "arguments/call_arguments.h"

#include <fmt/format.h>

#include "arguments/values.h"
#include "core/boundary/config.h"
#include "session/groups.h"
#include "session/invite.h"

namespace lanternhall {
namespace {

constexpr uint64_t kMaxUplinkKbps = 100'000'000;
constexpr size_t kLongestOption = 20;
constexpr const char* kInviteVariable = "LANTERNHALL_INVITE";

bool has_value(std::string_view option) { return option.find('=') != std::string_view::npos; }

// No option has a capital in its name, but a short word with two dashes is a mistyped one.
bool is_dashed_piece(std::string_view word) {
  return word.starts_with('-') && !has_value(word) &&
         word.size() > (word.starts_with("--") ? kLongestOption : 2) &&
         std::ranges::any_of(word, [](char c) { return c >= 'A' && c <= 'Z'; });
}

CLI::ValidationError stray(std::string_view word) {
  return CLI::ValidationError(fmt::format(
      "'{}' is no part of the invite. A name follows --name, in quotes if it has a space",
      printable(word)));
}

bool holds_identity(std::string_view text) {
  const Result<std::optional<Secret>> identity = identity_in(text);
  return identity && identity->has_value();
}

// An invite that was wrapped and pasted without quotes arrives in pieces. A word that is no piece
// of it is most often the rest of a name with a space in it.
std::string invite_among(std::vector<std::string> words) {
  std::erase_if(words, [](const std::string& word) { return trimmed(word).empty(); });
  std::string all = fmt::to_string(fmt::join(words, " "));
  if (!identity_in(all)) return all;  // what is left of a damaged key must not be shown
  const bool has_identity = holds_identity(all);
  // From the last word back, since words before an invite would be passed over with it.
  for (auto first = words.end(); first != words.begin();) {
    if (strcasestr((--first)->c_str(), "lh") == nullptr) continue;
    std::string invite;
    for (auto piece = first; piece != words.end(); ++piece) {
      if (!read_invite(invite += *piece) || (has_identity && !holds_identity(invite))) continue;
      // A link may be wrapped before its fragment too.
      const auto link = std::find_if(words.begin(), first, [](const std::string& word) {
        return word.find("://") != std::string::npos;
      });
      words.erase(link, piece + 1);
      if (words.empty()) return invite;
      if (has_invite_prefix(words.front())) return all;  // it is no name, and a secret
      throw stray(words.front());
    }
  }
  const char* preset = std::getenv(kInviteVariable);
  if (preset != nullptr && has_invite_prefix(preset) && !words.empty() && !has_invite_prefix(all)) {
    throw stray(words.front());
  }
  return all;
}

void shield_invite_pieces(std::vector<std::string>& words) {
  if (words.empty() || words.front() != "join") return;
  for (size_t at = 1; at < words.size(); ++at) {
    const bool may_be_value = words[at - 1].starts_with("--") && !has_value(words[at - 1]);
    // Spaces in an invite are ignored.
    if (!may_be_value && is_dashed_piece(words[at])) words[at].insert(0, " ");
  }
}

}  // namespace

void add_call_options(CLI::App& command, CallOptions& call) {
  add_text(command, "--name", "NAME", call.name,
           "Shown to the others; unique in a call (default: your login name)");
  add_address(command, "--listen", call.listen, "The peer's one UDP socket (default: a free port)");
  add_text(command, "--state-dir", "DIR", call.state_dir,
           "Its log and votes (default: under ~/.local/state/lanternhall)");
  add_text(command, "--identity", "FILE", call.identity,
           "Its key, created if missing (default: in the state folder)");
  add_text(command, "--region", "NAME", call.region, "Its failure domain (default: inferred)");
  command
      .add_option("--uplink-kbps", call.uplink_kbps, "A claim about its uplink (default: found)")
      ->type_name("N")
      ->transform(whole_number(1, kMaxUplinkKbps));
  command.add_option("--max-children", call.max_children, "A cap on the peers that it feeds")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(0, kMaxMembers));
  command.add_option("--token", call.token, "For servers that start calls only with one")
      ->envname("LANTERNHALL_TOKEN");  // other users can read a command line
}

void add_rendezvous_option(CLI::App& start, CallOptions& call) {
  const auto check = [](const std::string& text) {
    if (is_url(text)) return site_of(as_origin(trimmed(text))).why();
    const Result<std::vector<HostPort>> servers = read_host_ports(text);
    return servers ? "" : servers.why();
  };
  add_text(start, "--rendezvous", "ADDR:PORT[,...]|URL", call.rendezvous,
           "Where newcomers find the call, or the page whose groups of servers it draws from")
      ->check(check)
      ->required();
  add_text(start, "--owner", "FILE", call.owner,
           "The identity that owns a new call, created if missing (default: yours)");
}

void add_invite_argument(CLI::App& join, CallOptions& call, std::function<void()> then) {
  const auto words = std::make_shared<std::vector<std::string>>();
  join.add_option("invite", *words, "As printed by start, or a meeting's link")
      ->type_name("INVITE")
      ->envname(kInviteVariable)  // other users can read a command line
      ->required();
  add_text(join, "--grant", "JWT", call.grant,
           "The owner's word on who you are, for your --identity")
      ->envname("LANTERNHALL_GRANT");
  join.callback([&call, words, then = std::move(then)] {
    call.invite = invite_among(*words);
    then();
  });
}

std::vector<std::string> words_to_parse(int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  shield_invite_pieces(words);
  std::ranges::reverse(words);
  return words;
}

}  // namespace lanternhall
