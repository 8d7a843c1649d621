#pragma once

#include "core/base/codec.h"
#include "core/base/log_ids.h"

namespace lanternhall::control {

// A keeper whose disk has been set back can grant the same term twice. A term's tag tells those two
// terms apart.
enum class TermTag : uint32_t { kUnknown };

// Tags differ because a boot id is random, and one run never hosts the same term twice.
inline TermTag tag_of(Term term, BootId host) {
  return TermTag{std::max<uint32_t>(static_cast<uint64_t>(host) + term, 1)};
}

// Where a log's latest terms begin, and their tags. Releases up to 0.5.0 tagged none.
class Lineage {
 public:
  // Must be called for each council entry, in order.
  void note(Position position, TermTag tag) {
    if (tag == TermTag::kUnknown || tag == tag_at(position)) return;
    if (terms_.full()) keep(terms_[1].first, position);
    terms_.push_back({position, tag});
  }
  void truncate(Position last) { keep(0, last); }

  TermTag tag_at(Position position) const {
    const Start* next = std::ranges::upper_bound(terms_, position, {}, &Start::first);
    return next == terms_.begin() ? TermTag::kUnknown : std::prev(next)->tag;
  }
  // Whether another log, which has that tag at that position, is known to have a different entry
  // there.
  bool differs(Position position, TermTag tag) const {
    const TermTag own = tag_at(position);
    return tag != TermTag::kUnknown && own != tag && (own != TermTag::kUnknown || terms_.empty());
  }

  static void fields(auto& self, auto& codec) {
    codec(self.terms_);
    codec.require(std::ranges::is_sorted(self.terms_, {}, &Start::first));
  }

 private:
  struct Start {
    Position first = 0;
    TermTag tag{};

    static void fields(auto& self, auto& codec) { codec(self.first, self.tag); }
  };
  using Starts = ShortList<Start, 128>;

  void keep(Position from, Position through) {
    Starts kept;
    for (const Start& term : terms_) {
      if (term.first >= from && term.first <= through) kept.push_back(term);
    }
    terms_ = kept;
  }

  Starts terms_;
};

}  // namespace lanternhall::control
