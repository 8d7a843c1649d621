#include "check/rules/source_rules.h"

namespace lanternhall::check {
namespace {

// Older packets are forgotten, and not judged. Only a stored picture is ever sent that late.
constexpr Duration kRemembered = 4s;
constexpr Duration kSweepInterval = 1s;

}  // namespace

void SourceRules::on_link(NodeId node, const LinkEnd& end) {
  Ends& ends = links_[end.link];
  (end.sends ? ends.sender : ends.receiver) = node;
}

SourceRules::Ends SourceRules::ends_of(LinkId link) const {
  const auto found = links_.find(link);
  return found == links_.end() ? Ends{} : found->second;
}

void SourceRules::on_trace(NodeId node, const Trace& step) {
  if (step.kind == TraceKind::kUploadSent) {
    nodes_[node].upload = {step.other, call_.now};
  } else if (step.kind == TraceKind::kFeedSent || step.kind == TraceKind::kStandbySent) {
    nodes_[node].upload = {};
  } else if (step.kind == TraceKind::kSwapped || step.kind == TraceKind::kParentDropped ||
             step.kind == TraceKind::kRootEnded) {
    end_tenure(node);
  } else if (step.kind == TraceKind::kSlotGranted || step.kind == TraceKind::kStandbyGranted) {
    const NodeId child = call_.node_of(step.other);
    if (child != kNoNode) source(node, child).was_child = true;
  }
}

void SourceRules::end_tenure(NodeId node) {
  const Member& member = call_.members[node];
  if (member.parent != kNoNode) source(node, member.parent).parent_until = call_.now;
  if (member.reign) nodes_[node].root_until = call_.now;
}

SourceRules::Passage& SourceRules::passage(NodeId node, const Sighting& packet) {
  Passage& found = passages_[packet.packet + node / 64];
  found.captured = packet.captured;
  return found;
}

void SourceRules::on_opened(NodeId node, const Opened& opened) {
  const NodeId from = ends_of(opened.link).sender;
  if (opened.cut_head) {
    return cut_heads_.push_back({{node, from, call_.now, false}, *opened.cut_head});
  }
  if (!opened.packet) {
    if (from != kNoNode) source(node, from).opaque_at = call_.now;
    return;
  }
  has_large_packets_ |=
      opened.packet->kind == MediaKind::kVideo && opened.packet->bytes >= 2 * kOpaqueBytes;
  Passage& here = passage(node, *opened.packet);
  // A machine that was lost may never have told of its link.
  if (from == call_.members[node].parent || from == kNoNode || call_.members[node].reign) {
    here.traced |= bit_of(node);
  } else if ((here.traced & bit_of(node)) == 0) {
    const Arrival arrival{node, from, call_.now, is_descending(from, *opened.packet)};
    passage(node, *opened.packet).from_others.push_back(arrival);  // `here` may have moved
  }
}

bool SourceRules::is_uploading(NodeId node, NodeId receiver) const {
  const Upload& upload = nodes_[node].upload;
  return upload.at == call_.now && upload.to == call_.members[receiver].id;
}

void SourceRules::on_sealed(NodeId node, NodeId receiver, const Sighting& packet) {
  if (call_.members[receiver].parent == node && !is_uploading(node, receiver)) [[likely]]
    return;
  Passage& here = passage(node, packet);
  here.sent_up |= bit_of(node) & ~here.traced;
}

bool SourceRules::is_descending(NodeId from, const Sighting& packet) {
  const Passage& there = passage(from, packet);
  return from != packet.speaker && (there.traced & ~there.sent_up & bit_of(from)) != 0;
}

// What a standby or a candidate sent may be used once the swap has made it the parent.
SourceRules::Origin SourceRules::origin_of(const Arrival& arrival, const Sighting& packet) {
  const auto [node, from, arrived, descending] = arrival;
  const Source& sender = source(node, from);
  if (from == call_.members[node].parent || sender.parent_until > arrived) return Origin::kParent;
  if (descending) return Origin::kStranger;
  return from == packet.speaker || sender.was_child ? Origin::kBelow : Origin::kStranger;
}

SourceRules::Origin SourceRules::origin_of_cut(NodeId node, const Sighting& packet) {
  Origin best = Origin::kStranger;
  for (const auto& [arrival, check] : cut_heads_) {
    if (arrival.node != node || check != static_cast<uint32_t>(packet.packet)) continue;
    best = std::min(best, arrival.from == kNoNode ? Origin::kParent : origin_of(arrival, packet));
  }
  return best;
}

// Parity cannot be checked without the wire's format, but it must at least have come. Audio has
// none.
SourceRules::Origin SourceRules::origin_of_rebuilt(NodeId node, const Sighting& packet) {
  Origin best = Origin::kStranger;
  if (packet.kind == MediaKind::kAudio) return best;
  const bool parity_shows = has_large_packets_ || packet.bytes >= kOpaqueBytes;
  for (NodeId from = 0; from < call_.nodes(); ++from) {
    if (parity_shows && source(node, from).opaque_at < packet.captured) continue;
    best = std::min(best, origin_of({node, from, packet.captured, false}, packet));
  }
  return best;
}

void SourceRules::on_used(NodeId node, const Sighting& packet, LinkId during, bool forwarded) {
  if (packet.speaker == node || call_.now - packet.captured > kRemembered) return;
  Passage& here = passage(node, packet);
  if ((here.traced & bit_of(node)) != 0) [[likely]]
    return;
  const Member& member = call_.members[node];
  const bool as_root = member.reign || nodes_[node].root_until >= packet.captured;

  Origin whole = as_root ? Origin::kParent : Origin::kStranger;
  NodeId culprit = kNoNode;
  bool at_once = false;
  for (const Arrival& arrival : here.from_others) {
    if (arrival.node != node) continue;
    whole = std::min(whole, origin_of(arrival, packet));
    culprit = arrival.from;
    at_once |= arrival.at == call_.now && arrival.from == ends_of(during).sender;
  }
  // A packet on its way up is passed on at once, and played once the parent has echoed it.
  if (whole == Origin::kBelow && forwarded) return;
  if (whole != Origin::kParent &&
      (at_once || std::min(whole, origin_of_rebuilt(node, packet)) == Origin::kStranger) &&
      origin_of_cut(node, packet) == Origin::kStranger) {
    call_.violated(Violation::kTwoParents, node,
                   "{} {}'s packet that came from {}, while its parent was {}",
                   forwarded ? "forwarded" : "delivered", call_.name_of(packet.speaker),
                   call_.name_of(culprit), call_.name_of(member.parent));
  }
  here.traced |= bit_of(node);
}

void SourceRules::tick() {
  if (call_.now - swept_at_ < kSweepInterval) return;
  swept_at_ = call_.now;
  std::erase_if(cut_heads_,
                [&](const CutHead& cut) { return call_.now - cut.arrival.at > kRemembered; });
  absl::erase_if(passages_, [&](const auto& entry) {
    return call_.now - entry.second.captured > kRemembered;
  });
}

}  // namespace lanternhall::check
