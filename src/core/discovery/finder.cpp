#include "core/discovery/finder.h"

#include <utility>

#include "core/link/address_scope.h"

namespace lanternhall::discovery {
using link::Standing;

namespace {

static_assert(link::Identity::kMaxNoteBytes <= rendezvous::kMaxNoteBytes);

constexpr Duration kFindingHoldsFor = Obstacles::kFindingHoldsFor;
// A member that is listed under another secret writes to the server again within this time.
constexpr Duration kUnlistedHoldsFor = 3s;
constexpr Duration kSoughtFor = 1s;
constexpr Duration kDoorKnownFor = 5s;
constexpr Duration kKeeperAnswersWithin = 1500ms;
// An introduced member gets this long to open its NAT, counted from when this peer asked.
constexpr Duration kHeadStart = 25ms;
constexpr size_t kAnchorsAndUnderstudies = 2 * rendezvous::kAnchorsPerCall;
// A withdrawal is sent twice, since its sender does not stay for an answer.
constexpr int kCopiesOfAWithdrawal = 2;
// A page that has been told of a newcomer has sent its ticket by the first of these, and nine of
// ten are connected by the second.
constexpr Duration kTimeToAnswer = 650ms;
constexpr Duration kTimeToConnect = 1600ms;
constexpr size_t kCrowd = 8;  // of newcomers between two reviews

// The host is the member that a newcomer needs, and the one whose death is noticed at once. Anyone
// can reach a member without a NAT, and few can reach one behind a symmetric NAT.
auto anchor_rank(const Contact& contact, MemberId host) {
  const Nat nat = contact.profile.nat;
  return std::tuple(nat == Nat::kSymmetric, contact.id != host, nat != Nat::kOpen,
                    contact.profile.last_resort, contact.id);
}

bool has_family(const link::Details& details, bool ipv4) {
  const auto fits = [ipv4](const Address& address) {
    return link::is_public(address) && is_ipv4(address) == ipv4;
  };
  return fits(details.outside) || std::ranges::any_of(details.locals, fits);
}

bool is_open_door(const std::unique_ptr<link::Link>& link) {
  return link->stage == link::Stage::kStranger && link->listed_at != kLongAgo &&
         link->profile().nat == Nat::kOpen;
}

bool knows_most(const link::Directory& directory) {
  const size_t fewest =
      directory.is_large() ? link::Directory::kLargestMesh : link::Directory::kLargestMeshOfAPage;
  return 4 * directory.contacts().size() >= 3 * std::max(directory.members(), fewest);
}

// A page can hold only so many connections, and newcomers must leave some for the tree. One
// that is itself in a crowd is also sought by those who got its card from others, and a phone is
// soon overloaded.
bool is_busy_page(const Contact& self, const Place& place, const link::Directory& directory) {
  constexpr int kMostConnections = 80;
  constexpr int kFewConnections = 24;
  const bool takes_few = (directory.is_large() && place.epoch == Epoch{}) ||
                         (directory.is_sparse() && self.profile.last_resort);
  const int most = takes_few ? kFewConnections : kMostConnections;
  const auto is_open = [](const auto& link) { return link->demand.sought; };
  return self.profile.page && std::ranges::count_if(directory.links(), is_open) >= most;
}

}  // namespace

// A member on the server's machine or behind its router has the server's public address. Its port
// is a guess, which is right for most routers.
Address as_seen_from_here(Address listed, const Address& server, const Address& own) {
  const bool on_its_machine = link::is_own_machines(listed) && !link::is_own_machines(server);
  const bool behind_its_router = link::is_private_v4(listed) && is_ipv4(server) &&
                                 link::is_public(server) && link::is_public(own);
  if (on_its_machine || behind_its_router) listed.ip = server.ip;
  return listed;
}

Finder::Finder(Context& context, link::Identity& identity, link::Directory& directory,
               link::Sender& sender, link::Paths& paths, Letters& letters)
    : context_(context),
      identity_(identity),
      directory_(directory),
      sender_(sender),
      paths_(paths),
      letters_(letters),
      code_(context.config.invite_code),
      client_(context, identity.call(), identity.invite().listing_key(code_)),
      role_{.anchor = context.config.creates_call, .seeking = true},
      seen_at_(context.config.rendezvous.size()),
      shows_nobody_(seen_at_.size()) {
  client_.set_role(role_);
}

// Each further request of a newcomer's would set other members calling.
Time Finder::deadline() const {
  const bool is_answered = paths_.dials().last_ticket_at() > called_pages_at_;
  const Time rested = called_pages_at_ + (is_answered ? kTimeToConnect : kTimeToAnswer);
  return std::max(client_.deadline(), role_.seeking ? rested : kLongAgo);
}

void Finder::on_timer() {
  if (std::exchange(held_log_, context_.holds_log) != context_.holds_log)
    client_.on_identity_changed();
  role_.hides |= doubts_door();
  client_.set_role(role_);
  while (std::optional<RendezvousClient::Outgoing> outgoing = client_.poll()) {
    if (const auto server = client_.server_of(outgoing->request.token);
        server && !client_.answers(*server))
      send_withdrawals(client_.moves_told(*server));
    std::array<uint8_t, link::Identity::kMaxNoteBytes> storage;
    Writer note(storage);
    identity_.write_note(note, standing());
    if (only_looks_) outgoing->request.warrant = rendezvous::Warrant{};
    const Bytes sealed_identity =
        outgoing->needs_identity && !only_looks_
            ? letters_.sealed_identity(identity_.invite(), outgoing->request.token)
            : Bytes{};
    outgoing->request.note = note.written();
    if (auto& warrant = outgoing->request.warrant) warrant->sealed_identity = sealed_identity;
    send(*outgoing);
  }
}

void Finder::on_left() {
  knocker_.on_left();
  send_withdrawals(client_.withdrawals());
}

void Finder::move_room() {
  send_withdrawals(client_.move_to(identity_.call(), identity_.invite().listing_key(code_)));
}

void Finder::send_withdrawals(std::span<const RendezvousClient::Outgoing> batch) {
  for (const RendezvousClient::Outgoing& outgoing : batch) {
    for (int copy = 0; copy < kCopiesOfAWithdrawal; ++copy) send(outgoing);
  }
}

void Finder::send(const RendezvousClient::Outgoing& outgoing) {
  std::array<uint8_t, rendezvous::kMaxBytes> buffer;
  Writer out(buffer);
  write(out, outgoing.request);
  sender_.send_raw(outgoing.server, out.written(), Priority::kControl);
}

bool Finder::is_better_anchor(const Contact& contact) const {
  return contact.path != Path::kNone &&
         anchor_rank(contact, host_) < anchor_rank(identity_.contact(), host_);
}

// A newcomer may share the best anchors' public address, behind a NAT that does not hairpin, so the
// best member elsewhere then comes second. It may also have only one address family. So if they all
// lack one, the best member that has it takes the last place.
size_t Finder::anchor_place() const {
  using Candidate =
      std::pair<decltype(anchor_rank(identity_.contact(), host_)), const link::Details*>;
  const link::Details* const own = &identity_.details();
  std::vector<Candidate> line{{anchor_rank(identity_.contact(), host_), own}};
  for (const Contact& contact : directory_.contacts()) {
    const link::Link* link = contact.path != Path::kNone ? directory_.current(contact.id) : nullptr;
    if (link != nullptr) line.emplace_back(anchor_rank(contact, host_), &link->card.details);
  }
  std::ranges::sort(line, {}, &Candidate::first);
  const auto elsewhere = std::find_if(line.begin() + 1, line.end(), [&](const Candidate& one) {
    return !shares_address(*one.second, *line.front().second);
  });
  if (elsewhere != line.end() &&
      std::cmp_greater_equal(elsewhere - line.begin(), rendezvous::kAnchorsPerCall))
    std::rotate(line.begin() + 1, elsewhere, elsewhere + 1);
  for (const bool ipv4 : {true, false}) {
    const auto best = std::ranges::find_if(
        line, [&](const Candidate& one) { return has_family(*one.second, ipv4); });
    if (best == line.end() || std::cmp_less(best - line.begin(), rendezvous::kAnchorsPerCall))
      continue;
    std::rotate(line.begin() + rendezvous::kAnchorsPerCall - 1, best, best + 1);
  }
  return std::ranges::find(line, own, &Candidate::second) - line.begin();
}

// Members behind symmetric NATs depend on an anchor without one, and a quiet link would take a
// keepalive to show that it has died.
void Finder::check_on_open_anchors() {
  if (identity_.details().profile.nat != Nat::kOpen || role_.rank >= kAnchorsAndUnderstudies)
    return;
  for (const Contact& contact : directory_.contacts()) {
    if (contact.profile.nat != Nat::kOpen || !is_better_anchor(contact)) continue;
    if (link::Link* link = directory_.current(contact.id)) paths_.check_on(*link);
  }
}

// The door may have closed without this peer knowing, and its room would then be the one that
// strangers see. A member that has been away waits to be told, and is meanwhile only introduced to
// those who are listed. One that has stayed with the others waits only a moment for the keeper,
// since a call must be found even without one.
bool Finder::doubts_door() const {
  const GuestTable& guests = directory_.guests();
  // Whoever is listed in its room has made sure of the door.
  if (guests.reception != Reception::kInside && knows_of_member()) return false;
  const Duration wait = guests.is_behind ? kDoorKnownFor : kKeeperAnswersWithin;
  return guests.door_known_at < context_.now - kDoorKnownFor &&
         (guests.is_uninformed || client_.answered_since() > context_.now - wait);
}

// The call moves to a new room when its code changes, since a kicked person holds the old code.
void Finder::follow_code() {
  if (code_ == letters_.code_of_room()) return;
  code_ = letters_.code_of_room();
  move_room();
}

void Finder::follow_door() {
  // Strangers knock only at those who are listed as being inside.
  if (directory_.guests().reception == Reception::kInside && !std::exchange(was_inside_, true)) {
    client_.on_identity_changed();
    if (code_) client_.hurry();
  }
  if (std::exchange(only_looks_, knocker_.is_outside()) == knocker_.is_outside()) return;
  client_.set_visiting(only_looks_);
  if (only_looks_) send_withdrawals(client_.withdrawals());
  follow_code();  // or it would take a place in the bare link's room
  client_.hurry();
}

void Finder::review_role(bool alone, bool settled) {
  follow_code();
  follow_door();
  role_.hides = doubts_door();
  role_.seeking = alone || context_.now - sought_at_ < kSoughtFor;
  if (role_.seeking) knocker_.knock_if_due();
  // Members behind symmetric NATs can reach nobody else, so the only member without a NAT lists
  // itself without waiting to be sure.
  const bool only_door = identity_.details().profile.nat == Nat::kOpen &&
                         !directory_.knows_open_member() &&
                         std::ranges::none_of(directory_.links(), is_open_door);
  // A newcomer in a crowd knows few members, and may wrongly take itself for an anchor and push the
  // root off the list. So the root lists itself again, unless it is a page, which has enough to do.
  const size_t known = directory_.contacts().size();
  if (std::exchange(known_, known) + kCrowd <= known && context_.place.is_root &&
      !identity_.details().profile.page) {
    client_.hurry();
  }
  role_.anchor = is_anchor_;
  if (!alone && directory_.is_sparse() && !knows_most(directory_)) {
    role_.anchor = false;
  } else if (!alone && (settled || only_door) && !directory_.is_crowded()) {
    role_.rank = anchor_place();
    role_.anchor = role_.rank < rendezvous::kAnchorsPerCall;
    check_on_open_anchors();
  }
  // Parts of a call that have lost each other's addresses have a root each, and meet through those.
  role_.anchor |= !alone && context_.place.is_root;
  // A host that is alone must still be found.
  role_.anchor |= host_ == identity_.contact().id;
  is_anchor_ = role_.anchor;
  if (!alone && usher_.begins_turn(host_ == identity_.contact().id)) {
    client_.on_identity_changed();
    client_.hurry();
  }
  if (!is_anchor_ && usher_.has_turn()) {
    role_.anchor = true;
    role_.rank = std::max(role_.rank, rendezvous::kAnchorsPerCall - 1);
  }
  client_.set_role(role_);
}

Standing Finder::standing() const {
  if (!role_.seeking && (usher_.has_turn() || (role_.anchor && !is_anchor_)))
    return {Standing::kUsher};
  // In a crowd, the log may come before a slot does.
  const bool is_new =
      !context_.holds_log || (directory_.is_crowded() && !directory_.contacts().empty());
  if (context_.place.epoch == Epoch{} && is_new && !context_.config.creates_call) {
    const auto ticks = (context_.now - started_) / Standing::kTick;
    return {Standing::kNewcomer,
            static_cast<uint8_t>(std::min<int64_t>(ticks, Standing::kMostTicks))};
  }
  return {};
}

// A page pays for each connection. An usher is there only for those who need one. A newcomer is of
// use to another only while the call has too few members to give each a slot, or if both are shut
// out and must find a host of their own.
bool Finder::has_use_for(const link::Identity::Note& note, bool it_is_looking) const {
  const Standing own = standing();
  const bool is_stranded =
      role_.seeking && (identity_.details().profile.nat == Nat::kSymmetric ||
                        context_.now - client_.seeking_since() >= Usher::kStrandedAfter);
  const bool it_is_stranded = note.standing.waited() >= Usher::kStrandedAfter;
  // Ushers may have pushed everyone else off the list, and the parts of a split call must meet.
  if (note.standing.kind == Standing::kUsher && !role_.seeking)
    return own.kind == Standing::kMember && !directory_.is_crowded();
  if (note.standing.kind == Standing::kUsher)
    return !it_is_looking || is_stranded || !directory_.is_crowded();
  if (own.kind == Standing::kUsher)
    return it_is_looking || it_is_stranded || usher_.looks_for_stranded();
  const bool is_dear = note.card.details.profile.page || identity_.details().profile.page;
  if (!is_dear || note.standing.kind != Standing::kNewcomer || own.kind != Standing::kNewcomer)
    return true;
  return !directory_.is_crowded() && (may_be_small_call() || (is_stranded && it_is_stranded));
}

// In a small call all connect to each other anyway, so newcomers may as well begin.
bool Finder::may_be_small_call() const {
  return is_call_young_ && directory_.links().size() < link::Directory::kLargestMeshOfAPage;
}

void Finder::on_server_moved(size_t server) {
  seen_at_[server] = {};
  client_.hurry();
}

std::optional<link::Sighting> Finder::on_reply(ByteView datagram) {
  const std::optional<rendezvous::Reply> reply = rendezvous::read_reply(datagram);
  const std::optional<size_t> server = reply ? client_.server_of(reply->token) : std::nullopt;
  if (!reply || !server) {
    ++(reply ? context_.counters.foreign_dropped : context_.counters.malformed_dropped);
    return std::nullopt;
  }
  if (!client_.on_reply(*server, *reply)) {
    ++context_.counters.replayed_dropped;
    return std::nullopt;
  }
  // The server may have missed that this room is to replace the last one.
  if (reply->full) send_withdrawals(client_.moves_told(*server));
  const Duration round_trip = context_.now - client_.asked_at(*server);
  // The listed members are told of this peer by its first request with a cookie, which may only now
  // be leaving.
  std::optional<Duration> opened_in;
  if (role_.seeking) {
    opened_in =
        reply->proven ? std::max(kHeadStart - round_trip, {}) : std::max(kHeadStart, round_trip);
  }
  const Address at = context_.config.rendezvous[*server];
  shows_nobody_[*server] = reply->count == 0;
  if (reply->proven && role_.seeking) shown_list_at_ = context_.now;
  const auto entries = std::span(reply->entries).first(reply->count);
  for (const auto& entry : entries) {
    if (!is_known(entry.address))
      hear(*server, {reply->token, reply->cookie, {}, entry.origin, entry.note}, true);
  }
  knocker_.on_reply();
  note_who_is_inside();
  if (role_.seeking) knocker_.knock_if_due();
  follow_door();
  const bool is_newcomer = standing().kind == Standing::kNewcomer;
  size_t insiders = 0;
  bool names_page = false;
  // Anchors come first.
  for (const auto& entry : entries) {
    if (!is_known(entry.address) || only_looks_) continue;
    // Then this server is asked in that family too.
    const bool other_family = is_ipv4(entry.address) != is_ipv4(at);
    if (other_family && client_.is_spare(*server)) continue;
    const std::optional<link::Identity::Note> note = identity_.read_note(entry.note);
    if (!note) continue;
    if (note->standing.kind != Standing::kNewcomer) {
      const Profile& profile = note->card.details.profile;
      names_page |= profile.page && can_meet(profile, identity_.details().profile);
      is_call_young_ = ++insiders < rendezvous::kAnchorsPerCall;
    }
    if (note->standing.kind == Standing::kUsher && is_newcomer) {
      // The list changes so fast that only those on a proven reply have been told of this peer.
      if (!reply->proven) continue;
      directory_.on_crowd_told(link::Crowd::kArriving);
    }
    meet(note, {as_seen_from_here(entry.address, at, reply->seen_at), false, opened_in});
  }
  if (is_newcomer && reply->proven && names_page && !may_be_small_call())
    called_pages_at_ = context_.now;
  return link::Sighting{at, reply->seen_at, std::exchange(seen_at_[*server], reply->seen_at)};
}

void Finder::on_introduction(ByteView datagram) {
  const auto introduction = rendezvous::read_introduction(datagram);
  if (!introduction) {
    ++context_.counters.malformed_dropped;
  } else if (const auto server = client_.server_of(introduction->token); !server) {
    ++context_.counters.foreign_dropped;
  } else if (!only_looks_) {
    const Address address = as_seen_from_here(
        introduction->entry.address, context_.config.rendezvous[*server], seen_at_[*server]);
    meet(identity_.read_note(introduction->entry.note), {address, true});
  }
}

void Finder::on_delivery(const rendezvous::Delivery& delivery) {
  if (const std::optional<size_t> server = client_.server_of(delivery.token)) {
    hear(*server, delivery, false);
  } else {
    ++context_.counters.foreign_dropped;
  }
}

void Finder::hear(size_t server, const rendezvous::Delivery& delivery, bool is_listed) {
  const Letters::Envelope envelope{identity_.invite(), context_.config.rendezvous[server],
                                   delivery.token, delivery.cookie, delivery.origin};
  const std::optional<LetterBody> letter = letters_.open(envelope, delivery.body);
  if (!letter) return;
  if (letter->version != kWireVersion) {
    note_version(letter->version, letter->key);
    return;
  }
  if (letter->key == identity_.contact().key) return hear_duplicate(*letter);
  is_listed ? knocker_.on_listed(envelope, *letter) : knocker_.on_answer(*letter);
  // Whoever holds the same code as this peer is outside too.
  if (knocker_.is_outside() && !letter->is_inside && !letters_.is_from_member(*letter) &&
      letters_.holds_own_code(*letter)) {
    return;
  }
  if (letters_.on_letter(envelope, *letter) && letter->card && is_known(delivery.address)) {
    Meeting meeting{as_seen_from_here(delivery.address, envelope.server, seen_at_[server]), true};
    if (letter->kind == LetterBody::Kind::kAnswer) meeting.opened_in = 0ms;
    meet(link::Identity::Note{.card = *letter->card}, meeting);
  }
  const MemberId member = context_.config.suite->member_id(letter->key);
  if (!letter->lacks_log && directory_.ban_of(member) == nullptr)
    found_other_code_at_ = context_.now;
}

void Finder::hear_duplicate(const LetterBody& letter) {
  if (letter.boot != identity_.contact().boot) found_own_identity_at_ = context_.now;
}

void Finder::note_version(uint8_t version, const PublicKey& key) {
  if (letters_.is_kicked(key)) return;
  const bool news = context_.now - found_other_version_at_ > kFindingHoldsFor;
  found_other_version_at_ = context_.now;
  found_older_ = version < kWireVersion;
  if (!news) return;
  context_.driver.warn(
      {Cause::kOtherVersion,
       found_older_
           ? "someone with this invite runs an older version of Lanternhall, and must upgrade to "
             "take part"
           : "someone with this invite runs a newer version of Lanternhall: upgrade to meet them"});
}

void Finder::meet(const std::optional<link::Identity::Note>& note, const Meeting& meeting) {
  const auto& [address, it_is_looking, opened_in] = meeting;
  if (!note) return;
  if (note->version != kWireVersion) {
    note_version(note->version, note->card.credentials.key);
    return;
  }
  const link::Card& card = note->card;
  const Contact& self = identity_.contact();
  if (card.credentials.key == self.key && card.credentials.boot != self.boot) {
    found_own_identity_at_ = context_.now;
    if (!it_is_looking) return;
  }
  if (!has_use_for(*note, it_is_looking)) return;
  // A busy page ignores a newcomer, which goes on asking and is introduced again.
  if (it_is_looking && is_busy_page(self, context_.place, directory_)) return;
  if (note->standing.kind == Standing::kNewcomer && standing().kind != Standing::kNewcomer &&
      !usher_.takes(*note))
    return;
  link::Link* link = directory_.enter(card);
  if (link == nullptr) return;
  if (link->stage == link::Stage::kBanned) {
    // This also opens the NAT, so that it is told again if the notice comes too early.
    sender_.tell_banned(*link, {address});
    return;
  }
  // A run that crashed stays listed for a while.
  if (link->stage == link::Stage::kDisplaced && !it_is_looking && !role_.seeking) return;
  found_member_at_ = link->listed_at = context_.now;
  directory_.update(*link, card.details);
  if (it_is_looking) usher_.on_caller(*link);
  obstacles_.on_listed(link->id, link->card.details, address);
  const bool may_have_moved = context_.place.is_root && address != link->route.address;
  if (!directory_.in_touch(*link) || it_is_looking || role_.seeking || may_have_moved) {
    link->hint = address;
    if (opened_in) paths_.on_introduced(*link);
    const bool behind_nat = !link::is_open_at(card.details, address);
    link->demand.until = context_.now + link::Demand::kLasts;
    paths_.search(*link, opened_in && behind_nat ? *opened_in : 0ms);
  }
}

void Finder::seek_members() {
  sought_at_ = context_.now;
  role_.seeking = true;
  client_.set_role(role_);
}

// Members take themselves off the lists when they leave, or replace the invite.
bool Finder::is_nobody_listed() const {
  bool all_empty = true;
  for (size_t server = 0; server < shows_nobody_.size(); ++server)
    all_empty &= shows_nobody_[server] || !client_.answers(server);
  return all_empty;
}

bool Finder::knows_of_member() const {
  return context_.now - found_member_at_ <=
         (is_nobody_listed() ? kUnlistedHoldsFor : kFindingHoldsFor);
}

// A server that has just restarted lists nobody either.
void Finder::note_who_is_inside() {
  const Time settled = context_.now - kUnlistedHoldsFor;
  if (knocker_.empty_since() == kNever) {
    nobody_inside_since_ = kNever;
  } else if (client_.answered_since() <= settled &&
             (is_nobody_listed() || knocker_.empty_since() <= settled)) {
    nobody_inside_since_ = std::min(nobody_inside_since_, context_.now);
  }
}

// A server knows nothing of admissions. Its first lists of the door's room can be empty by mistake.
Time Finder::door_heard_at() const {
  const bool is_empty = nobody_inside_since_ <= context_.now - kUnlistedHoldsFor;
  return std::min(client_.heard_at(), is_empty ? kNever : knocker_.informed_at());
}

Time Finder::door_seemed_empty_at() const {
  return nobody_inside_since_ != kNever ? client_.heard_at() : kLongAgo;
}

Reason Finder::why_alone(bool had_company, const Reason& carriers_trouble) const {
  if (!client_.any_server_answers()) {
    if (client_.any_server_is_full()) {
      return {Cause::kServerFull,
              "the rendezvous is full, so the call cannot be found until it has room: its operator "
              "can raise --max-calls"};
    }
    return obstacles_.to_rendezvous();
  }
  if (context_.now - found_other_version_at_ <= kFindingHoldsFor) {
    return {Cause::kOtherVersion,
            found_older_
                ? "the call's members run an older version of Lanternhall: they must "
                  "upgrade before this peer can join"
                : "the call's members run a newer version of Lanternhall: upgrade to join"};
  }
  if (directory_.guests().reception == Reception::kWaiting && door_heard_at() < client_.heard_at())
    return "nobody in the meeting answers, so this peer cannot tell whether it has been let in";
  if (!knows_of_member()) {
    if (had_company && context_.now - shown_list_at_ > kFindingHoldsFor)
      return "this peer has been asleep or out of touch, and is looking for the others";
    if (!had_company && context_.now - found_own_identity_at_ <= kFindingHoldsFor) {
      return "another process with this identity is alone in the call, or has just crashed: go on "
             "there, or this one takes its place once someone else joins";
    }
    if (!had_company && context_.now - found_other_code_at_ <= kFindingHoldsFor) {
      return "someone was kicked or the door was closed since this invite was made: "
             "wait until the call has a host, or ask for its newest invite";
    }
    return had_company
               ? "everyone else is gone, and the rendezvous knows no other member: stay, and the "
                 "call goes on when they come back, or leave and start a new one"
               : "the rendezvous knows no other member: the call has ended, or its invite was "
                 "replaced";
  }
  return obstacles_.to_members(had_company, carriers_trouble);
}

}  // namespace lanternhall::discovery
