#pragma once

#include "web/greeting.h"
#include "web/requests.h"

// A certificate authority checks a name by fetching a file that the operator's ACME client has
// written (RFC 8555, section 8.3). Three servers share the page's name, so the authority may ask a
// server other than the one that wants the certificate. A server that lacks the file therefore
// redirects to one that has not been asked yet.
namespace lanternhall::web {

bool is_challenge(const Request& request);
// `folder` is the client's web root. The response's body is kept in `text`.
Response answer_challenge(const Request& request, const std::filesystem::path& folder,
                          const Greeting& greeting, std::string& text);

}  // namespace lanternhall::web
