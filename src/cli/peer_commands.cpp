#include "arguments/call_arguments.h"
#include "cli/checks.h"
#include "cli/commands.h"
#include "cli/council_option.h"
#include "console/peer_program.h"

namespace lanternhall {
namespace {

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
  add_rtp_options(command, options.rtp);
  add_address(command, "--metrics", options.metrics, "Serve Prometheus metrics over HTTP here");
  command.add_flag("--unattended", options.is_unattended,
                   "For a feed with nobody beside it: send again after an unmute or an absence");
  command.add_flag("--json", options.json, "JSON lines on stdin and stdout, in place of the chat");
}

}  // namespace

void add_start_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<PeerProgramOptions>();
  CLI::App& command = *app.add_subcommand("start", "Create a call and print its invite");
  add_rendezvous_option(command, options->call);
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
  add_invite_argument(command, options->call, [options, &command, &exit_code] {
    constexpr uint32_t kChildrenOfARelay = 64;
    if (options->call.relay_only && command.count("--max-children") == 0)
      options->call.max_children = kChildrenOfARelay;
    exit_code = run_peer(*options);
  });
  add_peer_options(command, *options);
  CLI::Option* relay_only = command.add_flag(
      "--relay-only", options->call.relay_only,
      "Only lend this machine: no tile, voice or say, and up to 64 children by default");
  for (const char* input : {"--audio-in", "--video-in", "--screen-in"}) relay_only->excludes(input);
  command.add_flag("--service", options->call.service,
                   "A bot: no tile, never a stand-in, and no meeting stays open for it");
  command.add_option("--after", options->after, "Print every event after this index, and no other")
      ->type_name("INDEX")
      ->transform(whole_number(0, uint64_t{1} << 53))
      ->needs("--json")
      ->needs("--state-dir");
}

}  // namespace lanternhall
