#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "core/keeper/model/model_server.h"
#include "core/peer.h"
#include "core/rendezvous/server.h"

// Whole peers and a rendezvous on virtual time. Unlike in a story, each device has its own identity
// and invite to play with, so two may run as one member.
namespace lanternhall::access {

struct Invite {
  Secret secret{1};
  std::optional<Secret> code;
  friend bool operator==(const Invite&, const Invite&) = default;
};

class World;

// One machine with its state folder, through any number of runs.
class Device final : private Driver {
 public:
  Device(World& world, uint8_t number, std::string its_name, const Invite& its_invite);

  void start();
  void kill() { peer_.reset(); }
  void begin_to_leave();
  void leave();
  void set_away();
  // Takes a new public address, and is told so.
  void roam();
  // For its next run.
  void change_port() { ++address_.port; }
  void share_machine_with(const Device& other) {
    address_ = other.address_;
    change_port();
  }
  RequestId request(RequestKind kind, const std::string& target = {}, const std::string& text = {});
  RequestId chat(const std::string& text) { return request(RequestKind::kChat, {}, text); }
  // These two wait for the answer.
  [[nodiscard]] bool is_acked(RequestId id, Duration within = 10s);
  // Empty unless it is refused.
  std::string refusal(RequestId id, Duration within = 10s);
  [[nodiscard]] bool connects(Duration within = 10s);
  [[nodiscard]] bool waits(Duration within = 10s);
  [[nodiscard]] bool stops(Duration within = 10s);

  bool running() const { return peer_ && state() != PeerState::kLeft && !kicked(); }
  bool kicked() const { return state() == PeerState::kKicked; }
  PeerState state() const { return peer_->state(); }
  PeerStats stats() const { return peer_->stats(); }
  std::vector<std::string> members() const;
  // The events of that kind that this run has applied.
  std::vector<Applied> applied(EventKind kind) const;
  const Address& address() const { return address_; }

  // Read at each start.
  std::string name;
  Secret identity;
  Invite invite;
  std::vector<Secret> other_secrets;
  uint32_t max_children = 8;
  Duration clock_behind{};
  StoredState disk;

  bool asleep = false;
  bool offline = false;
  bool disk_full = false;
  bool behind_nat = false;  // lets in only those whom it has sent to from its present address

  // Of this run.
  std::vector<Event> events;
  std::string turned_away;

 private:
  friend class World;

  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  void write(DiskWrite write) override { writes_.push_back(std::move(write)); }
  void read(const DiskRead& read) override { reads_.push_back(read); }
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& event) override;
  void confirm_entry() override { folders_code_ = invite.code; }
  void receive(const Address& from, Bytes& datagram);
  void tick();

  World& world_;
  Address address_;
  std::optional<Secret> folders_code_;
  std::set<std::pair<decltype(Address::ip), uint16_t>> sent_to_;
  std::unique_ptr<Peer> peer_;
  std::vector<DiskWrite> writes_;
  std::vector<DiskRead> reads_;
  std::map<RequestId, std::string> lines_;
  std::map<RequestId, std::optional<std::string>> answers_;  // why, if refused
  RequestId last_request_ = 0;
};

// Fails the test if an index names two events, or a refused line is applied.
class World final : private RendezvousServer::Output, private keeper::Server::Output {
 public:
  explicit World(CouncilPolicy council = kDefaultCouncilPolicy,
                 size_t max_calls = RendezvousServer::kDefaultMaxCalls);

  struct Datagram {
    Address from;
    Address to;
    Bytes bytes;
  };

  // Not yet started, with an identity of its own and the newest invite. The first creates the call.
  Device& add(const std::string& name);
  // The same, with that member's identity and name.
  Device& second_device_of(const Device& first);
  // The same, with a copy of its folder.
  Device& copy_of(const Device& first);
  // Starts one, and runs until it is connected.
  Device& join(const std::string& name);
  // That many join, and the council settles.
  void gather(size_t size);
  Device& operator[](size_t index) { return devices_.at(index); }
  // As its own member sees it.
  Device& host();

  void finalise_keeper() { keeper_.finalise(); }
  void empty_the_keepers_disk();
  void keep_chat_for_days(uint32_t days);
  RendezvousCounters server_counters() const { return server_->counters(); }
  // It forgets every room. The keeper runs on.
  void restart_rendezvous();
  Time now() const { return now_; }
  void run_for(Duration length);
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration within = 10s);

  void carry(Datagram datagram);
  static Address rendezvous() { return Address::v4(0x01010101, 1); }
  // Sees each datagram as it is sent, and drops it by returning false.
  std::function<bool(const Datagram&)> tap;
  Duration one_way = 20ms;
  Invite newest_invite;
  bool may_fork = false;

 private:
  friend class Device;

  void send(const Address& to, ByteView datagram) override;
  Address fresh_address() { return Address::v4(0x02000000 + ++addresses_, 1); }
  void note_applied(const Applied& event);

  Time now_{1h};
  uint16_t runs_ = 0;
  uint32_t addresses_ = 0;
  size_t max_calls_;
  std::unique_ptr<RendezvousServer> server_;
  keeper::ModelServer keeper_;
  CouncilPolicy council_;
  std::deque<Device> devices_;
  std::multimap<Time, Datagram> in_flight_;
  std::map<uint64_t, std::tuple<EventKind, std::string, std::string, std::string>> log_;
  std::set<std::string> settled_lines_;  // applied or refused; no test says the same thing twice
};

}  // namespace lanternhall::access
