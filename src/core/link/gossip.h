#pragma once

#include "core/link/other_invites.h"
#include "core/link/paths.h"

namespace lanternhall::link {

// Learns the other members' cards from those already reached. It only pulls, so each card crosses
// the network about once for each member that needs it.
class Gossip {
 public:
  Gossip(Context& context, Directory& directory, Courier& courier, Paths& paths,
         const OtherInvites& invites, const LinkListener& listener)
      : context_(context),
        directory_(directory),
        courier_(courier),
        paths_(paths),
        invites_(invites),
        listener_(listener) {}

  void on_timer();
  Time deadline() const { return ask_due_; }

  // This peer was out of touch, and has now heard `link`.
  void catch_up(Link& link);
  // A part above has a message for a member that is not known here.
  void look_for(MemberId member);
  void compare_company(const Link& link, uint16_t theirs);

  void on_ask(Link& link, Reader& body);
  void on_cards(const Link& link, Reader& body);

 private:
  void ask(Link& link);
  Link* pick_informant();

  Context& context_;
  Directory& directory_;
  Courier& courier_;
  Paths& paths_;
  const OtherInvites& invites_;
  const LinkListener& listener_;
  Time ask_due_ = kNever;
  Time last_asked_ = kLongAgo;
  int tries_left_ = 0;
  MemberId differing_ = kNobody;  // keeps other company than this peer
  MemberId wanted_ = kNobody;
  Time wanted_at_ = kLongAgo;
  RateLimit searches_;
  RateLimit answers_;
};

}  // namespace lanternhall::link
