#pragma once

#include <filesystem>

#include "core/base/address.h"
#include "runtime/os/descriptor.h"

// Sockets that listen, and never block. These throw std::system_error, with `failure` and the
// cause.
namespace lanternhall::web {

// Port 0 takes any free port.
Descriptor listen_on(const Address& address, const std::string& failure);
// The same in two steps. Until the second, callers are refused.
Descriptor bind_to(const Address& address, const std::string& failure);
void start_listening(const Descriptor& bound, const std::string& failure);
// Gives up the right to bind ports below 1024, for good. Each thread has its own rights, so call it
// before there is a second one.
void give_up_low_ports();
// A Unix socket, to which anyone may connect whom its folder lets in. It replaces one that an
// earlier run left behind.
Descriptor listen_at(const std::filesystem::path& path, const std::string& failure);
Address address_of(const Descriptor& listener);

}  // namespace lanternhall::web
