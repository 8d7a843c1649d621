#include "core/log/recovery/reopening.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kBetweenCanvasses = 1s;
constexpr std::string_view kUnknownHost = "an unknown guest";

}  // namespace

void Reopening::ask(bool takes_back) {
  end();
  is_asked_ = true;
  takes_back_ = takes_back;
  other_branch_ = catch_up_.other_branch().members;
  replica_.keeper.close();  // its view may be from before the loss
  replica_.keeper.open().stay_connected(true);
  check_ = Check{replica_.now()};
}

// Whether this meeting had a working host until shortly before the keeper restarted. Someone else
// may have hosted during that silence, so the keeper must be able to name the last host, whose log
// has everything that was acknowledged.
bool Reopening::heard_keeper_until_it_failed() const {
  const KeeperLink& link = replica_.keeper;
  return replica_.host.able_at() >=
         std::max(link.started_at() - keeper::kMeetingEndsAfter, link.watched_since());
}

// Only one moderator tries to reopen the call: the last host if it is one, and otherwise the first
// on the roster.
bool Reopening::is_first_moderator() const {
  const Ledger& ledger = replica_.ledger();
  if (moderates(replica_.host.id(), ledger)) return replica_.host.id() == replica_.id();
  const auto& members = ledger.roster().members();
  const auto first = std::ranges::find_if(members, &Member::appointed);
  // Members give the events of earlier meetings only to the last host, until they have not heard
  // from it for a while.
  return first != members.end() && first->id == replica_.id() &&
         replica_.host.age() > kIdlePatience + kPatience;
}

bool Reopening::begins_unasked(Alarm& alarm) {
  const keeper::Client* client = replica_.keeper.client();
  if (!client || !may_be_reopened(client->view()) || client->view().may_take_back ||
      !replica_.store.is_kept() || !heard_keeper_until_it_failed())
    return false;
  const bool is_due = replica_.now() >= next_canvass_;
  if (is_due) next_canvass_ = replica_.now() + kBetweenCanvasses;
  alarm.no_later_than(next_canvass_);
  if (!is_due || !is_first_moderator()) return false;
  begin_gathering();
  return true;
}

Reopening::Step Reopening::poll(Alarm& alarm) {
  if (check_) return check_keeper(*check_, alarm);
  if (keeper_has_everything()) return give_up("the rendezvous has lost none of its events");
  if (replica_.leader.is_heard() && replica_.host.age() < kPatience)
    return give_up("another member hosts it");
  if (gathering_) return gather(*gathering_, alarm);
  if (replica_.now() >= next_canvass_ || is_forced_) begin_gathering();
  alarm.no_later_than(gathering_ ? replica_.now() : next_canvass_);
  return Step::kWait;
}

bool Reopening::keeper_has_everything() const {
  const keeper::View& view = replica_.keeper.open().view();
  return view.status == keeper::AccessStatus::kAdmitted && !replica_.store.seats_members() &&
         !takes_back_ &&
         std::pair(view.history, view.end.position) >=
             std::pair(replica_.store.seating().history, replica_.settled());
}

