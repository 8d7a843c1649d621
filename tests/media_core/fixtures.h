#pragma once

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

inline constexpr Time kStart{1h};
inline constexpr MemberId kAda{1};
inline constexpr MemberId kBo{2};
inline constexpr MemberId kCy{3};
inline constexpr StreamName kVideo{kAda, 7, MediaKind::kVideo};
inline constexpr StreamName kAudio{kAda, 7, MediaKind::kAudio};

// Bytes that differ for every number.
inline Bytes payload_for(Number number, size_t size) {
  Random random(number);
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.next());
  return bytes;
}

inline const Stream::Slot& put(Stream& stream, Time now, Number number, Mark mark = {},
                               size_t size = 100) {
  const Bytes payload = payload_for(number, size);
  const Stream::Slot* slot = stream.store(now, {number, now, mark, kSilentLevel, payload});
  LANTERNHALL_REQUIRE(slot != nullptr);
  stream.release(now, *slot);
  return *slot;
}

// A driver and a transport that only remember what they were given.
class Recorder final : public Driver, public Transport {
 public:
  struct Sent {
    MemberId to;
    Bytes body;
  };

  explicit Recorder(MemberId id) { own.id = id; }

  void send(const Address&, ByteView, Cargo) override {}
  void write(DiskWrite) override {}
  void deliver(MemberId, const MediaPacket&) override {}
  void notify(const Event& event) override { events.push_back(event); }

  bool send(MemberId to, const Message& message) override {
    sent.push_back({to, {message.written().begin(), message.written().end()}});
    return true;
  }
  void send_to_run(MemberId, BootId, const Message&) override {}
  Time clear_at(MemberId, Priority) const override { return kLongAgo; }
  const Contact& self() const override { return own; }
  const Contact* find(MemberId member) const override {
    const auto found = std::ranges::find(others, member, &Contact::id);
    return found == others.end() ? nullptr : &*found;
  }
  std::span<const Contact> contacts() const override { return others; }
  const Budget& budget() const override { return uplink; }
  void measure_up_to(uint32_t) override {}
  void make_way_until(Time) override {}
  void forget(MemberId) override {}
  void admit(const GuestTable& /*guests*/) override {}
  bool has_unlogged_bans() const override { return false; }
  void replace_secret(const Secret&) override {}
  Signature sign(ByteView) const override { return {}; }
  MemberId id_of(const PublicKey& key) const override { return cheap_suite().member_id(key); }
  bool verify(const PublicKey&, ByteView, const Signature&) const override { return false; }

  Context context{.driver = *this, .now = kStart, .random = Random(1)};
  Contact own;
  Budget uplink{10'000, 10'000};
  std::vector<Contact> others;
  std::vector<Sent> sent;
  std::vector<Event> events;
};

}  // namespace lanternhall::media
