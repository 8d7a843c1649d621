#include "rtp/h264.h"

#include <algorithm>
#include <array>

#include "rtp/network_order.h"

namespace lanternhall::rtp {
namespace {

// RFC 6184, section 5.
constexpr uint8_t kForbidden = 0x80;
constexpr uint8_t kImportance = 0x60;
constexpr uint8_t kType = 0x1f;
constexpr uint8_t kIdrSlice = 5;
constexpr uint8_t kSequenceParameters = 7;
constexpr uint8_t kAggregate = 24;  // STAP-A
constexpr uint8_t kFragment = 28;   // FU-A

// H.264, table 7-1 and annex A. Data partitions (2 to 4) are left out: no encoder makes them, and
// H.265's commonest packets look like them.
constexpr auto kUnitTypes = std::to_array<uint8_t>({1, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 20});
constexpr auto kProfiles = std::to_array<uint8_t>({44, 66, 77, 88, 100, 110, 122, 244});
constexpr auto kLevels = std::to_array<uint8_t>(
    {9, 10, 11, 12, 13, 20, 21, 22, 30, 31, 32, 40, 41, 42, 50, 51, 52, 60, 61, 62});
constexpr uint8_t kReservedConstraints = 0x03;

bool among(std::span<const uint8_t> values, uint8_t value) {
  return std::ranges::count(values, value) > 0;
}

// `body` is empty for a fragment.
bool add_unit(H264Payload& found, uint8_t header, ByteView body) {
  const uint8_t type = header & kType;
  if ((header & kForbidden) || !among(kUnitTypes, type)) return false;
  found.slice = found.slice || type <= kIdrSlice;
  if (type != kIdrSlice && type != kSequenceParameters) return true;
  found.key_unit = true;
  if (type == kSequenceParameters && body.size() >= 3 && among(kProfiles, body[0]) &&
      !(body[1] & kReservedConstraints) && among(kLevels, body[2])) {
    found.profile_and_level = body[0] << 16 | body[1] << 8 | body[2];
  }
  return (header & kImportance) != 0;  // both kinds must be marked as references
}

bool add_aggregate(H264Payload& found, ByteView units) {
  Reader in(units);
  do {
    const ByteView unit = in.raw(read_big_endian<uint16_t>(in));
    if (unit.empty() || !add_unit(found, unit[0], unit.subspan(1))) return false;
  } while (in.remaining() > 0);
  return true;
}

}  // namespace

std::optional<H264Payload> parse_h264(ByteView payload) {
  if (payload.empty()) return std::nullopt;
  const uint8_t header = payload[0];
  const ByteView body = payload.subspan(1);
  H264Payload found;
  bool valid = false;
  switch (header & (kForbidden | kType)) {
    case kAggregate:
      valid = add_aggregate(found, body);
      break;
    case kFragment:
      valid = !body.empty() && add_unit(found, (header & kImportance) | (body[0] & kType), {});
      break;
    default:
      valid = add_unit(found, header, body);
  }
  return valid ? std::optional(found) : std::nullopt;
}

}  // namespace lanternhall::rtp
