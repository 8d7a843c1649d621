#include "core/keeper/wire/messages.h"

namespace lanternhall::keeper {
namespace {

// An id is a hash already.
std::array<size_t, 3> bits_of(MemberId member) {
  constexpr size_t kBits = 8 * sizeof(Digest);
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof member>>(member);
  return {bytes[0] % kBits, bytes[1] % kBits, bytes[2] % kBits};
}

}  // namespace

Tip Certificate::base() const { return std::ranges::max(votes, {}, &Vote::tip).tip; }

Founding Certificate::founding(MemberId holder) const {
  return {std::ranges::min(votes, {}, &Vote::era).era, holder,
          std::ranges::max(votes, {}, &Vote::proof).proof, votes[0].title};
}

bool Certificate::closes_backlog() const {
  return !opens(purpose) && std::ranges::max(votes, {}, &Vote::tip).is_stranger;
}

void BanFilter::add(MemberId member) {
  for (const size_t bit : bits_of(member)) bits[bit / 8] |= 1U << bit % 8;
}

bool BanFilter::may_hold(MemberId member) const {
  return std::ranges::all_of(bits_of(member),
                             [this](size_t bit) { return (bits[bit / 8] >> bit % 8 & 1) != 0; });
}

Bytes passed_part(const RecordId& record, const PublicKey& identity) {
  return encode(std::string_view("lanternhall pass"), record, identity);
}

Bytes Credentials::signed_part(const PublicKey& client_exchange,
                               const PublicKey& server_exchange) const {
  return encode(std::string_view("lanternhall keeper client"), client_exchange, server_exchange,
                boot, record);
}

}  // namespace lanternhall::keeper
