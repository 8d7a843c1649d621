#include "core/log/recovery/folder_poll.h"

#include "core/log/raft/quorum.h"

namespace lanternhall::control {
namespace {

constexpr Duration kRoundInterval = 250ms;
// Most restarts have found a host by then.
constexpr Duration kAskAfter = 1s;
// The answers are there when this peer has to say why it is disconnected.
constexpr Duration kHostlessFor = 3s;
constexpr Duration kAnswerHolds = 4s;
constexpr size_t kRoundsForEachOutsider = 4;
// A rendezvous that has just come back lists nobody until the call's anchors have called again.
constexpr Duration kListCompleteAfter = 4s;

std::string listed(const std::vector<std::string>& names, std::string_view last_link) {
  std::string text;
  for (const std::string& name : names) {
    if (!text.empty()) text += &name == &names.back() ? last_link : ", ";
    text += name.empty() ? "a member" : name;
  }
  return text;
}

}  // namespace

RollAnswer FolderPoll::own_answer() const {
  const LogStore& store = replica_.store;
  RollAnswer answer{.stored = store.durable_reach(),
                    .hears_leader = replica_.leader.is_heard(),
                    .last_writer = is_last_writer(store, replica_.id()),
                    .forgetful = store.is_forgetful(),
                    .cannot_write = store.failing(),
                    .seats = store.council().size()};
  if (answer.hears_leader) return answer;
  answer.tenants = store.tenants();
  for (const MemberId member : electors(store)) {
    const Account* account = replica_.whole_ledger().account(member);
    answer.electors.push_back(
        {replica_.counted_run(member), account ? account->member.name : std::string_view()});
  }
  return answer;
}

FolderPoll::Heard FolderPoll::as_heard(const Contact& from, HistoryId history,
                                       const RollAnswer& answer) const {
  Heard heard{from.boot, history, answer, {}, replica_.now()};
  heard.said.electors = {};
  for (const auto& [seat, name] : answer.electors) {
    heard.electors.push_back({seat, std::string(name)});
  }
  return heard;
}

FolderPoll::Heard FolderPoll::own_word() const {
  return as_heard(replica_.transport.self(), replica_.store.lineage().id(), own_answer());
}

void FolderPoll::on_answer(const Contact& from, HistoryId history, const RollAnswer& answer) {
  if (replica_.leader.is_heard() || replica_.has_kicked(from.id)) return;
  if (heard_.size() > 2 * kMaxMembers) heard_.clear();
  heard_[from.id] = as_heard(from, history, answer);
  if (shows_a_newer_log(heard_[from.id])) lets_resume_ = false;
  if (is_resuming() && went_further(heard_[from.id])) replica_.store.set_outdated(true);
}

void FolderPoll::start_over() {
  heard_.clear();
  listing_since_ = kNever;
  silent_.clear();
  hosting_twins_.clear();
  lets_resume_ = has_newer_twin_ = false;
}

void FolderPoll::on_newer_twin(bool has_all) {
  if (has_all && is_resuming()) replica_.store.set_outdated(true);
  has_newer_twin_ = true;
  lets_resume_ = false;
}

void FolderPoll::await_last_word(BootId twin) {
  if (!is_resuming() || replica_.store.council().size() > 1) return;
  if (hosting_twins_.size() < kMaxMembers) hosting_twins_.insert(twin);
  lets_resume_ = false;
}

bool FolderPoll::is_fresh(const Heard& one) const {
  return replica_.now() - one.at <= kAnswerHolds;
}

FolderPoll::Heard FolderPoll::newest_log() const {
  Heard newest = own_word();
  for (const auto& [member, one] : heard_) {
    if (one.said.stored > newest.said.stored && !one.electors.empty()) newest = one;
  }
  return newest;
}

bool FolderPoll::is_resuming() const {
  const LogStore& store = replica_.store;
  return (is_last_writer(store, replica_.id()) ||
          may_be_ahead_of_its_writer(store, replica_.id())) &&
         !store.council().contains(replica_.seat());
}

bool FolderPoll::went_further(const Heard& one) const {
  return one.history == replica_.store.lineage().id() && one.said.stored.end > replica_.store.end();
}

// A log that went further in this history is proof, whether or not its holder stays. Between two
// histories, their lineages decide.
bool FolderPoll::shows_a_newer_log(const Heard& one) const {
  const LogStore& store = replica_.store;
  if (went_further(one)) return true;
  const bool has_our_host = one.history == store.lineage().id() && one.said.hears_leader;
  return is_fresh(one) && (has_our_host || one.said.stored.written_in > store.lineage().id());
}

void FolderPoll::poll(Alarm& alarm) {
  const Time now = replica_.now();
  if (replica_.leader.is_heard() || replica_.attendance.is_leaving()) return start_over();
  if (now >= next_round_) {
    next_round_ = now + kRoundInterval;
    // Asking also keeps those who have restarted looking for each other.
    if (replica_.store.last() > 0 && !replica_.attendance.has_joined()) consult_rendezvous();
    if (!replica_.store.keeper() && now - replica_.started >= kAskAfter &&
        replica_.host.age() >= kHostlessFor)
      ask_around();
    lets_resume_ = is_resuming() && listing_since_ <= now - kListCompleteAfter && silent_.empty() &&
                   !has_newer_twin_ && hosting_twins_.empty() &&
                   std::ranges::none_of(
                       heard_, [&](const auto& one) { return shows_a_newer_log(one.second); });
  }
  alarm.no_later_than(next_round_);
}

// Only a host that would resume needs everyone's word. The others ask the voters, and the rest in
// turn, since any of them may know of later voters.
void FolderPoll::ask_around() {
  const std::span<const Contact> contacts = replica_.transport.contacts();
  if (contacts.empty()) return;
  const Heard newest = newest_log();
  const size_t turn = (rounds_++ / kRoundsForEachOutsider + static_cast<size_t>(replica_.id()));
  for (const Contact& contact : contacts) {
    const bool votes = std::ranges::any_of(
        newest.electors, [&](const NamedVoter& voter) { return voter.seat.member == contact.id; });
    const bool wanted = votes || is_resuming() || &contact == &contacts[turn % contacts.size()];
    const auto heard = heard_.find(contact.id);
    const bool due = heard == heard_.end() || replica_.now() - heard->second.at >= kAnswerHolds / 4;
    if (wanted && due && contact.path != Path::kNone) ask_(contact.id);
  }
}

void FolderPoll::consult_rendezvous() {
  const std::optional<std::vector<MemberId>> members = replica_.transport.listed_members();
  // One that has fallen silent is waited for again if it had a host.
  const auto is_silent = [&](MemberId member) {
    const auto heard = heard_.find(member);
    if (heard == heard_.end()) return !replica_.has_kicked(member);
    return !is_fresh(heard->second) && heard->second.said.hears_leader;
  };
  listing_since_ = members ? std::min(listing_since_, replica_.now()) : kNever;
  silent_.clear();
  for (const MemberId member : members.value_or(std::vector<MemberId>{})) {
    if (is_silent(member) && std::ranges::count(silent_, member) == 0) silent_.push_back(member);
  }
}

std::string FolderPoll::why_waiting() const {
  const auto has_a_host = [&](const auto& one) {
    return is_fresh(one.second) && one.second.said.hears_leader;
  };
  if (replica_.leader.is_heard() || std::ranges::any_of(heard_, has_a_host)) return {};
  std::string why = why_voters_cannot_elect();
  if (why.empty()) why = why_nobody_resumes();
  return why.empty() ? why : why + ". " + std::string(kOrStartAnew);
}

std::string FolderPoll::name_of(MemberId member) const {
  if (member == replica_.id()) return "another process with this identity";
  const Account* account = replica_.whole_ledger().account(member);
  return account ? account->member.name : std::string();
}

std::string FolderPoll::why_nobody_resumes() const {
  if (std::ranges::count(silent_, kNobody) > 0) {
    return "someone with this invite runs another version of Lanternhall, and may be going on with "
           "the call. It waits until all run one version, or they have left";
  }
  if (is_resuming()) {
    if (has_newer_twin_) {
      return "this state folder is an old copy: another process with this identity has newer "
             "events. Go on there, or stop it and copy its folder again";
    }
    if (!hosting_twins_.empty()) {
      return "another process with this identity was hosting, has not handed the call over, and "
             "may "
             "have newer events. Wake it or start it again. If it has stopped for this one, or its "
             "folder is lost, restart this one";
    }
    if (listing_since_ == kNever) {
      return "the call waits for the rendezvous, which would know of other members and does not "
             "answer";
    }
    if (silent_.empty()) {
      return "the call is about to go on, once it is sure that nobody else is in it";
    }
    std::vector<std::string> names(silent_.size());
    std::ranges::transform(silent_, names.begin(), [&](MemberId one) { return name_of(one); });
    return "the rendezvous lists a member who does not answer, and may hold newer events: " +
           listed(names, " and ") + ". One that has crashed is listed for 25 s";
  }
  const Heard newest = newest_log();
  for (const NamedVoter& voter : newest.electors) {
    const auto heard = heard_.find(voter.seat.member);
    if (heard != heard_.end() && heard->second.said.last_writer &&
        heard->second.boot != voter.seat.boot) {
      return "the call waits for its last host, " + listed({voter.name}, "") +
             ", to make sure at the rendezvous that it is not going on elsewhere";
    }
  }
  return {};
}

std::string FolderPoll::why_voters_cannot_elect() const {
  const Heard own = own_word();
  const Heard newest = newest_log();
  std::vector<std::string> absent;
  std::vector<std::string> full;
  std::vector<std::string> forgetful;
  std::vector<std::string> restarted;
  std::optional<HistoryId> last_writer_in;
  HistoryId latest = 0;
  for (const NamedVoter& voter : newest.electors) {
    const auto heard = heard_.find(voter.seat.member);
    const bool is_self = voter.seat.member == replica_.id();
    if (!is_self && (heard == heard_.end() || !is_fresh(heard->second))) {
      absent.push_back(voter.name);
      continue;
    }
    const Heard& one = is_self ? own : heard->second;
    const bool is_third =
        &voter == &newest.electors.back() && newest.electors.size() > newest.said.seats;
    const bool forgot = one.said.forgetful || !one.said.tenants.include(voter.seat.boot);
    if (one.said.cannot_write) full.push_back(voter.name);
    if (one.boot != voter.seat.boot && forgot) forgetful.push_back(voter.name);
    if (one.boot != voter.seat.boot && !is_third) restarted.push_back(voter.name);
    if (one.said.last_writer && one.said.stored >= newest.said.stored) last_writer_in = one.history;
    latest = std::max(latest, one.history);
  }
  // A voter follows only a history that its host has stored, so a host that lacks it is old.
  const bool has_last_writer = last_writer_in == latest;
  if (!absent.empty()) {
    return "the call waits for " + listed(absent, " and ") +
           ", or whoever stayed after them, since they may hold events that nobody here has";
  }
  if (!full.empty()) return "the call waits for room on the disk of " + listed(full, " and of ");
  std::string advice =
      ", whose present state folder is empty or old, to come with the one that it used last";
  if (replica_.store.last() > 0 && replica_.store.is_forgetful()) {
    advice += ". This folder is behind the member's mark in lanternhall-marks";
  }
  if (newest.said.seats <= 2 && !has_last_writer && !restarted.empty()) {
    return "the call waits for its last host, " +
           listed(forgetful.empty() ? restarted : forgetful, " or ") + advice;
  }
  if (forgetful.size() < 2) return {};
  return "the call waits for " + listed(forgetful, " or ") + advice;
}

}  // namespace lanternhall::control
