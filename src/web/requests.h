#pragma once

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/span_body.hpp>
#include <functional>

#include "core/base/address.h"
#include "web/site.h"

// What the server makes of one HTTP request.
namespace lanternhall::web {

namespace http = boost::beast::http;

using Request = http::request<http::empty_body>;
// Its body is in the site, or is a literal.
using Response = http::response<http::span_body<const char>>;

// For anything but a WebSocket.
Response respond(const Request& request, const Site& site,
                 const std::function<std::string_view()>& trouble);
// A browser keeps storage for each origin, and would be a stranger to its meetings under a second
// one. So whoever asks for a page under one of the servers' own `urls` is sent to `page_url`.
std::optional<Response> redirect_to(std::string_view page_url, const Request& request,
                                    const std::vector<std::string>& urls);
Response redirect_to_https(const Request& request, uint16_t port);
Response plain_response(http::status status, std::string_view text);

// Takes HOST or HOST:PORT.
std::string_view without_port(std::string_view host);
// False if a page of another site makes the request. Only browsers say where they come from.
bool is_own_origin(const Request& request, std::string_view page_url,
                   const std::vector<std::string>& urls);
// Whether the page that makes the request is from one of those origins.
bool comes_from(const Request& request, const std::vector<std::string>& origins);
// Lets pages of those origins read the response, and show it in a frame.
void share_with(const std::vector<std::string>& origins, const Request& request,
                Response& response);
// The client behind a reverse proxy, if the request names one.
std::optional<Address> forwarded_for(const Request& request);

}  // namespace lanternhall::web
