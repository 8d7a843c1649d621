#pragma once

#include "core/keeper/server/context.h"
#include "core/keeper/server/partner_messages.h"
#include "core/keeper/wire/channel.h"

namespace lanternhall::keeper {

// The sealed datagrams between this server and one other. It learns which run of the other is the
// present one. It sends only to the configured address, except to tell a machine that the
// partner has left it.
class PartnerLink {
 public:
  PartnerLink(ServerContext& context, size_t partner);

  // The server that claims to have sent a datagram.
  static size_t sender_of(ByteView datagram);
  // What that one says of itself, for a server that has left the three.
  static std::optional<Posture> overhear(const CipherSuite& suite, const Secret& keeper_secret,
                                         const Header& header, ByteView datagram);

  size_t partner() const { return partner_; }
  // A partner that only talks counts as silent.
  Time heard_at() const { return heard_at_; }
  ConnectionId salt() const { return salt_; }
  // It differs for each of the partner's runs.
  ConnectionId their_salt() const { return their_salt_; }
  Run their_run() const { return their_run_; }
  Pledge::Number their_pledge() const { return their_pledge_; }
  const Posture& their_posture() const { return their_posture_; }
  // Its machine has been replaced since.
  bool has_moved() const { return opener_ && their_placement_ < stored_placement(); }
  // The partner's disk has this server's placement.
  bool knows_our_placement() const { return opener_ && knows_our_placement_; }
  // The partner must prove its run afresh.
  void close();
  // Nothing unless it is from the partner's present run. What was meant for another run of this
  // server is given as a greeting.
  std::optional<PartnerMessage> open(const Address& from, const Header& header, ByteView datagram);
  void send(PartnerMessage::Body body) { send(std::move(body), their_challenge_); }
  // The host may reach a partner that this server cannot.
  void send_through_host(const RecordId& record, PartnerMessage::Body body) {
    send(std::move(body), their_challenge_, &record);
  }
  Time silent_at() const;
  // The partner wrote that message no earlier, by this server's clock.
  Time written_after(const PartnerMessage& message) const;

  // What this server tells of itself.
  Posture posture;
  Pledge pledge;

 private:
  void send(PartnerMessage::Body body, uint64_t echo, const RecordId* through = nullptr);
  Bytes seal(PartnerMessage::Body body, uint64_t echo, bool is_relayed);
  void renew_challenge();
  uint64_t stored_placement() const { return context_.journal.meta().placements.of[partner_]; }
  void store_placement(size_t server, uint64_t placement);

  ServerContext& context_;
  size_t partner_;
  ConnectionId salt_;
  Sealer sealer_;
  ConnectionId their_salt_{};
  Run their_run_ = 0;
  uint64_t their_placement_ = 0;
  bool knows_our_placement_ = false;
  uint64_t newest_ = 0;  // the datagram that gave the next two
  Pledge::Number their_pledge_ = 0;
  Posture their_posture_;
  std::optional<Opener> opener_;
  uint64_t challenge_ = 0;
  uint64_t their_challenge_ = 0;
  uint64_t received_ = 0;  // by the partner
  Time heard_at_;
  std::array<Time, 64> sent_at_{};  // by the numbers of the latest datagrams
};

}  // namespace lanternhall::keeper
