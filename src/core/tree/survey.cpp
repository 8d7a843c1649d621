#include "core/tree/survey.h"

#include <algorithm>
#include <climits>
#include <set>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr Duration kPublishInterval = kReportInterval / 5;
// A report that the map does not show by then was lost.
constexpr Duration kReportRetry = 2 * kPublishInterval;
// An old root proclaims itself to its successor five times a second, so this much silence means
// that it has gone.
constexpr Duration kPredecessorSilence = 700ms;
constexpr uint32_t kUnknownAccessMs = 25;

constexpr Duration kNearRoundTrip = media::kPlayable / 2;
constexpr uint32_t kMostComfortable = 127;
constexpr uint32_t kUsualRelayKbps = 15'000;
constexpr size_t kFirstMet = 4;
// There each child for which a new root has no room takes dozens of members two hops deeper.
constexpr int kShortageInALargeCall = 4;

uint8_t clamp_byte(uint64_t value) { return std::min<uint64_t>(value, UINT8_MAX); }

// A figure on the map follows only a clear change, so that plans do not change with each sample.
bool has_moved(uint32_t shown_ms, uint32_t measured_ms) {
  return std::max(shown_ms, measured_ms) - std::min(shown_ms, measured_ms) >
         kMapNoise / 3 + shown_ms / 4;
}

// 0 if it is not known.
uint32_t one_way_ms(const Contact* contact) {
  const bool measured = contact != nullptr && contact->least_round_trip != Duration{};
  return measured && contact->path == Path::kDirect ? clamp_byte(contact->round_trip / 2ms) : 0;
}

}  // namespace

const Survey::Entry* Survey::entry_of(MemberId member) const {
  return index_.find(entries_, member, &Entry::member);
}

Survey::Entry* Survey::entry_of(MemberId member) {
  return index_.find(entries_, member, &Entry::member);
}

Report Survey::own_report() {
  // Half the shortest round trip to anyone is mostly this peer's own access link.
  if (around_.now() - access_measured_at_ >= kReportInterval) {
    access_measured_at_ = around_.now();
    Duration shortest = Duration::max();
    apart_ = true;
    for (const Contact* neighbour : around_.transport.neighbours()) {
      const Contact& contact = *neighbour;
      if (contact.housemate) continue;
      // A silent member's round trip may be from better times, and all who live report to a root.
      const bool fresh = around_.now() - contact.last_heard <= kReportInterval + kReportRetry;
      if (fresh || !upstream_.is_root()) shortest = std::min(shortest, contact.round_trip);
      const bool measured = contact.least_round_trip != Duration{};
      if (fresh && measured && contact.round_trip < kNearRoundTrip) apart_ = false;
    }
    const uint32_t measured =
        shortest == Duration::max() ? kUnknownAccessMs : clamp_byte(shortest / 2ms);
    if (has_moved(access_ms_, measured)) access_ms_ = measured;
  }
  const Room room = slots_.room();
  Report report{upstream_.parent(), clamp_byte(room.comfortable), clamp_byte(room.most),
                access_ms_,         upstream_.rescued(),          upstream_.pinned(),
                measure_edge()};
  report.reluctance.intent = around_.intent();
  report.reluctance.stays = host_stays();
  report.reluctance.apart = apart_;
  report.reluctance.capped = around_.context.capped;
  return report;
}

// Long bursts of loss depose a living root now and then, and the host's role need not follow it
// each time.
bool Survey::host_stays() const {
  return around_.call.hosting && !upstream_.is_root() && upstream_.may_have_long_bursts() &&
         around_.now() - transfer_asked_at_ > 2 * kLongestOverlap;
}

uint32_t Survey::measure_edge() const {
  const Contact* parent = around_.transport.find(upstream_.parent());
  // The feed keeps the round trip of a relayed edge measured. That is not true of any other relayed
  // path.
  const bool relayed = parent != nullptr && parent->path == Path::kRelayed;
  const uint32_t measured = relayed ? clamp_byte(parent->round_trip / 2ms) : one_way_ms(parent);
  const bool holds =
      upstream_.parent() == reported_.parent && !has_moved(reported_.edge_ms, measured);
  return holds ? reported_.edge_ms : measured;
}

