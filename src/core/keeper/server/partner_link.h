#pragma once

#include "core/keeper/server/context.h"
#include "core/keeper/server/partner_messages.h"
#include "core/keeper/wire/channel.h"

namespace lanternhall::keeper {

// Seals and opens the datagrams between this server and one partner, and learns which run of that
// partner is the present one. It sends only to the configured address, except to tell an old
// machine that the partner has moved away from it.
class PartnerLink {
 public:
  PartnerLink(ServerContext& context, size_t partner);

  // The server that claims to have sent a datagram.
  static size_t sender_of(ByteView datagram);
  // Reads what a former partner says about itself. A server that has left its group uses this.
  static std::optional<Posture> overhear(const CipherSuite& suite, const Secret& keeper_secret,
                                         const Header& header, ByteView datagram);

  size_t partner() const { return partner_; }
  // A partner counts as heard only if it also hears this server.
  Time heard_at() const { return heard_at_; }
  ConnectionId salt() const { return salt_; }
  // It differs for each of the partner's runs.
  ConnectionId their_salt() const { return their_salt_; }
  Run their_run() const { return their_run_; }
  Pledge::Number their_pledge() const { return their_pledge_; }
  const Posture& their_posture() const { return their_posture_; }
  // The machine at the other end has been replaced by one with a higher placement.
  bool has_moved() const { return opener_ && their_placement_ < stored_placement(); }
  // The partner's disk has this server's placement.
  bool knows_our_placement() const { return opener_ && knows_our_placement_; }
  // After this, the partner must prove its run again.
  void close();
  // Returns nothing unless the datagram is from the partner's present run. A message that was meant
  // for another run of this server is returned as a greeting.
  std::optional<PartnerMessage> open(const Address& from, const Header& header, ByteView datagram);
  void send(PartnerMessage::Body body) { send(std::move(body), their_challenge_); }
  // Sends through a call's host, which may be able to reach a partner that this server cannot.
  void send_through_host(const RecordId& record, PartnerMessage::Body body) {
    send(std::move(body), their_challenge_, &record);
  }
  Time silent_at() const;
  // The earliest time, by this server's clock, at which the partner can have written that message.
  Time written_after(const PartnerMessage& message) const;

  // What this server tells of itself.
  Posture posture;
  Pledge pledge;

 private:
  void send(PartnerMessage::Body body, uint64_t echo, const RecordId* through = nullptr);
  Bytes seal(PartnerMessage::Body body, uint64_t echo, bool is_relayed);
  void renew_challenge();
  uint64_t stored_placement() const { return context_.journal.meta().placements.of[partner_]; }
  void note_pledge();
  bool may_move(size_t server) const;
  void store_placement(size_t server, uint64_t placement);

  ServerContext& context_;
  size_t partner_;
  ConnectionId salt_;
  Sealer sealer_;
  ConnectionId their_salt_{};
  Run their_run_ = 0;
  uint64_t their_placement_ = 0;
  bool knows_our_placement_ = false;
  uint64_t newest_ = 0;  // the number of the datagram that gave the next two fields
  Pledge::Number their_pledge_ = 0;
  Posture their_posture_;
  std::optional<Opener> opener_;
  uint64_t challenge_ = 0;
  uint64_t their_challenge_ = 0;
  uint64_t received_ = 0;  // the newest datagram that the partner has received
  Time heard_at_;
  Time opened_at_ = context_.now;   // of its latest datagram
  std::array<Time, 64> sent_at_{};  // by the numbers of the latest datagrams
};

}  // namespace lanternhall::keeper
