#pragma once

#include "core/flow/lag.h"
#include "core/tree/lapses.h"
#include "core/tree/silence.h"
#include "core/tree/surroundings.h"

namespace lanternhall::tree {

// A root calls out at least this often to each member that does not follow it.
inline constexpr Duration kLongestProclaimInterval = 200ms;

// The silence that a pause of 50 ms can make. However steady a call is, it moves nobody.
inline constexpr Duration kAlwaysBorne = 50ms + kHeartbeatInterval;

// Says whom a root's packets are for, which decides whether its own beacons show that the call
// works.
enum class Audience : uint8_t {
  kCall,
  kNone,     // it has no members and is no working host, so its beacons prove nothing
  kUnheard,  // it hears nobody well enough, so it sends no beacons
};

// This peer's one source of media. That is an active parent, or its own epoch if it is the root, or
// nothing. This class also holds the peer's generation and label, and judges how long its parent
// may be silent.
class Upstream {
 public:
  explicit Upstream(Surroundings& around) : around_(around) {}

  MemberId parent() const { return around_.context.place.parent; }
  Generation generation() const { return generation_; }
  const Position& position() const { return position_; }
  const Epoch& epoch() const { return position_.label.epoch; }
  // The root of that epoch.
  MemberId root() const { return root_; }
  bool is_root() const { return reigns_; }
  // A living root of a higher epoch, or kNobody.
  MemberId rival() const;
  MemberId newest_root() const { return rival() != kNobody ? rival() : root_; }
  // A living root of a lower epoch, or kNobody.
  MemberId elder() const { return around_.now() < elder_.expires ? elder_.member : kNobody; }
  Time rival_known_at() const { return rival_.known_at; }
  // The rival should have been heard again by now.
  bool rival_is_overdue() const;
  bool may_originate() const { return reigns_ && audience_ != Audience::kUnheard; }

  // The application chose the present parent not long ago, or a move away from it failed.
  bool pinned() const { return around_.now() < pinned_until_; }
  bool rescued() const { return rescued_; }
  Time attached_at() const { return attached_at_; }
  const flow::Lag& lag() const { return lag_; }  // of the parent's datagrams
  Time heard_at() const { return heard_at_; }    // the parent's last datagram
  // How long a member that sends at each heartbeat may be silent before it is suspected.
  Duration silence_limit() const { return silence_limit_ + idle_slack(); }
  // When the parent will be suspected if it stays silent. That is sooner on a brisk or steady feed.
  Time suspect_at() const;
  // The root has had nothing to send for a while, so its beacons have slowed down to save
  // batteries.
  bool idle() const { return idle_since_ != kNever; }
  // The call has been idle for long enough that this peer's children, and those that have it as
  // their standby, know it.
  bool beats_slowly() const;
  Duration beacon_interval() const { return idle() ? kIdleInterval : kBeaconInterval; }
  // The parent's datagrams are being lost more often than a few short bursts would explain.
  bool lossy() const { return lossy_; }
  // How long a living parent may pause, going by all that this peer's feeds have done.
  Duration hiccup() const { return hiccup_; }
  Duration lost_in_bursts() const { return gauge_.lost_in_bursts(around_.now()); }
  // This is also true for a lossy feed that is too young to tell.
  bool may_have_long_bursts() const;
  // How long a root may be silent in a call where bursts of loss have already deposed living
  // roots.
  Duration forbearance() const;
  // That member has more than once been replaced as the root although it was alive.
  bool is_fickle(MemberId member) const { return lapses_.count(around_.now(), member) > 1; }
  // When this child of the root would have it replaced, which a hiccup is not worth.
  Time gives_root_up_at() const;
  // When the parent will have missed two datagrams, or one if its feed is steady.
  Time missed_at() const;
  // When to ask that member for a slot, if the parent stays silent, so that its answer comes by
  // suspect_at().
  Time time_to_call(MemberId member) const;
  Time fed_at() const { return fed_at_; }  // the last sign of life from the root
  // How long the root's packets take to get here.
  Duration age() const { return age_; }
  // When every parent up to the root had last heard its child, so that this peer's packets could
  // have reached the root.
  Time heard_above_at() const { return reigns_ ? around_.now() : heard_above_at_; }
  // The root's packets are arriving here now.
  bool fed() const;
  // When fed() becomes false, unless more packets come.
  Time fed_until() const;
  // The header that starts a datagram to that child.
  FeedHeader header_for(MemberId child, Generation generation, const Epoch& childs) const;
  Hail hail() const;

