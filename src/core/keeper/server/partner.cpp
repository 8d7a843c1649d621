#include "core/keeper/server/partner.h"

#include <set>
#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr Duration kFollowEvery = 500ms;
constexpr Duration kFollowAgainAfter = 150ms;  // while it catches up or pledges
// A partner is told of a new row only after this long. By then the host's own copy has usually
// reached it, and it need not fetch anything.
constexpr Duration kTellAfter = 50ms;
constexpr Duration kSaveCursorsWithin = 1s;
constexpr Duration kRenewLeaseEvery = 1min;
constexpr size_t kMostNoticesAtOnce = 32;
constexpr RowId kMostRowsAtOnce = 2048;
// Live calls wait while old rows are read from the disk.
constexpr RowId kMostOldRowsAtOnce = 256;
constexpr RowId kMostOldRowsWhileBehind = 32;

}  // namespace

Partner::Partner(ServerContext& context, size_t index, std::deque<Partner>& all)
    : context_(context), all_(all), link_(context, index), taken_(stored().copied) {}

bool Partner::refuses_this_disk() const {
  return run() != 0 && context_.journal.meta().began_alone && !posture().is_distrusted &&
         era_ < context_.era();
}

void Partner::set_own_posture(const Posture& posture) {
  if (std::exchange(link_.posture, posture) != posture) hurry();
  if (std::exchange(told_pledge_, pledge().number()) != pledge().number()) hurry();
}

void Partner::release() {
  pledged_through_.reset();
  if (!holds_pledge()) return;
  context_.journal.commit_meta().pledges[index()] = false;
  hurry();
}

void Partner::renew_lease(Time pledged_at) {
  if (pledged_at + Pledge::kLease < std::max(lease_end() + kRenewLeaseEvery, context_.now)) return;
  context_.journal.edit_meta().leases.until[index()] =
      pledged_at.time_since_epoch() + Pledge::kLease;
  context_.journal.save_soon();
}

void Partner::ask_on_behalf_of(Run third) {
  if (std::exchange(third_, third) == third) return;
  third_through_.reset();
  hurry();
}

void Partner::note_custody(uint64_t custody) {
  if (context_.journal.meta().custodies.of[index()] != custody)
    context_.journal.commit_meta().custodies.of[index()] = custody;
}

void Partner::end_runs_other_than(Run present) {
  release();
  if (run() == present) return;
  link_.close();
  note_custody(0);
}

bool Partner::has_copied(const std::optional<RowId>& through) const {
  const Cursor& copied = context_.journal.meta().partners[index()].copied;
  return through && copied.run == run() && copied.row >= *through;
}

// If the partner has moved, this server catches up with it again, since its former machine may not
// have told all that the new one has confirmed.
void Partner::follow_move() {
  const Meta& meta = context_.journal.meta();
  if (std::exchange(placement_, meta.placements.of[index()]) == meta.placements.of[index()]) return;
  if (link_.has_moved()) link_.close();
  if (!context_.is_trusted || meta.distrusted) caught_up_ = copied_sound_disk_ = false;
}

void Partner::on_datagram(const Address& from, const Header& header, ByteView datagram) {
  const ConnectionId before = link_.their_salt();
  const Pledge::Number pledged = link_.their_pledge();
  const std::optional<PartnerMessage> heard = link_.open(from, header, datagram);
  for (Partner& partner : all_) partner.follow_move();
  if (!heard) return;
  const PartnerMessage& message = *heard;
  if (link_.their_salt() != before) {
    copier_.clear();
    taken_ = stored().copied;
    catch_up_through_ = sound_through_ = attested_through_ = pledged_through_ = third_through_ =
        told_ = std::nullopt;
    unanswered_.reset();
    releases_.reset();
    attests_ = false;
    known_at_ = kLongAgo;
    era_ = end_ = 0;
    hurry();
  }
  if (link_.their_pledge() != pledged) {
    pledged_through_.reset();
    hurry();
  }
  if (Pledge::withdraws(link_.their_pledge())) release();
  if (Pledge::gives(message.pledge)) renew_lease(link_.written_after(message));
  if (message.your_run == context_.journal.run())
    pledge().on_answer(message.your_pledge, message.holds_your_pledge);
  is_relayed_ = message.is_relayed;
  era_ = std::max(era_, message.era);
  // A copy may come from an earlier group with this key, so its era is not taken over.
  if (message.era > context_.era() && !message.posture.is_copy) {
    if (message.posture.began_alone && !context_.journal.meta().distrusted) return;
    // What this disk held in its own era says nothing of a later one.
    if (context_.journal.meta().holds_all()) context_.distrust_disk();
    context_.take_era(message.era);
  }
  if (const auto* follow = std::get_if<Follow>(&message.body))
    compare_clocks(follow->uptime, link_.written_after(message));
  const auto* notices = std::get_if<Notices>(&message.body);
  if (notices && !pledged_through_ && Pledge::gives(message.pledge) &&
      message.pledge == link_.their_pledge())
    pledged_through_ = notices->synced;
  if (std::exchange(sound_in_era_, context_.era()) != context_.era()) {
    sound_through_.reset();
    copied_sound_disk_ = false;
  }
  // A server that has just started may yet learn from the third that its disk is old.
  if (notices && !sound_through_ && message.posture.is_sound() && message.era == context_.era() &&
      (message.posture.serves || message.posture.misses_third))
    sound_through_ = notices->synced;
  std::visit([this](const auto& body) { this->on(body); }, message.body);
  if (notices && taken_.run == run() && taken_.row >= notices->synced && message.posture.serves)
    known_at_ = std::max(known_at_, link_.written_after(message));
}

