#include "core/membership/proceedings.h"

#include <algorithm>

namespace lanternhall::control {
namespace {

void set_listed(std::vector<MemberId>& list, MemberId member, bool listed) {
  if (!listed) {
    std::erase(list, member);
  } else if (std::ranges::count(list, member) == 0) {
    list.push_back(member);
  }
}

}  // namespace

void Proceedings::set_hand(MemberId member, bool raised) { set_listed(hands, member, raised); }

void Proceedings::set_recording(MemberId member, bool records) {
  set_listed(recorders, member, records);
}

void Proceedings::write(Writer& out) const {
  Encoder{out}(first_index, only_moderators_chat, only_moderators_share);
  for (const std::vector<MemberId>* list : {&hands, &recorders}) {
    out.varint(list->size());
    for (const MemberId member : *list) out.fixed(member);
  }
}

void Proceedings::read(Reader& in) {
  Decoder{in}(first_index, only_moderators_chat, only_moderators_share);
  for (std::vector<MemberId>* list : {&hands, &recorders}) {
    list->resize(in.varint_up_to(in.remaining() / sizeof(MemberId)));
    for (MemberId& member : *list) member = in.fixed<MemberId>();
  }
}

// Release 0.5.1 also listed the meeting's mutes here, which no verdict needs.
void SuspendedLimits::write(Writer& out) const {
  Encoder{out}(began, ended, only_moderators_chat, only_moderators_share, uint64_t{0});
}

void SuspendedLimits::read(Reader& in) {
  Decoder{in}(began, ended, only_moderators_chat, only_moderators_share);
  for (uint64_t mutes = in.varint_up_to(in.remaining() / sizeof(MemberId)); mutes > 0; --mutes) {
    in.fixed<MemberId>();
    in.flag();
  }
}

}  // namespace lanternhall::control
