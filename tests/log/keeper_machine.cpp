#include "log/keeper_machine.h"

#include "log/call.h"

namespace lanternhall::log_test {
namespace {

constexpr Duration kUptime = 1h;

}  // namespace

Time KeeperMachine::now() const { return call_.now() + kUptime; }

void KeeperMachine::start() {
  stop();
  server_.start(now());
  arm_timer();
}

void KeeperMachine::roll_back_to(Time time) {
  stop();
  server_.roll_back_to(time == kLongAgo ? time : time + kUptime);
  start();
}

void KeeperMachine::arm_timer() {
  if (server_.deadline() >= timer_) return;
  const Time due = timer_ = server_.deadline();
  call_.at(due - kUptime, [this, due] {
    if (timer_ != due) return;
    timer_ = kNever;
    if (server_.deadline() <= now()) server_.handle_timer(now());
    arm_timer();
  });
}

void KeeperMachine::carry(const Node& member, Duration held, std::function<void()> arrive) {
  const Network& network = call_.network;
  if (!call_.reaches_keeper(member) || call_.random.chance(network.loss)) return;
  call_.at(call_.now() + held + network.round_trip / 2 + call_.random.between({}, network.jitter),
           std::move(arrive));
}

void KeeperMachine::transmit(const Node& from, ByteView datagram) {
  const Address source = Address::v4(0x02000000 + (from.number() << 8), 1 + from.number());
  carry(from, {}, [this, source, bytes = Bytes(datagram.begin(), datagram.end())] {
    server_.handle_datagram(now(), source, bytes);
    arm_timer();
  });
}

void KeeperMachine::send(const Address& to, ByteView datagram) {
  Node& member = call_[to.port - 1];
  const Duration held = hold ? hold(member) : Duration{};
  carry(member, held, [&member, bytes = Bytes(datagram.begin(), datagram.end())] {
    member.input([bytes](ControlLog& log) { log.on_keeper_datagram(address(), bytes); });
  });
}

}  // namespace lanternhall::log_test
