#include "runtime/session/page_finder.h"

#include "core/gateway/protocol.h"
#include "runtime/os/entropy.h"

namespace lanternhall {
namespace {

constexpr Duration kFirstRepeat = 250ms;
constexpr int kMostDoublings = 8;
// After so many, the word of one server that it has no page is taken for all.
constexpr int kFewestAsks = 4;

}  // namespace

PageFinder::PageFinder(EventLoop& loop, AskAll ask_all)
    : loop_(loop), ask_all_(std::move(ask_all)), nonce_(Reader(random_secret()).fixed<uint64_t>()) {
  timer_.set(loop.now());
}

void PageFinder::ask() {
  answers_ = 0;
  ask_all_(gateway::as_datagram(gateway::PageAsk{nonce_}));
  timer_.set(loop_.now() + kFirstRepeat * (1 << std::min(asked_++, kMostDoublings)));
}

bool PageFinder::on_datagram(ByteView datagram, const Invite& invite) {
  const auto answer = gateway::read_datagram<gateway::PageAnswer>(datagram);
  if (!answer || answer->nonce != nonce_) return false;
  const std::string host(gateway::host_in(answer->url).value_or(""));
  const bool is_found =
      url_.empty() && std::ranges::any_of(invite.rendezvous, [&](const HostPort& server) {
        return gateway::may_serve_page_of(host, server.host);
      });
  const bool settles =
      !is_settled() && (++answers_ >= invite.rendezvous.size() || asked_ >= kFewestAsks);
  if (!is_found && !settles) return true;
  timer_.set(kNever);
  if (is_found) url_ = answer->url;
  if (tell_) tell_();
  return true;
}

std::string PageFinder::link_to(const Invite& invite) const {
  return url_.empty() ? "" : url_ + "/#" + meeting_fragment(invite);
}

}  // namespace lanternhall
