#pragma once

#include <deque>
#include <map>
#include <utility>

#include "runtime/server/turn_pacer.h"
#include "trunk.h"

namespace lanternhall {

// One socket that gives each of a quarter of a million members a loopback address of its own. A
// server's rations and the kernel's trains of datagrams then treat them as they would a real fleet.
class Homes {
 public:
  using Handler = std::function<void(uint32_t home, const Address& from, ByteView datagram)>;
  static constexpr uint32_t kCount = kHomesInABlock;

  // Unless `front` is 0, each server is reached through the front that many ports above its own.
  Homes(EventLoop& loop, uint32_t block, uint16_t front, Duration round_trip, Handler handler)
      : loop_(loop),
        first_(block * kCount),
        front_(front),
        round_trip_(round_trip),
        handler_(std::move(handler)) {}

  Address address_of(uint32_t home) const { return LoadSocket::address_of(first_ + home); }
  void send(uint32_t home, const Address& to, ByteView datagram) {
    if (front_ == 0) {
      socket_.send(first_ + home, to, datagram);
    } else {
      const Address front{to.ip, static_cast<uint16_t>(to.port + front_)};
      trunks_.try_emplace(front, socket_, front).first->second.add(first_ + home, datagram);
    }
    // Real members do not share a socket that could overflow.
    if (++sent_ % kSentAtOnce == 0) exchange();
  }
  // The most by which this process has fallen behind since it was last asked.
  Duration take_lag() { return std::exchange(lag_, {}); }

 private:
  static constexpr size_t kSentAtOnce = 128;

  struct Delayed {
    Time due;
    uint32_t home = 0;
    Address from;
    Bytes datagram;
  };

  void exchange() {
    socket_.flush();
    const Time now = boot_time();
    if (now >= flush_at_) {
      for (auto& [to, trunk] : trunks_) trunk.flush();
      flush_at_ = now + Trunk::kFlushEvery;
    }
    socket_.drain([&](uint32_t called, const Address& from, ByteView packet) {
      const Address server{from.ip, static_cast<uint16_t>(from.port - front_)};
      const auto delay = [&](uint32_t home, ByteView datagram) {
        delayed_.push_back(
            {now + round_trip_, home % kCount, server, {datagram.begin(), datagram.end()}});
      };
      front_ == 0 ? delay(called, packet) : Trunk::unpack(packet, delay);
    });
    if (!delayed_.empty()) timer_.set(delayed_.front().due);
  }

  // It takes its turn among the members' timers, so that even a late process repeats no request
  // whose answer came in time.
  void deliver() {
    if (delayed_.empty()) return;
    const Time due = delayed_.front().due;
    lag_ = std::max(lag_, loop_.now() - due);
    for (; !delayed_.empty() && delayed_.front().due == due; delayed_.pop_front())
      handler_(delayed_.front().home, delayed_.front().from, delayed_.front().datagram);
    timer_.set(delayed_.empty() ? kNever : delayed_.front().due);
  }

  void end_turn() {
    exchange();
    flush_timer_.set(trunks_.empty() ? kNever : flush_at_);
    pacer_.nap();
  }

  EventLoop& loop_;
  uint32_t first_;
  uint16_t front_;
  Duration round_trip_;
  Handler handler_;
  LoadSocket socket_{front_ == 0};
  std::map<Address, Trunk> trunks_;
  Time flush_at_ = kLongAgo;
  size_t sent_ = 0;
  std::deque<Delayed> delayed_;
  Duration lag_{};
  TurnPacer pacer_;
  Timer timer_{loop_, [this] { deliver(); }};
  Timer flush_timer_{loop_, [this] { exchange(); }};
  Watch watch_{loop_, socket_.get(), [this] { exchange(); }};
  BeforeWaiting turn_{loop_, [this] { end_turn(); }};
};

}  // namespace lanternhall
