#include "core/log/recovery/reopening.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kBetweenCanvasses = 1s;
constexpr std::string_view kUnknownGuest = "an unknown guest";

}  // namespace

void Reopening::ask(bool takes_back) {
  end();
  between_rounds_.reset();
  is_asked_ = true;
  takes_back_ = takes_back;
  other_branch_ = catch_up_.other_branch().members;
  replica_.keeper.close();  // its view may be from before the loss
  replica_.keeper.open().stay_connected(true);
  check_ = Check{replica_.now()};
}

// Whether this meeting had a working host until shortly before the keeper restarted. Someone else
// may have hosted during that silence, so the keeper must be able to name the last host, whose log
// has everything that was acknowledged. Release 0.6.0 cannot, and no keeper can where members elect
// the host.
bool Reopening::heard_keeper_until_it_failed() const {
  const KeeperLink& link = replica_.keeper;
  return link.client() && link.client()->view().last_host && replica_.store.is_kept() &&
         replica_.host.able_at() >=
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
      !heard_keeper_until_it_failed()) {
    between_rounds_.reset();
    return false;
  }
  const bool is_due = replica_.now() >= next_canvass_;
  if (is_due) next_canvass_ = replica_.now() + kBetweenCanvasses;
  alarm.no_later_than(next_canvass_);
  if (!is_due || !is_first_moderator()) return false;
  begin_round();
  return true;
}

Reopening::Step Reopening::poll(Alarm& alarm) {
  if (check_) return check_keeper(*check_, alarm);
  if (keeper_has_everything()) return give_up("the rendezvous has lost none of its events");
  if (replica_.leader.is_heard() && replica_.host.age() < kPatience)
    return give_up("another member hosts it");
  if (gathering_) return gather(*gathering_, alarm);
  if (replica_.now() >= next_canvass_ || is_forced_) begin_round();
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
  alarm.no_later_than(now);
  const bool is_admitted = view.status == keeper::AccessStatus::kAdmitted;
  // A moderator on a new device, or one that has set its own branch aside, needs a backup.
  if (store.last() == 0 && view.status != keeper::AccessStatus::kForgotten) {
    return give_up(
        is_admitted ? "the rendezvous has lost none of its events"
                    : "this state folder holds none of its events, and the rendezvous no backup");
  }
  if (is_admitted && view.may_take_back && !check.has_read && store.is_kept()) {
    client.read(catch_up_.read_after());
    check = {now, true};
    return Step::kWait;
  }
  if (view.may_take_back &&
      (!is_admitted || !catch_up_.take_reading() || view.end.position < replica_.settled()))
    takes_back_ = true;
  // A keeper with a new key takes no receipt, and learns of the kick or demotion only from the
  // ballot.
  if (view.keeper != store.seating().keeper && store.is_kept())
    takes_back_ |= forks_.has_unseated(view.founder) || forks_.has_unseated(view.kicker);
  if (is_admitted && store.seats_members() && !takes_back_) {
    if (view.host.member != replica_.id() && view.host_silence < kOwnKeeperWithin)
      return give_up("another member hosts it");
    // A vote would end that history, even if this log then turned out not to fit it.
    if (!store.imported() && start_of(view.history) > start_of(store.history()))
      return give_up("the rendezvous has a later history than this state folder");
  }
  other_branch_.merge(std::map(catch_up_.other_branch().members));
  check_.reset();
  begin_round();
  return Step::kWait;
}

void Reopening::begin_round() {
  keeper::Client& client = replica_.keeper.open();
  client.stay_connected(true);
  if (absent_.empty()) examined_history_ = client.view().history;
  if (!between_rounds_) backup_end_ = {};
  gathering_ = between_rounds_ ? std::move(between_rounds_) : std::make_unique<Gathering>(replica_);
  gathering_->begin_round(is_forced_);
  catch_up_.prepare_client();
  is_reading_backup_ = lacks_backup();
  if (is_reading_backup_) client.read(catch_up_.read_after());
}

// A backup may name members, and hold orders, that nobody here knows of. It may also have what lies
// between this log and another member's.
bool Reopening::lacks_backup() const {
  const keeper::View& view = replica_.keeper.open().view();
  const LogStore& store = replica_.store;
  if (view.status != keeper::AccessStatus::kForgotten || view.end == backup_end_) return false;
  if (store.last() == 0) return true;
  const HistoryId own = store.seating().history;
  return store.is_kept() && (view.history == own || (view.history > own && !takes_back_)) &&
         view.end.position > replica_.settled() && !store.holds({view.end.term, view.end.position});
}

