#include "core/keeper/wire/change.h"

#include "core/keeper/wire/encoding.h"

namespace lanternhall::keeper {
namespace {

Bytes endorsed_part(const RecordId& record, Change change, uint64_t nonce) {
  change.wrapped = {};
  change.endorsement.reset();
  return encode(std::string_view("lanternhall endorsement"), record, change,
                std::bit_cast<std::array<uint8_t, sizeof nonce>>(nonce));
}

}  // namespace

Change Change::link(const CipherSuite& suite, const Secret& secret) {
  return {.kind = Kind::kLink, .key = pass_key(suite, secret).key, .secret = secret};
}

Change Change::code(const CipherSuite& suite, const Secret& code) {
  return {.kind = Kind::kCode, .key = pass_key(suite, code).key};
}

Endorsement endorse(const CipherSuite& suite, const SigningKey& moderator, const RecordId& record,
                    const Change& change, uint64_t nonce) {
  return {moderator.key, nonce, suite.sign(moderator, endorsed_part(record, change, nonce))};
}

bool is_endorsed(const CipherSuite& suite, const RecordId& record, const Change& change) {
  const std::optional<Endorsement>& by = change.endorsement;
  return by && suite.verify(by->moderator, endorsed_part(record, change, by->nonce), by->signature);
}

RecordId record_of(const CipherSuite& suite, const Secret& beacon) {
  return Reader(suite.derive(beacon, "lanternhall 1 record")).fixed<RecordId>();
}

uint64_t permit_for(const CipherSuite& suite, std::string_view token, const RecordId& record) {
  constexpr std::string_view kSpace = " \t\r\n";  // which comes along when it is pasted
  token = token.substr(0, token.find_last_not_of(kSpace) + 1);
  if (token.empty()) return 0;
  return suite.short_hash(suite.derive({}, token.substr(token.find_first_not_of(kSpace))), record);
}

SigningKey pass_key(const CipherSuite& suite, const Secret& secret_or_code) {
  return suite.signing_key(suite.derive(secret_or_code, "lanternhall 1 keeper pass"));
}

}  // namespace lanternhall::keeper
