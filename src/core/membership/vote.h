#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/base/codec.h"
#include "core/base/deed.h"
#include "core/base/log_ids.h"
#include "core/base/result.h"

namespace lanternhall::voting {

inline constexpr size_t kMaxMotionBytes = 600;

// As text, the question and then each choice, one a line.
struct Motion {
  std::string question;
  std::vector<std::string> choices;
};
Result<Motion> read_motion(std::string_view text);

// One member's choice in a vote, with everything that is needed to check it outside the call.
struct Ballot {
  uint64_t vote = 0;
  uint32_t choice = 0;
  uint32_t after = 0;  // how many ballots its voter had seen, which its signature also covers
  std::string_view name;
  PublicKey key{};
  std::string_view grant;
  Signature signature{};

  static void fields(auto& self, auto& codec) {
    codec(self.vote, self.choice, self.after, self.name, self.key, self.grant, self.signature);
  }
};
std::string encode(const Ballot& ballot);
std::optional<Ballot> decode_ballot(std::string_view bytes);

// Counts one vote's ballots, in a member's ledger and for whoever recounts an export. Each ballot
// extends a chain of hashes, so none that a later voter had seen can be changed or left out.
class Count {
 public:
  Count() = default;
  // `vote` is the index of the event that opened it, and the motion must be well formed.
  Count(const CallId& call, uint64_t vote, std::string_view motion);

  uint64_t vote() const { return vote_; }
  Motion motion() const { return *read_motion(motion_); }
  const std::vector<uint32_t>& totals() const { return totals_; }
  uint32_t ballots() const { return static_cast<uint32_t>(chain_.size() - 1); }
  // A short text for people to compare. It depends on the motion and on every ballot, in order.
  std::string fingerprint() const;
  // The same for a result, which also depends on the number of those who could vote.
  std::string fingerprint(uint32_t electorate) const;

  // The bytes that the ballot's signature must cover. Returns nothing if it cannot belong to this
  // vote.
  std::optional<Bytes> signed_part(Ballot ballot) const;
  void add(const Ballot& ballot);

  size_t most_bytes() const;
  void write(Writer& out) const;
  void read(Reader& in);

 private:
  uint64_t vote_ = 0;
  std::string motion_;
  std::vector<uint32_t> totals_;
  std::vector<Secret> chain_;  // the first hash covers the call and the motion
};

// A meeting's latest vote.
struct Vote {
  // An account, or else an identity.
  enum class Voter : uint64_t {};

  Count count;
  control::Position opened_at = 0;
  bool is_open = true;
  // Only members who were present when the vote opened may vote. Later ones could be the same
  // people under new names.
  std::set<Voter> yet_to_vote;
  // It was closed under Rules::kFourth or later. Members of 0.6.0 show a fingerprint of the ballots
  // alone, and everyone in a meeting must be shown the same.
  bool fingerprints_electorate = false;

  static Voter voter(MemberId member, std::string_view account);
  Bytes encode() const;
  static std::optional<Vote> decode(ByteView bytes);
};

}  // namespace lanternhall::voting
