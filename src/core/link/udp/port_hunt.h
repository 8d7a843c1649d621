#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/link/paths.h"
#include "core/link/udp/traversal.h"

namespace lanternhall::link {

// Meets a member across a symmetric NAT, which gives each destination a port of its own.
//
// The symmetric side opens many mappings toward the other's known port, each from a spare socket,
// and the other tries ports until it hits one. That looks like a scan and fills both NATs' tables.
// So it runs only while each side's card names the other as a partner, for the few links that the
// symmetric side needs, and within a budget of mappings.
class PortHunt {
 public:
  static constexpr uint16_t kSockets = 256;
  // Each further socket saves the other side some tries, and an anchor's tries are what runs out
  // first.
  static constexpr uint16_t kSocketsForAFirstPath = 512;
  // The limit for any 30 s, even across restarts. Some NATs hold only 2,000 for one customer.
  static constexpr size_t kMostMappings = 1700;

  PortHunt(Context& context, const Identity& identity, Directory& directory, Sender& sender,
           Paths& paths);

  // Asks for hunts, agrees to them and gives them up. `needed` lists the members that are worth
  // reaching directly. Returns true if it has named a partner that can learn of that only at the
  // rendezvous.
  bool review(std::span<const MemberId> needed, bool is_anchor);
  const Partners& partners() const { return partners_; }
  bool hunting() const { return due_ != kNever; }

  void on_timer();
  Time deadline() const { return due_; }
  // One of the other side's tries has arrived. Returns false if it belongs to no hunt.
  bool on_hit(const Address& from, ByteView datagram);
  bool is_open(uint16_t socket) const;

 private:
  bool is_huntable(const Link& link) const;
  // Both may be behind symmetric NATs, so a hunt may be hopeless.
  bool is_gamble(const Link& link) const;
  size_t kept_for_first_paths(const Link& link) const;
  size_t mappings_to_begin(const Link& link) const;
  size_t kept_from_tries(const Link& link) const;
  uint16_t sockets_for(const Link& link) const;
  bool has_path_out() const;
  bool knows_a_cone() const;
  bool is_alive(const Link& link) const;
  bool answers(const Link& link) const;
  bool is_direct(const Link& link) const { return answers(link) && link.route.direct(); }
  bool names_us(const Link& link) const;
  bool opens_for(const Link& link) const;
  bool tries_for(const Link& link) const;
  void list_partners();
  void advance(Link& link);
  Link* next_to_ask(std::span<const MemberId> needed) const;
  void enter(Link& link, Hunt::Phase phase);
  void step(Link& link);
  void greet(Link& link);
  void send(const Link& link, const Address& to);
  void count_mapping();
  void forget_old_mappings();
  size_t mappings_left() const;
  void close_idle_sockets();

  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  Sender& sender_;
  Paths& paths_;
  Partners partners_;
  bool is_anchor_ = false;
  std::vector<uint16_t> pool_;  // the sockets that hunts now open mappings from
  std::vector<uint16_t> kept_;  // earlier ones that carry a route
  // The other end may still call there after this one has dropped the link, as in the lobby.
  std::map<uint16_t, Time> met_at_;
  uint16_t last_socket_ = 0;
  std::deque<Time> mapped_at_;
  size_t kept_ahead_ = 0;  // mappings that the next run has been told of, and are yet to be made
  Time kept_at_ = kLongAgo;
  Time due_ = kNever;
};

}  // namespace lanternhall::link
