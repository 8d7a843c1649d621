#include "core/membership/vote.h"

#include "core/crypto/cipher_suite.h"
#include "core/crypto/spelling.h"
#include "core/link/transport.h"

namespace lanternhall::voting {
namespace {

constexpr size_t kMostChoices = 10;
constexpr size_t kFingerprintBytes = 10;

Bytes encoded(const auto&... values) {
  Bytes bytes(2 * kMessageBudget);
  Writer out(bytes);
  Encoder{out}(values...);
  bytes.resize(out.size());
  return bytes;
}

}  // namespace

Result<Motion> read_motion(std::string_view text) {
  if (text.size() > kMaxMotionBytes)
    return Failure{"the question and its choices are longer than 600 bytes"};
  std::vector<std::string> lines(1);
  for (const char letter : text)
    letter == '\n' ? void(lines.emplace_back()) : lines.back().push_back(letter);
  if (lines.size() < 3 || lines.size() > kMostChoices + 1 || std::ranges::count(lines, "") > 0)
    return Failure{"a vote takes a question and 2 to 10 choices, each on a line of its own"};
  Motion motion{lines[0], {lines.begin() + 1, lines.end()}};
  if (std::set(motion.choices.begin(), motion.choices.end()).size() < motion.choices.size())
    return Failure{"two of the choices are the same"};
  return motion;
}

std::string encode(const Ballot& ballot) {
  const Bytes bytes = encoded(ballot);
  return {bytes.begin(), bytes.end()};
}

std::optional<Ballot> decode_ballot(std::string_view bytes) {
  if (bytes.size() > kMessageBudget) return std::nullopt;
  Reader in(bytes_of_text(bytes));
  const auto ballot = read_as<Ballot>(in);
  return in.ok() && encode(ballot) == bytes ? std::optional(ballot) : std::nullopt;
}

Count::Count(const CallId& call, uint64_t vote, std::string_view motion)
    : vote_(vote),
      motion_(motion),
      totals_(this->motion().choices.size()),
      chain_{real_suite().hash({}, encoded(call, vote, motion))} {}

std::string Count::fingerprint() const {
  return to_hex(ByteView(chain_.back()).first(kFingerprintBytes));
}

std::string Count::fingerprint(uint32_t electorate) const {
  const Secret hash = real_suite().hash(chain_.back(), encoded(electorate));
  return to_hex(ByteView(hash).first(kFingerprintBytes));
}

std::optional<Bytes> Count::signed_part(Ballot ballot) const {
  if (ballot.vote != vote_ || ballot.choice >= totals_.size() || ballot.after > ballots())
    return std::nullopt;
  ballot.signature = {};
  return encoded(std::string_view("lanternhall ballot"), chain_[ballot.after], ballot);
}

void Count::add(const Ballot& ballot) {
  ++totals_[ballot.choice];
  chain_.push_back(real_suite().hash(chain_.back(), encoded(ballot)));
}

size_t Count::most_bytes() const { return kMessageBudget + chain_.size() * sizeof(Secret); }

void Count::write(Writer& out) const {
  Encoder{out}(vote_, std::string_view(motion_), ballots());
  for (const uint32_t total : totals_) Encoder{out}(total);
  for (const Secret& link : chain_) out.fixed(link);
}

void Count::read(Reader& in) {
  Decoder{in}(vote_);
  motion_ = in.text();
  const Result<Motion> motion = read_motion(motion_);
  if (!motion) return in.fail();
  chain_.resize(in.varint_up_to(kMaxMembers) + 1);
  totals_.resize(motion->choices.size());
  for (uint32_t& total : totals_) Decoder{in}(total);
  for (Secret& link : chain_) link = in.fixed<Secret>();
}

Vote::Voter Vote::voter(MemberId member, std::string_view account) {
  return Voter{account.empty() ? static_cast<uint64_t>(member)
                               : real_suite().short_hash({}, bytes_of_text(account))};
}

Bytes Vote::encode() const {
  Bytes bytes(count.most_bytes() + yet_to_vote.size() * sizeof(Voter));
  Writer out(bytes);
  count.write(out);
  Encoder{out}(opened_at, is_open, yet_to_vote);
  Encoder{out}.trailing_extensions(extension<1>(fingerprints_electorate));
  bytes.resize(out.size());
  return bytes;
}

std::optional<Vote> Vote::decode(ByteView bytes) {
  Reader in(bytes);
  Vote vote;
  vote.count.read(in);
  Decoder{in}(vote.opened_at, vote.is_open, vote.yet_to_vote);
  Decoder{in}.trailing_extensions(extension<1>(vote.fingerprints_electorate));
  return in.ok() && in.remaining() == 0 ? std::optional(std::move(vote)) : std::nullopt;
}

}  // namespace lanternhall::voting
