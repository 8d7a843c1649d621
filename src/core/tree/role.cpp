#include "core/tree/role.h"

#include <algorithm>

namespace lanternhall::tree {
namespace {

// A root that hears nobody for this long stops sending, so that it is replaced. Its children could
// not otherwise tell that it no longer hears the speakers. The time is longer than a Wi-Fi stall.
constexpr Duration kDeafAfter = 700ms;
// The time that the children of a root that has stalled need to say whom they now follow.
constexpr Duration kCountSettles = 300ms;
// Two roots that can hear each other have decided within this time which of them stays.
constexpr Duration kMeetWithin = 1s;
// Once the servers answer, the members that they list have been reached by then.
constexpr Duration kFoundWithin = 1500ms;
// A root that has lost stops after this long even if it has found no parent. What it still sends
// may be what keeps its asks from getting out.
constexpr Duration kYieldFor = 1500ms;
static_assert(kTimeForMoves + kYieldFor < kLongestOverlap);
// The share of the uplink for telling members of a transfer. Maps are sent ahead of video, and
// would otherwise leave it nothing.
constexpr double kShareForTelling = 0.1;
constexpr size_t kMapBytes = 100;
constexpr size_t kMapBytesForAMember = 8;
// Those who talk come first. The other cameras link to the successor during the transfer.
constexpr size_t kSpeakersLinkedFirst = 3;
// How much longer the preparation of a transfer may take while links are still opening. Two phones
// need up to 2 s to connect.
constexpr Duration kLinksTakeLonger = 1s;
constexpr size_t kMostProclaimedTo = 40;  // in one round, in a large call

}  // namespace

// ---- Transitions ----

void Role::become(State next, const Epoch& overrules) {
  const MemberId old_successor = successor();
  const auto* transfer = std::get_if<HandingOver>(&state_);
  const bool crowned = transfer == nullptr || transfer->crowned;
  const bool resumes = has_lost() || (transfer != nullptr && crowned);
  const bool had_lost = has_lost();
  state_ = std::move(next);

  const bool member =
      std::holds_alternative<Following>(state_) || std::holds_alternative<CallingRoll>(state_);
  if (old_successor != kNobody && successor() == kNobody) {
    const bool done = crowned && member;
    const TransferPhase outcome = done ? TransferPhase::kDrain : TransferPhase::kAborted;
    around_.trace({.kind = TraceKind::kTransferPhase,
                   .other = old_successor,
                   .detail = static_cast<uint64_t>(outcome)});
    if (!done) {
      around_.host_role.prepare_transfer(kNobody);
      survey_.announce_successor(kNobody);
      listener_.on_transfer_failed(old_successor, crowned);
    }
  }
  if (member) {
    upstream_.end_reign();
  } else if (!upstream_.is_root()) {
    upstream_.abandon_parent();
    take_epoch(overrules);
    listener_.on_became_root();
  } else if (reigning() && resumes) {
    // The new epoch must be above the one that the successor may have taken without this root
    // hearing of it.
    highest_ = std::max(highest_, upstream_.epoch());
    ++highest_.count;
    take_epoch();
  } else if (const auto* begun = std::get_if<HandingOver>(&state_)) {
    if (had_lost) take_epoch();
    announce(*begun);
  }
  around_.run_soon();
}

// A root that raises its own epoch keeps every edge below it.
void Role::take_epoch(const Epoch& overrules) {
  const Epoch seen = std::max(highest_, upstream_.epoch());
  handoff_.detach();
  upstream_.reign(
      {std::max(seen.term, around_.call.term), seen.count + 1, around_.call.run_number});
  reign_ = {.overrules = overrules, .began = around_.now()};
  around_.run_soon();
}

void Role::tick() {
  // A root that hears nobody steps down only once its children have gone, since they would wait for
  // it to find a parent.
  if (cannot_serve()) unable_at_ = around_.now();
  if (unable_at_ == around_.now() && slots_.active_count() == 0) step_down();
  root_failure_.tick();
  std::visit([this](auto& state) { step(state); }, state_);
  if (upstream_.is_root()) originate();
  departure_.tick(departing(), reigning_successor());
}

void Role::step_down() {
  if (upstream_.is_root()) become(Following{});
}

// ---- Following, and calling the roll ----

bool Role::is_alone() const {
  const CallView& call = around_.call;
  const Time lately = around_.now() - kSilentEdge;
  const bool hosts =
      call.hosting && (call.roster().members().size() == 1 || call.hosted_at > lately);
  return !hosts && around_.transport.anyone_heard_at() <= lately;
}

// A root that has lost the members and the servers comes back sooner as an orphan, which asks for a
// parent, than as a second root, which waits to be met.
bool Role::cannot_serve() const {
  return around_.transport.budget().deaf || (is_alone() && !around_.transport.any_server_answers());
}

// It stepped down for that, and the servers are back, but nobody else is.
bool Role::is_all_that_is_left() const {
  return upstream_.root() == around_.self() && is_alone() &&
         around_.now() - unable_at_ >= kFoundWithin;
}

// Whether this peer may become the root. A host may even if it feeds nobody, since it needs a root.
// A departing host leaves that to its successor, if it has one.
bool Role::eligible() const {
  const CallView& call = around_.call;
  if (!call.is_present() || cannot_serve()) return false;
  if (departing()) return call.hosting && around_.host_role.best_successor({}) == kNobody;
  return call.hosting || takes_children();
}

void Role::step(const Following& /*following*/) {
  if (!eligible()) return;
  if (root_failure_.must_take_over()) return become(Reigning{});
  if (root_failure_.starved()) become(CallingRoll{});
}

void Role::step(CallingRoll& calling) {
  if (!eligible()) return become(Following{});
  if (root_failure_.must_take_over() || is_all_that_is_left()) return become(Reigning{});
  if (!root_failure_.starved()) return become(Following{});
  if (root_failure_.wins(calling.roll)) become(Reigning{});
}

void Role::on(MemberId from, const HailReply& reply) {
  if (reply.rooted) root_failure_.reassure();
  if (auto* calling = std::get_if<CallingRoll>(&state_))
    root_failure_.on_answer(calling->roll, from, reply.retiring);
  // Only a higher epoch is ahead of a root.
  if (has_lost() && reply.ahead) upstream_.confirm_rival(around_.now());
}

void Role::on(MemberId from, const Summons& summons) {
  if (from != upstream_.root() || summons.epoch != upstream_.epoch()) return;
  // Asking about a member opens a link to it, so all of them are asked about.
  const auto is_connecting = [this](MemberId member) { return around_.is_connecting_to(member); };
  if (std::ranges::count_if(summons.members, is_connecting) == 0)
    around_.send(from, Linked{summons.epoch});
}

void Role::on(MemberId from, const Linked& linked) {
  auto* transfer = std::get_if<HandingOver>(&state_);
  if (transfer && transfer->successor == from && linked.epoch == upstream_.epoch())
    transfer->linked = true;
}

void Role::on(MemberId from, const Crown& crown) {
  if (upstream_.is_root()) return proclaim_to(from);
  if (crown.epoch < std::max(highest_, upstream_.epoch()) || !around_.call.is_present()) return;
  const Intent intent = around_.intent();
  if (intent > (crown.last_resort ? Intent::kResting : Intent::kStaying)) {
    return around_.send(from, CrownRefusal{crown.epoch, intent});
  }
  highest_ = crown.epoch;
  survey_.on_crowned(from);
  become(Reigning{}, crown.epoch);
  if (crown.ticket) around_.host_role.record_transfer(*crown.ticket);
}

void Role::on(MemberId from, const CrownRefusal& refusal) {
  const auto* transfer = std::get_if<HandingOver>(&state_);
  if (transfer && transfer->successor == from && refusal.epoch == upstream_.epoch()) {
    become(Reigning{});
  }
}

// ---- Reigning, and meeting another root ----

void Role::step(const Reigning& /*reigning*/) {
  // This peer was the root only because it was the host. Its proclamations would keep a member that
  // can feed others from taking over.
  if (!takes_children() && !around_.call.hosting) return become(Following{});
  if (loses_meeting()) become(Yielding{kNobody, around_.now() + kYieldFor});
}

// When two roots meet, only the one with the lower epoch decides, and a root that is overruled does
// not answer back. So they settle it with one new epoch at most.
bool Role::loses_meeting() {
  const MemberId rival = upstream_.rival();
  if (rival == kNobody || !reign_.challenge) {
    if (rival == kNobody && highest_ > upstream_.epoch()) take_epoch();
    return false;
  }
  const Proclaim challenge = *reign_.challenge;
  if (challenge.overrules == upstream_.epoch() || challenge.members >= members()) return true;
  if (around_.now() - reign_.challenged_at >= kCountSettles + 2 * around_.round_trip(rival)) {
    take_epoch(challenge.epoch);
  }
  return false;
}

void Role::on(MemberId sender, const Proclaim& proclaim) {
  const MemberId from = proclaim.root.value_or(sender);
  if (!upstream_.is_root()) introduce(from, proclaim);
  if (proclaim.epoch <= upstream_.epoch()) {
    if (proclaim.epoch < upstream_.epoch()) upstream_.note_elder(from);
    if (upstream_.is_root()) proclaim_to(from);
    return;
  }
  highest_ = std::max(highest_, proclaim.epoch);
  // The rival's members need a moment to follow it, and may then say that they are fed.
  if (upstream_.note_rival(from, proclaim.epoch)) root_failure_.reassure();
  if (!upstream_.is_root() || from != upstream_.rival()) return;
  if (!reign_.challenge) reign_.challenged_at = reign_.proclaim_at = around_.now();
  reign_.challenge = proclaim;
  around_.run_soon();
}

// Two roots may have no path to each other. A member that keeps hearing the root of the larger tree
// then brings about what their meeting would have: that root gets the higher epoch, and the
// member's own root yields.
void Role::introduce(MemberId other, Proclaim proclaim) {
  const Time now = around_.now();
  if (other == upstream_.root()) return;
  if (!upstream_.fed() || (other != upstream_.rival() && other != upstream_.elder())) {
    overheard_since_ = now;
  }
  if (now - overheard_since_ < kMeetWithin) return;
  if (2 * size_t{proclaim.members} <= around_.call.roster().members().size()) {
    const TreeMap map = survey_.map();
    if (map.root() == TreeMap::kNone || survey_.in_transfer()) return;
    const auto own = static_cast<uint32_t>(map[map.root()].weight);
    if (own >= proclaim.members) return invite(other, proclaim, own);
  }
  if (proclaim.epoch < upstream_.epoch()) return around_.send(other, Stranded{upstream_.epoch()});
  proclaim.root = other;
  around_.send(upstream_.root(), proclaim);
}

// Does the same for a member whose own tree is the larger, if it could feed the other root. If the
// trees are equal, one side waits longer, so that they do not outbid each other.
void Role::invite(MemberId other, const Proclaim& proclaim, uint32_t own) {
  if (slots_.room().audio_only == 0) return;
  const bool defers = own == proclaim.members && upstream_.root() < other;
  if (defers && around_.now() - overheard_since_ < 2 * kMeetWithin) return;
  if (proclaim.epoch > upstream_.epoch()) {
    return around_.send(upstream_.root(), Stranded{proclaim.epoch});
  }
  around_.send(other,
               Proclaim{.epoch = upstream_.epoch(), .members = own, .root = upstream_.root()});
}

// A member that followed a root which then died can follow this one only under a higher epoch.
void Role::on(MemberId from, const Hail& hail) {
  const Epoch& epoch = hail.position.label.epoch;
  if (!hail.stranded || !upstream_.fed() || epoch <= upstream_.epoch()) return;
  if (upstream_.is_root()) return on(from, Stranded{epoch});
  around_.send(upstream_.root(), Stranded{epoch});
}

void Role::on(MemberId /*from*/, const Stranded& stranded) {
  highest_ = std::max(highest_, stranded.epoch);
  around_.run_soon();
}

// The size of this root's tree, by which two roots are compared. A root that can feed nobody loses
// to any that can. One that hears nobody counts as feeding nobody, whatever slots it has.
uint32_t Role::members() const {
  if (around_.transport.budget().deaf) return 0;
  uint32_t count = takes_children() ? 1 : 0;
  for (const Slot& slot : slots_.slots()) {
    if (slot.state == Slot::State::kActive && slot.renewed) count += 1 + slot.descendants;
  }
  return std::min<uint32_t>(count, kMaxMembers);
}

Audience Role::audience() const {
  const Time lately = around_.now() - kDeafAfter;
  const CallView& call = around_.call;
  if (slots_.active_count() == 0) {
    const bool serves =
        call.hosting && (call.roster().members().size() == 1 || call.hosted_at > lately);
    return serves && upstream_.rival() == kNobody ? Audience::kCall : Audience::kNone;
  }
  const bool hears = std::ranges::any_of(around_.transport.contacts(), [&](const Contact& other) {
    return other.last_heard > lately;
  });
  return hears && !around_.transport.budget().deaf ? Audience::kCall : Audience::kUnheard;
}

// Runs in every state of a root. It sends the beacon, and proclaims the root to members that do not
// follow it.
void Role::originate() {
  const Time now = around_.now();
  const MemberId rival = upstream_.rival();
  upstream_.set_audience(audience());
  if (upstream_.beat() && now >= reign_.proclaim_at) {
    reign_.proclaim_at = now + std::clamp<Duration>((now - reign_.began) / 2, kHeartbeatInterval,
                                                    kLongestProclaimInterval);
    // The rival comes first, since a full link drops the end of a burst. Speakers who have gone
    // over to the rival must learn that some members have not.
    std::vector<MemberId> speakers;
    if (rival != kNobody) {
      proclaim_to(rival);
      if (reigning_successor() == kNobody) speakers = around_.media.uploaders();
    }
    std::vector<MemberId> apart;
    for (const Contact& other : around_.transport.contacts()) {
      const bool follows =
          survey_.has_reported(other.id) && !std::ranges::count(speakers, other.id);
      if (!follows && other.id != rival) apart.push_back(other.id);
    }
    keep_most_concerned(apart);
    for (const MemberId member : apart) proclaim_to(member);
  }
  if (reign_.proclaim_at > now) around_.alarm.no_later_than(reign_.proclaim_at);
}

// Most members of a large call learn of a new root from their feed. Speakers and orphans cannot
// wait for that, so they are told first, and the rest are picked at random.
void Role::keep_most_concerned(std::vector<MemberId>& members) {
  if (!around_.transport.is_large_call() || members.size() <= kMostProclaimedTo) return;
  const std::vector<MemberId> speakers = around_.media.uploaders();
  std::vector<std::tuple<bool, bool, uint64_t, MemberId>> order;
  order.reserve(members.size());
  for (const MemberId member : members) {
    order.emplace_back(survey_.is_listed(survey_.parent_of(member)),
                       std::ranges::count(speakers, member) == 0, around_.context.random.next(),
                       member);
  }
  std::ranges::sort(order);
  members.resize(kMostProclaimedTo);
  for (size_t i = 0; i < members.size(); ++i) members[i] = std::get<MemberId>(order[i]);
}

void Role::proclaim_to(MemberId member) {
  around_.send(member, Proclaim{upstream_.epoch(), reign_.overrules, members()});
}

// ---- Handing over ----

void Role::hand_over(MemberId successor, bool at_once,
                     const std::optional<control::TransferTicket>& ticket) {
  LANTERNHALL_REQUIRE(reigning());
  ticket_ = ticket;
  become(phase(successor, TransferPhase::kPrepare));
  if (at_once) become(phase(successor, TransferPhase::kProbe));
}

void Role::call_off(MemberId successor) {
  const auto* transfer = std::get_if<HandingOver>(&state_);
  if (transfer && transfer->successor == successor && !transfer->crowned) {
    become(Reigning{});
  }
}

Role::HandingOver Role::phase(MemberId successor, TransferPhase phase) const {
  Duration length = kReportInterval + 6 * around_.round_trip(successor);
  if (phase == TransferPhase::kProbe) {
    // Before the successor is crowned, each speaker must have time to hear of it, and to be asked
    // by it for video.
    Duration farthest{};
    for (const MemberId speaker : around_.media.uploaders()) {
      farthest = std::max(farthest, around_.round_trip(speaker));
    }
    length = std::min(farthest + around_.answer_time(successor),
                      hurried() ? media::kLongestTrip : media::kPlayable);
  }
  const auto* before = std::get_if<HandingOver>(&state_);
  const bool crowned =
      phase == TransferPhase::kCommit || has_lost() || (before != nullptr && before->crowned);
  return {successor, phase, around_.now() + length, crowned};
}

void Role::announce(const HandingOver& transfer) {
  around_.trace({.kind = TraceKind::kTransferPhase,
                 .other = transfer.successor,
                 .detail = static_cast<uint64_t>(transfer.phase)});
  if (transfer.phase == TransferPhase::kPrepare)
    around_.host_role.prepare_transfer(transfer.successor);
  if (transfer.phase == TransferPhase::kProbe) survey_.announce_successor(transfer.successor);
  if (transfer.phase == TransferPhase::kCommit && ticket_)
    around_.host_role.record_crown(*ticket_, transfer.successor);
}

void Role::step(HandingOver& transfer) {
  const Time now = around_.now();
  const MemberId successor = transfer.successor;
  const bool crowned = transfer.phase == TransferPhase::kCommit;
  around_.alarm.no_later_than(now + kHeartbeatInterval / 2);
  if (transfer.phase != TransferPhase::kPrepare && upstream_.rival() == successor) {
    return become(Draining{successor, now + kTimeForMoves});
  }
  if (loses_meeting()) return become(Yielding{crowned ? successor : kNobody, now + kYieldFor});
  if (transfer.phase == TransferPhase::kPrepare) return prepare(transfer);
  if (now < transfer.ends) return tell_of(transfer);
  if (!crowned) return become(phase(successor, TransferPhase::kCommit));
  if (upstream_.rival() == kNobody) become(Reigning{});
}

void Role::prepare(HandingOver& transfer) {
  const Time now = around_.now();
  // The previous root must have stepped down first, or a series of transfers would leave the call
  // with two roots for good.
  if (survey_.predecessor() != kNobody) {
    transfer.ends = std::max(transfer.ends, now + kReportInterval);
    return;
  }
  // The plan is made on the map, which does not show a move until it is over.
  const bool linked = has_its_links(transfer);
  const bool late = now >= transfer.ends + (linked ? Duration{} : kLinksTakeLonger);
  const bool seated = !around_.call.hosting || around_.host_role.transfer_prepared();
  if (hurried() ||
      (seated && (late || (linked && !advisor_.moves_under_way() && clears_the_way(transfer))))) {
    become(phase(transfer.successor, TransferPhase::kProbe));
  } else if (late) {
    become(Reigning{});
  }
}

// A page opens a link only when it needs one, which takes a second or more. Until then a talker's
// audio would go up one tree and down the other, and be too late.
bool Role::has_its_links(HandingOver& transfer) {
  const auto is_page = [](const Contact& contact) { return contact.profile.page; };
  if (transfer.linked || std::ranges::none_of(around_.transport.contacts(), is_page)) return true;
  if (around_.now() < transfer.summon_at) return false;
  transfer.summon_at = around_.now() + 2 * kHeartbeatInterval;
  std::vector<MemberId> members = around_.media.uploaders();
  members.resize(std::min(members.size(), kSpeakersLinkedFirst));
  std::ranges::copy(around_.context.place.children, std::back_inserter(members));
  Summons summons{upstream_.epoch()};
  for (const MemberId member : members) {
    if (!summons.members.full()) summons.members.push_back(member);
  }
  around_.send(transfer.successor, summons);
  return false;
}

// Makes room at the successor before it is crowned, since its children cannot move back to the old
// tree once it is a root.
bool Role::clears_the_way(HandingOver& transfer) {
  if (around_.now() < transfer.repeat_at) return false;
  transfer.repeat_at = around_.now() + 2 * kHeartbeatInterval;
  const TreeMap map = survey_.map();
  const int successor = map.index_of(transfer.successor);
  if (successor == TreeMap::kNone || map.root() == TreeMap::kNone) return true;
  const std::optional<PlannedMove> move = plan_way_for(map, successor);
  if (move) around_.send(move->child, Advice{move->from, move->to, Advice::kMakeWay});
  return !move;
}

// Sends the map directly to those whom the transfer concerns, since it may come down the tree too
// late. The map only smooths the change, which the crown makes, so it is never queued.
void Role::tell_of(HandingOver& transfer) {
  if (around_.now() < transfer.repeat_at || upstream_.rival() != kNobody) return;
  transfer.repeat_at = around_.now() + kHeartbeatInterval;
  if (transfer.phase == TransferPhase::kCommit) {
    const bool last_resort =
        around_.intent() == Intent::kGoing && survey_.last_resort() == transfer.successor;
    around_.send(transfer.successor, Crown{upstream_.epoch(), ticket_, last_resort});
  }
  std::vector<MemberId> concerned = around_.media.uploaders();
  concerned.insert(concerned.begin(), transfer.successor);
  // On a thin uplink, all but the successor and the first talker take turns.
  const size_t bytes = kMapBytes + kMapBytesForAMember * around_.call.roster().members().size();
  const auto most = static_cast<size_t>(std::max(
      kShareForTelling * around_.media.uplink_kbps() / flow::kbps_of(bytes, kHeartbeatInterval),
      3.));
  if (concerned.size() > most) {
    const auto turn = static_cast<size_t>(around_.now().time_since_epoch() / kHeartbeatInterval);
    const std::span others = std::span(concerned).subspan(2);
    std::rotate(others.begin(), others.subspan(turn * (most - 2) % others.size()).begin(),
                others.end());
    concerned.resize(most);
  }
  for (const MemberId member : concerned) survey_.send_map(member);
}

MemberId Role::successor() const {
  return std::visit(
      [](const auto& state) {
        if constexpr (requires { state.successor; }) return state.successor;
        return kNobody;
      },
      state_);
}

MemberId Role::reigning_successor() const {
  return has_lost() && upstream_.rival() == successor() ? successor() : kNobody;
}

// ---- Draining and yielding ----

// The old root goes last, since those who stay below it fall behind with it.
void Role::step(const Draining& draining) {
  if (!winner_lives()) return become(Reigning{});
  const bool overtaken = reigning_successor() == kNobody;
  if (!overtaken && !departure_.emptied() && around_.now() < draining.ends) return;
  if (!overtaken) seeker_.move_to(departure_.own_adopter(), Urgency::kPressed);
  become(Yielding{draining.successor, draining.ends + kYieldFor});
}

void Role::step(const Yielding& yielding) {
  if (!winner_lives()) return become(Reigning{});
  if (around_.now() >= yielding.ends) become(Following{});
}

// If the winner restarts, its next run's datagrams would be mistaken for signs that it still
// reigns. A transfer to it begins again with that run.
void Role::on_restart(MemberId member) {
  if (!has_lost() || member != upstream_.rival()) return;
  upstream_.forget_rival();
  if (member == successor()) return become(phase(member, TransferPhase::kPrepare));
  become(Reigning{});
}

// A root that has lost takes the call back only if the winner is dead. Missing proclamations do not
// prove that, because taking on a tree is just what fills the winner's link, and outbidding it then
// would start a duel. So any datagram from the winner counts as a sign of life, and so does any
// member that it feeds.
bool Role::winner_lives() {
  if (const Contact* winner = around_.transport.find(upstream_.rival())) {
    upstream_.confirm_rival(winner->last_heard);
  }
  if (upstream_.rival_is_overdue()) root_failure_.hail_witnesses();
  return upstream_.rival() != kNobody;
}

}  // namespace lanternhall::tree
