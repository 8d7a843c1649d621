#pragma once

#include <map>

#include "core/peer.h"
#include "rtp/kept_screen.h"

namespace lanternhall {

// The picture of each screen that this member is being shown, for as long as it is.
class KeptScreens {
 public:
  using Fate = rtp::KeptScreen::Fate;
  using Play = std::function<void(Time now, MemberId speaker, const rtp::Delivery& delivery)>;

  explicit KeptScreens(Play play) : play_(std::move(play)) {}

  // For any packet.
  Fate take(Time now, MemberId speaker, const rtp::Delivery& delivery);
  // As rtp::KeptScreen::mend().
  void mend(Time now, MemberId speaker, const rtp::Delivery& delivery);
  // Call before any later packet is taken.
  void follow(const Showing& showing, const Peer& peer);
  void replay(MemberId speaker);
  void replay_due(Time now);
  Time deadline() const;

 private:
  struct Screen {
    rtp::KeptScreen kept;
    bool shown = false;
    bool named = false;
  };

  Play play_;
  std::map<MemberId, Screen> screens_;
};

}  // namespace lanternhall