// Each domain is labelled by its first member. A root that has yet to learn them keeps the labels
// that it has inherited.
void Survey::label_domains() {
  std::vector<const Contact*> members;
  for (const Entry& entry : entries_) {
    const Contact* contact = entry.member == around_.self() ? &around_.transport.self()
                                                            : around_.transport.find(entry.member);
    if (contact == nullptr) return;
    members.push_back(contact);
  }
  const std::vector<size_t> labels = around_.host_role.label_domains(members);
  for (size_t i = 0; i < labels.size(); ++i) {
    const uint8_t label = clamp_byte(labels[i]);
    changed_ |= std::exchange(entries_[i].domain, label) != label;
  }
}

// The one-way delay of leaving the root's domain, from the shortest round trip inside it and the
// mean one out of it.
uint32_t Survey::measure_domain_gap() const {
  Duration inside = Duration::max();
  Duration outside{};
  int outsiders = 0;
  for (const Entry& entry : entries_) {
    const Contact* contact = around_.transport.find(entry.member);
    if (contact == nullptr || contact->path != Path::kDirect || contact->housemate) continue;
    if (entry.domain == entries_.front().domain) {
      inside = std::min(inside, contact->round_trip);
    } else {
      outside += contact->round_trip;
      ++outsiders;
    }
  }
  if (outsiders == 0) return 0;
  outside /= outsiders;
  return std::min<int64_t>((outside - std::min(inside, outside / 2)) / 2ms, kLargestCount);
}

void Survey::tick() {
  if (!upstream_.is_root()) {
    ask_for_first_map();
    report_to_root();
    return;
  }
  record(around_.self(), own_report());
  const size_t dropped = std::erase_if(entries_, [&](const Entry& entry) {
    // Under heavy loss several reports in a row go missing, from a member that is heard.
    const Contact* contact = around_.transport.find(entry.member);
    const bool heard =
        contact != nullptr && around_.now() - contact->last_heard < 2 * kReportInterval;
    return around_.now() - entry.heard_at > (heard && !entry.inherited ? 8 : 4) * kReportInterval ||
           (entry.member != around_.self() && around_.path_to(entry.member) == Path::kNone);
  });
  if (dropped > 0) index_.rebuild(entries_, &Entry::member);
  name_backup();
  changed_ |= dropped > 0 || newest_.epoch != upstream_.epoch() || rows_.has_unsent_rows();
  if (predecessor_ != predecessor()) forget_predecessor();
  if (changed_ && around_.now() - published_at_ >= kPublishInterval) publish();
}

// After the backup come the voters, who are spread over failure domains.
std::vector<MemberId> Survey::line(size_t most) const {
  std::vector<const Contact*> members{&around_.transport.self()};
  for (const Contact& contact : around_.transport.contacts()) {
    if (contact.profile.max_children > 0 && around_.call.roster().find(contact.id) != nullptr) {
      members.push_back(&contact);
    }
  }
  const auto succession = around_.call.succession;
  // The root may be among them.
  const auto end = members.begin() + static_cast<ptrdiff_t>(std::min(most + 1, members.size()));
  std::ranges::partial_sort(members, end, {}, [&](const Contact* member) {
    return std::tuple(member->id != backup_, member->profile.last_resort,
                      std::ranges::find(succession, member->id), ~member->profile.uplink_kbps,
                      member->id);
  });
  members.erase(end, members.end());
  std::vector<MemberId> line;
  for (const Contact* member : members) {
    if (member->id != upstream_.root() || member->id == around_.self()) line.push_back(member->id);
  }
  return line;
}

