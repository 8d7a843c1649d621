#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "core/keeper/server/quotas.h"
#include "core/keeper/wire/channel.h"

namespace lanternhall::keeper {

// A client that has proved its address and its key.
struct Visitor {
  ConnectionId id{};
  Address address;
  Address source;
  Credentials shown;  // its receipt has been verified, but its passes have not
  Holder holder;
  Duration round_trip{};
  std::optional<bool> has_true_passes;
  // Both of these come from its ballots, and are set only if it has shown an Authority.
  std::optional<Title> title;
  std::optional<decltype(Authority::kicked)> kicked;
  Record* record = nullptr;  // once it has been found. It stays in memory while it has visitors
  Duration date{};           // of its last request
};

// A server's side of the handshake, and its table of connections. Clients whom no record admits
// have a small table of their own, so that they cannot crowd out members.
class Connections {
 public:
  struct Heard {
    Visitor& visitor;
    const Request& request;  // an Enter counts as a ping
    bool is_new = false;
  };

  Connections(ServerContext& context, Quotas& quotas);

  // Answers the handshake by itself. The result is valid until the next call of this or poll().
  std::optional<Heard> on_datagram(const Address& from, const Address& source, const Header& header,
                                   ByteView datagram);
  void set_admitted(const Visitor& visitor, bool admitted);

  Visitor* find(ConnectionId id);
  // The most recently heard first.
  std::vector<Visitor*> of(const RecordId& record);
  bool has_any(const RecordId& record) const { return by_record_.contains(record); }
  Time last_heard(const Visitor& visitor) const { return table_.at(visitor.id).heard; }
  size_t size() const { return table_.size(); }

  void send(ConnectionId to, const Reply& reply);
  // Holds the reply until that batch is synced. A client repeats what is not answered, so the reply
  // is dropped if too many wait, or if a much later one of its connection waits for the same batch.
  void send_after(BatchId batch, ConnectionId to, const Reply& reply);
  size_t held_replies() const { return held_.size(); }
  // Must be called when a server's address has changed.
  void renew_welcome();
  void poll(Alarm& alarm);

 private:
  using Order = std::list<ConnectionId>;
  enum Kind : uint8_t { kOutsider, kProgram, kPage, kKinds };  // the last two are admitted
  struct Held {
    ConnectionId to{};
    Reply reply;
    Runs runs;
    Time since;
  };
  using Waiting = std::multimap<BatchId, Held>;
  struct Connection {
    Visitor visitor;
    Sealer sealer;
    Opener opener;
    Time heard;
    bool admitted = false;
    Order::iterator place;
    uint64_t serial = 0;  // the highest so far
    std::vector<Waiting::iterator> held;
  };

  uint64_t cookie_for(const Address& from, const PublicKey& exchange, Time at) const;
  void on_hello(const Address& from, const Header& header, ByteView datagram);
  std::optional<Heard> on_enter(const Address& from, const Address& source, const Header& header,
                                ByteView datagram);
  std::optional<Heard> on_request(const Address& from, const Header& header, ByteView datagram);
  static Kind kind_of(const Connection& connection);
  Order& order_of(const Connection& connection) { return orders_[kind_of(connection)]; }
  static Time end_of(const Connection& connection);
  void drop_abandoned(const RecordId& record, const Holder& holder, const Address& from);
  void drop(ConnectionId id);

  ServerContext& context_;
  Quotas& quotas_;
  Secret exchange_secret_;
  Secret cookie_secret_;
  Welcome welcome_;
  std::unordered_map<ConnectionId, Connection, SeededHash<ConnectionId>> table_{
      0, SeededHash<ConnectionId>(context_.seed)};
  std::multimap<RecordId, ConnectionId> by_record_;
  std::array<Order, kKinds> orders_;  // the longest silent first
  Waiting held_;
  RateLimit welcomes_;  // limits the welcomes of clients that can wait
  uint64_t sealed_ = 0;
  Request request_;  // the last one heard
};

}  // namespace lanternhall::keeper
