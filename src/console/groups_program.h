#pragma once

#include <string>
#include <vector>

namespace lanternhall {

struct GroupsOptions {
  std::string file;
  std::string state_dir;
  std::string key_file;
  std::string page_url;
  std::string certificate;
  std::vector<std::string> hosts;    // of this machine. With none, its addresses tell
  std::vector<std::string> further;  // options for every server
};

// Keeps a rendezvous running for each server of the groups file that is on this machine, until
// SIGTERM or SIGINT. Throws std::runtime_error, naming the cause, if none can start.
void run_groups(const GroupsOptions& options);

}  // namespace lanternhall
