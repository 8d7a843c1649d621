// A grant is refused, or says the same once it is signed and read again. The owner's key file is
// read too.

#include "core/membership/grant.h"

#include <sys/mman.h>

#include "core/crypto/spelling.h"
#include "fuzz/fuzz.h"
#include "runtime/os/descriptor.h"
#include "runtime/state/identity.h"

namespace {

using namespace lanternhall;

void check(std::string_view token) {
  const Result<Grant> grant = read_grant(token);
  if (!grant) return;
  const Result<Grant> again = read_grant(sign_grant(cheap_suite(), {}, *grant));
  LANTERNHALL_REQUIRE(!again ||
                      (again->is_for(grant->call, grant->device, grant->name) &&
                       again->account == grant->account && again->moderates == grant->moderates));
}

void read_edited_key_file(FuzzedDataProvider& input) {
  const std::string valid = "-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIEI" +
                            std::string(43, 'A') + "\n-----END PRIVATE KEY-----\n";
  Bytes text(valid.begin(), valid.end());
  fuzzing::Edit(input).apply(text);
  const Descriptor file(memfd_create("key", 0));
  LANTERNHALL_REQUIRE(write(file.get(), text.data(), text.size()) == std::ssize(text));
  try {
    load_identity("/proc/self/fd/" + std::to_string(file.get()));
  } catch (const std::runtime_error&) {
    LANTERNHALL_REQUIRE(!std::ranges::equal(text, valid));
  }
}

}  // namespace

LANTERNHALL_FUZZ(input) {
  const std::string valid =
      sign_grant(cheap_suite(), {}, {.account = "u1", .name = "Ada", .expires = 1h, .issued = 1s});
  const size_t first = valid.find('.') + 1;
  const size_t second = valid.rfind('.');
  Bytes claims = *from_base64url(valid.substr(first, second - first));
  for (int edits = 0; edits < 2; ++edits) fuzzing::Edit(input).apply(claims);
  check(valid.substr(0, first) + to_base64url(claims) + valid.substr(second));

  Bytes whole(valid.begin(), valid.end());
  fuzzing::Edit(input).apply(whole);
  check(std::string(whole.begin(), whole.end()));
  read_edited_key_file(input);
  check(input.ConsumeRemainingBytesAsString());
}
