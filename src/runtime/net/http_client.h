#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "session/host_port.h"

namespace lanternhall {

// An http:// or https:// address.
struct Url {
  // Nothing if it is none, or has a user name or a fragment.
  static std::optional<Url> parse(std::string_view text);

  bool is_secure = false;
  std::string authority;  // for the Host header
  HostPort site;
  std::string target;
};

struct HttpRequest {
  Url url;
  std::vector<std::pair<std::string, std::string>> headers;
  std::optional<std::string> body;  // which makes it a POST
  Duration patience{};              // for each of the site's addresses
  size_t most_body_bytes = 0;       // of the answer. With 0, its body is not read
};

struct HttpAnswer {
  unsigned status = 0;
  std::string body;
};

// The answer in all that a server has sent so far, or nothing if more must come. It passes over
// interim answers, which may come unasked (RFC 9110, section 15.2). Throws std::runtime_error if it
// is no answer, or is too long.
std::optional<HttpAnswer> read_answer(std::string_view received, bool is_closed,
                                      size_t most_body_bytes);

// Asks one of the site's addresses after another, until one gives an answer below 500, and returns
// the last answer. It follows no redirect, uses no proxy, and trusts the system's certificate
// authorities. Throws std::runtime_error if none answers, or it is told to stop.
HttpAnswer ask_site(const HttpRequest& request, const std::stop_token& stop = {});

}  // namespace lanternhall
