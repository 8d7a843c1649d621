#pragma once

#include <string_view>

#include "core/boundary/context.h"
#include "core/link/transport.h"

namespace lanternhall {

class LinkListener {
 public:
  virtual ~LinkListener() = default;
  // A body left failed is counted as malformed.
  virtual void on_message(const Contact& from, Channel channel, Reader& body) = 0;
  // A new run of the member has replaced the one that was known.
  virtual void on_restart(MemberId member) = 0;
  // A member says that this peer was kicked.
  virtual void on_banned() = 0;
};

// Finds the call's members and keeps a keyed, punched path to every one of them.
class Links final : public Transport {
 public:
  Links(Context& context, LinkListener& listener);

  void on_datagram(const Address& from, std::span<uint8_t> datagram);
  void on_timer();
  Time deadline() const;
  // The peer woke, or its address may have changed.
  void on_network_changed();

  // Why no member can be reached, in words for a user. Empty if some member can.
  std::string_view trouble() const;

  bool send(MemberId to, const Message& message) override;
  const Contact& self() const override;
  const Contact* find(MemberId member) const override;
  std::span<const Contact> contacts() const override;
  void sample_round_trip(MemberId member, Duration round_trip) override;
  void advertise_uplink(uint32_t kbps) override;
  void forget(MemberId member) override;
  void ban(MemberId member) override;
  void replace_secret(const Secret& call_secret) override;
  Signature sign(ByteView bytes) const override;
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override;
};

}  // namespace lanternhall