// Returns nothing once the gathering has it.
std::optional<Reopening::Step> Reopening::read_backup(Gathering& gathering, Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  if (!client.is_reading() && catch_up_.drop_late_snapshot()) {
    catch_up_.prepare_client();
    client.read(catch_up_.read_after());
  }
  if (client.is_reading()) {
    if (!client.in_touch())
      return is_forced_ ? give_up("the rendezvous does not answer") : end_round(alarm);
    alarm.no_later_than(replica_.now() + kPatience);
    return Step::kWait;
  }
  const bool is_empty = replica_.store.last() == 0;
  if (const Ledger ledger = is_empty ? replica_.ledger_of_reading() : Ledger(replica_.transport);
      is_empty && !moderates(replica_.id(), ledger)) {
    return give_up(explain(Verdict::kNotModerator).text);
  }
  is_reading_backup_ = false;
  backup_end_ = client.view().end;
  if (gathering.take_backup()) return std::nullopt;
  if (is_empty) return give_up("the backup cannot be read");
  catch_up_.take_reading();  // which notes who has taken part in that branch
  return std::nullopt;
}

Reopening::Step Reopening::gather(Gathering& gathering, Alarm& alarm) {
  if (gathering.has_begun_to_write()) return finish(gathering, alarm);
  const keeper::View& view = replica_.keeper.open().view();
  const LogStore& store = replica_.store;
  if (!gathering.canvass(alarm)) return Step::kWait;
  if (!takes_back_ && gathering.has_found_later_branch()) {
    return give_up(
        "a member who is here holds a later history, which this state folder does not fit, so "
        "another moderator should reopen it");
  }
  if (const auto step = is_reading_backup_ ? read_backup(gathering, alarm) : std::nullopt)
    return *step;
  const bool shares_history =
      store.last() == 0 || (!takes_back_ && !forks_.is_usurped() &&
                            view.history == store.seating_at(store.base()).history);
  if (!gathering.collect(shares_history ? view.end.position : 0, alarm)) return Step::kWait;
  if (lacks_backup()) return end_round(alarm);
  if (!moderates(replica_.id(), gathering.draft().ledger()))
    return give_up(explain(Verdict::kNotModerator).text);
  absent_ = gathering.is_forced() ? std::vector<std::string>{} : absent_from(gathering);
  const bool may_go_on = absent_.empty() && (is_asked_ || heard_keeper_until_it_failed());
  return may_go_on || may_write_early(gathering) ? finish(gathering, alarm) : end_round(alarm);
}

// What is in this peer's log outlasts a restart, and reaches other reopeners. So the draft is
// written as soon as nobody who is awaited can fill a gap in it, or can have deleted its chat, as
// only a moderator may.
bool Reopening::may_write_early(const Gathering& gathering) const {
  const Draft& draft = gathering.draft();
  const auto may_have_deleted = [&](const auto& each) {
    return each.second.is_appointed() && awaits(each.second, gathering);
  };
  return is_asked_ && draft.has_unwritten_entries() &&
         (overtaken_at_ || (!draft.has_gap() && absent_.back() != kUnknownGuest &&
                            std::ranges::none_of(draft.ledger().devices(), may_have_deleted)));
}

// The next round first takes in the asker's own log, with any deletion. The asker waits for an
// answer only so long.
bool Reopening::delays_answer(MemberId asker, const Canvass& canvass) {
  const Gathering* gathering = gathering_ ? gathering_.get() : between_rounds_.get();
  if (canvass.will_wait || !is_asked_ || is_forced_ || !gathering ||
      !gathering->draft().has_unwritten_entries() || !moderates(asker, gathering->draft().ledger()))
    return false;
  if (!overtaken_at_) overtaken_at_ = next_canvass_ = replica_.now();
  return replica_.now() < *overtaken_at_ + kHostIsGoneAfter - kBetweenCanvasses;
}

Reopening::Step Reopening::finish(Gathering& gathering, Alarm& alarm) {
  if (!gathering.write(alarm)) return Step::kWait;
  overtaken_at_.reset();
  // What was gathered may have named yet another keeper, which is gone too.
  if (is_at_other_keeper_) replica_.keeper.accept_any_keeper();
  if (!absent_.empty()) return end_round(alarm);
  gathering.drop_what_was_never_acknowledged();
  return Step::kStand;
}

Reopening::Step Reopening::end_round(Alarm& alarm) {
  between_rounds_ = std::move(gathering_);
  next_canvass_ = replica_.now() + kBetweenCanvasses;
  alarm.no_later_than(next_canvass_);
  return is_asked_ ? Step::kWait : Step::kGiveUp;
}

