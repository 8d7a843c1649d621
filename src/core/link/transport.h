#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/base/wire.h"
#include "core/boundary/driver.h"
#include "core/flow/pacer.h"
#include "core/link/guest_table.h"
#include "core/link/partners.h"
#include "core/link/verifier.h"

namespace lanternhall {

// Which part of the receiver a message is for.
enum class Channel : uint8_t { kLink, kLog, kTree, kFeed, kPresence, kMedia, kCourier };

// Most paths carry a message of this size in one datagram. Any that does not fit is split.
inline constexpr size_t kMessageBudget = 1160;
inline constexpr size_t kMaxMessageBytes = 1660;
// How much of its uplink a peer may plan to fill.
inline constexpr double kUsableUplinkShare = 0.95;

// One datagram's plaintext, built on the stack.
class Message : public Writer {
 public:
  explicit Message(Channel channel, Priority priority = Priority::kControl)
      : Writer(storage_), channel_(channel), priority_(priority) {}
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;

  Channel channel() const { return channel_; }
  Priority priority() const { return priority_; }

 private:
  uint8_t storage_[kMaxMessageBytes];
  Channel channel_;
  Priority priority_;
};

constexpr Cargo cargo_of(Priority priority) {
  return is_control(priority) || priority >= Priority::kBulk ? Cargo::kControl : Cargo::kMedia;
}

enum class Nat : uint8_t { kUnknown, kOpen, kCone, kSymmetric };

// What a member says of itself to all the others.
struct Profile {
  uint32_t region = 0;  // a hash of the region's name
  uint32_t uplink_kbps = 0;
  uint8_t max_children = 0;
  Nat nat = Nat::kUnknown;
  // The length of a queue on its own link, in either direction, that backing off does not clear. A
  // download causes such a queue.
  uint16_t lag_ms = 0;
  bool away = false;           // its program runs, but its person is not there
  uint32_t downlink_kbps = 0;  // 0 unless it has found a limit
  bool guessed = false;        // its uplink has been neither measured nor claimed
  bool page = false;           // a browser tab, for which each direct connection is expensive
  bool last_resort = false;    // a phone or a hidden tab: it relays or hosts if nobody else can
  bool saves_data = false;     // it is a last resort too, and comes after the others
  Partners partners;
  friend bool operator==(const Profile&, const Profile&) = default;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.region);
    codec(self.uplink_kbps, self.max_children, self.nat, self.lag_ms, self.away,
          self.downlink_kbps);
    codec.flags(self.guessed, self.page, self.last_resort, self.saves_data);
    codec(self.partners);
    codec.require(self.nat <= Nat::kSymmetric);
  }
};

// How much a member should be spared the work of a relay or a root.
inline int frailty_of(const Profile& profile) {
  return profile.saves_data ? 2 : profile.last_resort ? 1 : 0;
}

// Whether two members can expect a direct path.
inline bool can_meet(const Profile& a, const Profile& b) {
  const bool either_open = a.nat == Nat::kOpen || b.nat == Nat::kOpen;
  return either_open || (a.nat != Nat::kSymmetric && b.nat != Nat::kSymmetric) ||
         a.partners.met(b.partners);
}

// The rate that its link can carry as a root. A root receives every camera, which is more than it
// sends to any one child.
constexpr uint32_t narrowest_kbps(const Profile& profile) {
  return std::min(profile.uplink_kbps,
                  profile.downlink_kbps != 0 ? profile.downlink_kbps / 2 : kNoLimit);
}

enum class Path : uint8_t { kNone, kRelayed, kDirect };

// The current run of another member, as this peer has measured it.
struct Contact {
  MemberId id = kNobody;
  BootId boot{};
  PublicKey key{};
  Profile profile;
  Path path = Path::kNone;
  Duration round_trip = 100ms;  // smoothed
  Duration round_trip_spread = 25ms;
  Duration least_round_trip{};  // on the present direct path; 0 until measured
  float loss = 0;               // recent share of its datagrams that never arrived
  uint16_t missed = 0;          // their count, which wraps
  Time last_heard = kLongAgo;
  Duration lateness{};         // how much longer than usual its newest datagram took
  Duration queue{};            // the standing queue on the path from it
  Duration rise{};             // a rise in that path's delay that has lasted too long to be a queue
  bool queued_there = false;   // there is a standing queue on the path to it
  uint16_t message_bytes = 0;  // the largest message that is known to get there in one piece
  uint32_t limit_kbps = kNoLimit;  // the rate that it states, or less if the way there is slower
  bool congested = false;          // on that path, so redundancy would do harm
  bool housemate = false;          // on this peer's own network, and behind the same uplink
  bool connectable = false;        // it is relayed only because need_direct() was not called
};

