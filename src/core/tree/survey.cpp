#include "core/tree/survey.h"

#include <algorithm>
#include <climits>

namespace lanternhall::tree {
namespace {

constexpr Duration kPublishInterval = kReportInterval / 5;
// A report that the map does not show by then was lost.
constexpr Duration kReportRetry = 2 * kPublishInterval;
// An old root calls out to its successor five times a second.
constexpr Duration kPredecessorSilence = 700ms;
constexpr uint32_t kUnknownAccessMs = 25;

// Three bytes of the id keep a call of 128 in one datagram. A clash only spoils a hint.
using Tag = std::array<uint8_t, 3>;
struct PackedEntry {
  Tag tag;
  uint8_t parent;  // position in the map
  uint8_t comfortable : 7;
  uint8_t pinned : 1;
  uint8_t most;
  uint8_t access_ms;
  uint8_t domain;
  uint8_t edge_ms;
};
constexpr Duration kNearRoundTrip = media::kPlayable / 2;
constexpr uint32_t kMostComfortable = 127;
constexpr uint8_t kNoParent = UINT8_MAX;
static_assert(kMaxMembers < kNoParent &&
              kMaxMembers * sizeof(PackedEntry) + 80 <= kMaxMessageBytes);

Tag tag_of(MemberId member) {
  const auto bits = static_cast<uint64_t>(member);
  return {static_cast<uint8_t>(bits), static_cast<uint8_t>(bits >> 8),
          static_cast<uint8_t>(bits >> 16)};
}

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

PackedEntry entry_at(ByteView packed, size_t position) {
  Reader in(packed.subspan(std::min(position * sizeof(PackedEntry), packed.size())));
  return in.fixed<PackedEntry>();
}

}  // namespace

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
  report.reluctance.apart = apart_;
  report.reluctance.capped = around_.context.capped;
  return report;
}

uint32_t Survey::measure_edge() const {
  const Contact* parent = around_.transport.find(upstream_.parent());
  // Its feed keeps the round trip of a relayed edge measured, which no other relayed path's is.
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
  changed_ |=
      std::erase_if(entries_, [&](const Entry& entry) {
        // Under heavy loss several reports in a row go missing, from a member that is heard.
        const Contact* contact = around_.transport.find(entry.member);
        const bool heard =
            contact != nullptr && around_.now() - contact->last_heard < 2 * kReportInterval;
        return around_.now() - entry.heard_at >
                   (heard && !entry.inherited ? 8 : 4) * kReportInterval ||
               (entry.member != around_.self() && around_.path_to(entry.member) == Path::kNone);
      }) > 0;
  name_backup();
  changed_ |= version_.epoch != upstream_.epoch();
  if (predecessor_ != predecessor()) forget_predecessor();
  if (changed_ && around_.now() - published_at_ >= kPublishInterval) publish();
}

// After the backup come the voters, who are spread over failure domains.
std::vector<MemberId> Survey::line() const {
  std::vector<const Contact*> members{&around_.transport.self()};
  for (const Contact& contact : around_.transport.contacts()) {
    if (contact.profile.max_children > 0 && around_.call.roster().find(contact.id) != nullptr) {
      members.push_back(&contact);
    }
  }
  const auto succession = around_.call.succession;
  std::ranges::sort(members, {}, [&](const Contact* member) {
    return std::tuple(member->id != backup_, member->profile.last_resort,
                      std::ranges::find(succession, member->id), ~member->profile.uplink_kbps,
                      member->id);
  });
  std::vector<MemberId> line;
  for (const Contact* member : members) {
    if (member->id != upstream_.root() || member->id == around_.self()) line.push_back(member->id);
  }
  return line;
}

// The backup will be everyone's first hop, with this root's children for its own.
void Survey::name_backup() {
  const auto fit = [&](MemberId member) {
    const Contact* contact = around_.transport.find(member);
    return contact != nullptr && contact->path == Path::kDirect &&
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
    const int cost =
        tree.relay_cost(node) + tree.remoteness(node) +
        kMapNoise *
            std::max(children - tree[node].most + (id != backup_ ? tree[node].load / 2 : 0), 0) +
        (tree[node].profile.nat == Nat::kSymmetric ? 10 * kMapNoise : 0) +
        (around_.can_take_in_the_call(tree[node].profile) ? 0 : 10 * kMapNoise) +
        (capped(id) ? 100 * kMapNoise : 0) + (tree[node].profile.last_resort ? 50 * kMapNoise : 0) +
        (tree[node].domain == entries_.front().domain ? 2 * kMapNoise : 0) +
        (std::ranges::count(voters, id) > 0 ? 0 : kMapNoise / 2) +
        (id != backup_ ? 3 * kMapNoise : 0);
    if (cost < least) std::tie(least, best) = std::tie(cost, id);
  }
  changed_ |= std::exchange(backup_, best) != best;
  around_.host_role.expect_root(backup_);
}