// A demoted reopener is named as a kicked one is, but only to take the call back. He may otherwise
// have been demoted after a rightful reopening, which the keeper could not tell.
std::optional<keeper::Authority> Reopening::authority() const {
  auto authority = authority_of(replica_.id(), replica_.whole_ledger(), replica_.context.config);
  const MemberId founder = replica_.keeper.open().view().founder;
  if (authority && takes_back_ && forks_.has_unseated(founder)) {
    authority->kicked = {};
    authority->kicked.push_back(founder);
  }
  return authority;
}

bool Reopening::has_all_or_is_forced() const {
  return gathering_ && gathering_->has_begun_to_write() &&
         (is_forced_ || (absent_.empty() && gathering_->has_written_all()));
}

// A log may reach its member's last known join, and yet be from before that member last hosted.
bool Reopening::has_last_hosts_log(const Gathering& gathering) const {
  const keeper::LastHost last = last_host();
  const Term own = last.member == replica_.id() ? replica_.store.term() : 0;
  return takes_back_ || !gathering.draft().ledger().seating().is_kept() ||
         std::max(gathering.draft().end().term, own) >= last.term;
}

keeper::LastHost Reopening::last_host() const {
  return replica_.keeper.open().view().last_host.value_or(keeper::LastHost{});
}

// An answer is remembered only if the keeper is the council. Members who hold seats could go on
// without the keeper after they had answered.
bool Reopening::has_answered(MemberId member, const Gathering& gathering) const {
  const auto answer = gathering.answers().find(member);
  const bool remembers = is_asked_ && gathering.draft().ledger().seating().is_kept();
  return member == replica_.id() ||
         (answer != gathering.answers().end() && (answer->second.is_fresh || remembers));
}

bool Reopening::awaits(const Device& device, const Gathering& gathering) const {
  const MemberId id = device.member.id;
  // The end of this log may hold a kick that was never saved, and so kept nobody out.
  const bool kick_waits = std::ranges::count(shunned_, id) > 0;
  if (gathering.draft().ledger().person_of(device).banned() && !kick_waits) return false;
  const bool hosted_last = id == last_host().member;
  if (gathering.has_more(id) || gathering.holds_other_branch(id) ||
      (takes_back_ && id != replica_.id() && other_branch_.contains(id)) ||
      (hosted_last && !has_last_hosts_log(gathering)))
    return true;
  // The last host's log then has everything, unless it begins after this one ends. A member whose
  // kick waits has no links, and so cannot answer.
  if (heard_keeper_until_it_failed() && !gathering.draft().has_gap() && !hosted_last &&
      (kick_waits ? id != replica_.host.id()
                  : device.presence != Presence::kPresent && !device.member.appointed()))
    return false;
  return !has_answered(id, gathering) || !gathering.has_heard_last_folder_of(device);
}

std::vector<std::string> Reopening::absent_from(const Gathering& gathering) const {
  const Ledger& ledger = gathering.draft().ledger();
  std::vector<std::string> names;
  for (const auto& [id, device] : ledger.devices()) {
    if (awaits(device, gathering)) names.push_back(device.member.name);
  }
  for (const auto& [id, name] : other_branch_) {
    if (takes_back_ && !ledger.device(id)) names.push_back(name);
  }
  std::ranges::sort(names);
  const MemberId host = last_host().member;
  const bool awaits_host = host != kNobody && !ledger.device(host) && !takes_back_ &&
                           (!has_answered(host, gathering) || !has_last_hosts_log(gathering) ||
                            gathering.holds_other_branch(host));
  const auto is_stranger_with_more = [&](const auto& answer) {
    return !ledger.device(answer.first) && gathering.has_more(answer.first);
  };
  if (awaits_host || std::ranges::any_of(gathering.answers(), is_stranger_with_more))
    names.emplace_back(kUnknownGuest);
  return names;
}

std::optional<Reopening::Step> Reopening::on_refusal() {
  const keeper::View& view = replica_.keeper.open().view();
  if (std::exchange(examined_history_, view.history) >= view.history) return std::nullopt;
  if (!view.may_take_back && view.host.member != replica_.id() &&
      view.host_silence < kOwnKeeperWithin)
    return give_up("another member hosts it");
  if (forks_.has_unseated(view.founder)) return std::nullopt;
  if (!is_asked_) return Step::kGiveUp;
  replica_.keeper.open().resign();
  gathering_.reset();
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
  if (is_asked_) between_rounds_.reset();
  absent_.clear();
  overtaken_at_.reset();
  other_branch_.clear();
  is_asked_ = is_forced_ = takes_back_ = is_at_other_keeper_ = false;
}

}  // namespace lanternhall::control
