#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace lanternhall {

// The tokens of --token-file, which the operator may change while the server runs.
class TokenFile {
 public:
  using Tell = std::function<void(const std::string& words)>;

  // Throws std::runtime_error if it cannot be read, or has a line that is no token.
  explicit TokenFile(std::string path);

  const std::vector<std::string>& tokens() const { return tokens_; }
  // Reads it again, and is true if the tokens have changed. A file that has become unusable
  // changes none. One that has been emptied takes them all away.
  bool refresh(const Tell& tell);

 private:
  std::string path_;
  std::vector<std::string> tokens_;
  std::string fault_;  // that the operator has been told of
};

}  // namespace lanternhall
