#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

namespace lanternhall::web {

// An http:// or https:// address.
struct Url {
  // Nothing if it is none, or has a user name or a fragment.
  static std::optional<Url> parse(const std::string& text);

  bool is_secure = false;
  std::string authority;  // for the Host header
  std::string host;
  std::string port;
  std::string target;
};

using Headers = std::vector<std::pair<std::string, std::string>>;

// Sends one POST, and gives the status of the answer. It follows no redirect, uses no proxy, and
// trusts the system's certificate authorities. Throws std::runtime_error if no answer comes within
// 15 s, or it is told to stop.
unsigned post(const Url& url, const Headers& headers, const std::string& body,
              const std::stop_token& stop);

}  // namespace lanternhall::web