Reopening::Step Reopening::check_keeper(Check& check, Alarm& alarm) {
  const Time now = replica_.now();
  const LogStore& store = replica_.store;
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const Time ends = check.began + (hears_only_others(view) ? kOwnKeeperWithin : kReopenWithin);
  if (view.status == keeper::AccessStatus::kUnknown || client.is_reading()) {
    if (now < ends || (client.is_reading() && client.in_touch())) {
      alarm.no_later_than(now + kPatience);
      return Step::kWait;
    }
    if (!hears_only_others(view)) return give_up("the rendezvous does not answer");
  }
  // The call may be going on at its own servers, which this peer has never asked.
  const bool is_unknown_here =
      store.seating().keeper == kAnyKeeper && view.status == keeper::AccessStatus::kNoRecord;
  if (replica_.context.config.guesses_servers && (hears_only_others(view) || is_unknown_here))
    return give_up("its link names other servers, where it may be going on");
  if (hears_only_others(view) && !std::exchange(is_at_other_keeper_, true)) {
    replica_.keeper.accept_any_keeper();
    check = {now};
    alarm.no_later_than(now);
    return Step::kWait;
  }
  if (store.last() == 0 || check.is_from_keepers_log) {
    alarm.no_later_than(now + kDiskTurn);
    return begin_from_keepers_log(check);
  }
  alarm.no_later_than(now);
  const bool is_admitted = view.status == keeper::AccessStatus::kAdmitted;
  if (is_admitted && view.may_take_back && !check.has_read && store.is_kept()) {
    client.read(catch_up_.read_after());
    check = {now, true};
    return Step::kWait;
  }
  if (view.may_take_back &&
      (!is_admitted || !catch_up_.take_reading() || view.end.position < replica_.settled()))
    takes_back_ = true;
  // A keeper with a new key takes no receipt, and learns of the kick only from the ballot.
  if (view.keeper != store.seating().keeper && store.is_kept())
    takes_back_ |= replica_.has_kicked(view.founder) || replica_.has_kicked(view.kicker);
  if (is_admitted && store.seats_members() && !takes_back_) {
    if (view.host.member != replica_.id() && view.host_silence < kOwnKeeperWithin)
      return give_up("another member hosts it");
    // A vote would end that history, even if this log then turned out not to fit it.
    if (!store.imported() && start_of(view.history) > start_of(store.history()))
      return give_up("the rendezvous has a later history than this state folder");
  }
  other_branch_.merge(std::map(catch_up_.other_branch().members));
  check_.reset();
  begin_gathering();
  return Step::kWait;
}

// Starts from the keeper's backup. This serves a moderator on a new device, or one that has set its
// own branch aside.
Reopening::Step Reopening::begin_from_keepers_log(Check& check) {
  keeper::Client& client = replica_.keeper.open();
  if (client.view().status == keeper::AccessStatus::kAdmitted)
    return give_up("the rendezvous has lost none of its events");
  if (client.view().status != keeper::AccessStatus::kForgotten)
    return give_up("this state folder holds none of its events, and the rendezvous no backup");
  if (!check.has_read || catch_up_.drop_late_snapshot()) {
    catch_up_.prepare_client();
    client.read(0);
    check = {replica_.now(), true, true};
    return Step::kWait;
  }
  if (!catch_up_.skip_what_the_keeper_lacks()) return Step::kWait;
  if (replica_.store.last() == 0) {
    const Ledger ledger = replica_.ledger_of_reading();
    const bool owns = ledger.deed() && ledger.deed()->owner == replica_.transport.self().key;
    if (!moderates(replica_.id(), ledger)) {
      return give_up(owns ? "the backup has no join of the owner, so a moderator must reopen it"
                          : explain(Verdict::kNotModerator).text);
    }
  }
  catch_up_.take_reading();
  check = {replica_.now()};
  return replica_.store.last() > 0 ? Step::kWait : give_up("the backup cannot be read");
}

void Reopening::begin_gathering() {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const LogStore& store = replica_.store;
  client.stay_connected(true);
  if (absent_.empty()) examined_history_ = view.history;
  gathering_.emplace(replica_);
  replica_.keeper.take_reading();
  // A backup may have what lies between this log and another member's.
  if (view.status == keeper::AccessStatus::kForgotten && store.is_kept() &&
      view.history == store.seating().history && view.end.position > store.last())
    client.read(catch_up_.read_after());
}

Reopening::Step Reopening::gather(Gathering& gathering, Alarm& alarm) {
  const keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const LogStore& store = replica_.store;
  if (!gathering.canvass(alarm)) return Step::kWait;
  if (!takes_back_ && gathering.has_found_later_branch()) {
    return give_up(
        "a member who is here holds a later history, which this state folder does not fit, so "
        "another moderator should reopen it");
  }
  if (client.is_reading() && client.in_touch()) {
    alarm.no_later_than(replica_.now() + kPatience);
    return Step::kWait;
  }
  catch_up_.take_reading();
  // It is worth going on to collect, since a newer log may show that the absent members have left.
  // An imported log takes nothing from others, since no tags tell apart the branches that release
  // 0.3 left.
  const bool may_go_on =
      is_forced_ || gathering.is_worth_collecting() || absent_from(gathering).empty();
  const bool shares_history = !takes_back_ && !forks_.is_usurped() &&
                              view.history == store.seating_at(store.base()).history;
  if (may_go_on && !store.imported() &&
      !gathering.collect(shares_history ? view.end.position : 0, alarm))
    return Step::kWait;
  // An answer is remembered only if the keeper is the council. Members who hold seats could go on
  // without the keeper after they had answered.
  for (const auto& [member, holdings] : gathering.answers()) {
    if (is_asked_ && store.is_kept() && gathering.has_all_of(member)) collected_.insert(member);
  }
  absent_ = is_forced_ ? std::vector<std::string>{} : absent_from(gathering);
  // What was gathered may have named yet another keeper, which is gone too.
  if (is_at_other_keeper_) replica_.keeper.accept_any_keeper();
  if (absent_.empty() && (is_asked_ || heard_keeper_until_it_failed())) {
    gathering.drop_what_was_never_acknowledged();
    return Step::kStand;
  }
  next_canvass_ = replica_.now() + kBetweenCanvasses;
  if (!is_asked_) return Step::kGiveUp;
  gathering_.reset();
  alarm.no_later_than(next_canvass_);
  return Step::kWait;
}

