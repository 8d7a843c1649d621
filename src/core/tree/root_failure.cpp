#include "core/tree/root_failure.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

// A member takes over after this long without a root, even if others ahead of it are alive.
constexpr Duration kLastTurn = 1500ms;
// Bursts of loss that strike several members at once are likely to strike the root too, and each
// member takes some seconds to learn how long they last.
constexpr Duration kUsuallyLost = 3ms;
constexpr int kWaitForTimeLost = 20;
constexpr Duration kUnknownBurst = 560ms;
constexpr int kHailsInARound = 4;
constexpr size_t kWitnesses = 3;

}  // namespace

// Tells the backup that the root is silent. This begins early and repeats often in case of loss,
// since the backup still waits for the full limit itself.
void RootFailure::tick() {
  const Time now = around_.now();
  if (around_.call.is_present()) joined_at_ = std::min(joined_at_, now);
  const MemberId backup = survey_.backup();
  if (upstream_.parent() != upstream_.root() || backup == kNobody || upstream_.rival() != kNobody ||
      now > upstream_.heard_at() + 3 * upstream_.silence_limit()) {
    return;
  }
  if (backup == around_.self()) return accuse_as_only_child();
  if (now >= std::max(next_accusation_, upstream_.time_to_call(backup))) {
    next_accusation_ = now + upstream_.silence_limit() / 8;
    around_.send(backup,
                 Accuse{upstream_.position(), upstream_.gives_root_up_at() - upstream_.heard_at(),
                        upstream_.lost_in_bursts()});
  }
  around_.alarm.no_later_than(std::max(next_accusation_, upstream_.time_to_call(backup)));
}

// A backup that is the root's only child has nobody to agree with it. But any member that it still
// hears shows that the silence is not its own link's.
void RootFailure::accuse_as_only_child() {
  const TreeMap map = survey_.map();
  if (map.root() == TreeMap::kNone || map[map.root()].load > 1) return;
  if (!around_.has_come(upstream_.missed_at())) return;
  around_.alarm.no_later_than(around_.now() + kHeartbeatInterval / 2);
  const auto is_witness = [&](const Contact& other) {
    return other.id != upstream_.root() && other.last_heard > upstream_.missed_at() + kScan / 2;
  };
  if (std::ranges::any_of(around_.transport.contacts(), is_witness))
    note_accuser({around_.self(), upstream_.silence_limit(), upstream_.lost_in_bursts()});
}

void RootFailure::on(MemberId from, const Accuse& accusation) {
  // An accuser that has heard the root more recently than this peer shows that the root is alive.
  if (accusation.position.label.epoch != upstream_.epoch() || survey_.backup() != around_.self() ||
      accusation.position.leads(upstream_.position(), kRescueLead + 1)) {
    return;
  }
  note_accuser({from, accusation.limit, accusation.lost_in_bursts});
  around_.run_soon();
}

void RootFailure::note_accuser(const Accuser& accuser) {
  if (accused_at_ <= upstream_.fed_at()) {
    accused_since_ = around_.now();
    accusers_.clear();
    agreed_limit_.reset();
  }
  accused_at_ = around_.now();
  if (std::ranges::count(accusers_, accuser.member, &Accuser::member) == 0) {
    accusers_.push_back(accuser);
    count_accusers();
  }
}

// This peer's own silence limit may have been raised by its own link, or by the relay above it, so
// the accusers' median limit can override it. The margin allows for limits that are merely too low.
void RootFailure::count_accusers() {
  if (accusers_.size() < 2) return;
  const TreeMap map = survey_.map();
  if (map.root() == TreeMap::kNone || 2 * std::ssize(accusers_) < map[map.root()].load) return;
  std::ranges::sort(accusers_, {}, &Accuser::limit);
  agreed_limit_ = accusers_[accusers_.size() / 2].limit * 3 / 2;
}

// Runs that joined after this one have had no root either. Unless the first to return takes over,
// they would all wait for each other.
bool RootFailure::is_first_to_return() const {
  const auto was_here_before = [this](const Contact& contact) {
    return around_.call.joined_before({contact.id, contact.boot}, around_.self());
  };
  return upstream_.epoch() == Epoch{} && upstream_.rival() == kNobody &&
         std::ranges::none_of(around_.transport.contacts(), was_here_before);
}

