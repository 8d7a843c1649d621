#pragma once

#include "core/media/gallery/notices.h"
#include "core/media/gallery/price.h"
#include "core/media/gallery/ranking.h"
#include "core/media/gallery/shortages.h"
#include "core/media/gallery/studio.h"
#include "core/media/gallery/viewer.h"
#include "core/media/pictures.h"
#include "core/membership/call_view.h"

namespace lanternhall::media {

// In a call with this many other members, the cost of each idle sender to the root begins to
// matter.
inline bool has_many_others(const CallView& call) {
  constexpr size_t kManyOthers = 12;
  return call.roster().members().size() > kManyOthers;
}

// Decides which video each of this peer's hops carries. It shares the uplink among its children's
// wishes and its own upload, passes the lineup down, and passes up what its subtree then needs.
class Switchboard {
 public:
  Switchboard(Context& context, Transport& transport, const CallView& call, Streams& streams,
              Outlet& outlet, Pictures& pictures, KeyframeRequests& keyframes, Studio& studio,
              Viewer& viewer);

  void on_parent_changed();
  // Until its own wish comes, a child wants what its cursors say that it has been getting.
  void on_feed_opened(Hop& hop, ByteView cursors);
  void on_notice(MemberId from, Reader& body);
  void on_ack(MemberId from, Reader& body) { notices_.on_ack(from, body); }
  // Audio that a sender has uploaded to this peer.
  void hear(MemberId speaker, uint8_t level);
  // These count the audio that goes to every child, and the media that is passed up for others.
  void count_audio(size_t payload_bytes) { audio_.add(payload_bytes + kPacketOverheadBytes); }
  void count_guest(size_t payload_bytes) { guests_.add(payload_bytes + kPacketOverheadBytes); }
  // False if that member offers no video.
  bool ask_keyframes(MemberId speaker);

  // Something has changed that the plan rests on.
  void replan_soon();
  // Call after packets were published or released.
  void follow_news() {
    if (studio_.take_news() || viewer_.take_news()) replan_soon();
  }
  // Call a few times a second.
  void review();
  void on_timer();
  Time deadline() const { return std::min(replan_due_, notices_.deadline()); }

  std::span<const Source> sources() const { return sources_; }
  uint32_t audio_kbps() const { return static_cast<uint32_t>(audio_.kbps()); }
  // This peer's own downlink, or its cap on the rate, would limit anyone below it.
  bool narrow() const;
  bool is_fed_sparsely() const { return demand_.is_for_sound_only(); }
  // The most that this peer or anyone below it watches.
  uint32_t tiles() const { return demand_.tiles; }
  // The rate of a feed with the talkers and a few tiles, all small. It follows a rise at once, and
  // a fall slowly.
  uint32_t modest_kbps() const { return modest_kbps_; }
  void add_stats(PeerStats& stats) const {
    shortages_.report(context_.now, call_.roster(), self(), stats);
  }
  // The most that each child can take, by its downlink and by what it asks for.
  std::vector<uint32_t> ceilings_kbps() const;

 private:
  struct Edge {
    MemberId child = kNobody;
    Wish wish;
    Claim claim;
    Headroom headroom;
    bool withheld = false;  // it wants video, and there is room for none
  };

  MemberId self() const { return transport_.self().id; }
  Edge* find_edge(MemberId child);
  void take_order(MemberId from, Wish order);
  void replan();
  void follow_root();
  void gather_sources(const Allowance& upload);
  uint32_t guaranteed_kbps() const;
  Allowance path_allowance(Headroom& headroom, MemberId to, uint32_t audio_kbps) const;
  void restate(Claim& claim, const Wish& wish, bool own_only) const;
  bool is_crowded_out() const;
  bool awaits_first_order() const;
  void restate_upload();
  void share_uplink(Allowance uplink);
  void serve(Edge& edge, Hop& hop);
  void start(Hop& hop, const Source& source, Lanes waiting, const Gate::Plan& plan);
  void add_to_demand(const Claim& claim);
  void serve_root(const Allowance& upload);
  void order_from_senders();
  void mark_tiles();
  void note_shortages(const Claim& view);

  Context& context_;
  Transport& transport_;
  const CallView& call_;
  Streams& streams_;
  Outlet& outlet_;
  Pictures& pictures_;
  KeyframeRequests& keyframes_;
  Studio& studio_;
  Viewer& viewer_;
  Notices notices_;
  Ranking ranking_;
  Shortages shortages_;

  bool is_root_ = false;
  Lineup lineup_;                // as it was fed, or as the root made it
  std::vector<Source> own_;      // what this peer offers
  std::vector<Source> sources_;  // the lineup, with this peer's own brought up to date
  std::vector<Edge> edges_;
  Wish demand_;  // the wish of this peer and all below it, with one want for each of sources_

  Wish order_;
  MemberId ordered_by_ = kNobody;
  Wish old_order_;  // the last root's, which holds while the new one gathers its wishes
  Time old_order_ends_ = kLongAgo;
  Claim upload_;
  Headroom upload_headroom_;
  Headroom uplink_headroom_;
  uint32_t spare_kbps_ = 0;  // of the uplink, for sizes that are being replaced
  Time settled_ = kLongAgo;  // when things will have settled after a child came from another parent
  Time short_since_ = kNever;  // since when it has lacked room for screens and talkers

  uint32_t modest_kbps_ = UINT32_MAX;
  flow::RateMeter audio_;
  flow::RateMeter guests_;
  Time reviewed_ = kLongAgo;
  Time planned_ = kLongAgo;
  Time replan_due_ = kNever;
};

}  // namespace lanternhall::media
