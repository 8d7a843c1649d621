#include "core/membership/admission/joiner.h"

#include <utility>

#include "core/membership/admission/join_policy.h"

namespace lanternhall::control {
namespace {

constexpr Duration kLookForContactsEvery = 10ms;
constexpr Duration kFastestRepeat = 60ms;
constexpr Duration kSlowestRepeat = 1s;
constexpr Duration kAnnouncementTime = 150ms;  // a new host's own word is usually on its way
constexpr Duration kElectionTime = 500ms;
constexpr Duration kKnockAfterSleepFor = 2s;
// On a short path, a knock that is sent with the greeting saves little time, and its answer would
// arrive before the map of the tree.
constexpr Duration kKnockAheadAfter = 500ms;
constexpr Duration kDetourAfter = 2s;
constexpr int kContactsPerRound = 2;

Position last_join_of(MemberId member, const LogStore& store) {
  for (Position at = store.last(); at > store.base(); --at) {
    const Entry entry = store.entry_at(at);
    if (entry.kind == EntryKind::kJoin && entry.author.member == member) return at;
  }
  return 0;
}

}  // namespace

Joiner::Joiner(Replica& replica, GuestList& guests)
    : replica_(replica), guests_(guests), stored_join_(last_join_of(replica.id(), replica.store)) {}

Position Joiner::claim() const { return std::max(replaces_, replica_.attendance.join_position()); }

Knock Joiner::knock() const {
  const std::string_view name = replica_.context.config.name;
  const Position guess = replica_.attendance.has_joined() ? 0 : stored_join_;
  Knock knock{name.substr(0, kMaxNameBytes + 1), std::max(claim(), guess)};
  const PeerConfig& config = replica_.context.config;
  const PublicKey& key = replica_.transport.self().key;
  knock.secret_pass = pass_for(*config.suite, config.call_secret, key);
  if (config.invite_code) knock.pass = pass_for(*config.suite, *config.invite_code, key);
  if (const auto likely = guests_.other_secrets(replica_.attendance.has_joined()).likely)
    knock.folders_pass = pass_for(*config.suite, *likely, key);
  if (!replica_.attendance.is_leaving()) knock.rejoin = rejoin_;
  // A run that came back in an outage has no join. Only this shows that it has been in a meeting,
  // and must not pass into the next without knowing.
  if (!rejoin_ && replica_.attendance.has_reentered() && !replica_.attendance.has_joined())
    knock.rejoin = {.ended = replica_.ledger().meeting_ended()};
  knock.only_after = only_after_;
  knock.relay_only = config.relay_only;
  knock.release = this_release();
  knock.grant = config.grant;
  knock.is_service = config.is_service;
  knock.absent_s = replica_.isolation.absence() / 1s;
  return knock;
}

// A newcomer that leaves waits only for what its earlier knocks may bring. A later one could be
// admitted with no time left for the leave.
bool Joiner::has_turned_back() const {
  return replica_.attendance.is_leaving() && !replica_.attendance.has_joined() &&
         replica_.store.last() == 0;
}

bool Joiner::knock_ahead(MemberId stranger, bool is_listed, Message& message) {
  const MemberId leader = likely_leader();
  const bool may_lead = leader == kNobody ? is_listed : stranger == leader;
  const bool slow = replica_.now() - replica_.started >= kKnockAheadAfter;
  // A greeting has no room for a grant.
  if (!replica_.context.config.grant.empty()) return false;
  // One who leaves knocks only where it has a link, on which its farewell can follow.
  if (replica_.attendance.has_joined() || !may_lead || !slow || replica_.attendance.is_leaving())
    return false;
  replica_.post.write(message, knock());
  has_knocked_ahead_ = true;
  return true;
}

void Joiner::direct(const Contact& from) {
  Directions directions{.term = replica_.store.term()};
  if (replica_.now() < replica_.leader.suspect_at()) {
    directions.leader = replica_.leader.id();
    if (replica_.leader.id() == kNobody) {
      directions.candidate = replica_.store.voted_for();
    }
  }
  replica_.post.send(from.id, directions);
}

void Joiner::tell_if_replaced(const Contact& run) {
  const RunId id{run.id, run.boot};
  if (!replica_.ledger().replaced(id)) return;
  if (const auto news = newest_run_for(replica_.ledger(), id)) replica_.post.send_to_run(id, *news);
}

// A candidate has usually won by the time that a knock reaches it.
void Joiner::on_directions(const Directions& directions) {
  const bool elected = directions.leader != kNobody;
  const MemberId named = elected ? directions.leader : directions.candidate;
  if (named == kNobody ||
      std::pair(directions.term, elected) <= std::pair(pointed_term_, pointed_to_elected_)) {
    return;
  }
  pointed_to_ = named;
  pointed_term_ = directions.term;
  pointed_to_elected_ = elected;
  next_knock_ = news_at_ = replica_.now();
}

void Joiner::on_stale_incarnation(MemberId from, Position current) {
  if (replica_.attendance.has_joined() || has_turned_back()) return;
  if (std::exchange(stored_join_, 0) == 0 && current <= replaces_) return;
  replaces_ = current;
  replica_.post.send_urgently(from, knock());
  if (from != likely_leader()) next_knock_ = kLongAgo;
}

void Joiner::note_term(Term term) {
  if (term <= noted_term_) return;
  noted_term_ = term;
  noted_at_ = replica_.now();
}

void Joiner::set_rejoin(const std::optional<Rejoin>& rejoin) {
  rejoin_ = rejoin;
  left_over_at_ = rejoin ? replica_.now() : kNever;
  next_knock_ = news_at_ = replica_.now();
}

Time Joiner::lost_since() const {
  if (!replica_.attendance.has_joined()) return replica_.started;
  if (replica_.now() - woken_at_ < kKnockAfterSleepFor) return woken_at_;
  if (replica_.now() - replica_.leader.unheard_at() < kKnockAfterSleepFor)
    return replica_.leader.unheard_at() - kDetourAfter;
  const Time missed = noted_term_ > replica_.host.term() ? noted_at_ + kAnnouncementTime : kNever;
  return std::min({missed, left_over_at_, replica_.leader.suspect_at() + kElectionTime});
}

void Joiner::poll(Alarm& alarm) {
  if (has_turned_back()) return;
  const Time now = replica_.now();
  const Device* device = replica_.ledger().device(replica_.id());
  if (device && !replica_.attendance.has_joined())
    replaces_ = std::max(replaces_, device->incarnation);
  const Time lost = lost_since();
  if (now < lost) return alarm.no_later_than(lost);
  // Knocks slow down during a long wait, so a new leader is knocked at without delay.
  if (std::exchange(last_leader_, replica_.leader.id()) != replica_.leader.id())
    next_knock_ = news_at_ = now;
  if (now >= next_knock_) {
    const Duration waited = now - std::max(lost, news_at_);
    const bool in_touch = std::ranges::any_of(
        replica_.transport.contacts(), [](const Contact& c) { return c.path != Path::kNone; });
    if (in_touch) knock_around();
    // A member's knocks slow down sooner, since its new host will announce itself. A newcomer can
    // rely only on its own knocks.
    const int slowing = !replica_.attendance.has_joined() ? 24 : 8;
    // Hundreds may be knocking at once, and at a page that can do little else meanwhile.
    const Duration fastest = kFastestRepeat * (replica_.transport.is_crowded()      ? 6
                                               : replica_.transport.is_large_call() ? 3
                                                                                    : 1);
    const Duration wait = in_touch ? std::clamp(waited / slowing, fastest, kSlowestRepeat)
                                   : std::clamp(waited / 50, kLookForContactsEvery, kSlowestRepeat);
    next_knock_ = now + replica_.context.random.jittered(wait);
  }
  alarm.no_later_than(next_knock_);
}

MemberId Joiner::likely_leader() const {
  const bool known = replica_.leader.id() != kNobody && replica_.store.term() >= pointed_term_;
  return known ? replica_.leader.id() : pointed_to_;
}

bool Joiner::takes_detour() const { return replica_.now() - kDetourAfter >= lost_since(); }

void Joiner::knock_around() {
  const MemberId leader = likely_leader();
  if (leader != kNobody) replica_.post.send_urgently(leader, knock());
  const MemberId parent = replica_.tree.parent();
  // In a crowd, the join is stored while the newcomer is still looking for a way to the host.
  const bool is_ushered = !replica_.attendance.has_joined() && replica_.transport.is_crowded();
  const bool detour =
      is_ushered || ((leader != kNobody || replica_.host.id() != kNobody) && takes_detour());
  if (detour && parent != kNobody) replica_.post.send(parent, replica_.errand(knock()));
  const std::span<const Contact> contacts = replica_.transport.contacts();
  const size_t first = replica_.context.random.below(contacts.size());
  int left = leader == kNobody ? kContactsPerRound : 1;
  for (size_t step = 0; step < contacts.size() && left > 0; ++step) {
    const Contact& contact = contacts[(first + step) % contacts.size()];
    if (contact.id == leader || contact.path == Path::kNone) continue;
    replica_.post.send(contact.id, knock());
    if (detour && parent == kNobody) replica_.post.send(contact.id, replica_.errand(knock()));
    --left;
  }
}

}  // namespace lanternhall::control