bool RootFailure::must_take_over() {
  if (around_.call.hosting && (around_.call.roster().members().size() == 1 || is_first_to_return()))
    return true;
  if (accused_at_ <= upstream_.fed_at() || upstream_.rival() != kNobody) return false;
  // Where losses come in bursts, a burst on this peer's own link may just have ended, and the root
  // needs a moment to be heard again. A needless takeover also costs far more than a needless
  // change of parent.
  const Duration limit = upstream_.silence_limit();
  const auto after_doubt = [this](Time suspected, Duration waited) {
    return std::max(suspected, accused_since_) + std::max(waited - kScan, Duration{}) / 8;
  };
  Time due = after_doubt(root_suspected_at(), limit);
  if (agreed_limit_) {
    const Time last =
        upstream_.parent() == upstream_.root() ? upstream_.heard_at() : upstream_.fed_at();
    due = std::min(due, after_doubt(last + *agreed_limit_, *agreed_limit_));
  }
  // Children that follow this peer's bridge have moved already, so sitting out a burst would spare
  // them nothing. They also stop accusing, and their claims speak for them.
  if (!is_claimed() || !upstream_.has_bridged()) due = std::max(due, bursts_sat_out_at());
  return around_.has_come(due) && (around_.now() - accused_at_ < limit || is_claimed());
}

// Whether a child of the root has given it up, and waits for this peer's feed.
bool RootFailure::is_claimed() const {
  return std::ranges::any_of(slots_.slots(), [this](const Slot& slot) {
    return slot.state == Slot::State::kCommitted && slot.plea.parent_gone == upstream_.root() &&
           around_.now() < slot.expires;
  });
}

bool RootFailure::may_soon_take_over() const {
  const Time now = around_.now();
  if (upstream_.parent() != upstream_.root() || now < upstream_.missed_at() ||
      survey_.backup() != around_.self() || survey_.in_transfer() || upstream_.idle()) {
    return false;
  }
  const Time due = std::max(root_suspected_at(), bursts_sat_out_at());
  return now + around_.round_trip(upstream_.root()) + kBeaconInterval >= due &&
         now < due + 2 * upstream_.silence_limit();
}

// Uses the median of what the members have lost, since one member's bursts may be those of its own
// link.
Time RootFailure::bursts_sat_out_at() const {
  const Duration least = upstream_.forbearance();
  if (accused_at_ <= upstream_.fed_at()) return upstream_.fed_at() + least;
  std::vector<Duration> lost{upstream_.lost_in_bursts()};
  for (const Accuser& accuser : accusers_) lost.push_back(accuser.lost_in_bursts);
  std::ranges::sort(lost);
  const Duration unusual = lost[(lost.size() - 1) / 2] - kUsuallyLost;
  return upstream_.fed_at() + std::max(least, std::min(kWaitForTimeLost * unusual, kUnknownBurst));
}

Time RootFailure::root_suspected_at() const {
  const Time unfed = upstream_.fed_at() + upstream_.silence_limit();
  const Time silent =
      upstream_.parent() == upstream_.root() ? std::min(unfed, upstream_.suspect_at()) : unfed;
  // A short pause of the root should not move a whole call. But a lossy feed cannot afford the
  // extra wait, since repair already adds to its gaps.
  if (upstream_.lossy()) return silent;
  // The root cannot have stopped later than its next packet or heartbeat was due.
  const Time voice = around_.media.audio_age().heard_at();
  const bool talk = upstream_.fed_at() - voice < kHeartbeatInterval;
  // The wait can be shorter by half a round trip, since a member that hears the old root again
  // before this peer's first packet does not move.
  const Duration soonest = kAlwaysBorne - around_.round_trip(upstream_.root()) / 2;
  return std::max(silent,
                  (talk ? voice : upstream_.fed_at()) + std::max(upstream_.hiccup(), soonest));
}

Time RootFailure::starved_at() const {
  // A newcomer's first ask takes a few round trips.
  const bool newcomer = upstream_.epoch() == Epoch{} && !around_.call.hosting;
  const Time joined = joined_at_ + (newcomer ? kLastTurn : Duration{});
  return std::max({upstream_.fed_at(), reassured_at_, joined}) + upstream_.silence_limit() +
         kHeartbeatInterval;
}

bool RootFailure::starved() { return around_.has_come(starved_at()); }