std::vector<std::string> Reopening::absent_from(const Gathering& gathering) const {
  const LogStore& store = replica_.store;
  // A host that was cut off may have dropped members who in truth went on without it.
  std::set<MemberId> dropped;
  for (Position at = store.last(); at > std::max(replica_.settled(), store.base()); --at) {
    const Entry entry = store.entry_at(at);
    if (entry.kind == EntryKind::kExpire && store.term_at(at) == store.end().term)
      dropped.insert(entry.author.member);
  }
  const Ledger& ledger = replica_.whole_ledger();
  const bool saw_it_fail = heard_keeper_until_it_failed();
  const MemberId last_host =
      replica_.keeper.open().view().last_host.value_or(keeper::LastHost{}).member;
  const auto has_answered = [&](MemberId id) {
    return gathering.answers().contains(id) || collected_.contains(id);
  };
  std::vector<std::string> names;
  for (const auto& [id, device] : ledger.devices()) {
    // The end of this log may hold a kick that was never saved, and so kept nobody out.
    const bool kick_waits = std::ranges::count(shunned_, id) > 0;
    if (id == replica_.id() || (device.presence == Presence::kKicked && !kick_waits)) continue;
    const bool was_there = device.presence == Presence::kPresent || dropped.contains(id) ||
                           kick_waits || id == last_host;
    const bool may_have_returned = saw_it_fail ? device.member.appointed() : ledger.may_read(id);
    // A member whose kick waits has no links, and so cannot answer. If nobody has hosted since, it
    // holds no more than the last host does.
    const bool is_excused =
        saw_it_fail && kick_waits && id != replica_.host.id() && id != last_host;
    const bool is_missing = (was_there || may_have_returned) && !is_excused && !has_answered(id);
    if (is_missing || gathering.holds_other_branch(id) ||
        (takes_back_ && other_branch_.contains(id)))
      names.push_back(device.member.name);
  }
  for (const auto& [id, name] : other_branch_) {
    if (takes_back_ && !ledger.device(id)) names.push_back(name);
  }
  std::ranges::sort(names);
  if (last_host != kNobody && last_host != replica_.id() && !ledger.device(last_host) &&
      !takes_back_ && (!has_answered(last_host) || gathering.holds_other_branch(last_host)))
    names.emplace_back(kUnknownHost);
  return names;
}

std::optional<Reopening::Step> Reopening::on_refusal() {
  const keeper::View& view = replica_.keeper.open().view();
  if (std::exchange(examined_history_, view.history) >= view.history) return std::nullopt;
  if (!view.may_take_back && view.host.member != replica_.id() &&
      view.host_silence < kOwnKeeperWithin)
    return give_up("another member hosts it");
  if (replica_.has_kicked(view.founder)) return std::nullopt;
  if (!is_asked_) return Step::kGiveUp;
  replica_.keeper.open().resign();
  gathering_.reset();
  collected_.clear();
  check_ = Check{replica_.now()};
  return Step::kWait;
}

Reopening::Step Reopening::give_up(std::string_view why) {
  failure_ = why;
  next_canvass_ = replica_.now() + 3 * kBetweenCanvasses;
  return Step::kGiveUp;
}

void Reopening::end() {
  check_.reset();
  gathering_.reset();
  absent_.clear();
  collected_.clear();
  other_branch_.clear();
  is_asked_ = is_forced_ = takes_back_ = is_at_other_keeper_ = false;
}

}  // namespace lanternhall::control
