#pragma once

#include <string>
#include <string_view>

namespace lanternhall {

// Asks the page at that URL for its groups, and draws one for a new call. Gives its servers, with
// commas between. Throws std::runtime_error, naming the cause.
std::string draw_servers_of(std::string_view page_url);

}  // namespace lanternhall
