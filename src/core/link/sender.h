#pragma once

#include "core/base/rate_limit.h"
#include "core/flow/workload.h"
#include "core/link/bundles.h"
#include "core/link/carrier.h"
#include "core/link/tree_routes.h"

namespace lanternhall::link {

// Sends every datagram of the links. It splits messages that are too large for their path, seals
// them, and charges each datagram to the pacers that it must pass. It also relays datagrams between
// other members.
class Sender {
 public:
  // A hello brings this peer's note along, for a receiver that may not have its card.
  enum class Wrapping : uint8_t { kPlain, kHello };

  static constexpr size_t kSealBytes = Session::kOverheadBytes + flow::Trailer::kLeastBytes;

  Sender(Context& context, Identity& identity, Directory& directory, Carrier& carrier)
      : context_(context),
        identity_(identity),
        directory_(directory),
        carrier_(carrier),
        uplink_(flow::make_uplink(context.config.uplink_kbps)) {}

  // False if the route leads nowhere.
  bool send(Link& link, const Route& route, const Message& message,
            Wrapping wrapping = Wrapping::kPlain, uint8_t hops = kAllTheWay);
  void send_raw(const Address& to, ByteView datagram, Priority priority, uint8_t hops = kAllTheWay);
  // Sends a ticket to the carrier at the other end, by the link's route, which may go through a
  // member. It may be lost like any message. Returns false if there is no route, or if the ticket
  // does not fit in a message.
  bool send_ticket(Link& link, ByteView ticket);
  // As in Carrier.
  bool takes_padding(const Link& link, size_t datagrams);
  void tell_banned(Link& link, const Route& route);
  void on_forward(MemberId from, Reader& body);

  // For messages that wait to share a datagram.
  Time deadline() const { return bundles_.deadline(); }
  void on_timer();

  static uint16_t largest_whole_message(const Link& link);
  // `link` is null if only the uplink is of interest.
  Time clear_at(const Link* link, Priority priority) const;
  void charge(const Address& to, size_t bytes, Priority priority);
  void make_way_until(Time time) { way_made_until_ = time; }
  flow::Bottleneck& uplink() { return uplink_; }
  const flow::Bottleneck& uplink() const { return uplink_; }
  // The bytes of control and of relayed datagrams since the last call.
  size_t take_other_bytes() { return std::exchange(other_bytes_, 0); }
  flow::Workload& workload() { return workload_; }
  flow::Downlink& downlink() { return downlink_; }
  TreeRoutes& tree_routes() { return tree_routes_; }

  // Whether that member may be asked to time this peer's trains. In a large call, hundreds of
  // newcomers would otherwise all measure their links at the hubs.
  bool may_time_trains(const Link& link) const;
  // Whether that member can be expected to have a direct link to `target`.
  bool is_linked(const Contact& relay, const Link& target) const;
  // A member likely to reach `target`, other than the one in use. A new draw each time.
  MemberId pick_relay(const Link& target);

 private:
  struct Manner {
    Wrapping wrapping = Wrapping::kPlain;
    uint8_t hops = kAllTheWay;
    size_t spare_bytes = 0;  // that the path would carry beyond the message
  };

  Link* direct_link(MemberId member) const;
  Link* next_relay(MemberId to, MemberId from, uint8_t relays);
  bool passes_uplink(const Link& link) const;
  void split(Link& link, const Route& route, const Message& message, Wrapping wrapping);
  void probe_size(Link& link);
  void send_whole(Link& link, const Route& route, const Message& message, const Manner& manner);
  bool shares_datagram(Link& link, const Message& message, const Manner& manner);
  void send_alone(Link& link, const Route& route, const Message& message, const Manner& manner);
  void seal(Link& link, Channel channel, ByteView body, bool with_feedback, Writer& out);
  void charge_path(Link& link, size_t wire_bytes, Priority priority);
  void put_on_wire(Link& link, const Address& to, ByteView datagram, Priority priority,
                   uint8_t hops);
  bool emit(const Address& to, ByteView datagram, Priority priority, uint8_t hops);

  Context& context_;
  Identity& identity_;
  Directory& directory_;
  Carrier& carrier_;
  TreeRoutes tree_routes_{context_, directory_};
  Bundles bundles_;
  flow::Bottleneck uplink_;
  flow::Downlink downlink_;
  flow::Workload workload_;
  size_t other_bytes_ = 0;
  Time way_made_until_ = kLongAgo;
  RateLimit ban_notices_;
};

}  // namespace lanternhall::link
