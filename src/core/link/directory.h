#pragma once

#include <memory>
#include <vector>

#include "core/base/id_index.h"
#include "core/boundary/context.h"
#include "core/link/identity.h"
#include "core/link/link.h"

namespace lanternhall::link {

struct Ban {
  // KNone means that the ban was lifted, or never confirmed.
  enum class Ground : uint8_t { kHearsay, kLog, kNone };

  MemberId member = kNobody;
  control::Position join = 0;  // the member's last join that the ban covers
  Time since;
  Ground ground = Ground::kLog;
  Time heard_at;
};

// Every run that this peer knows, and which one is current for each member. Nothing is freed or
// moved until sweep(), so that references hold for the whole of one input.
class Directory {
 public:
  static constexpr size_t kMaxLinks = 2 * kMaxMembers;
  static constexpr size_t kMaxTombstones = 512;
  // In calls of up to so many members, a page or a program links directly to everyone.
  static constexpr size_t kLargestMeshOfAPage = 13;
  static constexpr size_t kLargestMesh = 80;

  Directory(Context& context, const Identity& identity) : context_(context), identity_(identity) {}

  // Finds or makes the link for a card that came sealed under an invite. Returns null for a forged
  // card, for this peer's own member, or if the directory is full.
  Link* enter(const Card& card);
  // The same for a card that a member passed on. It also returns null for a stranger who lacks the
  // invite.
  Link* enter_passed_on(const Card& card);
  void update(Link& link, const Details& details);

  void follow(const GuestTable& guests);
  const GuestTable& guests() const { return *guests_; }
  Trust trust_in(MemberId member) const;

  // Gives the link a contact, and displaces any other run of its member.
  void make_current(Link& link);
  void forget(MemberId member);
  void ban(MemberId member, control::Position join, Time since, Ban::Ground ground);
  // Ends the bans that the table has dropped or outdated, and returns the links that they had held.
  std::vector<Link*> lift_dropped_bans();
  // Ends the bans that were heard of before then, and that the log has not confirmed.
  void lift_hearsay(Time heard_before);
  // The ban of that member that is in force, or null.
  const Ban* ban_of(MemberId member) const;
  bool has_unlogged_bans() const;
  // In the order in which they were learned. Lifted ones keep their places.
  std::span<const Ban> bans() const { return bans_; }
  void drop(Link& link) { set_stage(link, Stage::kGone); }
  void sweep() {
    if (untidy_) tidy();
  }

  Link* current(MemberId member) const {
    const MemberId* found = current_index_.find(current_ids_, member, std::identity{});
    if (found == nullptr || member == kNobody) return nullptr;
    return current_links_[found - current_ids_.data()];
  }
  const Contact* contact_of(MemberId member) const {
    const MemberId* found = current_index_.find(current_ids_, member, std::identity{});
    if (found == nullptr || member == kNobody) return nullptr;
    return &contacts_[found - current_ids_.data()];
  }
  // The run that was accepted last, though the member may have left since.
  Link* incumbent(MemberId member) const;
  Contact& contact(const Link& link) { return contacts_[link.contact]; }
  bool in_touch(const Link& link) const {
    return link.stage == Stage::kCurrent && contacts_[link.contact].path != Path::kNone;
  }
  std::span<const Contact> contacts() const { return contacts_; }
  std::span<const std::unique_ptr<Link>> links() const { return links_; }
  // In the order of links().
  std::span<const RunTag> tags() const { return tags_; }
  bool knows_open_member() const;

  // The number of members, by the roster or by the contacts, whichever has more.
  size_t members() const { return std::max(present_, contacts_.size() + 1); }
  // A newcomer learns from others how large the call is.
  void on_members_told(size_t members);
  // Some of the call's links are direct only on demand.
  bool is_sparse() const {
    return call_size() >
           (has_pages_ || identity_.details().profile.page ? kLargestMeshOfAPage : kLargestMesh);
  }
  // All of the call's links are direct only on demand.
  bool is_large() const { return call_size() > kLargestMesh; }
  // Pages are joining by the dozen, or were within `since` of its end.
  bool is_crowded(Duration since = {}) const {
    return has_pages_ && context_.now - since < crowd_.arrives_until;
  }
  bool has_queue() const { return has_pages_ && context_.now < crowd_.queues_until; }
  void on_crowd_seen(Crowd crowd);
  void on_crowd_told(Crowd crowd) { crowd_.note(context_.now, crowd); }
  // Only this is passed on, so that no rumour keeps itself alive.
  Crowd crowd_seen() const { return crowd_seen_.at(context_.now); }
  // Links that can wait do so until the crowd is in, and members then open them one after another.
  bool waits_for_crowd() const;
  // See tree_routes.h. In a crowd, few members have a link to a hub.
  bool routes_along_tree() const {
    return (is_large() && (has_pages_ || identity_.details().profile.page)) || is_crowded();
  }
  bool is_on_demand(const Profile& a, const Profile& b) const {
    return call_size() > (a.page || b.page ? kLargestMeshOfAPage : kLargestMesh);
  }
  bool is_on_demand(const Link& link) const {
    return is_on_demand(identity_.details().profile, link.profile());
  }
  bool needs_direct(const Link& link) const {
    return context_.now < link.demand.until || !is_on_demand(link);
  }
  bool is_in_demand(const Link& link) const { return link.demand.there || needs_direct(link); }
  // That run is this peer, or has a link at any stage.
  bool knows(MemberId member, std::optional<BootId> run) const;
  // That very run is on the roster.
  bool is_listed(const Link& link) const;
  uint32_t changes() const { return changes_; }

  // Rises when a member's current card may have changed its devices, or whether it is away.
  uint32_t devices_revision() const { return devices_revision_; }
  // A digest that is equal at two peers that are in touch with the same runs.
  uint16_t contacts_digest() const;

  void outline(Footprint& footprint) const;
  // What sealing for this member, or opening what it sent, will touch.
  void outline(Footprint& footprint, MemberId member, bool sending) const;

 private:
  struct Throng {
    Time arrives_until = kLongAgo;
    Time queues_until = kLongAgo;

    void note(Time now, Crowd crowd);
    Crowd at(Time now) const;
  };

  static inline const GuestTable kOpenToAll;

  size_t call_size() const {
    return std::max({members(), context_.now < members_told_until_ ? members_told_ : 0,
                     is_crowded() ? kLargestMeshOfAPage + 1 : 0});
  }
  Link* find(const Credentials& credentials) const;
  void set_stage(Link& link, Stage stage);
  std::vector<Link*> lift(Ban& ban);
  void bury(BootId boot);
  void make_room();
  void tidy();

  Context& context_;
  const Identity& identity_;
  const GuestTable* guests_ = &kOpenToAll;
  uint32_t devices_revision_ = 0;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<RunTag> tags_;
  std::vector<Contact> contacts_;
  std::vector<MemberId> current_ids_;  // these two in the order of contacts_
  std::vector<Link*> current_links_;
  IdIndex current_index_;
  std::vector<Ban> bans_;
  std::vector<BootId> tombstones_;  // runs whose links were freed, oldest first
  uint64_t unused_number_ = 0;      // above every number that a freed session has used
  bool untidy_ = false;
  bool has_pages_ = false;
  size_t present_ = 0;
  std::vector<Time> arrivals_;  // the latest on the roster
  Throng crowd_;
  Throng crowd_seen_;
  bool is_on_roster_ = false;
  size_t members_told_ = 0;
  Time members_told_until_ = kLongAgo;
  uint32_t changes_ = 0;
};

}  // namespace lanternhall::link