// The backup will be everyone's first hop, and will take this root's children as its own.
void Survey::name_backup() {
  const auto fit = [&](MemberId member) {
    const Contact* contact = around_.transport.find(member);
    return contact != nullptr && contact->path == Path::kDirect &&
           !around_.call.awaits_join({member, contact->boot}) &&
           (has_reported(member) || (member == backup_ && parent_of(member) != kNobody)) &&
           contact->profile.max_children > 0 && intent_of(member) == Intent::kStaying &&
           around_.now() - contact->last_heard < kReportInterval + kReportRetry;
  };
  if (fit(backup_) && around_.now() - backup_named_at_ < kReportInterval) return;
  backup_named_at_ = around_.now();
  label_domains();
  const TreeMap tree = map();
  const auto voters = around_.call.succession;  // need not be seated first
  const int children = static_cast<int>(slots_.active_count()) - 1;
  MemberId best = kNobody;
  int least = INT_MAX;
  for (int node = 0; node < tree.size(); ++node) {
    const MemberId id = tree[node].id;
    if (!fit(id)) continue;
    // A backup that is deeper than a child of the root notices the root's death that much later,
    // and everyone's gap grows by as much. With plain feeds the planner soon moves it up, but with
    // thinned pictures that move costs too much.
    const int detour = tree.layered() && tree.attached(node)
                           ? tree[node].trip - tree.trip_under(tree.root(), node)
                           : 0;
    const int cost =
        tree.relay_cost(node) + tree.remoteness(node) + std::max(detour, 0) +
        kMapNoise * (around_.transport.is_large_call() ? kShortageInALargeCall : 1) *
            std::max(children - tree[node].most + (id != backup_ ? tree[node].load / 2 : 0), 0) +
        (tree[node].profile.nat == Nat::kSymmetric ? 10 * kMapNoise : 0) +
        (around_.can_take_in_the_call(tree[node].profile) ? 0 : 10 * kMapNoise) +
        (capped(id) ? 100 * kMapNoise : 0) + (tree[node].profile.last_resort ? 50 * kMapNoise : 0) +
        (tree[node].profile.saves_data ? 25 * kMapNoise : 0) +
        (tree[node].domain == entries_.front().domain ? 2 * kMapNoise : 0) +
        (std::ranges::count(voters, id) > 0 ? 0 : kMapNoise / 2) +
        (id != backup_ ? 3 * kMapNoise : 0);
    if (cost < least) std::tie(least, best) = std::tie(cost, id);
  }
  changed_ |= std::exchange(backup_, best) != best;
  around_.host_role.expect_root(backup_);
}

bool Survey::has_reported(MemberId member) const {
  const Entry* entry = entry_of(member);
  return entry != nullptr && !entry->inherited &&
         entry->heard_at >=
             std::max(around_.now() - 2 * kReportInterval - kReportRetry, upstream_.attached_at());
}

// A newcomer asks for the map while its join is being committed, so that its first ask goes to a
// parent with room.
void Survey::ask_for_first_map() {
  const std::span<const Contact> contacts = around_.transport.contacts();
  if (upstream_.epoch() != Epoch{} || contacts.empty() || around_.now() < next_map_ask_) {
    return;
  }
  // A page in a crowd asks its ushers, and needs no map for that.
  if (around_.transport.self().profile.page && around_.transport.is_crowded()) return;
  next_map_ask_ = around_.now() + std::min(2 * kHeartbeatInterval * ++map_asks_, kReportInterval);
  if (!around_.transport.is_large_call())
    return around_.send(contacts[around_.context.random.below(contacts.size())].id, Hail{});
  next_map_ask_ = std::min(next_map_ask_, around_.now() + kPublishInterval);
  if (const MemberId host = around_.call.likely_host; host != kNobody)
    return around_.send(host, Hail{});
  // Those whom it met first were named by the rendezvous, and the root is among them.
  for (const Contact& first : contacts.first(std::min(contacts.size(), kFirstMet)))
    around_.send(first.id, Hail{});
}

void Survey::on(MemberId from, const Hail& hail) {
  if (hail.position.label.epoch == Epoch{} && upstream_.fed() && !rows_.is_large())
    send_map(from, rows_.number());
}