bool Survey::has_reported(MemberId member) const {
  const auto entry = std::ranges::find(entries_, member, &Entry::member);
  return entry != entries_.end() && !entry->inherited &&
         entry->heard_at >=
             std::max(around_.now() - 2 * kReportInterval - kReportRetry, upstream_.attached_at());
}

// While its join is being committed, so that a newcomer's first ask goes to a parent with room.
void Survey::ask_for_first_map() {
  const std::span<const Contact> contacts = around_.transport.contacts();
  if (upstream_.epoch() != Epoch{} || contacts.empty() || around_.now() < next_map_ask_) {
    return;
  }
  next_map_ask_ = around_.now() + std::min(2 * kHeartbeatInterval * ++map_asks_, kReportInterval);
  around_.send(contacts[around_.context.random.below(contacts.size())].id, Hail{});
}

void Survey::on(MemberId from, const Hail& hail) {
  if (hail.position.label.epoch == Epoch{} && upstream_.fed()) send_map(from);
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
  const Tag own = tag_of(around_.self());
  for (size_t i = 0; i < packed_.size() / sizeof(PackedEntry); ++i) {
    const PackedEntry entry = entry_at(packed_, i);
    if (entry.tag == own) {
      return entry_at(packed_, entry.parent).tag == tag_of(report.parent) &&
             entry.most == report.most && (entry.pinned != 0) == report.pinned;
    }
  }
  return false;
}

void Survey::on(MemberId from, const Report& report) {
  if (!upstream_.is_root()) return;
  record(from, report);
  if (from == predecessor_) forget_predecessor();
}

