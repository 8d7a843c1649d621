#pragma once

#include "core/link/messages.h"
#include "core/link/sender.h"

namespace lanternhall::link {

// Passes bans from link to link, ahead of the log. A member whose log is behind may be feeding
// someone who has been kicked, so this peer sends it no media until it has confirmed the bans. A
// ban that this peer has only heard of holds until the log has gone past it, and is never announced
// to its target.
class Bans {
 public:
  Bans(Context& context, Directory& directory, Sender& sender)
      : context_(context), directory_(directory), sender_(sender) {}

  // Takes the new bans of the directory's table. True if there are any.
  bool follow_table();
  void review();
  // Tells the link of the bans that it has not confirmed yet. Call this whenever it is heard or
  // sent to.
  void spread_to(Link& link) {
    if (link.bans_confirmed < directory_.bans().size()) [[unlikely]] {
      tell(link);
    }
  }
  bool may_have_media(const Link& link) const;

  void on_bans(Link& link, Reader& body);
  void on_confirmed(Link& link, Reader& body);

 private:
  void add(const GuestTable::Row& row);
  void tell(Link& link);

  Context& context_;
  Directory& directory_;
  Sender& sender_;
};

}  // namespace lanternhall::link
