#pragma once

#include <absl/container/flat_hash_map.h>

#include "check/base/call_state.h"
#include "check/base/wiretap.h"
#include "core/boundary/trace.h"

namespace lanternhall::check {

// Traces each packet that a peer delivers or passes down back to a datagram from its parent, and
// reports the violation `two_parents`. From the peer's own trace it takes only who the parent is
// and which datagrams are uploads, and never that a datagram was admitted.
class SourceRules {
 public:
  explicit SourceRules(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back(); }
  void on_link(NodeId node, const LinkEnd& end);
  // kNoNode until the link has carried something.
  NodeId receiver_of(LinkId link) const { return ends_of(link).receiver; }
  // Call before the step changes the peer's parent or role, and before its run ends.
  void on_trace(NodeId node, const Trace& step);
  void end_tenure(NodeId node);
  void on_opened(NodeId node, const Opened& opened);
  // Whether what the peer is sealing is an upload. Anything that it has not called one is a feed.
  bool is_uploading(NodeId node, NodeId receiver) const;
  void on_sealed(NodeId node, NodeId receiver, const Sighting& packet);
  void on_used(NodeId node, const Sighting& packet, LinkId during, bool forwarded);
  void tick();

 private:
  struct Ends {
    NodeId sender = kNoNode;
    NodeId receiver = kNoNode;
  };
  // What one peer has had from one other.
  struct Source {
    Time parent_until = kLongAgo;  // unless it is the parent now
    Time opaque_at = kLongAgo;
    bool was_child = false;  // or stood by for, so that uploads may come from it
  };
  struct Upload {
    MemberId to = kNobody;
    Time at = kLongAgo;
  };
  struct NodeState {
    Upload upload;
    std::vector<Source> sources;
    Time root_until = kLongAgo;  // unless it is a root now
  };
  struct Arrival {
    NodeId node;
    NodeId from;
    Time at;
    bool descending;  // its sender had it from above, and carried no upload of it
  };
  struct CutHead {
    Arrival arrival;
    uint32_t check;
  };
  // Where one packet has been, with a bit for each of 64 nodes.
  struct Passage {
    Time captured;
    uint64_t traced = 0;
    uint64_t sent_up = 0;  // before it had come from above
    std::vector<Arrival> from_others;
  };
  enum class Origin : uint8_t { kParent, kBelow, kStranger };

  static uint64_t bit_of(NodeId node) { return uint64_t{1} << node % 64; }
  Ends ends_of(LinkId link) const;
  Passage& passage(NodeId node, const Sighting& packet);
  Source& source(NodeId node, NodeId from) { return grown(nodes_[node].sources, from); }
  bool is_descending(NodeId from, const Sighting& packet);
  Origin origin_of(const Arrival& arrival, const Sighting& packet);
  Origin origin_of_cut(NodeId node, const Sighting& packet);
  Origin origin_of_rebuilt(NodeId node, const Sighting& packet);

  CallState& call_;
  std::vector<NodeState> nodes_;
  absl::flat_hash_map<LinkId, Ends> links_;
  absl::flat_hash_map<uint64_t, Passage> passages_;
  std::vector<CutHead> cut_heads_;
  Time swept_at_;
  // Then any frame that is cut up has parts, and so parity, of at least kOpaqueBytes.
  bool has_large_packets_ = false;
};

}  // namespace lanternhall::check
