#include "core/link/directory.h"

#include <utility>

namespace lanternhall::link {
namespace {

constexpr Duration kCountHoldsFor = 5s;
// So many arrivals in so long make a crowd, which then lasts as long again.
constexpr size_t kCrowd = 8;
constexpr Duration kCrowdWithin = 3s;
// Whoever was turned away has called again by then.
constexpr Duration kQueueLasts = 1s;

bool is_worth_passing_on(const Link& link, Details details) {
  const Details& old = link.card.details;
  const auto [low, high] = std::minmax({link.change.uplink_kbps, details.profile.uplink_kbps});
  details.profile.uplink_kbps = old.profile.uplink_kbps;
  return high > low * kRateChangeWorthTelling || details.profile != old.profile ||
         details.outside != old.outside || details.locals != old.locals ||
         details.devices != old.devices || details.pass != old.pass;
}

}  // namespace

Link* Directory::find(const Credentials& credentials) const {
  const auto found = std::ranges::find_if(links_, [&](const auto& link) {
    return link->boot() == credentials.boot && link->card.credentials.key == credentials.key;
  });
  return found == links_.end() ? nullptr : found->get();
}

Link* Directory::enter_passed_on(const Card& card) {
  const GuestTable::Row& row = guests_->of(context_.config.suite->member_id(card.credentials.key));
  const bool welcome = find(card.credentials) != nullptr || identity_.is_invited(card) ||
                       row.may_be_back || (is_sparse() && row.is_present);
  return welcome ? enter(card) : nullptr;
}

Link* Directory::enter(const Card& card) {
  const Credentials& credentials = card.credentials;
  if (Link* known = find(credentials)) return known->stage == Stage::kGone ? nullptr : known;
  const MemberId id = context_.config.suite->member_id(credentials.key);
  if (id == identity_.contact().id || id == kNobody) return nullptr;
  if (links_.size() >= kMaxLinks) {
    make_room();
    return nullptr;
  }
  std::optional<Session> session = identity_.session_with(credentials, unused_number_);
  if (!session) return nullptr;
  Link& link =
      *links_.emplace_back(std::make_unique<Link>(id, card, std::move(*session), context_.now));
  tags_.push_back(tag_of(credentials.boot));
  has_pages_ |= link.profile().page;
  link.change.uplink_kbps = link.profile().uplink_kbps;
  // An earlier link to this run took its record of received datagrams with it, so a replay could
  // not be noticed.
  link.needs_proof =
      std::ranges::count(tombstones_, credentials.boot) > 0 || tombstones_.size() == kMaxTombstones;
  if (ban_of(id) != nullptr) link.stage = Stage::kBanned;
  return &link;
}

// Drops an idle link. The caller is turned away this time, and finds room when it tries again.
void Directory::make_room() {
  const auto& oldest = *std::ranges::min_element(
      links_, {}, [&](const auto& link) { return std::pair(in_touch(*link), link->since); });
  if (!in_touch(*oldest)) drop(*oldest);
}

void Directory::update(Link& link, const Details& details) {
  if (details.version <= link.card.details.version) return;
  if (details.devices != link.card.details.devices || details.profile.away != link.profile().away) {
    ++devices_revision_;
  }
  if (is_worth_passing_on(link, details))
    link.change = {++changes_, details.profile.uplink_kbps, context_.now};
  link.card.details = details;
  if (link.stage == Stage::kCurrent) contact(link).profile = details.profile;
}

void Directory::follow(const GuestTable& guests) {
  guests_ = &guests;
  const size_t before =
      std::exchange(present_, std::ranges::count(guests.rows, true, &GuestTable::Row::is_present));
  // Those who joined before this peer are no arrivals, however quickly it reads of them.
  const Contact& self = identity_.contact();
  if (!std::exchange(is_on_roster_, guests.of(self.id).newest_run == self.boot)) return;
  if (present_ <= before) return;
  std::erase_if(arrivals_, [&](Time at) { return context_.now - at > kCrowdWithin; });
  arrivals_.resize(arrivals_.size() + std::min(present_ - before, kCrowd), context_.now);
  if (arrivals_.size() >= kCrowd && present_ > kLargestMeshOfAPage) on_crowd_seen(Crowd::kArriving);
}

void Directory::Throng::note(Time now, Crowd crowd) {
  if (crowd >= Crowd::kArriving) arrives_until = now + kCrowdWithin;
  if (crowd >= Crowd::kQueueing) queues_until = now + kQueueLasts;
}

Crowd Directory::Throng::at(Time now) const {
  return now < queues_until    ? Crowd::kQueueing
         : now < arrives_until ? Crowd::kArriving
                               : Crowd::kNone;
}

void Directory::on_crowd_seen(Crowd crowd) {
  crowd_seen_.note(context_.now, crowd);
  crowd_.note(context_.now, crowd);
}

bool Directory::waits_for_crowd() const {
  constexpr Duration kBetweenMembers = 50ms;
  const auto turn = static_cast<int>(static_cast<uint64_t>(identity_.contact().id) % members());
  return is_crowded(kBetweenMembers * turn);
}

void Directory::on_members_told(size_t members) {
  if (members < call_size()) return;
  members_told_ = members;
  members_told_until_ = context_.now + kCountHoldsFor;
}

bool Directory::knows(MemberId member, std::optional<BootId> run) const {
  if (const Link* link = current(member); link != nullptr && link->boot() == run) return true;
  return !run || member == identity_.contact().id ||
         std::ranges::find(tags_, tag_of(*run)) != tags_.end();
}

bool Directory::is_listed(const Link& link) const {
  const GuestTable::Row& row = guests_->of(link.id);
  return row.is_present && row.newest_run == link.boot();
}

Link* Directory::incumbent(MemberId member) const {
  const auto found = std::ranges::find_if(links_, [&](const auto& link) {
    return link->id == member && (link->stage == Stage::kCurrent || link->stage == Stage::kDormant);
  });
  return found == links_.end() ? nullptr : found->get();
}

void Directory::make_current(Link& link) {
  ++devices_revision_;
  Link* old = incumbent(link.id);
  const bool replaces = old != nullptr && old != &link;
  const bool takes_place = replaces && old->stage == Stage::kCurrent;
  if (replaces) set_stage(*old, Stage::kDisplaced);
  set_stage(link, Stage::kCurrent);
  link.contact = takes_place ? old->contact : contacts_.size();
  if (!takes_place) {
    contacts_.emplace_back();
    current_ids_.emplace_back();
    current_links_.emplace_back();
  }
  link.measured = false;
  contact(link) = {link.id, link.boot(), link.card.credentials.key, link.profile()};
  current_ids_[link.contact] = link.id;
  current_links_[link.contact] = &link;
  current_index_.extend(current_ids_, std::identity{});
}

void Directory::forget(MemberId member) {
  Link* link = current(member);
  if (link == nullptr) return;
  set_stage(*link, Stage::kDormant);
  link->forgotten_at = context_.now;
}

Trust Directory::trust_in(MemberId member) const {
  const GuestTable::Row& row = guests_->of(member);
  return row.trust != row.trust_after_a_ban && has_unlogged_bans() ? row.trust_after_a_ban
                                                                   : row.trust;
}

bool Directory::has_unlogged_bans() const {
  return std::ranges::any_of(bans_,
                             [](const Ban& ban) { return ban.ground == Ban::Ground::kHearsay; });
}

const Ban* Directory::ban_of(MemberId member) const {
  const auto found = std::ranges::find_if(bans_, [&](const Ban& ban) {
    return ban.member == member && ban.ground != Ban::Ground::kNone;
  });
  return found == bans_.end() ? nullptr : &*found;
}

void Directory::ban(MemberId member, control::Position join, Time since, Ban::Ground ground) {
  if (member == identity_.contact().id) return;
  if (const Ban* in_force = ban_of(member)) {
    Ban& known = bans_[in_force - bans_.data()];
    if (join > known.join) known.heard_at = context_.now;
    known.join = std::max(known.join, join);
    known.since = std::min(known.since, since);
    if (ground == Ban::Ground::kLog) known.ground = ground;
    return;
  }
  // A rumour of a ban that has ended is ignored. Otherwise a false one, or one from a member whose
  // log is behind, would go round for ever.
  const auto has_ended = [&](const Ban& old) { return old.member == member && old.join >= join; };
  if (ground == Ban::Ground::kHearsay &&
      (guests_->of(member).last_join > join || std::ranges::any_of(bans_, has_ended))) {
    return;
  }
  bans_.push_back({member, join, since, ground, context_.now});
  for (const auto& link : links_) {
    if (link->id == member && link->stage != Stage::kGone) set_stage(*link, Stage::kBanned);
  }
}

std::vector<Link*> Directory::lift(Ban& ban) {
  ban.ground = Ban::Ground::kNone;
  std::vector<Link*> freed;
  for (const auto& link : links_) {
    if (link->id != ban.member || link->stage != Stage::kBanned) continue;
    set_stage(*link, Stage::kStranger);
    freed.push_back(link.get());
  }
  return freed;
}

std::vector<Link*> Directory::lift_dropped_bans() {
  std::vector<Link*> freed;
  for (Ban& ban : bans_) {
    const GuestTable::Row& row = guests_->of(ban.member);
    if (ban.ground == Ban::Ground::kNone || row.banned) continue;
    if (ban.join > row.last_join) {
      ban.ground = Ban::Ground::kHearsay;  // of a kick that the log has yet to reach
    } else if (ban.ground == Ban::Ground::kLog || ban.join < row.last_join) {
      std::ranges::copy(lift(ban), std::back_inserter(freed));
    }
  }
  return freed;
}

void Directory::lift_hearsay(Time heard_before) {
  for (Ban& ban : bans_) {
    if (ban.ground == Ban::Ground::kHearsay && ban.heard_at < heard_before) lift(ban);
  }
}

void Directory::set_stage(Link& link, Stage stage) {
  if (link.stage == Stage::kCurrent) {
    contact(link).path = Path::kNone;
    current_ids_[link.contact] = kNobody;
  }
  if (stage != Stage::kCurrent) {
    link.probe_due = link.doubt_due = kNever;
    untidy_ = true;
  }
  link.stage = stage;
  link.since = context_.now;
}

void Directory::bury(BootId boot) {
  if (std::ranges::count(tombstones_, boot) > 0) return;
  if (tombstones_.size() == kMaxTombstones) tombstones_.erase(tombstones_.begin());
  tombstones_.push_back(boot);
}

void Directory::tidy() {
  untidy_ = false;
  size_t kept = 0;
  for (size_t place = 0; place < contacts_.size(); ++place) {
    if (current_ids_[place] == kNobody) continue;
    contacts_[kept] = contacts_[place];
    current_ids_[kept] = current_ids_[place];
    current_links_[kept] = current_links_[place];
    current_links_[kept]->contact = kept;
    ++kept;
  }
  contacts_.resize(kept);
  current_ids_.resize(kept);
  current_links_.resize(kept);
  current_index_.rebuild(current_ids_, std::identity{});

  tags_.clear();
  for (auto& link : links_) {
    if (link->stage != Stage::kGone) {
      tags_.push_back(tag_of(link->boot()));
      continue;
    }
    unused_number_ = std::max(unused_number_, link->session.next_number());
    if (link->session.has_received()) bury(link->boot());
    link.reset();
  }
  std::erase(links_, nullptr);
}

bool Directory::knows_open_member() const {
  return std::ranges::any_of(contacts_, [](const Contact& contact) {
    return contact.profile.nat == Nat::kOpen && contact.path != Path::kNone;
  });
}

void Directory::outline(Footprint& footprint) const {
  footprint.add_items(tags_);
  footprint.add_items(links_);
  footprint.add_items(current_ids_);
  footprint.add_items(current_links_);
}

void Directory::outline(Footprint& footprint, MemberId member, bool sending) const {
  const Link* link = current(member);
  if (link == nullptr) return;
  footprint.add_bytes(link, sizeof(Link) - sizeof(Card));
  footprint.add(contacts_[link->contact]);
  (sending ? link->session.sending_key() : link->session.receiving_key()).outline(footprint);
}

uint16_t Directory::contacts_digest() const {
  RunTag sum = tag_of(identity_.contact().boot);
  for (const Contact& contact : contacts_) {
    if (contact.path != Path::kNone) sum += tag_of(contact.boot);
  }
  return static_cast<uint16_t>(sum);
}

}  // namespace lanternhall::link
