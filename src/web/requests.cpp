#include "web/requests.h"

#include <boost/asio/ip/address.hpp>
#include <boost/beast/http/rfc7230.hpp>

namespace lanternhall::web {
namespace {

using http::field;
using http::status;

constexpr std::string_view kPolicyField = "Content-Security-Policy";
// A link's secret is in reach of any script in the page, so none may come from elsewhere. Only the
// page's own scripts can make a blob, and it keeps its AudioWorklet in one.
constexpr std::string_view kPolicy =
    "default-src 'none'; script-src 'self' blob: 'wasm-unsafe-eval'; worker-src 'self'; "
    "connect-src 'self'; style-src 'self'; img-src 'self' data: blob:; media-src 'self' blob:; "
    "base-uri 'self'; form-action 'none'; frame-ancestors 'none'";
static_assert(kPolicy.ends_with("frame-ancestors 'none'"), "share_with() replaces the last word");

// Only the member's Worker talks to the servers, and it shows nobody's text. Its policy cannot list
// them, since browsers keep it with the file while servers are added and renamed.
constexpr std::string_view kMembersWorker = "/peer/worker/worker.js";
const std::string kMembersPolicy =
    std::string(kPolicy).insert(kPolicy.find("; style-src"), " ws: wss: http: https:");

Response response_of(status code, std::string_view type, std::string_view body) {
  Response response(code, 11);
  response.set(field::content_type, type);
  response.set(field::cache_control, "no-cache");
  response.set(kPolicyField, kPolicy);
  response.set("Cross-Origin-Opener-Policy", "same-origin");
  response.set("Referrer-Policy", "no-referrer");
  response.set("X-Content-Type-Options", "nosniff");
  response.body() = {body.data(), body.size()};
  response.prepare_payload();
  return response;
}

bool takes(const Request& request, std::string_view wanted) {
  for (const auto& [coding, parameters] : http::ext_list(request[field::accept_encoding])) {
    if (!boost::beast::iequals(coding, wanted)) continue;
    return std::none_of(parameters.begin(), parameters.end(), [](const auto& weight) {
      return weight.second.find_first_not_of("0.") == std::string_view::npos;
    });
  }
  return false;
}

Response file_response(const Request& request, const Site& site, const Site::File& file) {
  using Form = std::pair<std::string_view, std::string_view>;
  const auto [coding, body] = !file.brotli.empty() && takes(request, "br") ? Form("br", file.brotli)
                              : takes(request, "gzip") ? Form("gzip", file.gzipped)
                                                       : Form("", file.plain);
  Response response = response_of(status::ok, file.type, body);
  response.set(field::etag, file.tag);
  // A file is kept for a year, during which the operator may allow another origin.
  response.set(field::vary, "Accept-Encoding, Origin");
  if (!coding.empty()) response.set(field::content_encoding, coding);
  if (site.is_immutable(request.target()))
    response.set(field::cache_control, "public, max-age=31536000, immutable");
  if (&file == site.find(kMembersWorker)) response.set(kPolicyField, kMembersPolicy);
  if (request[field::if_none_match].find(file.tag) != std::string_view::npos) {
    response.result(status::not_modified);
    response.body() = {};
  }
  return response;
}

// Some mail programs escape the # of a link, and the browser then sends its fragment as a path.
std::optional<Response> back_to_fragment(std::string_view target) {
  constexpr std::string_view kEscaped = "/%23";
  if (!target.starts_with(kEscaped)) return std::nullopt;
  Response response = plain_response(status::see_other, "");
  response.set(field::location, "/#" + std::string(target.substr(kEscaped.size())));
  return response;
}

Response health_response(std::string_view trouble) {
  return trouble.empty() ? plain_response(status::ok, "ok\n")
                         : plain_response(status::service_unavailable, trouble);
}

Response response_to_get(const Request& request, const Site& site) {
  if (const Site::File* file = site.find(request.target()))
    return file_response(request, site, *file);
  if (auto redirect = back_to_fragment(request.target())) return std::move(*redirect);
  return plain_response(status::not_found, "There is no such page here.\n");
}

// The scheme is not compared, since a proxy ends TLS.
bool is_addressed_to(const Request& request, std::string_view origin) {
  const size_t scheme = origin.find("://");
  return scheme != std::string_view::npos &&
         boost::beast::iequals(origin.substr(scheme + 3), request[field::host]);
}

}  // namespace

std::optional<Response> redirect_to(std::string_view page_url, const Request& request,
                                    const std::vector<std::string>& urls) {
  const std::string_view path = request.target().substr(0, request.target().find('?'));
  const auto is_asked = [&](std::string_view url) { return is_addressed_to(request, url); };
  const bool is_page = path.starts_with('/') && (path.ends_with('/') || path.ends_with(".html"));
  if (page_url.empty() || !is_page || is_asked(page_url) || std::ranges::none_of(urls, is_asked))
    return std::nullopt;
  // The browser carries the link's fragment along.
  Response response = plain_response(status::temporary_redirect, "");
  response.set(field::location, std::string(page_url).append(path));
  return response;
}

Response plain_response(status code, std::string_view text) {
  return response_of(code, "text/plain; charset=utf-8", text);
}

std::string_view without_port(std::string_view host) {
  const size_t colon = host.rfind(':');
  return host.ends_with(']') ? host : host.substr(0, colon);
}

Response redirect_to_https(const Request& request, uint16_t port) {
  constexpr uint16_t kUsualPort = 443;
  std::string url = "https://" + std::string(without_port(request[field::host]));
  if (port != kUsualPort) url += ':' + std::to_string(port);
  Response response = plain_response(status::permanent_redirect, "");
  response.set(field::location,
               url.append(request.target().starts_with('/') ? request.target() : "/"));
  return response;
}

Response respond(const Request& request, const Site& site,
                 const std::function<std::string_view()>& trouble) {
  const bool is_head = request.method() == http::verb::head;
  if (request.method() != http::verb::get && !is_head) {
    Response refusal = plain_response(status::method_not_allowed, "Only GET and HEAD work here.\n");
    refusal.set(field::allow, "GET, HEAD");
    return refusal;
  }
  Response response =
      request.target() == "/healthz" ? health_response(trouble()) : response_to_get(request, site);
  // A page asks there whether a WebSocket is worth trying. Browsers log any failure as an error.
  if (request.target() == "/ws" && is_head) response = plain_response(status::ok, "");
  if (request.target() == "/ws") response.set(field::access_control_allow_origin, "*");
  if (is_head) response.body() = {};
  return response;
}

bool is_own_origin(const Request& request, std::string_view page_url,
                   const std::vector<std::string>& urls) {
  if (request.count(field::origin) == 0) return true;
  const std::string_view origin = request[field::origin];
  if (!page_url.empty() && origin == page_url) return true;
  // It may have been opened while that server was alone.
  return std::ranges::count(urls, origin) > 0 || is_addressed_to(request, origin);
}

bool comes_from(const Request& request, const std::vector<std::string>& origins) {
  return std::ranges::count(origins, std::string_view(request[field::origin])) > 0;
}

void share_with(const std::vector<std::string>& origins, const Request& request,
                Response& response) {
  if (comes_from(request, origins) && response.count(field::access_control_allow_origin) == 0)
    response.set(field::access_control_allow_origin, request[field::origin]);
  if (origins.empty()) return;
  std::string policy(response[kPolicyField]);
  policy.resize(policy.rfind(" 'none'"));
  for (const std::string& origin : origins) policy += ' ' + origin;
  response.set(kPolicyField, policy);
}

std::optional<Address> forwarded_for(const Request& request) {
  // The proxy's own word comes last. What comes before it is the client's.
  const auto [first, end] = request.equal_range("X-Forwarded-For");
  if (first == end) return std::nullopt;
  const std::string_view list = std::prev(end)->value();
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(list.substr(list.find_last_of(", ") + 1), error);
  if (error) return std::nullopt;
  return ip.is_v4() ? Address::v4(ip.to_v4().to_uint(), 0) : Address{ip.to_v6().to_bytes()};
}

}  // namespace lanternhall::web
