#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "web/stream.h"

namespace lanternhall::web {

// The server's certificate chain and private key, from one PEM file that is renewed while the
// server runs. Open connections keep the one that they began with. A file that is missing or
// unusable is reported once, and the last good one stays in use. A new server has none at first,
// because it must answer the authority's challenge in order to get one.
class Certificate {
 public:
  using Tell = std::function<void(const std::string& words)>;

  Certificate(std::filesystem::path file, Tell tell);

  // Reads the file again if it has changed. For one thread at a time.
  void refresh();
  // The server's end of a new connection, or null while there is no certificate. For any thread.
  TlsSession new_session() const;
  // In Unix time. Nothing while there is none. For any thread.
  std::optional<Duration> expiry() const;

 private:
  void read_if_changed();

  std::filesystem::path file_;
  Tell tell_;
  std::optional<std::string> text_;  // as it was last read
  bool has_expired_ = false;         // as the operator was last told
  mutable std::mutex mutex_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace lanternhall::web
