#pragma once

#include <vector>

#include "core/boundary/context.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall {

// A peer's client for the rendezvous servers, for one call id. It decides when to ask which server,
// and keeps the peer listed there while it is an anchor or is looking for members.
class RendezvousClient {
 public:
  struct Role {
    bool anchor = false;   // keeps the call findable
    size_t rank = 0;       // among the anchors
    bool seeking = false;  // hears no member
    bool hides = false;    // is introduced to those in its room, but takes no place there
    friend bool operator==(const Role&, const Role&) = default;
  };

  struct Outgoing {
    Address server;
    rendezvous::Request request;  // complete except for the note
    bool needs_identity = false;  // the sealed identity must be added too
  };

  RendezvousClient(Context& context, const CallId& call, const SigningKey& key);

  void set_role(Role role);
  // The peer is outside a closed door, so it hears only the servers.
  void set_visiting(bool is_visiting) { is_visiting_ = is_visiting; }
  // Refreshes the listings at once, because the peer's address has changed.
  void hurry();
  // That server may have restarted, and so lost this peer's entry.
  void on_reconnected(const Address& server);
  // Moves to another room. Returns the withdrawals from the old one, which must be sent at once.
  std::vector<Outgoing> move_to(const CallId& call, const SigningKey& key);
  // Makes the next requests carry the sealed identity again.
  void on_identity_changed();

  // Returns the next request that is due, and counts it as sent.
  std::optional<Outgoing> poll();
  Time deadline() const { return deadline_; }
  // A last request, complete with its note, for each server that may still list this peer. It
  // empties this peer's place.
  std::vector<Outgoing> withdrawals();
  // The withdrawals of recent moves, oldest first. They are kept until that server has listed the
  // peer in the new room.
  std::span<const Outgoing> moves_told(size_t server) const { return servers_[server].moves; }

  // The server that was given this token, as its position in PeerConfig::rendezvous.
  std::optional<size_t> server_of(uint64_t token) const;
  // Returns false for a reply that is a duplicate, or older than one already seen.
  bool on_reply(size_t server, const rendezvous::Reply& reply);
  bool answers(size_t server) const { return servers_[server].answers(); }
  bool is_spare(size_t server) const;
  bool any_server_answers() const;
  bool any_server_is_full() const;
  Time heard_at() const { return heard_at_; }  // from any server
  // Since when servers have answered without a break, or kNever.
  Time answered_since() const;
  Time seeking_since() const { return seeking_since_; }
  Time asked_at(size_t server) const { return servers_[server].asked_at; }

 private:
  struct Server {
    uint64_t token = 0;
    uint64_t cookie = 0;
    std::optional<Signature> signature;  // for that cookie
    uint32_t asked = 0;                  // serial of the last request
    uint32_t answered = 0;
    // An answer to an earlier request does not prove that the server holds the identity.
    uint32_t identity_sent_after = 0;
    uint32_t retries = 0;  // requests since the last that settled anything
    Time due = kLongAgo;
    Time quick_due = kNever;  // if this peer is its quick anchor by then, or wants its address
    Time lost_at = kNever;    // when its last request counts as lost
    Time asked_at = kLongAgo;
    Time passing_until = kLongAgo;  // it has been shown members, and may soon need no place
    Time listed_until = kLongAgo;
    Duration repeat_after{};  // the next request, if that is to be sooner than usual
    std::vector<Outgoing> moves;
    bool holds_identity = false;
    bool full = false;

    bool silent() const;
    // The server is of no use to this call at present, so another is used in its place.
    bool failing() const { return silent() || full; }
    bool answers() const { return answered > 0 && !failing(); }
  };

  void make_tokens();
  std::optional<Outgoing> withdrawal(size_t position);
  void plan();
  void await_refresh(Server& server);
  Duration retry_wait(const Server& server);

  Context* context_;
  CallId call_;
  SigningKey key_;
  std::vector<Server> servers_;
  Role role_;
  bool is_visiting_ = false;
  bool wants_address_ = true;  // only a server can show that a peer has no NAT
  Time seeking_since_;
  Time moved_at_ = kLongAgo;
  Time heard_at_ = kLongAgo;
  Time answered_since_ = kNever;
  size_t next_ = 0;  // the server whose turn comes at the deadline
  Time deadline_ = kNever;
};

}  // namespace lanternhall
