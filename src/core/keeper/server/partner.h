#pragma once

#include <deque>

#include "core/keeper/server/copier.h"
#include "core/keeper/server/usage_check.h"

namespace lanternhall::keeper {

inline constexpr Duration kHostsReturnWithin = 7s;  // of a server's start

// This server's view of one of its two partners.
//
// Each server follows its partners' journals, from a cursor that it keeps on its own disk, and
// copies what it lacks. The cursor passes a row only once this server has everything that the row's
// record held at that time. So an old disk has an old cursor, and the server reads again whatever
// it may have lost.
class Partner {
 public:
  // `all` will hold the third server too.
  Partner(ServerContext& context, size_t index, std::deque<Partner>& all);

  size_t index() const { return link_.partner(); }
  Run run() const { return link_.their_run(); }
  Partner& third() const { return all_[this == &all_[0] ? 1 : 0]; }
  ConnectionId own_salt() const { return link_.salt(); }
  Copier& copier() { return copier_; }
  UsageCheck& usage_check() { return usage_check_; }

  Time heard_at() const { return link_.heard_at(); }
  Time silent_at() const { return link_.silent_at(); }
  // Just after this server has started, the partner is neither silent nor heard.
  bool is_silent() const { return context_.now >= silent_at(); }
  bool is_heard() const { return run() != 0 && !is_silent(); }
  const Posture& posture() const { return link_.their_posture(); }
  bool serves() const { return posture().serves && era_ == context_.era(); }
  // See Posture. Neither counts in an earlier era than this server's.
  bool is_sound() const { return posture().is_sound() && era_ >= context_.era(); }
  bool holds_all() const { return posture().holds_all() && era_ >= context_.era(); }
  bool runs_first_release() const { return releases_ && releases_->running == Release{}; }
  // Empty until the partner's present run has stated them.
  const std::optional<Releases>& releases() const { return releases_; }
  // The partner has calls of its own, which would all have to be reopened under this server's era.
  bool refuses_this_disk() const;
  void set_own_posture(const Posture& posture);
  void hurry() { follow_at_ = kLongAgo; }
  // Must be called after anything that may have called hurry().
  void follow(Alarm& alarm);

  // This run has all that the partner had confirmed when it first heard of this run.
  bool is_caught_up() const { return caught_up_; }
  // It has that from a disk that was sound at the time, and in this server's era.
  bool has_copied_sound_disk() const {
    return copied_sound_disk_ && sound_in_era_ == context_.era();
  }
  // It has that from the partner's present run, which holds all.
  bool has_copied_all() const {
    return holds_all() && has_copied_sound_disk() && has_copied(sound_through_);
  }
  // The partner has attested that it holds all that this server confirmed with the third, and this
  // run has copied that.
  bool has_attested() const { return examined_ && has_copied(attested_through_); }
  // This server's records show every vote that the partner had given by then.
  Time known_at() const { return known_at_; }
  // The partner has met no run of this server on another machine, or since a reboot.
  bool knows_custody() const { return examined_ && known_custody_ == context_.config.custody; }
  void note_custody(uint64_t custody);
  // Attests for the partner's present run. See Trust.
  void attest() { attests_ = true; }

  // This server's pledge to the partner.
  Pledge& pledge() { return link_.pledge; }
  const Pledge& pledge() const { return link_.pledge; }
  // Frees the partner of its pledge to this server.
  void release();

  bool knows_our_placement() const { return link_.knows_our_placement(); }

  // See Follow::third.
  void ask_on_behalf_of(Run third);
  bool has_answered_for_third() const { return has_copied(third_through_); }

  void on_datagram(const Address& from, const Header& header, ByteView datagram);
  void poll(Alarm& alarm);

 private:
  Meta::Partner& stored() { return context_.journal.edit_meta().partners[link_.partner()]; }
  void on(const Greeting& /*greeting*/) {}
  void on(const Follow& follow);
  void on(const Notices& notices);
  void on(const Fetch& fetch) { copier_.on(fetch, is_relayed_); }
  void on(const AskUsage& question) { usage_check_.on(question); }
  void on(const Usage& usage) { usage_check_.on(usage); }
  void on(const auto& message) { copier_.on(message); }
  void examine_disk(const Cursor& seen);
  void compare_clocks(Duration uptime, Time written_after);
  void note_end(RowId synced);
  void take(const Notices::Notice& notice);
  void answer(const Follow& follow);
  void tell(const Cursor& asked, Run third = 0);
  void end_runs_other_than(Run present);
  void follow_move();
  bool holds_pledge() const { return context_.journal.meta().pledges[index()]; }
  Time lease_end() const { return Time{context_.journal.meta().leases.until[index()]}; }
  void renew_lease(Time pledged_at);
  bool has_copied(const std::optional<RowId>& through) const;
  void move_cursor();

  ServerContext& context_;
  std::deque<Partner>& all_;
  PartnerLink link_;
  Copier copier_{context_, link_};
  UsageCheck usage_check_{context_, link_};
  Run era_ = 0;
  uint64_t placement_ = context_.journal.meta().placements.of[link_.partner()];
  std::optional<Releases> releases_;
  uint64_t known_custody_ = 0;
  bool is_relayed_ = false;  // the last message came through a call's host
  Pledge::Number told_pledge_ = 0;

  // These describe the partner's journal.
  Cursor taken_;  // its notices up to here have been, or are being, acted on
  Cursor asked_;
  RowId end_ = 0;
  std::optional<RowId> catch_up_through_;
  std::optional<RowId> sound_through_;  // the same, from when its disk was known to be sound
  // How far the partner's journal must be copied to have, in turn, what it attested with, what it
  // had confirmed when it gave its pledge, and what it had confirmed when it heard of `third_`.
  std::optional<RowId> attested_through_;
  std::optional<RowId> pledged_through_;
  std::optional<RowId> third_through_;
  Run third_ = 0;
  bool caught_up_ = false;
  bool copied_sound_disk_ = false;
  Run sound_in_era_ = 0;
  Time known_at_ = kLongAgo;
  Time follow_at_ = kLongAgo;
  Time save_at_ = kNever;

  // These describe this server's journal.
  bool examined_ = false;  // the partner has said how far it has ever seen this journal go
  bool attests_ = false;
  std::optional<Follow> unanswered_;  // held while nothing may be sent
  // Set while the partner is up to date, and is told of new rows unasked.
  std::optional<RowId> told_;
  Time tell_at_ = kNever;
};

}  // namespace lanternhall::keeper
