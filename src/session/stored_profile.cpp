#include "session/stored_profile.h"

#include <algorithm>

namespace lanternhall {
namespace {

constexpr size_t kMaxBytesWithoutSecrets = 8192;
// Earlier releases noted other endings of a run with lower numbers.
constexpr uint64_t kKicked = 3;
constexpr uint64_t kForked = 4;

bool holds(const std::vector<Secret>& secrets, const Secret& secret) {
  return std::ranges::find(secrets, secret) != secrets.end();
}

void retire(std::vector<Secret>& retired, const std::optional<Secret>& last,
            const std::optional<Secret>& current) {
  if (last == current) return;
  if (current) std::erase(retired, *current);
  if (last) retired.push_back(*last);
}

void write_secrets(Writer& writer, const std::vector<Secret>& secrets) {
  writer.varint(secrets.size());
  for (const Secret& secret : secrets) writer.fixed(secret);
}

std::vector<Secret> read_secrets(Reader& reader) {
  std::vector<Secret> secrets(reader.varint_up_to(reader.remaining() / sizeof(Secret)));
  for (Secret& secret : secrets) secret = reader.fixed<Secret>();
  return secrets;
}

}  // namespace

void StoredProfile::confirm(const Invite& current) {
  retire(retired, invite.secret, current.secret);
  retire(retired_codes, invite.code, current.code);
  invite = current;
}

Invite StoredProfile::brought_up_to_date(Invite given) const {
  const bool replaced = holds(retired, given.secret);
  if (replaced) given.secret = invite.secret;
  if (replaced || !given.code || holds(retired_codes, *given.code)) given.code = invite.code;
  if (given.secret == invite.secret) given.version = std::max(given.version, invite.version);
  if (given.code) given.version = kInviteVersion;
  return given;
}

Bytes encode(const StoredProfile& profile) {
  const size_t secrets = profile.retired.size() + profile.retired_codes.size();
  Bytes bytes(kMaxBytesWithoutSecrets + secrets * sizeof(Secret) +
              (profile.requests ? profile.requests->applied.size() : 0));
  Writer writer(bytes);
  writer.text(profile.name);
  writer.fixed(profile.member);
  writer.text(to_string(profile.invite));
  write_secrets(writer, profile.retired);
  writer.varint(profile.kicked ? kKicked : profile.forked ? kForked : 0);
  writer.flag(profile.switches.microphone);
  writer.flag(profile.switches.camera);
  write_secrets(writer, profile.retired_codes);
  writer.varint(profile.switched_on_after);
  writer.varint(profile.microphone_muted_at);
  if (const auto& requests = profile.requests) {
    writer.fixed(requests->key);
    writer.varint(requests->series);
    writer.blob(requests->applied);
  }
  bytes.resize(writer.size());
  return bytes;
}

Result<StoredProfile> decode_profile(ByteView bytes) {
  Reader reader(bytes);
  StoredProfile profile{std::string(reader.text()), reader.fixed<MemberId>()};
  const std::string_view invite = reader.text();
  profile.retired = read_secrets(reader);
  const uint64_t ending = reader.varint_up_to(kForked);
  profile.kicked = ending == kKicked;
  profile.forked = ending == kForked;
  // Releases up to 0.2 end here, and 0.3 after the switches.
  if (reader.remaining() > 0) {
    const bool microphone = reader.flag();
    profile.switches = Switches::of_two(microphone, reader.flag());
  }
  if (reader.remaining() > 0) profile.retired_codes = read_secrets(reader);
  if (reader.remaining() > 0) profile.switched_on_after = reader.varint();
  if (reader.remaining() > 0) profile.microphone_muted_at = reader.varint();
  if (reader.remaining() > 0) {
    profile.requests = {.key = reader.fixed<Secret>(), .series = reader.varint()};
    const ByteView applied = reader.blob();
    profile.requests->applied.assign(applied.begin(), applied.end());
  }
  const Result<Invite> read = read_invite(invite);
  if (!reader.ok()) return Failure{"the state folder is damaged: it names no call"};
  if (!read) return Failure{read.why()};
  profile.invite = *read;
  return profile;
}

}  // namespace lanternhall
