#pragma once

#include <utility>

#include "core/media/gallery/allotment.h"
#include "core/media/gallery/frame_line.h"
#include "core/media/gallery/keyframes.h"
#include "core/media/gallery/slide_copy.h"
#include "core/membership/roster.h"

namespace lanternhall::media {

// This peer as a listener: picks its tiles from the lineup, and passes on to the application what
// belongs to them. A relay carries more than that, for its children.
class Viewer {
 public:
  Viewer(Context& context, const Streams& streams, KeyframeRequests& keyframes)
      : context_(context), streams_(streams), keyframes_(keyframes) {}

  void set_output(FrameLine::Play play) { play_ = std::move(play); }
  void watch(Watching watching);
  // What is being watched, with no more tiles than the data mode allows.
  const Watching& watching() const { return watching_; }
  // The most that it wants of a talker or a pin.
  Level stage_level() const;

  // The claim that it returns has a share for each source.
  const Claim& choose(MemberId self, const Roster& roster, std::span<const Source> sources,
                      uint32_t audio_kbps);
  void on_released(Stream& stream, const Stream::Slot& slot);
  // Returns true, once, after a tile has changed its size, so that the old size is no longer
  // needed.
  bool take_news() { return std::exchange(news_, false); }
  // Notifies a change in what is shown.
  void announce(const Roster& roster);
  bool receives_video() const;
  // Asks for a keyframe of the size that is shown or about to be, unless one is on its way.
  void ask_keyframe(const Source& source);

 private:
  struct Tile {
    SourceId id;
    Level wanted = 0;
    FrameLine line;
    SlideCopy slide;
    bool in_lineup = false;
    bool still = false;
    bool was_member = false;   // a source may also be listed before the log has said whose it is
    bool has_picture = false;  // a keyframe has been played
    uint8_t asks = 0;
    Time listed;
    Time arrived = kLongAgo;  // when a packet last arrived, even a repeat of what has been shown
    Time shown = kLongAgo;
    Time next_ask = kLongAgo;
    Time player_asked = kLongAgo;  // when the player asked for a keyframe that has not come yet
    Time stood = kLongAgo;         // last listed as a slide

    bool lacks_slide() const { return slide.wanted_edition() && !slide.is_present(); }
  };

  Level tile_level() const;
  Allowance allowance(std::span<const Source> sources, uint32_t audio_kbps) const;
  void find_pinned(const Roster& roster);
  bool is_off_page(const SourceId& source) const;
  void pick(MemberId self, const Roster& roster, std::span<const Source> sources);
  Tile& tile(const SourceId& source);
  bool has_room_for(const SourceId& stranger) const;
  void put_away_withdrawn_screens(std::span<const Source> sources);
  void forget_picture(Tile& tile);
  void play_plain(Tile& tile, Stream& stream, const Stream::Slot& slot);
  bool is_shown(const Tile& tile) const;
  void advance(Tile& tile);
  void ask_if_waiting(Tile& tile);

  Context& context_;
  const Streams& streams_;
  KeyframeRequests& keyframes_;
  FrameLine::Play play_;
  Watching watching_;
  std::vector<MemberId> pinned_;
  std::vector<MemberId> on_page_;
  std::vector<std::pair<MemberId, std::string>> pinned_among_;  // the members when they were found
  Claim claim_;
  std::vector<Tile> tiles_;
  DeliveredScreens delivered_;
  std::vector<std::pair<SourceId, uint8_t>> announced_;
  bool news_ = false;
};

}  // namespace lanternhall::media