  // How much later a move that is under way will make this peer's media.
  void expect_lag(Duration lag) { coming_lag_ = lag; }
  Position position_after_move() const { return position_.later_by(coming_lag_); }

  // Each call uses up a generation, whether or not an attempt then uses it.
  Generation next_generation();

  void swap_to(MemberId parent, Generation generation, bool rescued);
  void pin();
  void drop_parent();
  void note_heard(const FeedHeader& header);
  // How much longer than usual the parent's newest datagram took.
  void note_lateness(Duration lateness) { lag_.note(around_.now(), lateness); }
  // `held`: for how long this peer has kept the datagram back itself.
  void note_age(const FeedHeader& header, const Contact& parent, Duration held);
  void note_pulse() { pulsed_at_ = around_.now(); }
  void note_bridging() { bridged_at_ = position_.label; }
  // It has done so since the root's last beacon.
  bool has_bridged() const { return !position_.label.better_than(bridged_at_); }
  // Whether a backup that bridges with this label may become the parent.
  bool may_follow_bridge(const Label& label) const;
  // Call abandon_parent() before leaving a silent parent, and afterwards note_alive() with the
  // sender of each message. That detects false alarms.
  void abandon_parent();
  void note_alive(const Contact& sender);
  void review_silence();
  // Updates this peer's position and root from an admitted datagram.
  void follow(const FeedHeader& header, bool hold_label);
  // Returns true if that rival was not known yet.
  bool note_rival(MemberId member, const Epoch& epoch);
  // The rival was alive at that time.
  void confirm_rival(Time alive_at);
  void forget_rival() { rival_.expires = kLongAgo; }
  void note_elder(MemberId member);

  // Only Role may call these. A root may call reign() again with a higher epoch.
  void reign(const Epoch& epoch);
  void end_reign();
  void set_audience(Audience audience) { audience_ = audience; }
  // Brings a root's beacon up to date. Returns false if it may not send media.
  bool beat();
  Time next_beacon_at() const { return beacon_at_ + beacon_interval(); }
  // Keeps the call from being idle, because something other than media is going on that a root's
  // death should not delay either.
  void stir() { stirred_at_ = around_.now(); }

 private:
  struct OtherRoot {
    MemberId member = kNobody;
    Epoch epoch;
    Time known_at = kLongAgo;
    Time expires = kLongAgo;
  };

  // A parent that was left for its silence.
  struct Abandoned {
    MemberId member = kNobody;
    Time heard_at;
    uint16_t missed = 0;  // Contact::missed
  };

  Duration time_to_presume_dead() const { return 3 * kLongestProclaimInterval + silence_limit_; }
  Duration idle_slack() const {
    if (idle()) return kFewestMissed * kIdleInterval;
    return around_.media.is_fed_sparsely() ? kFewestMissed * kSparseInterval : Duration{};
  }
  void set_idle(bool idle);
  Pause pause_until_now(uint32_t lost) const;
  void set_parent(MemberId parent);
  void set_root(MemberId root);

  Surroundings& around_;
  MemberId root_ = kNobody;
  Generation generation_;
  uint64_t last_counter_ = 0;
  uint64_t beacon_ = 0;  // this peer's newest beacon as the root
  Time beacon_at_;
  Time stirred_at_ = kLongAgo;
  Time idle_since_ = kNever;
  Position position_;
  Label bridged_at_;
  OtherRoot rival_;
  OtherRoot elder_;
  Abandoned abandoned_;
  SilenceGauge gauge_;
  Lapses lapses_{around_.transport};
  Duration silence_limit_ = 4 * kHeartbeatInterval;
  Duration brisk_limit_ = silence_limit_;
  Duration steady_limit_ = silence_limit_;
  Duration hiccup_ = kScan + kHeartbeatInterval;
  bool lossy_ = false;
  Rhythm rhythm_;         // the parent's
  uint8_t patience_ = 0;  // the patience that this peer, as the root, asks of its children
  Duration coming_lag_{};
  uint8_t serial_ = 0;
  bool reigns_ = false;
  Audience audience_ = Audience::kCall;
  bool rescued_ = false;
  Time attached_at_ = kLongAgo;
  Time reigned_until_ = kLongAgo;
  Time pinned_until_ = kLongAgo;
  Time pulsed_at_ = kLongAgo;  // when the standby's last pulse came
  Time heard_at_ = kLongAgo;
  flow::Lag lag_;
  Time fed_at_ = kLongAgo;
  Time heard_above_at_ = kLongAgo;
  Duration age_{};
};

}  // namespace lanternhall::tree
