#include "console/token_file.h"

#include <fmt/format.h>

#include <fstream>
#include <utility>

#include "session/text.h"

namespace lanternhall {
namespace {

std::vector<std::string> tokens_in(const std::string& file) {
  constexpr size_t kShortest = 12;
  std::ifstream lines(file);
  std::vector<std::string> tokens;
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    const std::string_view token = trimmed(line);
    if (token.find_first_not_of("#-=*") == std::string_view::npos) continue;  // or a ruled line
    if (!is_utf8(token) || token.find('\0') != std::string_view::npos)
      throw std::runtime_error("--token-file must be saved as UTF-8");
    if (token.size() < kShortest || token.find_first_of(" \t\r") != std::string_view::npos) {
      throw std::runtime_error(fmt::format(
          "line {} of --token-file needs at least {} characters, and no space", number, kShortest));
    }
    tokens.emplace_back(token);
  }
  if (!lines.eof()) throw std::runtime_error("--token-file cannot be read");
  return tokens;
}

}  // namespace

TokenFile::TokenFile(std::string path) : path_(std::move(path)), tokens_(tokens_in(path_)) {}

bool TokenFile::refresh(const Tell& tell) {
  std::vector<std::string> found;
  try {
    found = tokens_in(path_);
  } catch (const std::runtime_error& error) {
    if (std::exchange(fault_, error.what()) != error.what())
      tell(fault_ + ". The earlier tokens stay in force");
    return false;
  }
  if (std::exchange(fault_, {}).empty() && found == tokens_) return false;
  tokens_ = std::move(found);
  tell(tokens_.empty() ? "--token-file now holds no token, so nobody can start a call"
                       : fmt::format("--token-file was read again, and has {} {}", tokens_.size(),
                                     tokens_.size() == 1 ? "token" : "tokens"));
  return true;
}

}  // namespace lanternhall