bool RootFailure::heard_since(MemberId member, Time since) const {
  const Contact* contact = around_.transport.find(member);
  return contact != nullptr && contact->last_heard > since;
}

void RootFailure::on_answer(RollCall& roll, MemberId from, bool retiring) const {
  if (!roll.round) return;
  if (retiring && std::ranges::count(roll.retiring, from) == 0) roll.retiring.push_back(from);
  if (std::ranges::count(roll.answered, from) == 0) roll.answered.push_back(from);
  if (roll.round->partial) {
    roll.round.reset();
    return around_.run_soon();
  }
  if (std::exchange(roll.round->witnessed, true)) return;
  roll.round->ends = std::max(roll.round->ends, around_.now() + upstream_.silence_limit() / 2);
}

RollCall::Round RootFailure::begin_round(std::span<const MemberId> ahead, Time turn) const {
  const Time now = around_.now();
  Duration round_trip = around_.round_trip(upstream_.newest_root());
  for (const MemberId member : ahead) {
    if (around_.path_to(member) == Path::kNone) continue;
    round_trip = std::max(round_trip, around_.round_trip(member));
  }
  const Duration patience = std::min((now - turn) / 8, kLastTurn);
  return {now, now + round_trip + upstream_.silence_limit() * 3 / 4 + patience, now, patience};
}

bool RootFailure::wins(RollCall& roll) {
  const Time now = around_.now();
  const Duration limit = upstream_.silence_limit();
  std::vector<MemberId> line = survey_.line();
  std::erase_if(line, [&](MemberId id) { return std::ranges::count(roll.retiring, id) > 0; });
  const std::span ahead(line.begin(), std::ranges::find(line, around_.self()));
  const Time turn = starved_at() + std::ssize(ahead) * kHeartbeatInterval / 2;
  if (!around_.has_come(std::max(turn, bursts_sat_out_at()))) return false;
  const auto one_ahead_lives = [&] {
    return std::ranges::any_of(ahead,
                               [&](MemberId id) { return heard_since(id, roll.round->began); });
  };

  // The call has waited for an election already, and whoever is alive will soon find its winner.
  if (roll.round && around_.call.hosting)
    roll.round->ends -= std::exchange(roll.round->patience, {});
  if (roll.round && now >= roll.round->ends) {
    // An elected host has been heard by a majority, which may be itself.
    const bool witnessed = roll.round->witnessed || around_.call.hosting;
    // Members that are heard but do not answer cannot take this peer into their tree.
    const auto answering = std::ranges::count_if(
        ahead, [&](MemberId id) { return std::ranges::count(roll.answered, id) > 0; });
    // When all members have returned together, the others wait as newcomers do, so the host must
    // not wait for them.
    const bool opens = around_.call.hosting && upstream_.epoch() == Epoch{};
    if (witnessed && (opens || !one_ahead_lives() || now >= turn + kLastTurn + answering * limit))
      return true;
    roll.round.reset();
  }
  if (!roll.round) roll.round = begin_round(ahead, turn);
  RollCall::Round& round = *roll.round;
  if (now >= round.next_hail) {
    // A later hail could not be answered before the round ends.
    const bool more = now - round.began < limit / 2;
    round.next_hail = more ? now + limit / (2 * (kHailsInARound - 1)) : kNever;
    around_.send(upstream_.newest_root(), upstream_.hail());
    // Until somebody answers, this peer's own link may be stalled, and its audio behind the hails.
    round.partial = roll.answered.empty() && !around_.call.hosting && ahead.size() > kWitnesses;
    if (!one_ahead_lives()) {
      for (const MemberId member : round.partial ? ahead.first(1) : ahead) {
        around_.send(member, upstream_.hail());
      }
    }
    if (!round.witnessed) {
      hail_witnesses();
      // Each round needs one answer to show that this peer's link works. Among a few members that
      // are cut off together, a random choice would seldom find the same one again.
      if (!roll.answered.empty()) around_.send(roll.answered.back(), upstream_.hail());
    }
  }
  around_.alarm.no_later_than(std::min(round.next_hail, round.ends));
  return false;
}

void RootFailure::hail_witnesses() {
  const auto contacts = around_.transport.contacts();
  for (size_t i = 0; i < std::min(kWitnesses, contacts.size()); ++i) {
    around_.send(contacts[around_.context.random.below(contacts.size())].id, upstream_.hail());
  }
}

}  // namespace lanternhall::tree
