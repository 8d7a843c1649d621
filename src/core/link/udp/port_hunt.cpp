#include "core/link/udp/port_hunt.h"

namespace lanternhall::link {
namespace {

using Phase = Hunt::Phase;

// This many direct paths are enough: one to lose, one to go on with, and one more while the first
// is replaced.
constexpr size_t kEnoughDirect = 3;
constexpr size_t kEnoughOpen = 2;
// A peer that does not know its kind of NAT first gives plain punches this long.
constexpr Duration kPunchFirstFor = 1s;
constexpr Duration kAnswerWithin = 2s;
// One hunt is enough for a first path, so the next member is asked only if that one is slow.
constexpr Duration kFirstAnswerWithin = 500ms;
constexpr Duration kFirstHitWithin = 1s;
constexpr Duration kAskFor = 6s;
constexpr Duration kHuntFor = 5s;
constexpr Duration kLostAfter = 500ms;
constexpr Duration kListedFor = 2s;
constexpr Duration kFirstPause = 500ms;
constexpr uint8_t kMostDoublings = 7;
constexpr Duration kMappingLifetime = 30s;
// The driver is told of mappings before they are made, up to this many and this long ahead.
constexpr size_t kKeptAhead = 64;
constexpr Duration kKeptAheadFor = 500ms;

constexpr size_t kTryBytes = sizeof(DatagramKind) + sizeof(RunTag);
constexpr Duration kStep = 20ms;
constexpr uint16_t kOpenedInAStep = 32;
constexpr uint16_t kTriedInAStep = 8;
constexpr uint16_t kMostTries = 1280;  // all miss 256 random ports once in 160 hunts
// Enough mappings to open every socket for one more first path, while other tries go on.
constexpr size_t kReserve = PortHunt::kSocketsForAFirstPath + 64;
// Enough mappings, on average, for eight members that have no path yet.
constexpr size_t kAnchorsReserve = 1024;
constexpr uint8_t kMostGreetings = 8;
constexpr Duration kGreetAgainAfter = 150ms;
constexpr uint8_t kPastOwnRouter = 2;

constexpr int32_t kLowestPort = 1024;
constexpr int32_t kPorts = 65536 - kLowestPort;
// Neither shares a factor with kPorts. The second crosses all ports in one hunt, and cannot step
// over a run of kSockets.
constexpr int32_t kStride = 31;
constexpr int32_t kBlindStride = 127;

// Any order finds random ports equally well. Strides outward from the last known port also find, in
// a few tries, ports that are handed out in sequence or from one block.
uint16_t port_at(int32_t step, int32_t known, int32_t stride) {
  const int32_t strides = (step / 2 + 1) * (step % 2 == 0 ? 1 : -1);
  return static_cast<uint16_t>(
      kLowestPort + ((known - kLowestPort + strides * stride) % kPorts + kPorts) % kPorts);
}

bool may_be_symmetric(Nat nat) { return nat == Nat::kSymmetric || nat == Nat::kUnknown; }
bool may_be_cone(Nat nat) { return nat == Nat::kCone || nat == Nat::kUnknown; }

// A run that was taken to be over can show otherwise only at the rendezvous, until it has a path.
bool may_be_running(const Link& link) {
  if (link.stage == Stage::kDormant || link.stage == Stage::kDisplaced)
    return link.listed_at > link.since;
  return link.stage == Stage::kStranger || link.stage == Stage::kCurrent;
}

}  // namespace

// The earlier run's count does not say when each mapping was made, so all are dated to its last
// one.
PortHunt::PortHunt(Context& context, const Identity& identity, Directory& directory, Sender& sender,
                   Paths& paths)
    : context_(context),
      identity_(identity),
      directory_(directory),
      sender_(sender),
      paths_(paths),
      mapped_at_(std::min<size_t>(context.config.earlier_mappings.count, kMostMappings),
                 context.now + kKeptAheadFor - context.config.earlier_mappings.age) {}

// A hub of a large call also needs a mapping for each member, and more may be coming.
size_t PortHunt::mappings_left() const {
  const size_t most = kMostMappings - (directory_.is_large() ? kMaxMembers : 0);
  return most - std::min(most, mapped_at_.size());
}

bool PortHunt::opens_for(const Link& link) const {
  return may_be_symmetric(identity_.details().profile.nat) && may_be_cone(link.profile().nat);
}

bool PortHunt::tries_for(const Link& link) const {
  return may_be_cone(identity_.details().profile.nat) && may_be_symmetric(link.profile().nat);
}

bool PortHunt::is_gamble(const Link& link) const {
  return identity_.details().profile.nat == Nat::kUnknown && may_be_symmetric(link.profile().nat);
}

// A further path must not use the mappings that a first path needs. That may be this peer's own
// after a move or a restart, or that of a member who can ask only the anchors.
size_t PortHunt::kept_for_first_paths(const Link& link) const {
  if (!answers(link)) return 0;
  if (opens_for(link)) return kReserve;
  return is_anchor_ && link.profile().partners.has_met_anyone() ? kAnchorsReserve : 0;
}

// Two members that keep failing to connect must still have mappings left for the next member to
// come.
size_t PortHunt::mappings_to_begin(const Link& link) const {
  return kSockets +
         (is_gamble(link) && hunt_of(link).walks > 0 ? kReserve : kept_for_first_paths(link));
}

size_t PortHunt::kept_from_tries(const Link& link) const {
  return is_gamble(link) ? kReserve : kept_for_first_paths(link);
}

// A peer that hunts with several others while its kind of NAT is unknown more likely has a cone
// NAT, and then needs its mappings for tries.
uint16_t PortHunt::sockets_for(const Link& link) const {
  const auto hunts = std::ranges::count_if(
      directory_.links(), [](const auto& each) { return hunt_of(*each).phase == Phase::kHunting; });
  if (is_gamble(link) && hunts > 2) return 0;
  return has_path_out() || (is_gamble(link) && hunts > 1) ? kSockets : kSocketsForAFirstPath;
}

bool PortHunt::has_path_out() const {
  return std::ranges::any_of(directory_.links(), [&](const auto& link) {
    return is_direct(*link) && !shares_address(identity_.details(), link->card.details);
  });
}

bool PortHunt::is_huntable(const Link& link) const {
  if (is_or_meets_page(identity_.details(), link.card.details.outside)) return false;
  // A refusal explains the failure better than a NAT that nobody has seen, and tries would make a
  // plain Linux router change its port.
  if (identity_.details().profile.nat == Nat::kUnknown && puncher_of(link).taking_turns())
    return false;
  // Two that may both be symmetric would spend the mappings that a sure hunt needs.
  if (is_gamble(link) && !is_direct(link) && knows_a_cone()) return false;
  return may_be_running(link) && (opens_for(link) || tries_for(link)) &&
         is_known(link.card.details.outside) && is_known(identity_.details().outside);
}

bool PortHunt::knows_a_cone() const {
  return std::ranges::any_of(directory_.links(), [&](const auto& link) {
    return link->profile().nat == Nat::kCone && link->stage != Stage::kBanned && is_alive(*link);
  });
}

bool PortHunt::is_alive(const Link& link) const {
  return answers(link) || context_.now - link.listed_at < kListedFor;
}

bool PortHunt::answers(const Link& link) const {
  return directory_.in_touch(link) && !link.is_deaf_to_us(context_.now) &&
         (link.unanswered < 2 || context_.now - link.route_heard < kLostAfter);
}

// A card that an earlier hunt has already used may be a dead member's, so only a newer one counts.
bool PortHunt::names_us(const Link& link) const {
  return link.card.details.version > hunt_of(link).spent_version &&
         link.profile().partners.names(identity_.contact().boot);
}

bool PortHunt::review(std::span<const MemberId> needed, bool is_anchor) {
  is_anchor_ = is_anchor;
  forget_old_mappings();
  for (const auto& link : directory_.links()) {
    if (hunt_of(*link).phase != Phase::kIdle) advance(*link);
    if (context_.now - hunt_of(*link).found_at >= kMappingLifetime) hunt_of(*link).found = {};
  }
  list_partners();
  bool by_rendezvous = false;
  const auto name = [&](Link& link) {
    enter(link, Phase::kAsked);
    advance(link);
    list_partners();
    by_rendezvous = by_rendezvous || !answers(link);
  };
  for (const auto& link : directory_.links()) {
    if (hunt_of(*link).phase != Phase::kIdle || !is_huntable(*link)) continue;
    // A route that was given up for lost may come back.
    if (is_direct(*link) ? hunt_of(*link).greetings > 0 || names_us(*link)
                         : names_us(*link) && partners_.has_room_for_hunt() &&
                               mappings_left() >= mappings_to_begin(*link)) {
      name(*link);
    }
  }
  while (Link* link = next_to_ask(needed)) name(*link);
  close_idle_sockets();
  return by_rendezvous;
}

// Hunts under way are listed first. Otherwise a member that had connected to eight phones would
// have no room to agree to a ninth.
void PortHunt::list_partners() {
  partners_ = Partners{identity_.contact().boot};
  for (const bool met : {false, true}) {
    for (const auto& link : directory_.links()) {
      const Phase phase = hunt_of(*link).phase;
      if (phase == Phase::kIdle || (phase == Phase::kMet) != met || partners_.full()) continue;
      partners_.add(link->boot(), met);
    }
  }
}

void PortHunt::advance(Link& link) {
  Hunt& hunt = hunt_of(link);
  const Duration lasted = context_.now - hunt.since;
  if (!is_huntable(link)) return enter(link, Phase::kIdle);
  if (is_direct(link)) return enter(link, Phase::kMet);
  if (hunt.phase == Phase::kAsked && names_us(link)) return enter(link, Phase::kHunting);
  const Duration patience = hunt.phase == Phase::kAsked     ? kAskFor
                            : hunt.phase == Phase::kHunting ? kHuntFor
                                                            : kLostAfter;
  if (lasted >= patience) enter(link, Phase::kIdle);
}

void PortHunt::enter(Link& link, Phase phase) {
  Hunt& hunt = hunt_of(link);
  if (phase == Phase::kIdle) {
    hunt.spent_version = link.card.details.version;
    hunt.failures = std::min<uint8_t>(hunt.failures + 1, kMostDoublings);
  } else if (phase == Phase::kHunting) {
    hunt.greetings = hunt.opened = hunt.tried = 0;
    ++hunt.walks;
    due_ = std::min(due_, context_.now);
  } else if (phase == Phase::kMet) {
    hunt.failures = 0;
    hunt.found = link.route.address;
    hunt.found_at = met_at_[hunt.found.socket] = context_.now;
  }
  hunt.phase = phase;
  hunt.since = context_.now;
}

// Members without a NAT relay to everyone, so a peer that has enough of them hunts for nobody.
Link* PortHunt::next_to_ask(std::span<const MemberId> needed) const {
  const Nat nat = identity_.details().profile.nat;
  if (!may_be_symmetric(nat) || partners_.full()) return nullptr;
  const Time now = context_.now;
  size_t open = 0;
  size_t direct = 0;
  size_t promised = 0;
  bool is_under_way = false;
  Link* best = nullptr;
  const auto is_needed = [&](const Link& link) { return std::ranges::count(needed, link.id) > 0; };
  const auto rank = [&](const Link& link) {
    return std::tuple(is_needed(link), -hunt_of(link).failures, link.profile().uplink_kbps);
  };
  for (const auto& link : directory_.links()) {
    const Hunt& hunt = hunt_of(*link);
    const bool being_greeted =
        link->stage == Stage::kStranger && now - link->since < kPunchFirstFor;
    open += link->profile().nat == Nat::kOpen && !is_thin_relay(link->profile()) &&
            (answers(*link) || being_greeted);
    if (is_direct(*link) || hunt.phase == Phase::kMet) {
      direct += !shares_address(identity_.details(), link->card.details);
    } else if (hunt.phase == Phase::kHunting) {
      ++direct;
      promised += std::max(kSockets - hunt.opened, 0);
      is_under_way |= now - hunt.since < kFirstHitWithin;
    } else if (hunt.phase == Phase::kAsked) {
      // One that cannot hear the question, or will not agree, must not keep others from being
      // asked.
      if (!is_alive(*link) || now - hunt.since >= kAnswerWithin) continue;
      ++direct;
      promised += kSockets;
      is_under_way |= now - hunt.since < kFirstAnswerWithin;
    } else if (hunt.phase == Phase::kIdle && is_huntable(*link) && opens_for(*link) &&
               is_alive(*link) && mappings_left() >= mappings_to_begin(*link) &&
               now - hunt.since >= kFirstPause * (1 << hunt.failures) &&
               (nat == Nat::kSymmetric || now - link->since >= kPunchFirstFor) &&
               (best == nullptr || rank(*link) > rank(*best))) {
      best = link.get();
    }
  }
  if (best == nullptr || open >= kEnoughOpen ||
      promised + kSockets + kept_for_first_paths(*best) > mappings_left()) {
    return nullptr;
  }
  if (is_under_way && !is_gamble(*best) && !has_path_out()) return nullptr;
  return direct < kEnoughDirect || (nat == Nat::kSymmetric && is_needed(*best)) ? best : nullptr;
}

void PortHunt::count_mapping() {
  if (kept_ahead_ == 0 || context_.now - kept_at_ > kKeptAheadFor) {
    kept_ahead_ = kKeptAhead;
    kept_at_ = context_.now;
    context_.driver.keep_mappings(mapped_at_.size() + kept_ahead_);
  }
  --kept_ahead_;
  mapped_at_.push_back(context_.now);
}

void PortHunt::forget_old_mappings() {
  while (!mapped_at_.empty() && context_.now - mapped_at_.front() >= kMappingLifetime) {
    mapped_at_.pop_front();
  }
}

void PortHunt::on_timer() {
  forget_old_mappings();
  due_ = kNever;
  for (const auto& link : directory_.links()) {
    if (hunt_of(*link).phase != Phase::kHunting || is_direct(*link) || !is_huntable(*link))
      continue;
    due_ = context_.now + kStep;
    if (sender_.clear_at(nullptr, Priority::kVideo) <= context_.now + kStep) step(*link);
  }
  if (!hunting()) close_idle_sockets();
}

void PortHunt::step(Link& link) {
  Hunt& hunt = hunt_of(link);
  const Address outside = outside_of(link);
  if (hunt.greetings > 0 && hunt.greetings < kMostGreetings &&
      context_.now - hunt.greeted_at >= kGreetAgainAfter)
    greet(link);
  const int opened =
      opens_for(link) ? std::min<int>(hunt.opened + kOpenedInAStep, sockets_for(link)) : 0;
  for (; hunt.opened < opened && mappings_left() > 0; ++hunt.opened) {
    while (pool_.size() <= hunt.opened) {
      if (!is_open(++last_socket_)) pool_.push_back(last_socket_);
    }
    send(link, {outside.ip, outside.port, pool_[hunt.opened]});
  }
  // Unless it is from the card, the port is only a guess.
  const int32_t stride = outside == link.card.details.outside ? kStride : kBlindStride;
  const int tried = tries_for(link) ? std::min<int>(hunt.tried + kTriedInAStep, kMostTries) : 0;
  for (const size_t kept = kept_from_tries(link); hunt.tried < tried && mappings_left() > kept;
       ++hunt.tried) {
    send(link, {outside.ip, port_at(hunt.tried, outside.port + hunt.walks % kStride, stride)});
  }
}

// A try is not encrypted, since a link's datagrams are numbered and the tries that miss would count
// as loss. A hit only causes a probe, which proves the route.
void PortHunt::send(const Link& link, const Address& to) {
  std::array<uint8_t, kTryBytes> bytes;
  Writer out(bytes);
  Encoder{out}.fixed(DatagramKind::kPortTry, tag_of(identity_.contact().boot));
  count_mapping();
  const bool near = to.socket != 0 && hunt_of(link).refused;
  sender_.send_raw(to, bytes, Priority::kControl, near ? kPastOwnRouter : kAllTheWay);
}

bool PortHunt::on_hit(const Address& from, ByteView datagram) {
  if (datagram.size() != kTryBytes) return false;
  const auto sender = Reader(datagram.subspan(1)).fixed<RunTag>();
  for (const auto& link : directory_.links()) {
    Hunt& hunt = hunt_of(*link);
    if (tag_of(link->boot()) != sender || hunt.phase != Phase::kHunting) continue;
    if (hunt.greetings == kMostGreetings || is_direct(*link)) return true;
    hunt.found = from;
    hunt.found_at = context_.now;
    greet(*link);
    return true;
  }
  return false;
}

void PortHunt::greet(Link& link) {
  ++hunt_of(link).greetings;
  hunt_of(link).greeted_at = context_.now;
  paths_.greet(link, {hunt_of(link).found});
}

bool PortHunt::is_open(uint16_t socket) const {
  return socket == 0 || std::ranges::count(kept_, socket) + std::ranges::count(pool_, socket) > 0;
}

void PortHunt::close_idle_sockets() {
  if (hunting()) return;
  kept_.insert(kept_.end(), pool_.begin(), pool_.end());
  pool_.clear();
  std::erase_if(met_at_,
                [this](const auto& met) { return context_.now - met.second >= kMappingLifetime; });
  std::erase_if(kept_, [&](uint16_t socket) {
    if (met_at_.contains(socket)) return false;
    const bool used = std::ranges::any_of(directory_.links(), [&](const auto& link) {
      return link->route.address.socket == socket || link->hint.socket == socket ||
             hunt_of(*link).found.socket == socket;
    });
    if (!used) context_.driver.close_socket(socket);
    return !used;
  });
}

}  // namespace lanternhall::link