void Survey::report_to_root() {
  const MemberId root = upstream_.root();
  if (root == kNobody || upstream_.parent() == kNobody) return;
  const Report report = own_report();
  const Duration since = around_.now() - reported_at_;
  if (report == reported_ && upstream_.epoch() == reported_in_ && since < kReportInterval &&
      (since < kReportRetry || map_shows(report))) {
    return;
  }
  reported_ = report;
  reported_in_ = upstream_.epoch();
  reported_at_ = around_.now();
  around_.send(root, report, Priority::kRoutine);
}

bool Survey::map_shows(const Report& report) const {
  const std::span<const MapRow> rows = rows_.rows();
  const auto own = std::ranges::find(rows, MapRow::tag_of(around_.self()), &MapRow::tag);
  return own != rows.end() && own->parent < rows.size() &&
         rows[own->parent].tag == MapRow::tag_of(report.parent) && own->most == report.most &&
         own->pinned == report.pinned;
}

void Survey::on(MemberId from, const Report& report) {
  if (!upstream_.is_root()) return;
  record(from, report);
  if (from == predecessor_) forget_predecessor();
}

void Survey::on(MemberId from, const CrownRefusal& refusal) {
  Entry* const entry = entry_of(from);
  if (entry != nullptr && refusal.epoch == upstream_.epoch()) {
    entry->report.reluctance.intent = refusal.intent;
  }
}

MemberId Survey::last_resort() const {
  const Contact* best = nullptr;
  for (const Contact& contact : around_.transport.contacts()) {
    if (contact.profile.max_children == 0 || !has_reported(contact.id)) continue;
    if (intent_of(contact.id) == Intent::kStaying) return kNobody;
    if (intent_of(contact.id) == Intent::kResting &&
        (best == nullptr || contact.profile.uplink_kbps > best->profile.uplink_kbps)) {
      best = &contact;
    }
  }
  return best != nullptr ? best->id : kNobody;
}

void Survey::forget_predecessor() {
  predecessor_ = kNobody;
  changed_ = true;
}

void Survey::record(MemberId member, const Report& report) {
  const BootId boot = run_of(member);
  if (Entry* known = entry_of(member)) {
    Entry& entry = *known;
    changed_ |= entry.report != report;
    if (report.rescued && report.parent != entry.report.parent) doubt(entry.report.parent);
    entry = {member, report, around_.now(), false, entry.domain, boot, entry.row};
    return;
  }
  if (entries_.size() == kMaxMembers) return;
  entries_.push_back({member, report, around_.now(), false, 0, boot});
  index_.extend(entries_, &Entry::member);
  changed_ = true;
}

// The member is not offered as a parent until it reports again.
void Survey::doubt(MemberId member) {
  Entry* entry = entry_of(member);
  if (entry != nullptr) entry->report.comfortable = entry->report.most = 0;
}

BootId Survey::run_of(MemberId member) const {
  const Contact* contact = around_.transport.find(member);
  return contact != nullptr ? contact->boot : BootId{};
}

// If an earlier run of the member was leaving, that says nothing about its present run.
Intent Survey::intent_of(MemberId member) const {
  const Entry* entry = entry_of(member);
  if (entry == nullptr) return Intent::kStaying;
  const BootId run = run_of(member);
  const bool holds = entry->inherited || run == BootId{} || run == entry->boot;
  return holds ? entry->report.reluctance.intent : Intent::kStaying;
}

Report Survey::report_of(MemberId member) const {
  const Entry* entry = entry_of(member);
  return entry != nullptr ? entry->report : Report{};
}

bool Survey::has_children(MemberId member) const {
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return entry.report.parent == member; });
}