// Lost rows never return under their old numbers, and a partner on an old disk may name them long
// after this server has caught up. So each loss counts only once.
void Partner::examine_disk(const Cursor& seen) {
  Journal& journal = context_.journal;
  if (seen.run <= journal.meta().lost_through || journal.covers(seen)) return;
  Meta& meta = journal.commit_meta();
  meta.lost_through = seen.run;
  if (!context_.config.restore && !meta.is_restored && !meta.distrusted) context_.distrust_disk();
}

void Partner::on(const Follow& follow) {
  Journal& journal = context_.journal;
  if (!std::exchange(examined_, true)) examine_disk(follow.seen);
  releases_ = {follow.release, follow.finalised};
  known_custody_ = follow.your_custody;
  if (!follow.is_resuming) note_custody(follow.custody);
  if (follow.third != 0) third().end_runs_other_than(follow.third);
  unanswered_ = journal.meta_is_durable() ? std::nullopt : std::optional(follow);
  if (!unanswered_) answer(follow);
}

void Partner::compare_clocks(Duration uptime, Time written_after) {
  if (uptime == Duration{}) return;  // release 0.6.0 does not tell it
  const std::optional<Duration> delay =
      written_after == kLongAgo ? std::nullopt : std::optional(context_.now - written_after);
  if (!context_.journal.edit_meta().calendar.hear_partner(index(), run(), uptime, delay)) return;
  context_.journal.hurry();
  context_.records.hurry_expiry();
}

void Partner::answer(const Follow& follow) { tell(follow.after, follow.third); }

void Partner::tell(const Cursor& asked, Run third) {
  Journal& journal = context_.journal;
  const RowId synced = journal.durable_row();
  const RowId after = std::min(journal.common_with(asked), synced);
  const RowId most_old = context_.is_behind ? kMostOldRowsWhileBehind : kMostOldRowsAtOnce;
  const RowId through =
      std::min(synced, after + (journal.record_of(after + 1) ? kMostRowsAtOnce : most_old));
  // If each holds the other's pledge, then one of the two disks is right.
  const bool is_sound = context_.is_trusted || pledge().is_held();
  const bool attests = attests_ || (holds_pledge() && is_sound && context_.now < lease_end());
  Notices notices{asked, after, after, synced, journal.meta().last, true, attests, third};
  std::set<RecordId> named;
  for (size_t sent = 1; notices.through < through;) {
    const std::optional<RecordId> known = journal.record_of(notices.through + 1);
    const RecordId id = known ? *known : journal.row<Row>(notices.through + 1).record;
    const Record* record = named.contains(id) ? nullptr : context_.records.find(id, context_.now);
    if (record && notices.records.size() == Notices::kMost) {
      if (sent++ == kMostNoticesAtOnce) break;
      link_.send(notices);
      notices.asked = {journal.run(), notices.through};
      notices.after = notices.through;
      notices.records.clear();
    }
    if (record) {
      const Promises& promises = record->promises();
      notices.records.push_back(
          {id, std::max(promises.promised, promises.heard), record->own_copy()});
    }
    named.insert(id);
    ++notices.through;
  }
  notices.more_follow = false;
  link_.send(notices);
  told_ = notices.through == synced ? std::optional(synced) : std::nullopt;
  tell_at_ = kNever;
}

