#pragma once

#include <functional>

#include "core/media/gallery/lineup.h"
#include "core/media/gallery/speech.h"

namespace lanternhall::media {

// The root builds the lineup here, from what the senders offer. Whoever begins to talk moves to the
// front, and nothing else moves. So all listeners pick the same tiles, and a new talker changes
// only one of them.
class Ranking {
 public:
  // A new root goes on from the lineup that it was fed, until the offers reach it.
  void inherit(Time now, const Lineup& lineup);
  void on_offer(Time now, MemberId sender, std::span<const Source> sources);
  // True if the member has begun to talk.
  bool hear(Time now, MemberId speaker, uint8_t level);
  void write(Time now, const std::function<bool(MemberId)>& may_be_seen, Lineup& lineup);

 private:
  struct Sender {
    MemberId id = kNobody;
    Speech speech;
    std::vector<Source> sources;
    Time offer_ends = kLongAgo;
    Time talker_until = kLongAgo;  // according to the previous root
    Time heard = kLongAgo;
  };

  Sender* sender(MemberId id);

  std::vector<Sender> senders_;
};

}  // namespace lanternhall::media
