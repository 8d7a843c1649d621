#include "core/log/election/turns.h"

namespace lanternhall::control {
namespace {

constexpr int kTurnsBeforeTheRest = 3;
// The tree's silence limit under scattered loss of 20%.
constexpr Duration kLimitWithoutBursts = 250ms;
constexpr Duration kSupportHolds = 2s;

}  // namespace

void Turns::on_host_lost_root(MemberId new_root, Duration silence_limit) {
  const Contact* host = replica_.transport.find(replica_.leader.id());
  const bool is_root = new_root == replica_.id();
  if (!host || !(replica_.leader.is_close() || is_root)) return;
  // The tree takes over sooner on the word of several children. But a host that is still heard has
  // only handed over.
  const bool has_taken_over = is_root && replica_.now() - host->last_heard > silence_limit / 2;
  replica_.leader.suspect_no_later_than(has_taken_over ? replica_.now()
                                                       : host->last_heard + silence_limit);
}

// A burst of loss that hides the host from this peer may also hide it from the keeper's probe.
// Events can wait longer than media, so an election waits out much longer bursts than the tree
// does.
void Turns::set_silence_limit(Duration limit) {
  longest_burst_ = std::max(4 * (limit - kLimitWithoutBursts), Duration{});
}

// Three servers confirm an idle host less often than a lone one does. A host that is still heard
// may therefore seem unable to commit only because its path has just slowed, and it gets the
// difference as extra time to object.
Duration Turns::patience_with_host() const {
  const keeper::Client* client = replica_.keeper.client();
  const bool may_be_idle = client && client->view().servers > 1 &&
                           replica_.now() < replica_.leader.suspect_at() &&
                           replica_.host.age() >= kUnableFor;
  return std::max(longest_burst_, may_be_idle ? keeper::kConfirmedWithin - 1s : 0s);
}

bool Turns::review_leader() {
  const std::pair leader(replica_.store.term(), replica_.leader.id());
  if (std::exchange(followed_, leader) != leader) following_since_ = replica_.now();
  if (replica_.tree.root() == leader.second) roots_then_ = replica_.tree.roots();
  return replica_.now() < missed_since() && replica_.leader.is_heard();
}

// A host that is heard may still be of no use: it may not hear this peer, or not reach the keeper.
Time Turns::missed_since() const {
  const KnownLeader& leader = replica_.leader;
  if (leader.is_heard() && replica_.now() - leader.unheard_at() < kIdlePatience) return kLongAgo;
  const Time able_at = std::max(replica_.host.able_at(), following_since_);
  const bool watches = leader.id() != kNobody && leader.is_close();
  return watches ? std::min(leader.suspect_at(), able_at + kUnableFor) : leader.suspect_at();
}

Time Turns::own_turn() const {
  if (replica_.store.seats_members()) return replica_.leader.suspect_at();
  const MemberId self = replica_.id();
  const Time missed = missed_since();
  if (!replica_.attendance.has_joined()) {
    // A member is patient so that the deputies get their turns. But they may all be gone, so it
    // looks at the keeper sooner.
    const Time silent = std::min(missed, replica_.leader.heard_at() + kPatience);
    return std::max({silent, replica_.started, leader_named_at_ + kLookAfter}) + kLookAfter;
  }
  const MemberList& succession = replica_.host.succession();
  const bool fit = replica_.attendance.fitness() == Fitness::kFit;
  if (fit && replica_.tree.root() == self) return missed;
  if (fit && succession.contains(self)) {
    const bool root_is_ahead = replica_.tree.root() != replica_.host.id();
    const auto is_ahead = [&](MemberId one) { return one != replica_.tree.root(); };
    const auto ahead =
        std::count_if(succession.begin(), std::ranges::find(succession, self), is_ahead);
    return missed + (ahead + (root_is_ahead ? 1 : 0)) * kTurn;
  }
  // All other members share one turn, and their ids spread them over it. Meanwhile others may tell
  // them of a host.
  const Duration offset(static_cast<uint64_t>(self) % static_cast<uint64_t>(kTurn.count()));
  const int turns = std::min(1 + static_cast<int>(succession.size()), kTurnsBeforeTheRest);
  // The members ahead of this peer have had their turns during the longer silence that it waited
  // for.
  const Time able_at = replica_.host.able_at();
  const Time after_others =
      std::clamp(missed + turns * kTurn, able_at + kUnableFor, able_at + kIdlePatience);
  return std::max(missed, after_others) + offset;
}

bool Turns::hears_a_new_root() const {
  const MemberId root = replica_.tree.root();
  const Contact* contact = root != replica_.leader.id() ? replica_.transport.find(root) : nullptr;
  return contact && root != replica_.id() && replica_.now() - contact->last_heard < kPatience;
}

Term Turns::first_free_term() const {
  const bool is_root = replica_.tree.root() == replica_.id();
  return replica_.store.term() + (is_root ? replica_.tree.roots() - roots_then_ : 0);
}

void Turns::on_suspicion(const Contact& from, const Suspicion& suspicion) {
  if (supporters_.size() > kMaxMembers) supporters_.clear();
  if (replica_.store.last() == 0 || replica_.whole_ledger().may_read(from.id))
    supporters_[from.id] = replica_.now();
  // Supporting a candidate needs less evidence than standing does: one overdue heartbeat is enough.
  const Duration sooner = replica_.leader.is_close() ? Duration{} : kIdlePatience / 2;
  if (!suspicion.is_reply && replica_.now() + sooner >= missed_since())
    replica_.post.send_urgently(from.id, Suspicion{.is_reply = true});
}

void Turns::ask_for_support() {
  for (const Contact& contact : replica_.transport.contacts())
    replica_.post.send_urgently(contact.id, Suspicion{});
}

uint32_t Turns::supporters() const {
  return static_cast<uint32_t>(std::ranges::count_if(supporters_, [this](const auto& one) {
    return replica_.now() - one.second <= kSupportHolds;
  }));
}

}  // namespace lanternhall::control
