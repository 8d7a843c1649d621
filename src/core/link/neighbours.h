#pragma once

#include "core/link/paths.h"

namespace lanternhall::link {

// Chooses which links are direct, in a call that is too large for all to be. A link is opened when
// either end needs it, and is then kept for as long as both ends have room for it.
class Neighbours {
 public:
  Neighbours(Context& context, const Identity& identity, Directory& directory, Carrier& carrier,
             Paths& paths)
      : context_(context),
        identity_(identity),
        directory_(directory),
        carrier_(carrier),
        paths_(paths) {}

  // Call this a few times a second.
  void review();

 private:
  struct Bounds {
    size_t fewest;  // so that the call holds together when the hubs are lost
    size_t kept;
  };

  Bounds bounds() const;
  bool is_direct(const Link& link) const {
    return directory_.in_touch(link) && link.route.direct();
  }
  bool is_arriving() const;
  void follow_demand(Link& link);
  void note_outcome(Link& link);
  void close_spares(std::vector<Link*> spares, size_t count);
  void open_spares(size_t count);

  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  Carrier& carrier_;
  Paths& paths_;
  uint32_t failures_in_a_row_ = 0;
  bool was_sparse_ = false;
};

}  // namespace lanternhall::link
