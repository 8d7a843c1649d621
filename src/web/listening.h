#pragma once

#include <filesystem>

#include "core/base/address.h"
#include "runtime/os/descriptor.h"

// Sockets that listen, and never block. These throw std::system_error, with `failure` and the
// cause.
namespace lanternhall::web {

// Port 0 takes any free port.
Descriptor listen_on(const Address& address, const std::string& failure);
// A Unix socket, to which anyone may connect whom its folder lets in. It replaces one that an
// earlier run left behind.
Descriptor listen_at(const std::filesystem::path& path, const std::string& failure);
Address address_of(const Descriptor& listener);

}  // namespace lanternhall::web
