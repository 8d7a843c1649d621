#include "web/listening.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "runtime/net/addresses.h"

namespace lanternhall::web {
namespace {

constexpr int kType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

void set_option(const Descriptor& fd, int level, int option, int value) {
  setsockopt(fd.get(), level, option, &value, sizeof value);
}

}  // namespace

Descriptor bind_to(const Address& address, const std::string& failure) {
  const int family = is_v4(address) ? AF_INET : AF_INET6;
  const int raw = socket(family, kType, 0);
  // The machine was booted with IPv6 off.
  if (raw < 0 && errno == EAFNOSUPPORT && family == AF_INET6 && is_wildcard(address))
    return bind_to(Address::v4(0, address.port), failure);
  Descriptor fd(checked(raw, failure));
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  if (family == AF_INET6) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  SocketAddress name{};
  const socklen_t length = to_socket_address(address, family, name);
  checked(bind(fd.get(), &name.any, length), failure);
  return fd;
}

void start_listening(const Descriptor& bound, const std::string& failure) {
  checked(listen(bound.get(), SOMAXCONN), failure);
}

Descriptor listen_on(const Address& address, const std::string& failure) {
  Descriptor fd = bind_to(address, failure);
  start_listening(fd, failure);
  return fd;
}

void give_up_low_ports() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  constexpr uint32_t kRight = CAP_TO_MASK(CAP_NET_BIND_SERVICE);
  if (syscall(SYS_capget, &header, sets.data()) < 0 || (sets[0].permitted & kRight) == 0) return;
  for (uint32_t* set : {&sets[0].effective, &sets[0].permitted, &sets[0].inheritable})
    *set &= ~kRight;
  checked(static_cast<int>(syscall(SYS_capset, &header, sets.data())),
          "cannot give up CAP_NET_BIND_SERVICE");
}

Descriptor listen_at(const std::filesystem::path& path, const std::string& failure) {
  sockaddr_un name{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof name.sun_path)
    throw std::system_error(ENAMETOOLONG, std::generic_category(), failure);
  path.native().copy(name.sun_path, sizeof name.sun_path);
  const auto* any = reinterpret_cast<const sockaddr*>(&name);
  const Descriptor probe(checked(socket(AF_UNIX, kType, 0), failure));
  if (std::error_code ignored; std::filesystem::is_socket(path, ignored) &&
                               connect(probe.get(), any, sizeof name) < 0 && errno == ECONNREFUSED)
    unlink(path.c_str());
  Descriptor fd(checked(socket(AF_UNIX, kType, 0), failure));
  checked(bind(fd.get(), any, sizeof name), failure);
  checked(chmod(path.c_str(), DEFFILEMODE), failure);
  checked(listen(fd.get(), SOMAXCONN), failure);
  return fd;
}

Address address_of(const Descriptor& listener) {
  SocketAddress name{};
  socklen_t length = sizeof name;
  checked(getsockname(listener.get(), &name.any, &length), "cannot tell a socket's address");
  return from_socket_address(name.any);
}

}  // namespace lanternhall::web