MemberId Survey::predecessor() const {
  if (predecessor_ == kNobody || around_.now() >= predecessor_until_) return kNobody;
  if (predecessor_ == around_.self()) return predecessor_;
  // One that has left, was kicked or sleeps will never report.
  const Contact* contact = around_.transport.find(predecessor_);
  const bool gone =
      contact == nullptr ||
      (upstream_.is_root() && around_.now() - contact->last_heard > kPredecessorSilence);
  return gone ? kNobody : predecessor_;
}

bool Survey::awaited_by_successor() const {
  return around_.now() < awaited_until_ && upstream_.parent() != kNobody &&
         (newest_.epoch != upstream_.epoch() || predecessor_ == around_.self());
}

void Survey::on_crowned(MemberId by) {
  successor_ = around_.self();
  predecessor_ = by;
  predecessor_until_ = around_.now() + kLongestOverlap;
}

void Survey::on_became_root() {
  entries_ = unpack();
  const auto own = std::ranges::find(entries_, around_.self(), &Entry::member);
  const uint8_t domain = own != entries_.end() ? own->domain : 0;
  if (successor_ != around_.self()) predecessor_ = kNobody;
  // The old root is probably dead. If not, it reports as soon as it has a parent.
  if (!entries_.empty()) entries_.erase(entries_.begin());
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.member == around_.self() || entry.member == kNobody;
  });
  entries_.insert(entries_.begin(), {around_.self(), own_report(), around_.now(), false, domain});
  // A map that is partly out of date may show a member twice.
  std::set<MemberId> seen;
  std::erase_if(entries_, [&](const Entry& entry) { return !seen.insert(entry.member).second; });
  index_.rebuild(entries_, &Entry::member);
  successor_ = backup_ = kNobody;
  changed_ = true;
  // Until the orphans report, the old map is the better guide for them.
  published_at_ = around_.now();
}

void Survey::announce_successor(MemberId successor) {
  if (successor == successor_) return;
  successor_ = successor;
  awaited_until_ = successor != kNobody ? around_.now() + kLongestOverlap : kLongAgo;
  if (upstream_.is_root()) publish();
}

// On a large map each member keeps its row, so that few change when another comes or goes.
void Survey::assign_rows() {
  std::vector<bool> taken(kMaxMembers);
  for (Entry& entry : entries_) {
    if (entries_.size() <= MapRows::kMostSentWhole) entry.row = MapRow::kNoParent;
    if (entry.row < taken.size()) taken[entry.row] = true;
  }
  uint16_t vacant = 0;
  for (Entry& entry : entries_) {
    if (entry.row < taken.size()) continue;
    while (taken[vacant]) ++vacant;
    entry.row = vacant++;
  }
}

void Survey::publish() {
  assign_rows();
  std::vector<MapRow> rows(std::ranges::max(entries_, {}, &Entry::row).row + 1);
  for (const Entry& entry : entries_) {
    const Report& report = entry.report;
    const Entry* parent = entry_of(report.parent);
    rows[entry.row] = {.tag = MapRow::tag_of(entry.member),
                       .parent = parent != nullptr ? parent->row : MapRow::kNoParent,
                       .comfortable = clamp_byte(std::min(report.comfortable, kMostComfortable)),
                       .pinned = report.pinned,
                       .most = clamp_byte(report.most),
                       .access_ms = clamp_byte(report.access_ms),
                       .domain = entry.domain,
                       .edge_ms = clamp_byte(report.edge_ms)};
  }
  const Epoch epoch = upstream_.position().label.epoch;
  if (epoch != newest_.epoch && rows.size() > MapRows::kMostSentWhole) rows_.begin_epoch();
  const uint64_t before = rows_.number();
  rows_.publish(std::move(rows));
  newest_ = {epoch, rows_.number()};
  if (const uint32_t gap = measure_domain_gap(); has_moved(domain_gap_ms_, gap))
    domain_gap_ms_ = gap;
  changed_ = false;
  published_at_ = around_.now();
  send_map_to_children(before);
}

bool Survey::follows(const MapVersion& version) const {
  return !upstream_.is_root() &&
         (upstream_.epoch() == Epoch{} || version.epoch == upstream_.epoch());
}

