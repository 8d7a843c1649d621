#pragma once

#include "core/keeper/model/model_server.h"
#include "log/node.h"

namespace lanternhall::log_test {

// The lone server that keeps a Call's log. Its paths are like those between members.
class KeeperMachine final : private keeper::Server::Output {
 public:
  explicit KeeperMachine(Call& call) : call_(call) {}

  static Address address() { return Address::v4(0x01010101, 1); }
  void start();
  void stop() { server_.stop(); }
  // From now on, a host may raise its call to the latest rules.
  void finalise() { server_.finalise(); }
  // It restarts with its disk as it was then. kLongAgo empties that.
  void roll_back_to(Time time);
  void transmit(const Node& from, ByteView datagram);

  // Extra delay for a datagram to that member.
  std::function<Duration(const Node&)> hold;

 private:
  void send(const Address& to, ByteView datagram) override;
  void carry(const Node& member, Duration held, std::function<void()> arrive);
  void arm_timer();
  Time now() const;

  Call& call_;
  keeper::ModelServer server_{{.suite = &cheap_suite()}, *this};
  Time timer_ = kNever;
};

}  // namespace lanternhall::log_test