// A disk that is still being refilled has confirmed nothing, so its rows must not count against the
// server's own disk if that turns up again.
void Partner::note_end(RowId synced) {
  end_ = std::max(end_, synced);
  Cursor& seen = stored().seen;
  const bool counts = posture().is_sound();
  if (counts ? seen.run == run() && seen.row >= synced : seen.run != 0) return;
  seen = {run(), counts ? synced : 0};
  save_at_ = std::min(save_at_, context_.now + kSaveCursorsWithin);
}

void Partner::on(const Notices& notices) {
  const Run run = this->run();
  // Later rows will never be confirmed in the name of an earlier run. See Connections::poll().
  if (!catch_up_through_) catch_up_through_ = notices.synced;
  if (!third_through_ && third_ != 0 && notices.third == third_) third_through_ = notices.synced;
  if (!attested_through_ && notices.attests) attested_through_ = notices.last;
  note_end(notices.synced);
  if (notices.asked == taken_ && !copier_.is_full()) {
    taken_ = {run, notices.after};
    for (const Notices::Notice& notice : notices.records) take(notice);
    taken_.row = notices.through;
  }
  if (notices.more_follow || taken_.row >= notices.synced) return;
  follow_at_ = std::min(follow_at_, taken_ != asked_ ? kLongAgo : context_.now + kFollowAgainAfter);
}

void Partner::take(const Notices::Notice& notice) {
  Record& record = context_.records.find_or_make(notice.record, context_.now);
  record.hear(link_.partner(), notice.copy);
  Promises promises = record.promises();
  // A working server does not promise a term just because a partner has. That would pass one
  // server's vote on to the others, and so bypass the host's objection.
  const bool answers = caught_up_ && context_.is_trusted;
  if (notice.promised > std::max(promises.promised, answers ? promises.heard : Reign{})) {
    promises.heard = std::max(promises.heard, notice.promised);
    if (!answers) promises.raise_to(notice.promised);
    record.set_promises(promises);
  }
  if (!notice.copy.is_removed) copier_.want(notice.record, notice.copy.tip, taken_.row);
}

void Partner::move_cursor() {
  if (!catch_up_through_ || taken_.run != run()) return;
  const Cursor copied{taken_.run, copier_.first_owed().value_or(taken_.row)};
  stored().copied = copied;
  if (copied.row >= *catch_up_through_) caught_up_ = true;
  if (has_copied(sound_through_)) copied_sound_disk_ = true;
  if (holds_pledge() || third().pledge().binds() || !has_copied(pledged_through_)) return;
  context_.journal.commit_meta().pledges[index()] = true;
  hurry();
}

void Partner::follow(Alarm& alarm) {
  if (!context_.journal.meta_is_durable() || copier_.is_busy()) return;
  if (follow_at_ <= context_.now) {
    asked_ = taken_;
    const Meta& meta = context_.journal.meta();
    link_.send(Follow{taken_, stored().seen, third_, context_.config.custody,
                      meta.custodies.of[index()], context_.is_resuming, this_release(),
                      context_.commons->finalised, context_.now - context_.started});
    const bool is_behind = !caught_up_ || taken_.row < end_;
    const bool is_pledging = is_heard() && pledge().binds() &&
                             !(pledge().is_given() && pledge().is_held() && third().is_silent());
    follow_at_ = context_.now + (is_behind || is_pledging ? kFollowAgainAfter : kFollowEvery);
    // The two partners are asked in turn, so that there is always a fresh answer from one. See
    // Progress::seconded.
    Partner& next = third().is_heard() ? third() : *this;
    if (is_heard()) next.follow_at_ = std::min(next.follow_at_, context_.now + kFollowEvery / 2);
    alarm.no_later_than(next.follow_at_);
  }
  alarm.no_later_than(follow_at_);
}

void Partner::poll(Alarm& alarm) {
  const Time now = context_.now;
  Journal& journal = context_.journal;
  copier_.poll(alarm);
  move_cursor();
  if (!journal.meta_is_durable()) return;
  if (const auto follow = std::exchange(unanswered_, {})) answer(*follow);
  if (told_ && *told_ < journal.durable_row()) {
    tell_at_ = std::min(tell_at_, now + kTellAfter);
    if (tell_at_ <= now) tell({journal.run(), *told_});
    alarm.no_later_than(tell_at_);
  }
  if (save_at_ <= now) {
    save_at_ = kNever;
    journal.save_soon();
  }
  alarm.no_later_than(save_at_);
}

}  // namespace lanternhall::keeper