void Survey::take_heading(const MapUpdate& update) {
  newest_ = update.version;
  domain_gap_ms_ = update.domain_gap_ms;
  if (successor_ != update.successor || predecessor_ != update.predecessor ||
      backup_ != update.backup)
    around_.run_soon();
  backup_ = update.backup;
  successor_ = update.successor;
  predecessor_ = update.predecessor;
  predecessor_until_ = around_.now() + kLongestOverlap;
}

void Survey::on(MemberId /*from*/, const MapUpdate& update) {
  if (!follows(update.version) ||
      (update.version.epoch == newest_.epoch && update.version <= newest_) ||
      !rows_.read_whole(update.version.number, update.entries)) {
    return;
  }
  take_heading(update);
  send_map_to_children(0);
}

// The heading is taken even if some earlier changes are missing, since a transfer may depend on it.
void Survey::on(MemberId /*from*/, const MapChanges& changes) {
  const auto& [update, since, through] = changes;
  if (!follows(update.version)) return;
  const bool is_news = update.version.epoch != newest_.epoch || update.version > newest_;
  if (update.version.epoch != newest_.epoch) rows_.begin_epoch();
  if (is_news) take_heading(update);
  const uint64_t before = rows_.number();
  if (since <= before && through > before) rows_.read_changes(since, through, update.entries);
  if (is_news || rows_.number() > before) send_map_to_children(before);
}

void Survey::on_child_has(MemberId child, MapVersion has) {
  if (has == version() || newest_.epoch != upstream_.epoch()) return;
  if (has.epoch != newest_.epoch) has.number = 0;
  if (has.number < rows_.number() || !rows_.is_large()) send_map(child, has.number);
}

MapUpdate Survey::heading() const {
  const bool hands_over = upstream_.is_root() && successor_ != kNobody;
  return {newest_, domain_gap_ms_, backup_, successor_,
          hands_over ? around_.self() : predecessor()};
}

void Survey::send_map(MemberId to) { send_map(to, std::min(sent_since_, rows_.number())); }

void Survey::send_map(MemberId to, uint64_t since) {
  MapUpdate update = heading();
  if (!rows_.is_large() && version() == newest_) {
    const Bytes whole = rows_.write_whole();
    update.entries = whole;
    return around_.send(to, update, Priority::kRoutine);
  }
  do {
    std::array<uint8_t, kMaxMessageBytes> storage;
    Writer out(storage);
    const uint64_t through = rows_.write_changes(since, out);
    update.entries = out.written();
    around_.send(to, MapChanges{update, std::exchange(since, through), through},
                 Priority::kRoutine);
  } while (since < rows_.number());
}

// The last few changes are sent again with the next, so that one lost message leaves no gap.
void Survey::send_map_to_children(uint64_t since) {
  constexpr uint64_t kMostRepeated = 16;
  const uint64_t earlier = std::exchange(sent_since_, since);
  if (earlier < since && since - earlier <= kMostRepeated) since = earlier;
  for (const Slot& slot : slots_.slots()) {
    // A leaf that saves data gets the map only when its renewal shows that it is behind.
    const Contact* child = around_.transport.find(slot.child);
    const bool waits = child != nullptr && child->profile.saves_data && slot.descendants == 0 &&
                       slot.child != backup_ && slot.child != successor_;
    if (slot.state == Slot::State::kActive && !waits) send_map(slot.child, since);
  }
}

