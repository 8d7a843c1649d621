#include "core/keeper/server/access_policy.h"

namespace lanternhall::keeper {
namespace {

// A client's date is in whole seconds, and has been on its way for a while.
constexpr Duration kSameDateWithin = 1500ms;

// Most clocks are right, or wrong by whole hours, and their reports need not carry the exact date.
void tell_date(Report& report, Duration own, Duration clients) {
  report.minutes_behind = static_cast<uint32_t>(std::max(own - clients, {}) / 1min);
  report.minutes_ahead = static_cast<uint32_t>(std::max(clients - own, {}) / 1min);
  const Duration rest = (own - clients) % 1min;
  if (rest < Duration{} || rest >= kSameDateWithin) report.date_ms = own / 1ms;
}

}  // namespace

bool moderates(const Visitor& visitor, const Record* record) {
  const std::optional<Receipt>& receipt = visitor.shown.receipt;
  if (receipt && receipt->moderator && (!record || receipt->tip > record->tip())) return true;
  return record && record->access().role_of(visitor.holder.member) == Role::kModerator;
}

void AccessPolicy::examine_receipt(const Visitor& visitor) {
  const std::optional<Receipt>& receipt = visitor.shown.receipt;
  Journal& journal = context_.journal;
  if (!context_.is_lone() || !receipt || journal.covers({receipt->run, receipt->row})) return;
  // If the receipt shows a loss from before the present era, the calls were suspended for it then.
  const Run outlived = std::max(journal.meta().outlived, context_.era());
  if (context_.era() >= journal.run()) {
    if (receipt->era > outlived) journal.commit_meta().outlived = receipt->era;
    return;
  }
  if (receipt->era != context_.era() && receipt->era <= outlived) return;
  journal.commit_meta().era =
      std::max(journal.run(), std::max(receipt->run, receipt->era) + 1 + context_.config.run_step);
  ++context_.counters.times_forgotten;
}

bool AccessPolicy::may_take_back(const Visitor& visitor, const Record& record) const {
  if (has_receipt_for_kick(visitor, record)) return true;
  const Founding& founding = record.log().summary.founding;
  const AccessList& access = record.access();
  const MemberId member = visitor.holder.member;
  if (!visitor.title || !founding.title || !visitor.kicked->contains(founding.by) ||
      access.role_of(founding.by) == Role::kBanned)
    return false;
  if (access.role_of(member) == Role::kModerator) return true;
  // Two moderators have kicked each other. If no receipt or backup shows which came first, the one
  // who was appointed earlier wins.
  return access.kicker_of(member) == founding.by && !founding.proof &&
         visitor.title->seniority < founding.title->seniority;
}

bool AccessPolicy::has_receipt_for_kick(const Visitor& visitor, const Record& record) const {
  const std::optional<Receipt>& receipt = visitor.shown.receipt;
  if (!receipt || !receipt->moderator) return false;
  const Founding& founding = record.log().summary.founding;
  const AccessList& access = record.access();
  const MemberId member = visitor.holder.member;
  const bool was_reopened = receipt->era != founding.era;
  if (was_reopened ? founding.by == member : access.role_of(member) != Role::kBanned) return false;
  if (context_.is_lone() && context_.journal.covers({receipt->run, receipt->row})) return false;
  // After a rollback, the log may have grown without the receipt's entry. It is then a fork, and
  // does not outrank the receipt however long it is.
  const auto has_bypassed = [&](const Tip& tip) {
    return context_.is_lone() && tip.reign.history == receipt->tip.reign.history &&
           record.holds(tip.link) && !record.holds(receipt->tip.link);
  };
  if (!was_reopened) return access.has_moderator_in(receipt->bans) && has_bypassed(record.tip());
  // If the reopener showed neither a title nor a receipt, it may have been anyone with the link.
  if (!founding.title && !founding.proof && !access.reads_after(member)) return true;
  return receipt->bans.may_hold(founding.by) &&
         (receipt->tip > founding.proof || has_bypassed(founding.proof.value_or(Tip{})));
}

bool AccessPolicy::has_true_passes(Visitor& visitor) const {
  if (!visitor.has_true_passes) {
    const Credentials& shown = visitor.shown;
    const Bytes text = passed_part(shown.record, shown.identity);
    const auto is_true = [&](const Pass& pass) {
      return context_.suite.verify(pass.key, text, pass.signature);
    };
    visitor.has_true_passes = is_true(shown.secret) && (!shown.code || is_true(*shown.code));
  }
  return *visitor.has_true_passes;
}

AccessStatus AccessPolicy::status_by_list(Visitor& visitor, const AccessList& access) const {
  const Credentials& shown = visitor.shown;
  const Role role = access.role_of(visitor.holder.member);
  if (role == Role::kBanned) return AccessStatus::kBanned;
  if (!access.key_for(shown)) return AccessStatus::kShutOut;
  if (role != Role::kStranger) return AccessStatus::kAdmitted;
  const auto code = shown.code ? std::optional(shown.code->key) : std::nullopt;
  const AccessStatus at_door = access.status_at_door(shown.secret.key, code);
  if (at_door == AccessStatus::kShutOut || !has_true_passes(visitor)) return AccessStatus::kShutOut;
  // A former guest who has the present secret passes any door, as it does at a host.
  return access.reads_after(visitor.holder.member) ? AccessStatus::kAdmitted : at_door;
}

AccessStatus AccessPolicy::status_of(Visitor& visitor, const Record* record) const {
  if (record && record->is_removed()) return AccessStatus::kRemoved;
  if (record && record->is_suspended()) return AccessStatus::kSuspended;
  if (!record || !record->has_log()) return AccessStatus::kNoRecord;
  const bool forgot = record->log().summary.founding.era != context_.era();
  const AccessStatus listed = status_by_list(visitor, record->access());
  if (listed == AccessStatus::kAdmitted) {
    // A vote to reopen has ended the old history, even if nothing came of it.
    const bool has_seat =
        !forgot && record->promises().promised.history == record->tip().reign.history;
    return has_seat ? AccessStatus::kAdmitted : AccessStatus::kForgotten;
  }
  if (may_take_back(visitor, *record)) return AccessStatus::kForgotten;
  if (!forgot) return listed;
  const Credentials& shown = visitor.shown;
  const bool was_admitted_since =
      record->access().key_for(shown) && shown.receipt && shown.receipt->tip > record->tip();
  return was_admitted_since ? AccessStatus::kForgotten : AccessStatus::kInDoubt;
}

Receipt AccessPolicy::receipt_for(const Visitor& visitor, const Record& record) const {
  const MemberId member = visitor.holder.member;
  const Promises::Host& host = record.promises().host;
  Receipt receipt{.run = context_.journal.run(),
                  .row = record.head().through,
                  .era = record.log().summary.founding.era,
                  .tip = record.tip(),
                  .moderator = record.access().role_of(member) == Role::kModerator,
                  .host = host.holder.member == member && host.reign == record.certified(),
                  .bans = record.access().bans()};
  receipt.tag = context_.notary.tag_of(receipt, record.id(), member);
  return receipt;
}

void AccessPolicy::report(Visitor& visitor, const Record* record, uint64_t serial,
                          Report::Answer answer) {
  Report report{serial, context_.runs, status_of(visitor, record)};
  report.answer = answer;
  report.finalised = context_.commons->finalised;
  report.is_behind = context_.is_behind || context_.losses.is_link_full(context_.now);
  report.link_was_replaced = record && report.status == AccessStatus::kShutOut &&
                             record->access().key_for(visitor.shown).has_value();
  report.demands_grants =
      report.status == AccessStatus::kMustWait && record->access().demands_grants;
  report.uptime = context_.now - context_.started;
  if (report.status == AccessStatus::kNoRecord || report.status == AccessStatus::kForgotten)
    report.last_host = context_.host_watch.last_host(visitor.shown.record, context_.now);
  const bool admitted = report.status >= AccessStatus::kForgotten;
  const bool hosts = record && record->promises().host.holder == visitor.holder &&
                     record->promises().host.reign == record->certified();
  connections_.set_admitted(visitor, admitted || hosts);
  if (record && (admitted || hosts || report.status == AccessStatus::kNoRecord)) {
    report.promised = record->promises().promised;
    report.certified = record->certified();
    if (record->promises().host.reign == report.certified) {
      report.host = record->promises().host.holder;
    }
    report.founder = record->log().summary.founding.by;
    report.host_silence = record->host_silence();
    if (report.status != AccessStatus::kBanned)
      report.unattended_s =
          static_cast<uint32_t>((record->meeting_silence() - report.host_silence) / 1s);
    report.is_dormant = record->is_dormant(report.uptime);
    report.is_long_vacant = record->is_long_vacant(report.uptime);
    report.tip = record->tip();
    report.end = record->log().node.end;
    report.full = !quotas_.has_room_for_chat(*record);
    report.chat_days = context_.config.limits.chat_days;
    tell_date(report, context_.journal.meta().calendar.date(), visitor.date);
    report.withheld = {record->access().deleted_through(),
                       record->withheld_from(visitor.holder.member)};
    report.wants_recalls = record->access().wants_recalls_from(visitor.holder.member);
    report.may_take_back = record->has_log() && may_take_back(visitor, *record);
  } else if (record) {
    ++context_.counters.denied;
  }
  // A banned visitor is told who banned it, since its log may show that person was kicked first.
  if (record && report.status == AccessStatus::kBanned)
    report.kicker = record->access().kicker_of(visitor.holder.member);
  // Voters may have lifted the ban since the last host, or in entries that a new one has yet to
  // send. So a host counts as heard only once an entry of its own term is here.
  if (record && report.status == AccessStatus::kBanned) {
    const bool is_behind = record->log().node.end.term < record->certified().term;
    report.host_silence =
        is_behind ? kMeetingEndsAfter : std::min(record->host_silence(), kMeetingEndsAfter);
  }
  if (record && (admitted || report.status == AccessStatus::kBanned))
    report.is_closed = record->access().additions.is_closed;
  if (record && admitted) report.key = record->access().key_for(visitor.shown);
  if (record && report.status == AccessStatus::kAdmitted) {
    report.receipt = receipt_for(visitor, *record);
  }
  connections_.send_after(record ? record->batch() : 0, visitor.id, report);
}

void AccessPolicy::answer_read(Visitor& visitor, const Record* record, uint64_t serial,
                               const Read& read) {
  if (!record || status_of(visitor, record) < AccessStatus::kForgotten) {
    return report(visitor, record, serial, ReadEnd{read.attempt, true});
  }
  const Chain chain = record->chain();
  const Node last =
      read.through ? chain.ancestor(record->log().node, read.through->index) : record->log().node;
  if ((read.through && last.tip.link != *read.through) ||
      (read.from && !chain.holds(last, *read.from))) {
    return report(visitor, record, serial, ReadEnd{read.attempt, true});
  }
  Page page{read.attempt};
  if (read.from) {
    page.start = *read.from;
  } else {
    const Summary summary = chain.branch_at(last, record->log()).summary;
    const Summary::Snapshot& snapshot = summary.snapshot;
    if ((read.after == 0 && !read.whole) || read.after < summary.start)
      page.snapshot_at = snapshot.index;
    Node start = chain.last_within(last, page.snapshot_at ? snapshot.covers.position : read.after);
    if (page.snapshot_at != 0) start = chain.ancestor(start, snapshot.index - 1);
    page.start = start.tip.link;
  }
  page.previous = page.start;
  const Position withheld = record->withheld_from(visitor.holder.member);
  for (std::vector<Stamped>& items : chain.pages(last, page.start.index, read.pages, withheld)) {
    page.items = std::move(items);
    connections_.send_after(record->batch(), visitor.id, page);
    ++context_.counters.pages_read;
    for (const Stamped& item : page.items) {
      page.previous = next_link(context_.suite, page.previous, item);
    }
  }
  report(visitor, record, serial, ReadEnd{read.attempt});
}

}  // namespace lanternhall::keeper
