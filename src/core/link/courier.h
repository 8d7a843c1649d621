#pragma once

#include "core/base/rate_limit.h"
#include "core/link/directory.h"
#include "core/link/forwarding.h"

namespace lanternhall::link {

// Seals messages and puts them on the wire, and carries datagrams between other members.
class Courier {
 public:
  // A hello brings this peer's note along, for a receiver that may not have its card.
  enum class Wrapping : uint8_t { kPlain, kHello };

  Courier(Context& context, Identity& identity, Directory& directory)
      : context_(context),
        identity_(identity),
        directory_(directory),
        pacer_(std::max(context.config.uplink_kbps, 2500U)) {}

  // False if the route leads nowhere.
  bool send(Link& link, const Route& route, const Message& message,
            Wrapping wrapping = Wrapping::kPlain, uint8_t hops = Puncher::kAllTheWay);
  void send_raw(const Address& to, ByteView datagram, Priority priority,
                uint8_t hops = Puncher::kAllTheWay);
  void tell_banned(Link& link, const Route& route);
  void on_forward(Reader& body);

  flow::Pacer& pacer() { return pacer_; }
  const flow::Pacer& pacer() const { return pacer_; }

  // A member likely to reach `target`, other than the one in use. A new draw each time.
  MemberId pick_relay(const Link& target);

 private:
  Link* direct_link(MemberId member) const;

  Context& context_;
  Identity& identity_;
  Directory& directory_;
  flow::Pacer pacer_;
  ForwardingBudget forwarding_;
  RateLimit ban_notices_;
};

}  // namespace lanternhall::link