// In the order of the rows. Members that this peer does not know come out as kNobody.
std::vector<Survey::Entry> Survey::unpack() const {
  std::vector<std::pair<uint32_t, MemberId>> known{
      {MapRow::tag_of(around_.self()), around_.self()}};
  for (const Contact& contact : around_.transport.contacts())
    known.emplace_back(MapRow::tag_of(contact.id), contact.id);
  std::ranges::sort(known);
  const std::span<const MapRow> rows = rows_.rows();
  std::vector<Entry> entries(rows.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    const auto found = std::ranges::lower_bound(known, std::pair(rows[i].tag, kNobody));
    if (found != known.end() && found->first == rows[i].tag) entries[i].member = found->second;
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    const MapRow& row = rows[i];
    const MemberId parent = row.parent < entries.size() ? entries[row.parent].member : kNobody;
    entries[i].report = {parent, row.comfortable, row.most, row.access_ms};
    entries[i].report.pinned = row.pinned;
    entries[i].report.edge_ms = row.edge_ms;
    entries[i].heard_at = around_.now();
    entries[i].inherited = true;
    entries[i].domain = row.domain;
    entries[i].row = static_cast<uint16_t>(i);
  }
  return entries;
}

// A member of a large call chooses its standby before it has everyone's card. A relay that it does
// not know is then represented by its tag and takes no child, so that the members below it are
// still connected to the root on the map.
std::vector<Contact> Survey::substitutes_for_relays(std::vector<Entry>& entries) const {
  std::vector<Contact> unknown;
  const std::span<const MapRow> rows = rows_.rows();
  if (!rows_.is_large() || upstream_.is_root()) return unknown;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (rows[i].parent >= rows.size() || rows[rows[i].parent].tag == 0) continue;
    Entry& relay = entries[rows[i].parent];
    if (relay.member == kNobody) {
      relay.member = MemberId{rows[rows[i].parent].tag};
      relay.report.comfortable = relay.report.most = 0;
      unknown.push_back({.id = relay.member, .profile = {.uplink_kbps = kUsualRelayKbps}});
    }
    entries[i].report.parent = relay.member;
  }
  return unknown;
}

TreeMap Survey::map() const {
  std::vector<Entry> entries = upstream_.is_root() ? entries_ : unpack();
  const std::vector<Contact> substitutes = substitutes_for_relays(entries);
  // In order of id, so that every member breaks ties the same way.
  std::vector<std::pair<MemberId, const Contact*>> contacts{
      {around_.self(), &around_.transport.self()}};
  for (const Contact& contact : around_.transport.contacts())
    contacts.emplace_back(contact.id, &contact);
  for (const Contact& contact : substitutes) contacts.emplace_back(contact.id, &contact);
  const auto id_of = [](const auto& contact) { return contact.first; };
  std::ranges::sort(contacts, {}, id_of);
  const auto node_of = [&](MemberId member) {
    const auto found = std::ranges::lower_bound(contacts, member, {}, id_of);
    const bool known = found != contacts.end() && found->first == member;
    return known ? static_cast<int>(found - contacts.begin()) : TreeMap::kNone;
  };
  std::vector<const Entry*> placed(contacts.size());
  for (const Entry& entry : entries) {
    const int node = node_of(entry.member);
    if (node != TreeMap::kNone && placed[node] == nullptr) placed[node] = &entry;
  }
  std::vector<TreeMap::Node> nodes;
  nodes.reserve(contacts.size());
  for (const auto& [id, contact] : contacts) {
    const Entry* entry = placed[nodes.size()];
    const Report report = entry ? entry->report : Report{.most = 1, .access_ms = kUnknownAccessMs};
    nodes.push_back({.id = id,
                     .profile = contact->profile,
                     .parent = node_of(report.parent),
                     .comfortable = static_cast<int>(report.comfortable),
                     .most = static_cast<int>(report.most),
                     .access_ms = static_cast<int>(report.access_ms),
                     .domain = entry ? entry->domain : 0,
                     .orphaned = entry && entry != entries.data() && report.parent == kNobody,
                     .pinned = report.pinned,
                     .measured = {{{report.parent, static_cast<int>(report.edge_ms)},
                                   {around_.self(), static_cast<int>(one_way_ms(contact))}}}});
  }
  return {std::move(nodes), entries.empty() ? upstream_.newest_root() : entries.front().member,
          backup_, static_cast<int>(domain_gap_ms_),
          around_.media.layered() ? around_.media.feed_kbps() : 0};
}

}  // namespace lanternhall::tree
