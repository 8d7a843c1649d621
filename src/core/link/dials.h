#pragma once

#include "core/link/directory.h"

namespace lanternhall::link {

// The connections that are being made to or from pages. Each takes a page's processor and uplink
// for about a second, and its sound waits behind that. So it makes only a few at once for others'
// sake. Whoever has to wait sends its ticket again.
class Dials {
 public:
  Dials(Context& context, const Identity& identity, Directory& directory)
      : context_(context), identity_(identity), directory_(directory) {}

  // False if that connection must wait. Otherwise it counts as under way.
  bool admit(Link& link);
  // The same, when the other end's ticket has come.
  bool admit_ticket(Link& link);
  Time last_ticket_at() const { return last_ticket_at_; }

  bool is_under_way(const Link& link) const;
  size_t under_way() const;
  size_t most() const;

 private:
  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  Time last_ticket_at_ = kLongAgo;
};

}  // namespace lanternhall::link
