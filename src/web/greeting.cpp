#include "web/greeting.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <regex>
#include <thread>

#include "core/link/address_scope.h"
#include "runtime/net/addresses.h"

namespace lanternhall::web {
namespace {

// As coturn checks it under use-auth-secret (draft-uberti-behave-turn-rest, section 2.2).
std::string turn_password(std::string_view secret, std::string_view user) {
  std::array<uint8_t, SHA_DIGEST_LENGTH> digest{};
  HMAC(EVP_sha1(), secret.data(), static_cast<int>(secret.size()),
       reinterpret_cast<const uint8_t*>(user.data()), user.size(), digest.data(), nullptr);
  std::array<uint8_t, size_t{2} * SHA_DIGEST_LENGTH> text{};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), digest.data(), digest.size())};
}

// RFC 7065. A browser that is given any other opens no connection at all.
bool is_turn_url(const std::string& url) {
  const std::regex form(
      R"(turns?:([\w.-]+|\[[0-9a-fA-F:.]+\])(:[1-9]\d{0,4})?(\?transport=(udp|tcp))?)");
  return url.size() <= gateway::kMaxUrlBytes && std::regex_match(url, form);
}

bool is_https(std::string_view url) { return url.starts_with("https"); }

// The name service may not be up yet after a boot.
std::vector<Address> resolve_patiently(const HostPort& name) {
  for (;; std::this_thread::sleep_for(10s)) {
    try {
      return resolve(name);
    } catch (const std::runtime_error&) {
      continue;
    }
  }
}

Greeting::Mapping mapping_of(const HostPort& turn) {
  for (const Address& outer : resolve_patiently(turn)) {
    const Address inner = source_toward(outer);
    if (link::is_public(outer) && link::is_private_v4(inner))
      return {ip_to_string(inner), ip_to_string(outer)};
  }
  return {};
}

}  // namespace

std::string Greeting::url_for_links() const {
  if (urls.empty()) return page_url;
  const std::string_view own = gateway::host_in(urls[place]).value_or("");
  return gateway::may_serve_page_of(gateway::host_in(page_url).value_or(""), own) ? page_url
                                                                                  : urls[place];
}

void Greeting::check() const {
  if (!servers.empty() && (urls.size() != servers.size() || urls.size() > gateway::kMostServers)) {
    throw std::runtime_error(
        "with --servers, --http needs --urls: where browsers find each of the three, in the same "
        "order");
  }
  if (!servers.empty() && page_url.empty()) {
    throw std::runtime_error(
        "with --servers, --http needs --page-url: one address whose name leads to all three, since "
        "a browser keeps a member's identity for one name only");
  }
  if (servers.empty() && urls.size() > 1) {
    throw std::runtime_error("without --servers, --urls takes only this server's own address");
  }
  for (const std::string& url : urls) {
    if (!gateway::host_in(url) || is_https(url) != is_https(urls[0])) {
      throw std::runtime_error(
          "--urls takes addresses such as https://a.example, with one scheme and no path");
    }
  }
  if (!page_url.empty() &&
      (!gateway::host_in(page_url) || (!urls.empty() && is_https(page_url) != is_https(urls[0])))) {
    throw std::runtime_error(
        "--page-url takes an address such as https://meet.example, with the scheme of --urls and "
        "no path");
  }
  if (turn_urls.size() > gateway::kMostTurnUrls ||
      fmt::formatted_size("{}", fmt::join(turn_urls, "")) > gateway::kMostBytesOfTurnUrls ||
      !std::ranges::all_of(turn_urls, is_turn_url)) {
    throw std::runtime_error(
        "--turn takes up to 24 addresses, of 1,500 characters in all, such as turn:a.example:3478, "
        "turn:a.example:3478?transport=tcp or turns:a.example:443");
  }
  if (!turn_urls.empty() && turn_secret.empty()) {
    throw std::runtime_error("--turn-secret-file cannot be read, or its first line is empty");
  }
}

void Greeting::locate_turn() {
  std::smatch host;
  if (turn_urls.empty() ||
      !std::regex_search(turn_urls[0], host, std::regex(R"(^turns?:([\w.-]+))")))
    return;
  std::packaged_task<Mapping(const HostPort&)> lookup(mapping_of);
  turn_mapping = lookup.get_future();
  std::thread(std::move(lookup), HostPort{host.str(1), udp_port}).detach();
}

Bytes Greeting::welcome(const Address& page, Duration unix_time) const {
  gateway::Welcome welcome{.udp_port = udp_port,
                           .wants_token = wants_token,
                           .place = static_cast<uint8_t>(place),
                           .wants_statistics = wants_statistics};
  for (size_t server = 0; server < servers.size(); ++server) {
    welcome.servers.push_back({servers[server], urls[server]});
  }
  if (turn_urls.empty()) return gateway::encode(welcome);
  // What follows the colon is the user whose allocations coturn counts.
  const std::string user = fmt::format("{}:{:02x}", (unix_time + gateway::kTurnPasswordLasts) / 1s,
                                       fmt::join(ByteView(page.ip).last(8), ""));
  const std::string password = turn_password(turn_secret, user);
  gateway::Turn& turn = welcome.turn.emplace(gateway::Turn{.user = user, .password = password});
  if (turn_mapping.valid() && turn_mapping.wait_for(0s) == std::future_status::ready) {
    turn.inner = turn_mapping.get().inner;
    turn.outer = turn_mapping.get().outer;
  }
  for (const std::string& url : turn_urls) turn.urls.push_back(url);
  return gateway::encode(welcome);
}

}  // namespace lanternhall::web
