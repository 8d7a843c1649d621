#include "room/media_message.h"

namespace lanternhall::room {
namespace {

constexpr size_t kLongestVarint = 10;

template <class Write>
void append_up_to(Bytes& to, size_t most, Write write) {
  const size_t before = to.size();
  to.resize(before + most);
  Writer out{std::span(to).subspan(before)};
  write(out);
  to.resize(before + out.size());
}

}  // namespace

void append_record(Bytes& message, const MediaRecord& record) {
  const size_t most = 5 * kLongestVarint + record.name.size() + record.bytes.size();
  append_up_to(message, most, [&](Writer& out) {
    out.varint(static_cast<uint64_t>(record.kind));
    out.varint(static_cast<uint64_t>(record.track));
    out.varint(record.number);
    out.text(record.name);
    out.blob(record.bytes);
  });
}

void for_each_record(ByteView message, const std::function<void(const MediaRecord&)>& visit) {
  using Kind = MediaRecord::Kind;
  for (Reader in(message); in.remaining() > 0;) {
    const MediaRecord record{
        static_cast<Kind>(in.varint_up_to(static_cast<uint64_t>(Kind::kStatus))),
        static_cast<Track>(in.varint_up_to(static_cast<uint64_t>(Track::kScreen))), in.varint(),
        in.text(), in.blob()};
    if (in.ok()) visit(record);
  }
}

Bytes serialise(const MediaStatus& status) {
  Bytes bytes;
  for (const std::vector<uint32_t>* advice : {&status.camera_kbps, &status.screen_kbps}) {
    append_up_to(bytes, (1 + advice->size()) * kLongestVarint, [&](Writer& out) {
      out.varint(advice->size());
      for (const uint32_t kbps : *advice) out.varint(kbps);
    });
  }
  for (const std::string& name : status.screens) {
    append_up_to(bytes, kLongestVarint + name.size(), [&](Writer& out) { out.text(name); });
  }
  return bytes;
}

MediaStatus parse_status(ByteView bytes) {
  MediaStatus status;
  Reader in(bytes);
  for (std::vector<uint32_t>* advice : {&status.camera_kbps, &status.screen_kbps}) {
    advice->resize(in.varint_up_to(kCameraSizes));
    for (uint32_t& kbps : *advice) kbps = in.varint_up_to(UINT32_MAX);
  }
  while (in.remaining() > 0) status.screens.emplace_back(in.text());
  return in.ok() ? status : MediaStatus{};
}

}  // namespace lanternhall::room
