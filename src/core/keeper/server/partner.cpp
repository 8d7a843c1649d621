#include "core/keeper/server/partner.h"

#include <set>

namespace lanternhall::keeper {
namespace {

constexpr Duration kFollowEvery = 500ms;
constexpr Duration kFollowAgainAfter = 150ms;  // while it catches up
// By then the host's own copy has usually arrived, and nothing need be fetched.
constexpr Duration kTellAfter = 50ms;
constexpr Duration kSaveCursorsWithin = 1s;
constexpr size_t kMostNoticesAtOnce = 32;
constexpr RowId kMostRowsAtOnce = 2048;

}  // namespace

Partner::Partner(ServerContext& context, size_t index)
    : context_(context), link_(context, index), taken_(stored().copied) {}

void Partner::on_datagram(const Header& header, ByteView datagram) {
  const ConnectionId before = link_.their_salt();
  const std::optional<PartnerMessage> heard = link_.open(header, datagram);
  if (!heard) return;
  const PartnerMessage& message = *heard;
  if (link_.their_salt() != before) {
    copier_.clear();
    taken_ = stored().copied;
    catch_up_through_.reset();
    told_.reset();
    follow_at_ = kLongAgo;
  }
  if (message.era > context_.era()) {
    context_.journal.commit_meta().era = message.era;
    ++context_.counters.times_forgotten;
  }
  serves_ = message.serves && message.era == context_.era();
  is_restored_ = message.is_restored;
  std::visit([this](const auto& body) { this->on(body); }, message.body);
}

void Partner::on(const Follow& follow) {
  Journal& journal = context_.journal;
  if (!examined_ && !journal.covers(follow.seen) && !context_.config.restore) {
    journal.commit_meta().distrusted = true;
  }
  examined_ = true;
  tell(follow.after);
}

void Partner::tell(const Cursor& asked) {
  Journal& journal = context_.journal;
  const RowId synced = journal.durable_row();
  const RowId after = std::min(journal.common_with(asked), synced);
  const RowId through = std::min(synced, after + kMostRowsAtOnce);
  Notices notices{asked, after, after, synced, journal.meta().last, true};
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
    if (record) notices.records.push_back({id, record->promises().promised, record->own_copy()});
    named.insert(id);
    ++notices.through;
  }
  notices.more_follow = false;
  link_.send(notices);
  told_ = notices.through == synced ? std::optional(synced) : std::nullopt;
  tell_at_ = kNever;
}

void Partner::on(const Notices& notices) {
  const Run run = context_.runs.of[link_.partner()];
  if (!catch_up_through_) catch_up_through_ = notices.last;
  Cursor& seen = stored().seen;
  if (seen.run != run || seen.row < notices.synced) {
    seen = {run, notices.synced};
    save_at_ = std::min(save_at_, context_.now + kSaveCursorsWithin);
  }
  if (notices.asked == taken_ && !copier_.is_busy()) {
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
  // A server that took up every term at once would pass one server's vote on to the others, and so
  // past the host's objection.
  if (notice.promised > std::max(promises.promised, caught_up_ ? promises.heard : Reign{})) {
    promises.heard = std::max(promises.heard, notice.promised);
    if (!caught_up_) promises.raise_to(notice.promised);
    record.set_promises(promises);
  }
  if (!notice.copy.is_removed) copier_.want(notice.record, notice.copy.tip, taken_.row);
}

void Partner::move_cursor() {
  if (!catch_up_through_ || taken_.run != context_.runs.of[link_.partner()]) return;
  const Cursor copied{taken_.run, copier_.first_owed().value_or(taken_.row)};
  stored().copied = copied;
  if (copied.row >= *catch_up_through_) caught_up_ = true;
}

void Partner::poll(Alarm& alarm) {
  const Time now = context_.now;
  Journal& journal = context_.journal;
  copier_.poll(alarm);
  move_cursor();
  if (!journal.meta_is_durable()) return;
  if (follow_at_ <= now && !copier_.is_busy()) {
    asked_ = taken_;
    link_.send(Follow{taken_, stored().seen});
    const bool is_behind = !caught_up_ || taken_.row < stored().seen.row;
    follow_at_ = now + (is_behind ? kFollowAgainAfter : kFollowEvery);
  }
  if (!copier_.is_busy()) alarm.no_later_than(follow_at_);
  if (told_ && *told_ < journal.durable_row()) {
    tell_at_ = std::min(tell_at_, now + kTellAfter);
    if (tell_at_ <= now) tell({journal.run(), *told_});
    alarm.no_later_than(tell_at_);
  }
  if (save_at_ <= now) {
    save_at_ = kNever;
    journal.hurry();
  }
  alarm.no_later_than(save_at_);
}

}  // namespace lanternhall::keeper
