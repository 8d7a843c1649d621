#pragma once

#include "core/base/address.h"
#include "core/base/wire.h"
#include "runtime/os/event_loop.h"
#include "session/invite.h"

namespace lanternhall {

// Asks a call's servers where their page is, so that the call has a link for browsers.
//
// A link gives the invite to whoever serves it, and nothing authenticates an answer over UDP. So an
// address counts only if its host is one that the invite names.
class PageFinder {
 public:
  using AskAll = std::function<void(ByteView datagram)>;

  PageFinder(EventLoop& loop, AskAll ask_all);

  // False if it is no answer to this.
  bool on_datagram(ByteView datagram, const Invite& invite);
  // Empty until a page has been found.
  std::string link_to(const Invite& invite) const;
  // A page has been found, or the servers have said that there is none.
  bool is_settled() const { return timer_.due() == kNever; }
  void when_settled(std::function<void()> tell) { tell_ = std::move(tell); }

 private:
  void ask();

  EventLoop& loop_;
  AskAll ask_all_;
  std::function<void()> tell_;
  uint64_t nonce_;
  int asked_ = 0;
  size_t answers_ = 0;  // since it last asked
  std::string url_;
  Timer timer_{loop_, [this] { ask(); }};
};

}  // namespace lanternhall
