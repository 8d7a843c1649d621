#include "swarm/servers/front.h"

namespace lanternhall::swarm {
namespace {

constexpr uint32_t kFirstAlias = 127U << 24 | 128U << 16;
constexpr Duration kTick = 1ms;
// So that a machine which relays the answers has them before its turn begins.
constexpr Duration kFlushBeforeTurn = 4ms;

Address reach_locally(const Address& server) {
  return is_v4(server) && is_loopback(server) ? server : Address::v4(INADDR_LOOPBACK, server.port);
}

}  // namespace

Front::Front(Machine& machine, size_t server, size_t number, const Address& listed)
    : machine_(machine),
      station_(scenario::kFirstRendezvous + server),
      server_(reach_locally(machine.servers[server])),
      outside_(buffers_, listening_address(listed), std::bind_front(&Front::on_trunk, this)),
      inside_(buffers_, Address::v4(0, 0), std::bind_front(&Front::on_answer, this)),
      aliases_(
          {static_cast<uint32_t>(kFirstAlias + number * Aliases::kMost), inside_.address().port}) {
  inside_.note_called();
}

void Front::run_until(const std::function<bool()>& done) {
  ticked_at_ = machine_.clock.now();
  Timer timer(loop_, [&] {
    if (done()) return loop_.stop();
    tick();
    timer.set(loop_.now() + kTick);
  });
  timer.set(loop_.now());
  loop_.run();
}

void Front::tick() {
  const Time now = machine_.clock.now();
  if (ticked_at_ >= Time{}) lag_us_.add(std::max(now - ticked_at_ - kTick, 0us).count());
  ticked_at_ = now;
  for (; !waiting_.empty() && waiting_.begin()->first <= now; waiting_.erase(waiting_.begin())) {
    const auto& [alias, datagram] = waiting_.begin()->second;
    inside_.send_from(alias, server_, datagram);
  }
  if (now < next_flush_) return;
  next_flush_ = turn_before(now + kFlushBeforeTurn) + kTurn - kFlushBeforeTurn;
  for (auto& [address, trunk] : trunks_) trunk.flush();
}

void Front::on_trunk(const Address& from, ByteView packet) {
  const std::optional<ByteView> bundle = read_trunk(machine_, packet);
  if (!bundle) return;
  auto trunk = trunks_.find(from);
  if (trunk == trunks_.end())
    trunk = trunks_.emplace(from, open_trunk(machine_, outside_, from)).first;
  const Time now = machine_.clock.now();
  unbundle(*bundle, [&](const Envelope& envelope, ByteView datagram) {
    // A probe asks only whether this machine is there. A server that is slow excuses nothing.
    if (envelope.sender == scenario::kNoNode)
      return trunk->second.add(reply_to(envelope, datagram), datagram);
    const std::optional<Address> alias = aliases_.alias_of(envelope);
    if (!alias) return;
    ways_back_[{envelope.machine, envelope.thread}] = &trunk->second;
    const Time arrival = envelope.arrival(now);
    overdue_us_.add(std::max(now - arrival, 0us).count());
    waiting_.emplace(arrival, std::pair(*alias, Bytes(datagram.begin(), datagram.end())));
  });
}

void Front::on_answer(const Address& from, ByteView datagram) {
  const Envelope* const asker = aliases_.find({inside_.called().ip, inside_.address().port});
  if (from != server_ || asker == nullptr || datagram.size() > kMaxDatagramBytes) return;
  const Bytes answer = aliases_.translate(datagram);
  ways_back_.at({asker->machine, asker->thread})->add(reply_to(*asker, answer), answer);
}

Envelope Front::reply_to(const Envelope& asker, ByteView answer) const {
  return {.mark = asker.mark,
          .arrival_us = Envelope::stamp(machine_.clock.now()),
          .to_ip = asker.from_ip,
          .to_port = asker.from_port,
          .sender = station_,
          .receiver = asker.sender,
          .machine = asker.machine,
          .thread = asker.thread,
          .bytes = static_cast<uint16_t>(answer.size())};
}

}  // namespace lanternhall::swarm
