#include "swarm/fleet/machine_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "runtime/net/addresses.h"
#include "session/text.h"

namespace lanternhall::swarm {
namespace {

constexpr size_t kMostMachines = 10'000;
constexpr size_t kLongestLine = 1024;

Address read_entry(std::string_view entry, const std::vector<Address>& earlier) {
  const Address address = parse_address(entry);
  if (is_wildcard(address) || address.port == 0) {
    throw std::runtime_error("the other machines need a real address and port");
  }
  if (std::ranges::find(earlier, address) != earlier.end()) {
    throw std::runtime_error(to_string(address) + " is listed twice");
  }
  if (earlier.size() == kMostMachines) {
    throw std::runtime_error(fmt::format("a run takes at most {} machines", kMostMachines));
  }
  return address;
}

}  // namespace

std::vector<Address> read_machine_list(const std::filesystem::path& file) {
  const auto failure = [&](size_t line, std::string_view cause) {
    return std::runtime_error(printable(
        fmt::format("{}{}: {}", file.native(), line ? fmt::format(":{}", line) : "", cause)));
  };
  std::ifstream stream(file);
  if (!stream) throw failure(0, std::strerror(errno));
  std::vector<Address> machines;
  std::array<char, kLongestLine> buffer{};
  size_t number = 1;
  for (; stream.getline(buffer.data(), buffer.size()); ++number) {
    const std::string_view line = buffer.data();
    const std::string_view entry = trimmed(line.substr(0, line.find('#')));
    try {
      if (!entry.empty()) machines.push_back(read_entry(entry, machines));
    } catch (const std::runtime_error& error) {
      throw failure(number, error.what());
    }
  }
  if (!stream.eof()) throw failure(number, "not a line of text with HOST:PORT");
  if (machines.empty()) throw failure(0, "it lists no machine");
  return machines;
}

}  // namespace lanternhall::swarm