// Estimates the one-way trip from the sender. Half a round trip would understate a queue on the way
// here, and overstate one on the way there. A queue that seems longer than the whole round trip is
// really two clocks drifting apart.
inline Duration trip_from(const Contact& sender) {
  const Duration queue = std::max(sender.lateness, std::min(sender.queue, sender.round_trip));
  Duration trip = sender.least_round_trip / 2 + queue;
  if (!sender.queued_there) trip = std::max(trip, sender.round_trip / 2);
  return std::max(trip, std::min(sender.rise + sender.queue, sender.round_trip));
}

// What this peer's uplink may carry now.
struct Budget {
  uint32_t kbps = 0;  // the sustained rate, or a fair share beside housemates and uploads
  // The rate by which to plan children. It counts only what can be relied on, and ignores a queue
  // that the whole call shares.
  uint32_t room_kbps = 0;
  uint32_t other_kbps = 0;  // of that, what control and forwarding have lately taken
  float loss = 0;           // at random, on the way to most contacts
  bool nearly_full = false;
  bool congested = false;  // so redundancy would do harm
  bool drains = false;     // a queue that has surged is draining, so even audio is rationed
  bool crowded = false;    // the call has lately overfilled a link that its members share
  bool wary = false;       // or did so not long ago, and may be close to doing it again
  bool deaf = false;  // its downlink brings too little, or too late, to be the root or the host
  bool hears_late = false;  // it brings much audio too late to be played

  // What first transmissions of media may take of one of those rates.
  uint32_t for_media(double whole_kbps) const {
    return static_cast<uint32_t>(
        std::clamp(whole_kbps - other_kbps, whole_kbps / 2, whole_kbps * kUsableUplinkShare));
  }
};

// Unreliable, encrypted messages to any member of the call. None is delivered twice, and each
// member has one current run.
class Transport : public Verifier {
 public:
  // Sends at once, through another member if there is no direct path. False if there is no path.
  // Under lasting overload a message may be dropped here, as the network would.
  virtual bool send(MemberId to, const Message& message) = 0;
  // To that very run, current or not, and only if it has been heard.
  virtual void send_to_run(MemberId member, BootId boot, const Message& message) = 0;
  // When the pacer will take a message of this priority. Senders of bulk and media wait for that.
  // For kNobody, only the uplink counts.
  virtual Time clear_at(MemberId to, Priority priority) const = 0;
  // Only control messages may leave until that time.
  virtual void make_way_until(Time time) = 0;
  // Charges the uplink for a datagram that was sent by some other way than the links.
  virtual void count_sent(const Address& /*to*/, size_t /*bytes*/) {}

  virtual const Contact& self() const = 0;
  // Pointers and spans hold until the peer's next input.
  virtual const Contact* find(MemberId member) const = 0;
  // Everyone in the call whom this peer can send to, directly or through another member. A limit on
  // direct connections does not shorten it.
  virtual std::span<const Contact> contacts() const = 0;
  virtual Time anyone_heard_at() const { return kLongAgo; }
  virtual bool any_server_answers() const { return true; }
  // Those of them to whom it has a direct connection.
  std::vector<const Contact*> neighbours() const {
    std::vector<const Contact*> direct;
    for (const Contact& contact : contacts()) {
      if (contact.path == Path::kDirect) direct.push_back(&contact);
    }
    return direct;
  }

  // A large call leaves most links out. This opens one, and keeps it for the next few seconds.
  virtual void need_direct(MemberId /*member*/) {}
  // The call has too many members for all to link to each other, so nothing should be sent to each
  // of them in turn.
  virtual bool is_large_call() const { return false; }
  // Pages are joining it by the dozen, so its root and host have nothing to spare.
  virtual bool is_crowded() const { return false; }
  // False if this peer can reach that hub along the tree, and a direct link would be expensive for
  // either end.
  virtual bool must_link_to_hub(MemberId /*hub*/) const { return true; }
  // Sends the member's card to one that will need it at once, and in a large call may lack it.
  virtual void introduce(MemberId /*member*/, MemberId /*to*/) {}

  virtual const Budget& budget() const = 0;
  // Call a few times a second. Trains measure the uplink, unless it is known to carry this much.
  virtual void measure_up_to(uint32_t kbps) = 0;

  // Keeps asking the rendezvous for more members, for as long as this is called every second.
  virtual void seek_members() {}

  // The member has left. It may come back.
  virtual void forget(MemberId member) = 0;
  // The links go by this table from now on, so it must last as long as they do. Call again whenever
  // its rows change. Its bans are passed on to the other members' links.
  virtual void admit(const GuestTable& guests) = 0;
  // Whether other members have reported bans that are not in the table.
  virtual bool has_unlogged_bans() const = 0;
  // Newcomers need this secret from now on. Links that are up stay up.
  virtual void replace_secret(const Secret& call_secret) = 0;

  virtual Signature sign(ByteView bytes) const = 0;
};

}  // namespace lanternhall
