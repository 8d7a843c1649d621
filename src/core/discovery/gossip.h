#pragma once

#include "core/discovery/other_invites.h"
#include "core/link/paths.h"

namespace lanternhall::discovery {

// Learns the other members' cards from those already reached. It only pulls, so each card crosses
// the network about once for each member that needs it.
class Gossip {
 public:
  Gossip(Context& context, link::Directory& directory, link::Sender& sender, link::Paths& paths,
         const OtherInvites& invites)
      : context_(context),
        directory_(directory),
        sender_(sender),
        paths_(paths),
        invites_(invites) {}

  void on_timer();
  Time deadline() const { return ask_due_; }

  // Call this when this peer was out of touch, and has now heard `link`.
  void catch_up(link::Link& link);
  // Another part of this peer has a message for a member that has no link yet.
  void look_for(MemberId member);
  void compare_contacts(const link::Link& link, uint16_t theirs);
  // A sparse call finds missing cards by its roster instead of by digests. Call this a few times a
  // second.
  void look_for_missing();

  void on_ask(link::Link& link, Reader& body);
  void introduce(MemberId member, MemberId to);
  void on_introduction(const link::Link& link, Reader& body);
  void on_ask_by_name(link::Link& link, Reader& body);
  void on_cards(const link::Link& link, Reader& body);

 private:
  void ask(link::Link& link);
  link::Link* pick_informant();
  std::vector<MemberId> missing() const;
  void write_missing(Writer& message);
  void write_known(Writer& message) const;
  bool may_pass_on(const link::Link& other, const link::Link& to) const;
  void send_cards(link::Link& link, std::span<const link::Link* const> news);

  Context& context_;
  link::Directory& directory_;
  link::Sender& sender_;
  link::Paths& paths_;
  const OtherInvites& invites_;
  Time ask_due_ = kNever;
  Time last_asked_ = kLongAgo;
  int tries_left_ = 0;
  MemberId differing_ = kNobody;  // a member that is in touch with other runs than this peer is
  MemberId wanted_ = kNobody;
  Time wanted_at_ = kLongAgo;
  RateLimit searches_;
  RateLimit answers_;
};

}  // namespace lanternhall::discovery
