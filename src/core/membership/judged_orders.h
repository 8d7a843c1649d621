#pragma once

#include <array>
#include <vector>

#include "core/log/store/entry.h"

namespace lanternhall::control {

// A run has at most this many signed orders without an answer.
inline constexpr size_t kMostSignedOrders = 256;

// Both set the same thing, such as one member's mute or the door, so that one can undo the other.
bool have_same_subject(const Entry& order, const Entry& other);
// A short id, which only has to tell apart the few orders that are waiting on one subject.
inline uint64_t id_of_order(const Entry& order) {
  return Reader(order.signature).fixed<uint32_t>();
}

// The part of the ledger that makes each order count at most once, from Rules::kThird on.
//
// An order can reach the log from its author and from any member who holds it, also after its
// author has gone. So the ledger remembers, for each run that has given orders, the number of the
// last one that it has judged in each lane. An order also names the position that its author had
// applied, and lapses if that lies before a cutoff. The records can then be dropped at each cutoff.
//
// It also remembers the last order on each subject, so that one which comes late cannot undo it.
class JudgedOrders {
 public:
  // The order has been judged, or a later order in its lane has.
  bool contains(const Entry& order) const;
  bool has_lapsed(const Entry& order) const;
  // Another run of its author has made the same request, which took effect.
  bool is_retry(const Entry& order) const;

  // Another moderator has ordered otherwise, and its author did not know that.
  bool is_overruled(const Entry& order) const;
  void note(const Entry& order, bool took_effect, Position position);
  // Makes the orders that were given before that position lapse, for everyone or for one run.
  void cut_off(Position position);
  void cut_off(const RunId& run, Position position);

  Bytes encode() const;
  // False if the bytes are malformed.
  bool decode(ByteView bytes);

 private:
  struct Run {
    RunId id;
    Position changed_at = 0;
    Position cutoff = 0;
    std::array<uint64_t, kOrderLanes> last_number{};
    std::vector<uint64_t> tokens;  // the tokens of its latest orders that took effect
  };

  struct Decision {
    EntryKind subject{};  // the kind of order that sets it
    MemberId target = kNobody;
    uint8_t value = 0;
    MemberId author = kNobody;
    Position position = 0;
    uint64_t order = 0;

    bool is_about(const Decision& other) const {
      return subject == other.subject && target == other.target;
    }
    static void fields(auto& self, auto& codec) {
      codec.fixed(self.subject, self.target, self.value, self.author, self.order);
      codec(self.position);
    }
  };

  static std::optional<Decision> decision_in(const Entry& order, Position position = 0);
  friend bool have_same_subject(const Entry& order, const Entry& other);
  // The last decision on the order's subject, if the order's author did not know of it.
  const Decision* unseen_by(const Entry& order) const;
  const Run* find(const RunId& id) const;
  Run& touch(const RunId& id, Position position);

  std::vector<Run> runs_;            // the one that changed last comes last
  std::vector<Decision> decisions_;  // likewise
  Position cutoff_ = 0;
};

}  // namespace lanternhall::control
