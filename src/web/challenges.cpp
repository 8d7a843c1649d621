#include "web/challenges.h"

#include <fmt/format.h>

#include <fstream>

#include "runtime/os/entropy.h"

namespace lanternhall::web {
namespace {

constexpr std::string_view kFolder = "/.well-known/acme-challenge/";
// A digit follows for each server that lacked the file.
constexpr std::string_view kAsked = "?asked=";

bool is_token(std::string_view name) {
  const auto is_base64url = [](char letter) {
    return std::isalnum(static_cast<uint8_t>(letter)) != 0 || letter == '-' || letter == '_';
  };
  return !name.empty() && std::ranges::all_of(name, is_base64url);
}

}  // namespace

bool is_challenge(const Request& request) {
  return request.method() == http::verb::get && request.target().starts_with(kFolder);
}

Response answer_challenge(const Request& request, const std::filesystem::path& folder,
                          const Greeting& greeting, std::string& text) {
  const std::string_view target = request.target();
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(path.size());
  Response not_found = plain_response(http::status::not_found, "No server has that challenge.\n");
  if (!is_token(path.substr(kFolder.size()))) return not_found;
  if (std::getline(std::ifstream(folder / path.substr(1)), text))
    return plain_response(http::status::ok, text);

  std::string asked = std::to_string(greeting.place);
  std::vector<std::string_view> others;
  for (size_t place = 0; place < greeting.urls.size(); ++place) {
    if (place == greeting.place) continue;
    const bool was_asked =
        query.starts_with(kAsked) && query.find(std::to_string(place)) != std::string_view::npos;
    was_asked ? void(asked += std::to_string(place)) : others.push_back(greeting.urls[place]);
  }
  if (others.empty()) return not_found;
  // The choice is random, so that a dead server does not fail every attempt.
  const std::string_view next = others[random_secret()[0] % others.size()];
  Response response = plain_response(http::status::temporary_redirect, "");
  response.set(http::field::location,
               fmt::format("http://{}{}{}{}", without_port(next.substr(next.find('/') + 2)), path,
                           kAsked, asked));
  return response;
}

}  // namespace lanternhall::web
