#pragma once

#include <deque>
#include <functional>
#include <set>
#include <string>

#include "core/keeper/client/client.h"
#include "core/keeper/model/model_server.h"

// A keeper's servers and some clients, on virtual time and a network that loses and delays.
namespace lanternhall::keeper::testing {

using Texts = std::vector<std::string>;

inline Secret secret_of(uint8_t number) { return {number, 0x5e}; }
inline Bytes bytes_of(std::string_view text) { return {text.begin(), text.end()}; }
inline const Secret kFirstSecret = secret_of(200);

class Bed;

// The least that a member's log does with its client.
class Member final : public Client::Listener {
 public:
  Member(Bed& bed, const ClientConfig& config, const Address& at);

  MemberId id() const { return config_.suite->member_id(config_.identity.key); }
  Position last() const { return start + log.size(); }
  Texts texts() const;

  // Each of these runs the bed until it has happened, and says whether it did.
  bool create();
  bool look();
  bool read(Position after = 0);
  bool win(Purpose purpose = Purpose::kElect);
  bool host(Purpose purpose = Purpose::kElect);
  // With this member's log, and `access` after the first link.
  bool reopen(const std::vector<Change>& access);
  bool say(std::string_view text, std::vector<Change> changes = {});

  void stand(Purpose purpose);
  void lead();
  void append(std::string_view text, std::vector<Change> changes = {});
  Change endorsed(Change change);

  void send(const Address& to, ByteView datagram) override;
  void on_snapshot(const Snapshot& given) override;
  void on_entry(Position position, Term term, ByteView body) override;
  bool objects_to(const Holder& /*candidate*/, uint32_t /*hears*/) override { return objects; }
  Duration date() const override;

  Address address;
  bool is_up = true;
  bool objects = true;
  Duration date_ahead{};
  Client client;
  Reign reign;
  std::optional<Snapshot> snapshot;
  Position start = 0;
  Position commit = 0;
  std::vector<Entry> log;
  std::optional<Authority> authority;  // that it shows to create or reopen the record

 private:
  Bed& bed_;
  ClientConfig config_;
  uint64_t orders_ = 0;
};

class Bed {
 public:
  explicit Bed(size_t servers, uint64_t seed = 1, const Limits& limits = {},
               const CipherSuite& suite = cheap_suite());

  static Address address_of(size_t server) { return Address::v4(0x0a000001 + server, 7100); }
  ModelServer& server(size_t index = 0) { return servers_[index].model; }
  Counters counters(size_t index = 0) { return server(index).server()->counters(); }
  bool serves(size_t index);
  size_t texts_on_disks();
  // With its disk as it was then.
  void restart(size_t index = 0, Time disk_of = kNever);
  // It restarts with its date that much later, and the operator confirms the stop.
  void restart_after(size_t index, Duration length);
  void state_last_stop(size_t index, Duration length);
  // Its timers wait, and so does what is sent to it from now on.
  void freeze(size_t index, Duration length) { servers_[index].thaws = now + length; }
  // Another machine for that server, with an empty disk. It is stopped, and gets the next index.
  size_t add_machine_for(size_t index);
  // Whether the server's name leads to that machine, which is otherwise cut off from everyone.
  void set_named(size_t index, bool is_named) { servers_[index].is_named = is_named; }

  // Of a new run of that person, who holds the first invite.
  ClientConfig config_of(uint8_t person, uint8_t call = 0);
  Member& add(const ClientConfig& config);
  Member& add(uint8_t person) { return add(config_of(person)); }

  void send(const Address& from, const Address& to, ByteView datagram);
  void set_cut(const Address& a, const Address& b, bool is_cut = true);
  void heal() { cut_.clear(); }
  bool run_until(const std::function<bool()>& is_done, Duration within = 10s);
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }

  const CipherSuite& suite;
  Time now{1h};
  Random random;
  double loss = 0;
  double repeats = 0;
  double stragglers = 0;  // which take seconds
  Duration delay = 20ms;
  Duration jitter{};
  // Sees each datagram as it is sent, and may change it. False drops it.
  std::function<bool(const Address& from, const Address& to, Bytes& datagram)> tap;

 private:
  struct Station final : Server::Output {
    Station(Bed& owner, const ServerConfig& config)
        : bed(owner), address(address_of(config.server)), model(config, *this) {}
    void send(const Address& to, ByteView datagram) override {
      if (is_named) bed.send(address, to, datagram);
    }
    Time deadline() const { return std::max(model.deadline(), thaws); }

    Bed& bed;
    Address address;
    ModelServer model;
    Time thaws = kLongAgo;
    bool is_named = true;
  };
  struct Flying {
    Address from;
    Address to;
    Bytes bytes;
  };

  void deliver(const Flying& datagram);

  std::deque<Station> servers_;
  std::deque<Member> members_;
  std::multimap<Time, Flying> flying_;
  std::set<std::pair<Address, Address>> cut_;
  uint64_t runs_ = 0;
};

}  // namespace lanternhall::keeper::testing
