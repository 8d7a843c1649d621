#pragma once

#include <set>
#include <span>
#include <vector>

#include "core/link/verifier.h"
#include "core/log/store/entry.h"

namespace lanternhall::control {

// A moderator's signed order, which can be checked without the log that it stands in.
struct Warrant {
  EntryKind kind = EntryKind::kPromote;
  MemberId target = kNobody;
  uint8_t setting = 0;
  PublicKey author{};
  Consent consent;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.kind, self.target, self.setting, self.author);
    codec(self.consent);
  }
};

// The orders on which a call's moderators, door and invite rest, oldest first. Whoever reopens the
// call shows them to members and keepers that have missed them.
class Warrants {
 public:
  // Call this just before an order is carried out. `is_of_moderator` says that its target is one.
  void note(const Entry& order, const PublicKey& author, bool is_of_moderator);
  bool is_full() const;
  // Drops the oldest order on which the rights of none of those moderators rest.
  void make_room(std::set<MemberId> moderators, const Verifier& verifier);
  std::span<const Warrant> all() const { return all_; }

  void write(Writer& out) const;
  void read(Reader& in);

 private:
  std::vector<Warrant> all_;
};

}  // namespace lanternhall::control
