#pragma once

#include <deque>
#include <thread>
#include <utility>

#include "webrtc/page_connections.h"

namespace lanternhall::webrtc {

// A native member's connections, and all that they have sent.
struct Native final : gateway::Dialler::Listener, Driver {
  struct Sent {
    Address to;
    Bytes bytes;
    uint8_t hops = 0;
  };

  void send_ticket(const Address& to, ByteView bytes) override {
    tickets[to] = gateway::decode_ticket(bytes).value_or(gateway::Ticket{});
  }
  void on_up(const Address& page) override { up.push_back(page); }
  void on_down(const Address& page) override { std::erase(up, page); }
  void send(const Address& to, ByteView bytes, Cargo /*cargo*/) override {
    send_near(to, bytes, 0);
  }
  void send_near(const Address& to, ByteView bytes, uint8_t hops) override {
    sent.push_back({to, {bytes.begin(), bytes.end()}, hops});
  }
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}

  void wait(Duration length) {
    for (const Time end = now + length; (now = std::min(end, pages.deadline())) < end;)
      pages.on_timer(now);
  }

  Time now{1h};
  link::Details card{.profile = {.nat = Nat::kCone}, .outside = Address::v4(0x2c000001, 7000)};
  std::map<Address, gateway::Ticket> tickets;  // the latest for each page
  std::vector<Address> up;
  std::deque<Sent> sent;
  PageConnections pages{*this, *this, card, Secret{1}};
};

// Does on the wire what a browser does.
struct FakePage {
  FakePage(Native& other, uint16_t number)
      : native(other), name{.port = number}, source(Address::v4(0x2d000001, number)) {}

  void send_ticket() { native.pages.on_ticket(native.now, name, encode(ticket)); }
  void check() {
    const gateway::Ticket& theirs = native.tickets[name];
    native.pages.receive(native.now, source,
                         make_check(theirs.ice_user + ":page", theirs.ice_password, random));
  }
  // OpenSSL's timers run on real time, so a stall here can cost a flight. A browser repeats it.
  void shake_hands() {
    for (int tries = 0; tries < 50 && !srtp; ++tries) {
      if (tries > 0) {
        std::this_thread::sleep_for(100ms);
        native.wait(100ms);
      }
      dtls.poll();
      exchange_flights();
      if (const auto keys = dtls.keys_shared_with(native.tickets[name].fingerprint))
        srtp = Srtp::make(*keys);
    }
  }
  void exchange_flights() {
    do {
      for (const Bytes& bytes : std::exchange(outgoing, {}))
        native.pages.receive(native.now, source, bytes);
      for (const Native::Sent& one : std::exchange(native.sent, {})) {
        if (one.to == source && one.bytes[0] > 1) dtls.receive(one.bytes);
      }
    } while (!outgoing.empty());
  }
  void connect() {
    send_ticket();
    check();
    shake_hands();
  }
  Bytes wrap(ByteView datagram) {
    const ByteView packet = srtp ? srtp->wrap(datagram, buffer) : ByteView{};
    return {packet.begin(), packet.end()};
  }
  Bytes unwrap(ByteView packet) {
    const ByteView datagram = srtp ? srtp->unwrap(packet, buffer) : ByteView{};
    return {datagram.begin(), datagram.end()};
  }

  Native& native;
  Address name;
  Address source;
  Random random{1};
  DtlsContext context;
  gateway::Ticket ticket{.number = 1,
                         .ice_user = "page",
                         .ice_password = std::string(22, 'p'),
                         .fingerprint = context.fingerprint(),
                         .ssrcs = {1, 2}};
  std::vector<Bytes> outgoing;
  Dtls dtls{context, Dtls::Role::kClient,
            [this](ByteView bytes) { outgoing.emplace_back(bytes.begin(), bytes.end()); }};
  std::optional<Srtp> srtp;
  Srtp::Buffer buffer{};
};

}  // namespace lanternhall::webrtc