void Survey::on(MemberId from, const CrownRefusal& refusal) {
  const auto entry = std::ranges::find(entries_, from, &Entry::member);
  if (entry != entries_.end() && refusal.epoch == upstream_.epoch()) {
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
  for (Entry& entry : entries_) {
    if (entry.member != member) continue;
    changed_ |= entry.report != report;
    if (report.rescued && report.parent != entry.report.parent) doubt(entry.report.parent);
    entry = {member, report, around_.now(), false, entry.domain, boot};
    return;
  }
  if (entries_.size() == kMaxMembers) return;
  entries_.push_back({member, report, around_.now(), false, 0, boot});
  changed_ = true;
}

// It is offered to nobody until it reports again.
void Survey::doubt(MemberId member) {
  const auto entry = std::ranges::find(entries_, member, &Entry::member);
  if (entry != entries_.end()) entry->report.comfortable = entry->report.most = 0;
}

BootId Survey::run_of(MemberId member) const {
  const Contact* contact = around_.transport.find(member);
  return contact != nullptr ? contact->boot : BootId{};
}

// That a run was leaving says nothing of the member's next.
Intent Survey::intent_of(MemberId member) const {
  const auto entry = std::ranges::find(entries_, member, &Entry::member);
  if (entry == entries_.end()) return Intent::kStaying;
  const BootId run = run_of(member);
  const bool holds = entry->inherited || run == BootId{} || run == entry->boot;
  return holds ? entry->report.reluctance.intent : Intent::kStaying;
}

Report Survey::report_of(MemberId member) const {
  const auto entry = std::ranges::find(entries_, member, &Entry::member);
  return entry != entries_.end() ? entry->report : Report{};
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
         (version_.epoch != upstream_.epoch() || predecessor_ == around_.self());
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

void Survey::publish() {
  packed_.resize(entries_.size() * sizeof(PackedEntry));
  Writer out(packed_);
  for (const Entry& entry : entries_) {
    const auto parent = std::find_if(entries_.begin(), entries_.end(), [&](const Entry& other) {
      return other.member == entry.report.parent;
    });
    out.fixed(PackedEntry{
        tag_of(entry.member),
        parent == entries_.end() ? kNoParent : static_cast<uint8_t>(parent - entries_.begin()),
        static_cast<uint8_t>(std::min(entry.report.comfortable, kMostComfortable)),
        entry.report.pinned, clamp_byte(entry.report.most), clamp_byte(entry.report.access_ms),
        entry.domain, clamp_byte(entry.report.edge_ms)});
  }
  version_ = {upstream_.position().label.epoch, version_.number + 1};
  if (const uint32_t gap = measure_domain_gap(); has_moved(domain_gap_ms_, gap))
    domain_gap_ms_ = gap;
  changed_ = false;
  published_at_ = around_.now();
  send_map_to_children();
}

void Survey::on(MemberId /*from*/, const MapUpdate& update) {
  const bool followed = upstream_.epoch() == Epoch{} || update.version.epoch == upstream_.epoch();
  if (upstream_.is_root() || !followed ||
      (update.version.epoch == version_.epoch && update.version <= version_) ||
      update.entries.size() > kMaxMembers * sizeof(PackedEntry)) {
    return;
  }
  version_ = update.version;
  domain_gap_ms_ = update.domain_gap_ms;
  if (successor_ != update.successor || predecessor_ != update.predecessor ||
      backup_ != update.backup)
    around_.run_soon();
  backup_ = update.backup;
  successor_ = update.successor;
  predecessor_ = update.predecessor;
  predecessor_until_ = around_.now() + kLongestOverlap;
  packed_.assign(update.entries.begin(), update.entries.end());
  send_map_to_children();
}

void Survey::on_child_has(MemberId child, MapVersion version) {
  if (version != version_ && version_.epoch == upstream_.epoch()) send_map(child);
}

void Survey::send_map(MemberId to) {
  const bool hands_over = upstream_.is_root() && successor_ != kNobody;
  const MapUpdate update{
      version_, domain_gap_ms_, backup_, successor_, hands_over ? around_.self() : predecessor(),
      packed_};
  around_.send(to, update, Priority::kRoutine);
}

void Survey::send_map_to_children() {
  for (const Slot& slot : slots_.slots()) {
    if (slot.state == Slot::State::kActive) send_map(slot.child);
  }
}

// Members that this peer does not know come out as kNobody.
std::vector<Survey::Entry> Survey::unpack() const {
  const auto resolve = [&](const Tag& tag) {
    for (const Contact& contact : around_.transport.contacts()) {
      if (tag_of(contact.id) == tag) return contact.id;
    }
    return tag == tag_of(around_.self()) ? around_.self() : kNobody;
  };
  std::vector<Entry> entries(packed_.size() / sizeof(PackedEntry));
  for (size_t i = 0; i < entries.size(); ++i) entries[i].member = resolve(entry_at(packed_, i).tag);
  for (size_t i = 0; i < entries.size(); ++i) {
    const PackedEntry packed = entry_at(packed_, i);
    const MemberId parent =
        packed.parent < entries.size() ? entries[packed.parent].member : kNobody;
    entries[i].report = {parent, packed.comfortable, packed.most, packed.access_ms};
    entries[i].report.pinned = packed.pinned != 0;
    entries[i].report.edge_ms = packed.edge_ms;
    entries[i].heard_at = around_.now();
    entries[i].inherited = true;
    entries[i].domain = packed.domain;
  }
  return entries;
}

TreeMap Survey::map() const {
  const std::vector<Entry> entries = upstream_.is_root() ? entries_ : unpack();
  std::vector<TreeMap::Node> nodes;
  std::vector<MemberId> parents;
  const auto add = [&](const Contact& contact) {
    const auto entry = std::ranges::find(entries, contact.id, &Entry::member);
    const bool placed = entry != entries.end();
    const Report report = placed ? entry->report : Report{.most = 1, .access_ms = kUnknownAccessMs};
    nodes.push_back({.id = contact.id,
                     .profile = contact.profile,
                     .comfortable = static_cast<int>(report.comfortable),
                     .most = static_cast<int>(report.most),
                     .access_ms = static_cast<int>(report.access_ms),
                     .domain = placed ? entry->domain : 0,
                     .orphaned = placed && entry != entries.begin() && report.parent == kNobody,
                     .pinned = report.pinned,
                     .measured = {{{report.parent, static_cast<int>(report.edge_ms)},
                                   {around_.self(), static_cast<int>(one_way_ms(&contact))}}}});
    parents.push_back(report.parent);
  };
  // In order of id, so that every member breaks ties the same way.
  std::vector<const Contact*> contacts{&around_.transport.self()};
  for (const Contact& contact : around_.transport.contacts()) contacts.push_back(&contact);
  std::sort(contacts.begin(), contacts.end(),
            [](const Contact* a, const Contact* b) { return a->id < b->id; });
  for (const Contact* contact : contacts) add(*contact);

  for (size_t child = 0; child < nodes.size(); ++child) {
    const auto parent = std::find_if(nodes.begin(), nodes.end(), [&](const TreeMap::Node& node) {
      return node.id == parents[child];
    });
    if (parent != nodes.end()) nodes[child].parent = static_cast<int>(parent - nodes.begin());
  }
  return {std::move(nodes), entries.empty() ? upstream_.newest_root() : entries.front().member,
          backup_, static_cast<int>(domain_gap_ms_)};
}

}  // namespace lanternhall::tree
