#include <fmt/format.h>

#include "cli/checks.h"
#include "cli/commands.h"
#include "cli/council_option.h"
#include "console/peer_program.h"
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

// An invite that was wrapped and pasted without quotes arrives in pieces. A word that is no piece
// of it is most often the rest of a name with a space in it.
std::string invite_among(std::vector<std::string> words) {
  std::erase_if(words, [](const std::string& word) { return trimmed(word).empty(); });
  // From the last word back, since words before an invite would be passed over with it.
  for (auto first = words.end(); first != words.begin();) {
    if (strcasestr((--first)->c_str(), "lh") == nullptr) continue;
    std::string invite;
    for (auto piece = first; piece != words.end(); ++piece) {
      if (!read_invite(invite += *piece)) continue;
      // A link may be wrapped before its fragment too.
      const auto link = std::find_if(words.begin(), first, [](const std::string& word) {
        return word.find("://") != std::string::npos;
      });
      words.erase(link, piece + 1);
      if (words.empty()) return invite;
      throw stray(words.front());
    }
  }
  std::string all = fmt::to_string(fmt::join(words, " "));
  const char* preset = std::getenv(kInviteVariable);
  if (preset != nullptr && has_invite_prefix(preset) && !words.empty() && !has_invite_prefix(all)) {
    throw stray(words.front());
  }
  return all;
}

CLI::Option* add_text(CLI::App& command, const std::string& name, const std::string& type,
                      std::string& value, const std::string& help) {
  // An unset shell variable leaves an empty value, or the next option in its place.
  const auto check = [&command](const std::string& text) -> std::string {
    if (text.starts_with("--") &&
        command.get_option_no_throw(text.substr(0, text.find('='))) != nullptr)
      return "it has no value";
    return text.empty() ? "it is empty" : "";
  };
  return command.add_option(name, value, help)->type_name(type)->check(check);
}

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
}

void add_addresses(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                   size_t most, const std::string& help) {
  command.add_option(name, values, help)
      ->type_name("ADDR:PORT")
      ->check(fault_in<parse_host_port>)
      ->expected(1, static_cast<int>(most))
      ->allow_extra_args(false);
}

void add_extmap(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                const std::string& help) {
  command.add_option(name, values, help)
      ->type_name("ID=URI")
      ->check(fault_in<rtp::parse_extmap>)
      ->allow_extra_args(false);
}

void add_rtp_options(CLI::App& command, RtpOptions& rtp) {
  add_address(command, "--audio-in", rtp.audio_in, "Take RTP audio here and send it to the call");
  add_addresses(command, "--video-in", rtp.video_in, kMaxLayers,
                "Take a camera's RTP here. Repeat it for up to three sizes, smallest first");
  add_address(command, "--screen-in", rtp.screen_in, "Take a shared screen's RTP here");
  add_address(command, "--audio-out", rtp.audio_out, "Send the other speakers' RTP audio here");
  add_address(command, "--video-out", rtp.video_out, "Send the other speakers' RTP video here");
  add_address(command, "--screen-out", rtp.screen_out, "Send the others' shared screens here");
  add_addresses(command, "--rtcp-out", rtp.rtcp_out, rtp::Input::kCount,
                "Send reports, keyframe requests and rate advice here; repeat it for each encoder "
                "(default: where its packets come from)");
  add_extmap(command, "--audio-extmap", rtp.audio_extmap,
             "A header extension of the audio that it takes; repeat it for each");
  add_extmap(command, "--video-extmap", rtp.video_extmap, "The same, of the camera and the screen");
  add_extmap(command, "--extmap-out", rtp.extmap_out,
             "A header extension to pass on from the others, and its id here; repeat it for each");
  add_text(command, "--sdp-dir", "DIR", rtp.sdp_dir,
           "Give each speaker local ports, and write NAME.sdp here for a player");
}

void add_peer_options(CLI::App& command, PeerProgramOptions& options) {
  add_call_options(command, options.call);
  command.add_option("--token", options.call.token, "For servers that start calls only with one")
      ->envname("LANTERNHALL_TOKEN");  // other users can read a command line
  add_rtp_options(command, options.rtp);
  add_address(command, "--metrics", options.metrics, "Serve Prometheus metrics over HTTP here");
  command.add_flag("--json", options.json, "JSON lines on stdin and stdout, in place of the chat");
}

}  // namespace

void add_start_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<PeerProgramOptions>();
  CLI::App& command = *app.add_subcommand("start", "Create a call and print its invite");
  add_text(command, "--rendezvous", "ADDR:PORT[,...]", options->call.rendezvous,
           "Where newcomers find the call")
      ->check(fault_in<parse_host_ports>)
      ->required();
  const auto council = std::make_shared<CouncilOption>();
  council->declare(command,
                   "Who stores a new call's events. With servers they outlive every member; with "
                   "members the call goes on while the rendezvous is down (default: " +
                       std::string(word_for(kDefaultCouncilPolicy)) + ")");
  add_peer_options(command, *options);
  command.callback([options, council, &exit_code] {
    options->council = council->or_default();
    exit_code = run_peer(*options);
  });
}

void add_join_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<PeerProgramOptions>();
  CLI::App& command = *app.add_subcommand("join", "Join a call, or come back to one");
  const auto words = std::make_shared<std::vector<std::string>>();
  command.add_option("invite", *words, "As printed by start, or a meeting's link")
      ->type_name("INVITE")
      ->envname(kInviteVariable)  // other users can read a command line
      ->required();
  add_peer_options(command, *options);
  command.callback([options, words, &exit_code] {
    options->call.invite = invite_among(*words);
    exit_code = run_peer(*options);
  });
}

void shield_invite_pieces(std::vector<std::string>& words) {
  if (words.empty() || words.front() != "join") return;
  for (size_t at = 1; at < words.size(); ++at) {
    const bool may_be_value = words[at - 1].starts_with("--") && !has_value(words[at - 1]);
    // Spaces in an invite are ignored.
    if (!may_be_value && is_dashed_piece(words[at])) words[at].insert(0, " ");
  }
}

}  // namespace lanternhall
