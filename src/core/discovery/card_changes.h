#pragma once

#include <map>

#include "core/discovery/other_invites.h"

namespace lanternhall::discovery {

// Spreads changes of members' cards in a call where not all members are linked directly. A member
// tells only its neighbours that its card has changed, for example when its microphone goes off.
// The root is one of those, and the change flows from there down the tree.
class CardChanges {
 public:
  CardChanges(Context& context, link::Directory& directory, link::Sender& sender,
              const OtherInvites& invites)
      : context_(context),
        directory_(directory),
        sender_(sender),
        invites_(invites),
        current_at_(context.now) {}

  // Call this a few times a second.
  void review();
  void on_timer();
  Time deadline() const;

  void on_wanted(const link::Link& child, Reader& body);
  void on_changes(link::Link& parent, Reader& body);
  // Call this when cards have arrived. They may be older than changes that arrived before them.
  void apply_early_changes();

 private:
  struct Follower {
    uint32_t confirmed = 0;  // the number of the last change that it has
    Time sent_at = kLongAgo;
  };

  bool apply(MemberId member, BootId boot, const link::Details& details);
  void send(link::Link& child, Follower& follower);

  Context& context_;
  link::Directory& directory_;
  link::Sender& sender_;
  const OtherInvites& invites_;
  std::map<MemberId, Follower> followers_;
  std::map<std::pair<MemberId, BootId>, link::Details> early_;
  MemberId source_ = kNobody;  // the parent, once it has answered
  Time asked_at_ = kLongAgo;
  Time current_at_;  // when this peer last had all changes
};

}  // namespace lanternhall::discovery
