#include "runtime/session/group_choice.h"

#include <fmt/format.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "core/base/wire.h"
#include "core/gateway/protocol.h"
#include "runtime/net/addresses.h"
#include "runtime/os/entropy.h"
#include "runtime/os/or_throw.h"
#include "session/groups.h"
#include "session/text.h"

namespace lanternhall {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

// For each of the name's addresses, since one of three servers may be down.
constexpr auto kAnswersWithin = std::chrono::seconds(3);

// Only Beast's asynchronous calls can time out, so each is run to its end.
std::string fetch_from(const Address& address, const std::string& url, const std::string& host,
                       std::string_view path) {
  asio::io_context io;
  const auto await = [&io](const auto& begin) {
    begin([](beast::error_code error, auto&&...) {
      if (error) throw std::runtime_error(error.message());
    });
    io.restart();
    io.run();
  };
  const auto ask = [&](auto& stream) {
    http::request<http::empty_body> request(http::verb::get, path, 11);
    request.set(http::field::host, url.substr(url.find('/') + 2));
    http::response_parser<http::string_body> response;
    response.body_limit(kMostBytesOfGroups);
    beast::flat_buffer buffer;
    await([&](auto done) { http::async_write(stream, request, done); });
    await([&](auto done) { http::async_read(stream, buffer, response, done); });
    if (response.get().result() == http::status::not_found) return std::string();
    if (response.get().result() == http::status::ok) return response.get().body();
    throw std::runtime_error(fmt::format("its answer is {}", response.get().result_int()));
  };
  beast::tcp_stream plain(io);
  plain.expires_after(kAnswersWithin);
  const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(ip_to_string(address)),
                                         address.port);
  await([&](auto done) { plain.async_connect(endpoint, done); });
  if (!url.starts_with("https")) return ask(plain);
  asio::ssl::context trust(asio::ssl::context::tls_client);
  trust.set_default_verify_paths();
  asio::ssl::stream<beast::tcp_stream&> secure(plain, trust);
  secure.set_verify_mode(asio::ssl::verify_peer);
  secure.set_verify_callback(asio::ssl::host_name_verification(host));
  SSL_set_tlsext_host_name(secure.native_handle(), host.c_str());
  await([&](auto done) { secure.async_handshake(asio::ssl::stream_base::client, done); });
  return ask(secure);
}

std::string fetch(const std::string& url, std::string_view path) {
  const HostPort site = or_throw(site_of(url));
  std::string failure;
  for (const Address& address : resolve(site)) {
    try {
      return fetch_from(address, url, site.host, path);
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
  }
  throw std::runtime_error(failure);
}

// A call can begin only where a quorum of the servers can store it.
bool can_store(const Group& group) {
  size_t needed = group.urls.size() / 2 + 1;
  for (const std::string& url : group.urls) {
    try {
      fetch(url, "/healthz");
      if (--needed == 0) return true;
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return false;
}

}  // namespace

std::string draw_servers_of(std::string_view page_url) {
  const std::string url = as_origin(trimmed(page_url));
  try {
    std::vector<Group> groups = or_throw(read_groups(fetch(url, kGroupsPath)));
    if (groups.empty()) throw std::runtime_error("it lists none, so name its servers as ADDR:PORT");
    const auto draw = Reader(random_secret()).fixed<uint64_t>();
    while (!can_store(draw_group(groups, draw)) && pass_over(groups, draw)) continue;
    return draw_group(groups, draw).names();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        printable(fmt::format("cannot get the groups of {}: {}", url, error.what())));
  }
}

}  // namespace lanternhall
