#include "core/log/reporter.h"

namespace lanternhall::control {

HistoryId Reporter::history_of_next_event() const {
  const LogStore& store = replica_.store;
  const Ledger& ledger = replica_.ledger();
  const Seating seating = ledger.applied() > 0 ? ledger.seating() : store.seating_at(1);
  // The entries of earlier releases name none.
  if (seating.is_imported()) return store.history();
  return std::max(seating.history, store.history_claiming(ledger.applied() + 1, replica_.commit()));
}

void Reporter::report_history() {
  const HistoryId id = history_of_next_event();
  if (std::exchange(reported_history_, id) != id) replica_.context.driver.notify(HistoryBegan{id});
}

void Reporter::report_invite() {
  const Ledger& ledger = replica_.ledger();
  PeerConfig& config = replica_.context.config;
  const Secret secret = ledger.secret().value_or(config.call_secret);
  const std::optional<Secret>& code =
      ledger.invite_code() == kDoorShut ? config.invite_code : ledger.invite_code();
  replica_.context.driver.confirm_entry();
  config.folders_code = code;
  if (secret == config.call_secret && code == config.invite_code) return;
  if (secret != config.call_secret) replica_.transport.replace_secret(secret);
  config.call_secret = secret;
  config.invite_code = code;
  replica_.context.driver.notify(InviteReplaced{secret, code});
}

void Reporter::report_moderators() {
  std::vector<std::string> names;
  for (const Member& member : replica_.ledger().roster().members()) {
    if (member.moderator) names.push_back(member.name);
  }
  const auto appointed =
      std::ranges::count_if(replica_.ledger().roster().members(), &Member::appointed);
  const bool same_rights = std::exchange(appointed_, appointed) == appointed;
  if (std::exchange(moderators_, names) == names && same_rights) return;
  replica_.context.driver.notify(ModeratorsChanged{std::move(names)});
}

void Reporter::report_meeting() {
  MeetingState meeting = replica_.ledger().meeting();
  if (meeting == meeting_) return;
  meeting_ = std::move(meeting);
  replica_.context.driver.notify(meeting_);
}

// A ledger that is catching up may have a member under a former name. A run has only one.
bool Reporter::knows_name_of_host() const {
  const Succession run = replica_.ledger().succession_of(replica_.host.id(), replica_.host.run());
  return run == Succession::kPresent ? replica_.attendance.has_joined()
                                     : run == Succession::kReplaced && replica_.caught_up();
}

void Reporter::report_host(MemberId member, Term term) {
  if (const Member* host = replica_.ledger().roster().find(member)) {
    reported_term_ = term;
    replica_.context.driver.notify(HostChanged{host->name, term});
  }
}

// A successor that died before it told anyone is known only from its entries, and is reported
// before the present host.
bool Reporter::awaits_earlier_host() const {
  for (Position at = replica_.commit(); at > replica_.ledger().applied(); --at) {
    const Term term = replica_.store.term_at(at);
    if (term < replica_.host.term()) return reported_term_ != 0 && term > reported_term_;
  }
  return false;
}

void Reporter::on_transfer_applied(const Entry& record) {
  const Term term = replica_.store.term_at(replica_.ledger().applied());
  if (record.targets.empty() || reported_term_ == 0 || term <= reported_term_) return;
  if (const Device* host = replica_.ledger().device(record.targets[0]))
    replica_.host.on_begun({host->member.id, host->boot}, term);
  report_host(record.targets[0], term);
}

void Reporter::report_changes(bool shows_roster) {
  if (!may_vote_ && replica_.caught_up()) {
    const RunId* seat = seat_of(replica_.ledger().council(), replica_.id());
    may_vote_ = !seat || *seat == replica_.run();
    if (may_vote_) replica_.context.driver.trace({.kind = TraceKind::kMayVote});
  }
  if (reported_term_ != replica_.host.term() && knows_name_of_host() && !awaits_earlier_host())
    report_host(replica_.host.id(), replica_.host.term());
  const uint64_t revision = replica_.revision.number();
  if (!shows_roster || std::exchange(reported_revision_, revision) == revision) return;
  if (replica_.caught_up()) {
    report_invite();
    report_moderators();
  }
  report_meeting();
}

}  // namespace lanternhall::control
