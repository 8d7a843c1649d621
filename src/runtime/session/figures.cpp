#include "runtime/session/figures.h"

namespace lanternhall {

std::vector<Figure> figures_of(const PeerStats& stats) {
  const Counters& total = stats.counters;
  return {
      figure("term", "term", "Rises with each change of host", stats.term),
      figure("depth", "depth", "Hops from the host", stats.depth),
      figure("capacity", "slots", "Children that this peer has room for", stats.capacity),
      figure("reserved", "slots_reserved", "Slots held for moves in progress", stats.reserved),
      figure("currentRoundTripTime", "parent_round_trip_seconds", "Round trip to the parent",
             to_seconds(stats.parent_round_trip)),
      figure("availableOutgoingBitrate", "uplink_bits_per_second", "The uplink as estimated",
             1e3 * stats.uplink_kbps),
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
  };
}

}  // namespace lanternhall
