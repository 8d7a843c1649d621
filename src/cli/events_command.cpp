#include <cstdio>

#include "cli/checks.h"
#include "cli/commands.h"
#include "core/log/replay.h"
#include "json/json_events.h"
#include "runtime/os/or_throw.h"
#include "runtime/state/state_folder.h"
#include "session/stored_profile.h"

namespace lanternhall {
namespace {

// With the records that its snapshot covers too, and an empty one for each that it lacks.
StoredState whole_log_in(StateFolder& folder) {
  StoredState stored = folder.load();
  std::vector<Bytes> older(stored.left_out);
  const auto read_stretch = [&](size_t after) {
    Records stretch = folder.read({after, SIZE_MAX});
    for (size_t at = 0; at < stretch.blobs.size() && after + at < older.size(); ++at)
      older[after + at] = std::move(stretch.blobs[at]);
  };
  read_stretch(0);
  for (const StoredSnapshot& start : stored.starts) read_stretch(start.covers);
  stored.records.insert(stored.records.begin(), older.begin(), older.end());
  stored.left_out = 0;
  return stored;
}

void print_events(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path / "state.db"))
    throw std::runtime_error(path.native() + " is no state folder: it has no state.db");
  StateFolder folder(path);
  const StoredState stored = whole_log_in(folder);
  std::vector<Json> lines;
  bool is_in_doubt = false;
  const auto on_event = [&](const Event& event) {
    if (const auto* applied = std::get_if<Applied>(&event)) {
      lines.push_back(json_of(*applied));
      if (is_in_doubt) lines.back()["unconfirmed"] = true;
    } else if (const auto* gap = std::get_if<Forgotten>(&event)) {
      if (gap->first <= gap->last) lines.push_back(json_of(*gap));
    } else if (const auto* order = std::get_if<OrderApplied>(&event);
               order && order->kind == OrderApplied::Kind::kDeleteChat) {
      for (Json& line : lines) {
        if (!line.contains("kind") || (line["kind"] != "chat" && line["kind"] != "post")) continue;
        line = json_of(Forgotten{line["index"], line["index"]});
      }
    }
  };
  const control::Replay replay{.on_event = on_event,
                               .on_present = [](const std::string& /*name*/) {},
                               .on_foreign = [&] { lines.clear(); },
                               .on_doubt = [&] { is_in_doubt = true; }};
  replay.run(stored, stored.starts, UINT64_MAX, or_throw(decode_profile(folder.profile())).member);
  for (const Json& line : lines) std::fputs(line_of(line).c_str(), stdout);
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto folder = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "events", "Print a state folder's events as JSON lines, such as those of a forked-N");
  add_text(command, "--state-dir", "DIR", *folder, "No member may be running on it")->required();
  command.callback([folder] { print_events(*folder); });
}

}  // namespace lanternhall
