// An invite, list of groups or stored profile is refused, or survives being written and read again.

#include <isa-l/crc.h>
#include <sodium.h>

#include "fuzz/fuzz.h"
#include "session/groups.h"
#include "session/stored_profile.h"

namespace {

using namespace lanternhall;

// With a checksum that holds, so that the fields behind it are reached.
std::string as_invite(Bytes fields) {
  constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
  const uint32_t checksum = crc32_gzip_refl(0, fields.data(), fields.size());
  fields.resize(fields.size() + sizeof checksum);
  Writer(std::span(fields).last(sizeof checksum)).fixed(checksum);
  std::vector<char> text(sodium_base64_encoded_len(fields.size(), kAlphabet));
  return std::string("lh1-") +
         sodium_bin2base64(text.data(), text.size(), fields.data(), fields.size(), kAlphabet);
}

template <class Parse, class Print, class Text>
void check(Parse parse, Print print, const Text& text) {
  const auto parsed = parse(text);
  if (!parsed) return;
  const Text printed = print(*parsed);
  const auto again = parse(printed);
  LANTERNHALL_REQUIRE(again && print(*again) == printed);
}

}  // namespace

LANTERNHALL_FUZZ(input) {
  const Invite valid{1, {2}, {{"example.org", 7100}, {"::1", 1}}};
  const auto print = [](const Invite& invite) { return to_string(invite); };
  Bytes profile = encode(StoredProfile{"ada", MemberId{1}, valid, {{3}}});
  fuzzing::Edit(input).apply(profile);
  check(
      decode_profile, [](const StoredProfile& parsed) { return encode(parsed); }, profile);

  const Bytes bytes = input.ConsumeRemainingBytes<uint8_t>();
  check(read_invite, print, std::string(bytes.begin(), bytes.end()));
  check(read_invite, print, as_invite(bytes));

  const auto list = [](const std::vector<Group>& groups) { return to_string(groups); };
  check(read_groups, list,
        "1 a:1 http://a\n2 b:1,c:1,d:1 http://b,http://c,http://" +
            std::string(bytes.begin(), bytes.end()));
  check(read_groups, list, std::string(bytes.begin(), bytes.end()));
  check(read_invite, link_fragment, as_invite(bytes));
}
