#include "runtime/ports/sdp_folder.h"

#include <fstream>
#include <optional>
#include <sstream>

#include "runtime/ports/player_ports.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr size_t kHeadBytes = 1024;

// A peer's own file has the first port as its session's id, and is named after its speaker.
std::optional<uint16_t> first_port_in(const std::filesystem::path& file) {
  std::string head(kHeadBytes, '\0');
  std::ifstream(file).read(head.data(), kHeadBytes);
  std::istringstream lines(head);
  std::string version;
  std::string user;
  uint16_t port = 0;
  std::string session;
  lines >> version >> user >> port;
  std::getline(lines, session);  // the rest of the origin
  std::getline(lines, session, '\r');
  if (version != "v=0" || user != "o=-" || !session.starts_with("s=") ||
      !PlayerPorts::begins_block(port)) {
    return std::nullopt;
  }
  for (const VideoTrack track : {VideoTrack::kCamera, VideoTrack::kScreen}) {
    if (file.filename() == sdp_file_name(session.substr(2), track)) return port;
  }
  return std::nullopt;
}

}  // namespace

// A dot in a name is escaped, so no speaker's file is another's screen.
std::string sdp_file_name(std::string_view speaker, VideoTrack track) {
  return file_name_for(speaker) + (track == VideoTrack::kScreen ? ".screen.sdp" : ".sdp");
}

void remove_sdp_files(const std::filesystem::path& folder,
                      const std::function<bool(uint16_t)>& is_stale) {
  std::error_code failure;
  for (std::filesystem::directory_iterator entry(folder, failure); entry != end(entry);
       entry.increment(failure)) {
    if (entry->path().extension() != ".sdp" || !entry->is_regular_file(failure)) continue;
    const std::optional<uint16_t> port = first_port_in(entry->path());
    if (port && is_stale(*port)) std::filesystem::remove(entry->path(), failure);
  }
}

}  // namespace lanternhall
