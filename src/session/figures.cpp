#include "session/figures.h"

#include <algorithm>

namespace lanternhall {
namespace {

bool by_uplink(const StoppedVideo& video) {
  return video.own_link && video.link == ShortLink::kUplink;
}
bool by_downlink(const StoppedVideo& video) {
  return video.own_link && video.link == ShortLink::kDownlink;
}
bool by_sender(const StoppedVideo& video) {
  return !video.own_link && video.link == ShortLink::kUplink && video.of == video.name;
}
bool on_the_way(const StoppedVideo& video) { return !video.own_link && !by_sender(video); }

}  // namespace

std::vector<Figure> figures_of(const PeerStats& stats, const DriverCounters& driver) {
  const Counters& total = stats.counters;
  const auto stopped = [&](auto by) { return std::ranges::count_if(stats.stopped_video, by); };
  return {
      figure("term", "term", "Rises with each change of host", stats.term),
      figure("depth", "depth", "Hops from the root", stats.depth),
      figure("capacity", "slots", "Children that this peer has room for", stats.capacity),
      figure("reserved", "slots_reserved", "Slots held for moves in progress", stats.reserved),
      figure("currentRoundTripTime", "parent_round_trip_seconds", "Round trip to the parent",
             to_seconds(stats.parent_round_trip)),
      figure("availableOutgoingBitrate", "uplink_bitrate", "The estimated uplink, in bits a second",
             1e3 * stats.uplink_kbps),
      figure("availableIncomingBitrate", "downlink_bitrate",
             "The stated downlink, in bits a second; 0 if no limit was found",
             1e3 * stats.downlink_kbps),
      figure("packetsSent", "sent_datagrams_total", "Datagrams sent", total.datagrams_sent),
      figure("bytesSent", "sent_bytes_total", "UDP payload sent", total.bytes_sent),
      figure("packetsReceived", "received_datagrams_total", "Datagrams received",
             total.datagrams_received),
      figure("bytesReceived", "received_bytes_total", "UDP payload received", total.bytes_received),
      figure("malformedDropped", "malformed_datagrams_total", "Datagrams that did not parse",
             total.malformed_dropped),
      figure("replayedDropped", "replayed_datagrams_total", "Datagrams that were seen before",
             total.replayed_dropped),
      figure("foreignDropped", "foreign_datagrams_total", "Datagrams from outside the call",
             total.foreign_dropped),
      figure("packetsDiscarded", "stale_datagrams_total",
             "Datagrams of a superseded generation or term", total.stale_dropped),
      figure("selectedCandidatePairChanges", "handoffs_completed_total", "Changes of parent",
             total.handoffs_completed),
      figure("handoffsAborted", "handoffs_aborted_total", "Moves given up before the swap",
             total.handoffs_aborted),
      figure("handoffsRolledBack", "handoffs_rolled_back_total", "Moves undone after the swap",
             total.handoffs_rolled_back),
      figure("packetsDelivered", "delivered_packets_total", "Media handed to the application",
             total.packets_delivered),
      figure("packetsLost", "lost_packets_total", "Media that no repair brought in time",
             total.packets_lost),
      figure("retransmittedPacketsSent", "resent_packets_total", "Media sent again on request",
             total.packets_resent),
      figure("packetsRebuilt", "rebuilt_packets_total", "Media rebuilt from redundancy",
             total.packets_rebuilt),
      figure("nackCount", "nacks_total", "Requests sent for missing media", total.nacks_sent),
      figure("pliCount", "keyframe_requests_total", "Requests sent for a keyframe",
             total.keyframe_requests_sent),
      figure("framesReceived", "video_frames_total", "Video frames delivered", driver.video.frames),
      figure("freezeCount", "video_freezes_total", "Gaps in video that a viewer would notice",
             driver.video.freezes),
      figure("totalFreezesDuration", "video_frozen_seconds_total", "Time spent in freezes",
             to_seconds(driver.video.frozen)),
      figure("pauseCount", "video_pauses_total", "Gaps of over 5 s in a speaker's video",
             driver.video.pauses),
      figure("totalPausesDuration", "video_paused_seconds_total", "Time spent in pauses",
             to_seconds(driver.video.paused)),
      figure("ownVideoStopped", "own_video_stopped",
             "This member's camera and screen, if they have stopped for want of room",
             stopped(&StoppedVideo::own_picture)),
      figure("videoStoppedByUplink", "video_stopped_by_uplink",
             "Pictures for which this peer's uplink has no room", stopped(by_uplink)),
      figure("videoStoppedByDownlink", "video_stopped_by_downlink",
             "Pictures for which this peer's downlink has no room", stopped(by_downlink)),
      figure("videoStoppedBySender", "video_stopped_by_sender",
             "Others' pictures for which their own uplinks have no room", stopped(by_sender)),
      figure("videoStoppedOnTheWay", "video_stopped_on_the_way",
             "Pictures for which a third member's link has no room", stopped(on_the_way)),
      figure("totalVideoStoppedDuration", "video_stopped_seconds_total",
             "Time for which any picture has lacked room", to_seconds(stats.video_stopped_for)),
      figure("packetsDiscardedOnSend", "unsent_datagrams_total",
             "Datagrams that the kernel would not take", driver.send_failures),
      figure("oversizedDropped", "oversized_packets_total", "Packets too large to send to the call",
             driver.oversized_dropped),
      figure("diskFailures", "disk_failures_total", "Writes to the state folder that failed",
             driver.disk_failures),
  };
}

}  // namespace lanternhall
