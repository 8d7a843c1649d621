#include "core/keeper/wire/authority.h"

#include "core/keeper/wire/encoding.h"

namespace lanternhall::keeper {
namespace {

// The id of a record that has an owner ends with these bytes. An older, random id does so once in
// four billion.
constexpr std::array<uint8_t, 4> kOwnedMark{0x6c, 0x68, 0x6f, 0x31};

uint64_t seniority_of(const CipherSuite& suite, const RecordId& record, MemberId holder,
                      const Deed& deed, std::span<const Endorsement> promotions) {
  if (holder == suite.member_id(deed.owner)) return 0;
  if (holder == deed.founder) return 1;
  if (promotions.empty()) return Title::kUnproven;
  const Endorsement& own = promotions.front();
  const uint64_t sponsors =
      seniority_of(suite, record, suite.member_id(own.moderator), deed, promotions.subspan(1));
  Change promotion = Change::promote(holder);
  promotion.endorsement = own;
  if (sponsors == Title::kUnproven || !is_endorsed(suite, record, promotion))
    return Title::kUnproven;
  // The moderator who signs a promotion can backdate it, but not to before its own.
  return std::max({sponsors + 1, uint64_t{2}, std::min(own.nonce, Title::kUnproven / 2)});
}

}  // namespace

DeedId id_of(const CipherSuite& suite, const Deed& deed) {
  const uint64_t hash = suite.short_hash({}, encode(std::string_view("lanternhall deed"), deed));
  return DeedId{std::max<uint64_t>(hash, 1)};
}

RecordId owned_record(const CipherSuite& suite, DeedId deed, const RecordId& salt) {
  if (deed == DeedId::kNone) return salt;
  const Secret hash = suite.hash({}, encode(std::string_view("lanternhall owned"), deed, salt));
  auto record = Reader(hash).fixed<RecordId>();
  std::ranges::copy(kOwnedMark, record.end() - kOwnedMark.size());
  return record;
}

bool has_owner(const RecordId& record) {
  return std::ranges::equal(std::span(record).last(kOwnedMark.size()), kOwnedMark);
}

std::optional<Title> title_of(const CipherSuite& suite, const RecordId& record, MemberId holder,
                              const Authority& authority) {
  const Deed& deed = authority.deed;
  if (owned_record(suite, id_of(suite, deed), authority.salt) != record) return std::nullopt;
  const std::span promotions(authority.promotions.begin(), authority.promotions.end());
  return Title{suite.member_id(deed.owner), seniority_of(suite, record, holder, deed, promotions)};
}

}  // namespace lanternhall::keeper
