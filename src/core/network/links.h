#pragma once

#include <string_view>

#include "core/discovery/card_changes.h"
#include "core/discovery/finder.h"
#include "core/discovery/gossip.h"
#include "core/discovery/other_invites.h"
#include "core/link/bans.h"
#include "core/link/congestion.h"
#include "core/link/downlink_trains.h"
#include "core/link/neighbours.h"
#include "core/link/pieces.h"
#include "core/link/uplink_trains.h"

namespace lanternhall {

// Finds the call's members and keeps a keyed path to every one of them, direct or relayed.
class Links final : public Transport {
 public:
  Links(Context& context, LinkListener& listener, const link::MakeCarrier& make_carrier = {});

  void on_datagram(const Address& from, std::span<uint8_t> datagram);
  void on_timer();
  Time deadline() const;
  // The peer woke, or its address may have changed.
  void on_network_changed();
  void on_long_freeze() { paths_.on_long_freeze(); }
  // Whether the datagram that has just come from that member may have waited through a long freeze.
  // If so, the member is asked to prove that the next one has not.
  bool doubts_age(MemberId sender);
  void on_left() { finder_.on_left(); }
  // That address answered a datagram with "port unreachable".
  void on_refused(const Address& address);
  void move_rendezvous(size_t server, const Address& address);
  void on_reconnected(const Address& server) { finder_.on_reconnected(server); }
  // Tells the others if anything on this peer's card has changed.
  link::Details details() const;
  void revise_details();
  void set_host(MemberId host) { finder_.set_host(host); }

  // Why no member can be reached, in words for a user. Empty if some member can.
  Reason trouble() const;
  const link::Directory& directory() const { return directory_; }

  bool send(MemberId to, const Message& message) override;
  void send_to_run(MemberId member, BootId boot, const Message& message) override;
  Time clear_at(MemberId to, Priority priority) const override;
  const Contact& self() const override;
  const Contact* find(MemberId member) const override;
  std::span<const Contact> contacts() const override;
  bool any_server_answers() const override { return finder_.any_server_answers(); }
  Time anyone_heard_at() const override { return last_heard_; }
  void need_direct(MemberId member) override;
  bool is_large_call() const override { return directory_.is_large(); }
  bool is_crowded() const override { return directory_.is_crowded(); }
  bool must_link_to_hub(MemberId hub) const override;
  void introduce(MemberId member, MemberId to) override { gossip_.introduce(member, to); }
  void make_way_until(Time time) override { sender_.make_way_until(time); }
  void count_sent(const Address& to, size_t bytes) override {
    sender_.charge(to, bytes, Priority::kControl);
  }
  const Budget& budget() const override { return congestion_.budget(); }
  void measure_up_to(uint32_t kbps) override { uplink_trains_.send_if_due(kbps); }
  void seek_members() override { finder_.seek_members(); }
  void forget(MemberId member) override;
  void admit(const GuestTable& guests) override;
  Time door_heard_at() const { return finder_.door_heard_at(); }
  Time door_seemed_empty_at() const { return finder_.door_seemed_empty_at(); }
  bool is_behind_door_empty() const { return finder_.is_behind_door_empty(); }
  bool has_unlogged_bans() const override { return directory_.has_unlogged_bans(); }
  void replace_secret(const Secret& call_secret) override;
  Signature sign(ByteView bytes) const override;
  MemberId id_of(const PublicKey& key) const override {
    return context_.config.suite->member_id(key);
  }
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override;

 private:
  using Link = link::Link;
  using Route = link::Route;

  void on_member_datagram(const Route& route, std::span<uint8_t> datagram);
  void on_hello(const Route& route, std::span<uint8_t> datagram);
  // False if the datagram is under no link's keys.
  bool on_sealed(const Route& route, std::span<uint8_t> datagram);
  // False if the datagram is not under the link's keys.
  bool open(Link& link, const Route& route, std::span<uint8_t> datagram);
  void on_opened(Link& link, const Route& route, Session::Opened opened, size_t bytes);
  void measure(Link& link, const Route& route, const flow::Trailer& trailer,
               flow::Inflow::Arrival arrival);
  void on_message(Link& link, const Route& route, const Session::Opened& opened, Channel channel,
                  Reader& body);
  void on_piece(Link& link, Reader& body);
  void on_ticket(Link& link, ByteView ticket);
  void on_bundle(Link& link, const Route& route, const Session::Opened& opened, Reader& body);
  void on_link_message(Link& link, const Route& route, const Session::Opened& opened, Reader& body);
  void on_probe(Link& link, const Route& route, const Session::Opened& opened, Reader& body);
  // Whether the link is its member's current run, or becomes it by this datagram.
  bool accept(Link& link, std::optional<Time> alive_since);
  void accept_listed();
  bool displaces(const Link& link, Link& incumbent);
  void note_heard(Link& link, const Route& route, uint64_t advance, bool is_probe);

  void on_sighting(const link::Sighting& sighting);
  void on_moved();
  void review();
  void review_carrier();
  void advertise();
  void advertise_downlink();

  Context& context_;
  LinkListener& listener_;
  link::Identity identity_;
  link::Directory directory_;
  std::unique_ptr<link::Carrier> carrier_;
  link::Sender sender_;
  link::Paths paths_;
  link::Neighbours neighbours_;
  link::Bans bans_;
  discovery::Letters letters_;
  discovery::Finder finder_;
  discovery::OtherInvites other_invites_;
  discovery::Gossip gossip_;
  discovery::CardChanges card_changes_;
  link::Congestion congestion_;
  link::UplinkTrains uplink_trains_;
  link::DownlinkTrains downlink_trains_;
  link::Reassembly reassembly_;
  uint32_t uplink_kbps_;
  uint32_t spread_uplink_kbps_;
  uint16_t lag_ms_ = 0;
  uint32_t downlink_kbps_ = 0;
  Time last_heard_ = kLongAgo;  // from anyone
  Time in_touch_since_ = kNever;
  Time review_due_;
  Time moved_at_ = kLongAgo;
  bool alone_ = true;
  bool was_answered_ = false;  // a greeting is not enough, since its sender may then drop the link
};

}  // namespace lanternhall
