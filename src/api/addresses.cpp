#include "lanternhall/addresses.h"

#include "session/host_port.h"

namespace lanternhall {
namespace {

std::string fault_in(std::string_view text, auto read) {
  if (text.empty()) return "it is empty";
  return read(text).why();
}

}  // namespace

std::string fault_in_address(std::string_view text) { return fault_in(text, read_host_port); }

std::string fault_in_addresses(std::string_view list) { return fault_in(list, read_host_ports); }

}  // namespace lanternhall
