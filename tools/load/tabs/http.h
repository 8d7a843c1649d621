#pragma once

#include <filesystem>

#include "core/base/wire.h"
#include "world.h"

// A browser's side of HTTP and WebSocket, over real sockets and TLS. It trusts any certificate, and
// resumes no session. Each object stops its work, without a word, when it is destroyed.
namespace lanternhall::load {

class Transfer {
 public:
  virtual ~Transfer() = default;
  // Only for a WebSocket that has opened.
  virtual void send(ByteView /*message*/) {}
};

struct Route {
  std::string url;  // with no path
  Address from;     // unknown if the kernel is to choose
  Address to;       // unknown if the URL's name is to be looked up
};

struct SocketEvents {
  std::function<void()> on_head_answered;
  std::function<void()> on_open;
  std::function<void(ByteView)> on_message;
  std::function<void()> on_closed;
};

// With `asks_first`, a HEAD request goes before it, as the page's does after several failures.
std::unique_ptr<Transfer> open_web_socket(World& world, const Route& route, bool asks_first,
                                          SocketEvents events);

// The page's files, and what the servers have said about caching them.
struct PageCache {
  struct Entry {
    std::string tag;
    bool is_immutable = false;
  };

  // Takes the names from a built page.
  explicit PageCache(const std::filesystem::path& folder);

  std::vector<std::string> files;
  std::string base = "/";                // as index.html names it
  std::string groups;                    // as the server last listed them
  std::map<std::string, Entry> entries;  // by target
};

// Loads the page and the list of groups, one file after another, with an empty cache or with
// `cache`. Tells whether it came.
std::unique_ptr<Transfer> load_page(World& world, const Route& route, PageCache& cache,
                                    bool is_first_visit, std::function<void(bool)> on_done);

}  // namespace lanternhall::load
