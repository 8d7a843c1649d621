// Signed minutes that were edited are refused, or still give the result that was signed. Ballots
// and a snapshot's vote are read too.

#include "core/crypto/spelling.h"
#include "core/keeper/wire/authority.h"
#include "core/keeper/wire/encoding.h"
#include "core/membership/vote.h"
#include "fuzz/fuzz.h"
#include "json/signed_minutes.h"

namespace {

using namespace lanternhall;

constexpr std::string_view kMotion = "Now?\nYes\nNo";

struct Sample {
  Sample() {
    const CipherSuite& suite = real_suite();
    const SigningKey chair = suite.signing_key({1});
    const keeper::Authority authority{.deed = {chair.key, suite.member_id(chair.key)}};
    const CallId call = keeper::owned_record(suite, keeper::id_of(suite, authority.deed), {});
    vote.count = {call, 1, kMotion};
    voting::Ballot cast{.vote = 1, .name = "ada", .key = chair.key};
    cast.signature = suite.sign(chair, *vote.count.signed_part(cast));
    vote.count.add(cast);
    ballot = encode(cast);
    const VoteState result{.totals = vote.count.totals(), .fingerprint = vote.count.fingerprint()};
    const std::array lines{
        json_of(Applied{1, EventKind::kVoteOpened, "ada", "", std::string(kMotion)}),
        json_of(Applied{
            .index = 2, .kind = EventKind::kBallot, .from = "ada", .text = "Yes", .proof = ballot}),
        json_of(Applied{.index = 3, .kind = EventKind::kVoteClosed, .result = result})};
    file = signed_lines(lines, chair, {to_hex(call), "ada", "", keeper::encode(authority)});
    LANTERNHALL_REQUIRE(bool{verify_minutes(file)});
  }

  voting::Vote vote;
  std::string ballot;
  std::string file;
};

}  // namespace

LANTERNHALL_FUZZ(input) {
  static const Sample kSample;
  Bytes file(kSample.file.begin(), kSample.file.end());
  const auto head = input.ConsumeIntegralInRange<size_t>(0, file.size());
  fuzzing::Edit(input).apply(file, head);
  if (const Result<VerifiedMinutes> minutes = verify_minutes(std::string(file.begin(), file.end())))
    LANTERNHALL_REQUIRE(minutes->votes.at(0).result.fingerprint ==
                        kSample.vote.count.fingerprint());

  Bytes ballot(kSample.ballot.begin(), kSample.ballot.end());
  fuzzing::Edit(input).apply(ballot);
  Bytes stored = kSample.vote.encode();
  fuzzing::Edit(input).apply(stored);
  const std::string bytes(ballot.begin(), ballot.end());
  const std::optional<voting::Ballot> cast = voting::decode_ballot(bytes);
  std::optional<voting::Vote> vote = voting::Vote::decode(stored);
  if (cast && vote && vote->count.signed_part(*cast)) vote->count.add(*cast);
  if (vote) LANTERNHALL_REQUIRE(voting::Vote::decode(vote->encode()).has_value());
}
