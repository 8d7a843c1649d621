#pragma once

#include <map>

#include "check/base/results.h"
#include "swarm/servers/aliases.h"
#include "swarm/servers/trunk.h"

namespace lanternhall::swarm {

// A thread on a server's machine, which stands for that server's own link. It unpacks bundles,
// holds each datagram for what is left of the model's delay, and passes it to the server over
// loopback, from an address of its sender's own. The answers go back in bundles.
class Front {
 public:
  // Binds its sockets. `number` tells it from the server's other fronts.
  Front(Machine& machine, size_t server, size_t number, const Address& listed);

  void run_until(const std::function<bool()>& done);
  // Of the whole run.
  const check::Histogram& lag_us() const { return lag_us_; }
  const check::Histogram& overdue_us() const { return overdue_us_; }

 private:
  void on_trunk(const Address& from, ByteView packet);
  void on_answer(const Address& from, ByteView datagram);
  Envelope reply_to(const Envelope& asker, ByteView answer) const;
  void tick();

  Machine& machine_;
  scenario::Station station_;
  Address server_;
  EventLoop loop_;
  UdpBuffers buffers_{loop_};
  UdpSocket outside_;
  UdpSocket inside_;
  Aliases aliases_;
  std::map<Address, Bundler> trunks_;
  // By machine and thread: the trunk that it last used.
  absl::flat_hash_map<std::pair<uint16_t, uint16_t>, Bundler*> ways_back_;
  std::multimap<Time, std::pair<Address, Bytes>> waiting_;
  Time ticked_at_;
  Time next_flush_ = kLongAgo;
  check::Histogram lag_us_;
  check::Histogram overdue_us_;
};

}  // namespace lanternhall::swarm
