#include "sim/transcript/transcript.h"

#include "check/base/synthetic.h"
#include "sim/transcript/names.h"

namespace lanternhall::sim {
namespace {

constexpr Duration kGapWorthTelling = 120ms;
constexpr Duration kUseless = 400ms;

struct EventWords {
  std::string operator()(const StateChanged& event) const {
    return fmt::format("is {} {}", name_of(event.state), event.why);
  }
  std::string operator()(const HostChanged& event) const {
    return fmt::format("knows host {}, term {}", event.name, event.term);
  }
  std::string operator()(const Applied& event) const {
    return fmt::format("applies #{} {} from {} {}{}", event.index, name_of(event.kind), event.from,
                       event.target, event.text);
  }
  std::string operator()(const Acked& event) const {
    return fmt::format("request {} acked{}", event.request,
                       event.index ? fmt::format(" as #{}", *event.index) : "");
  }
  std::string operator()(const Refused& event) const {
    return fmt::format("request {} {}: {}", event.request,
                       event.may_have_applied ? "unknown" : "refused", event.why);
  }
  std::string operator()(const JoinRefused& event) const { return "join refused: " + event.why; }
  std::string operator()(const KeyframeWanted& /*event*/) const { return "keyframe wanted"; }
  // The rest repeat what a trace step or a note has told.
  std::string operator()(const auto& /*event*/) const { return {}; }
};

}  // namespace

void Transcript::tell(Time now, std::string_view who, std::string_view what) {
  sink_(fmt::format("{:9.4f} {:<5} {}", to_seconds(now - origin_), who, what));
}

std::string_view Transcript::name(scenario::Station station) const {
  if (station != kNoNode && scenario::is_rendezvous(station)) return "rendezvous";
  return call_.cast().name(station);
}

std::string Transcript::subtree(NodeId node, int depth) const {
  const check::CallObserver& observer = call_.observer();
  std::vector<std::string> children;
  for (NodeId child = 0; child < call_.cast().size() && depth < call_.cast().size(); ++child) {
    if (call_.cast()[child].is_up() && observer.parent_of(child) == node) {
      children.push_back(subtree(child, depth + 1));
    }
  }
  const std::string self = fmt::format("{}{}", name(node), observer.is_voter(node) ? "*" : "");
  return children.empty() ? self : fmt::format("{}({})", self, fmt::join(children, " "));
}

std::string Transcript::tree() const {
  std::vector<std::string> roots;
  for (NodeId node = 0; node < call_.cast().size(); ++node) {
    const NodeId parent = call_.observer().parent_of(node);
    const bool is_root = parent == kNoNode || !call_.cast()[parent].is_up();
    if (!call_.cast()[node].is_up() || !is_root) continue;
    roots.push_back(
        fmt::format("{} {}", node == call_.observer().host() ? "host" : "loose", subtree(node, 0)));
  }
  return fmt::to_string(fmt::join(roots, ", "));
}

void Transcript::on_note(Time now, std::string_view line) {
  if (line.starts_with("event")) tell(now, "==", tree());
  tell(now, "==", line);
}

void Transcript::on_request(Time now, NodeId node, const Request& request) {
  tell(now, name(node),
       fmt::format("request {}: {} {}", request.id, name_of(request.kind), request.target));
}

std::string Transcript::describe(const Trace& step) const {
  std::string text(name_of(step.kind));
  const auto add = [&](const auto& part) { text += fmt::format(" {}", part); };
  if (step.other != kNobody) add(name(call_.node_of(step.other)));
  if (step.generation != Generation{}) {
    add(fmt::format("g{}.{}", step.generation.incarnation, step.generation.counter));
  }
  if (step.term != 0) add(fmt::format("term {}", step.term));
  if (step.epoch != Epoch{}) {
    add(fmt::format("epoch {}.{}.{}", step.epoch.term, step.epoch.count, step.epoch.run));
  }
  for (const MemberId voter : step.voters) add(name(call_.node_of(voter)));
  if (step.kind == TraceKind::kAttemptBegan) {
    add(std::array{"(planned)", "(repair)", "(standby)"}.at(step.detail));
  } else if (step.kind == TraceKind::kAttemptAborted) {
    add(name_of(static_cast<AbortReason>(step.detail)));
  } else if (step.kind == TraceKind::kTransferPhase) {
    add(name_of(static_cast<TransferPhase>(step.detail)));
  } else if (step.detail != 0) {
    add(step.kind == TraceKind::kSwapped ? "(rollback)" : fmt::format("[{}]", step.detail));
  }
  return text;
}

void Transcript::on_trace(Time now, NodeId node, const Trace& step) {
  if (packets_ || !(is_per_packet(step.kind) || is_renewal(step.kind)))
    tell(now, name(node), describe(step));
}

void Transcript::on_event(Time now, NodeId node, const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event); applied && !packets_) {
    if (applied->index <= newest_applied_) return;
    newest_applied_ = applied->index;
  }
  const std::string words = std::visit(EventWords{}, event);
  if (!words.empty()) tell(now, name(node), words);
}

// A member's own turn on a floor is no gap in what it hears.
void Transcript::on_capture(Time now, const check::Stamp& stamp) {
  const auto last = last_audio_.find({stamp.speaker, stamp.floor});
  if (last != last_audio_.end()) last->second = now;
}

void Transcript::on_deliver(Time now, NodeId node, const MediaPacket& packet) {
  const std::optional<check::Stamp> stamp = check::read_synthetic(packet.payload);
  if (!stamp) return tell(now, name(node), "delivers a damaged packet");
  const bool audio = stamp->kind == MediaKind::kAudio;
  const bool on_floor = stamp->floor != check::kNoFloor;
  const Duration age = now - stamp->captured;
  if (packets_) {
    tell(now, name(node),
         fmt::format("delivers {}{} {}{} part {}/{} of {}, {:.1f} ms old",
                     on_floor ? fmt::format("floor {} ", stamp->floor) : "",
                     audio ? "audio" : "video", stamp->number,
                     stamp->layered ? fmt::format(" layer {}", stamp->layer) : "", stamp->part + 1,
                     stamp->parts, name(stamp->speaker), to_ms(age)));
  }
  if (!audio || !on_floor || age > kUseless) return;
  const auto [last, is_first] = last_audio_.try_emplace({node, stamp->floor}, now);
  if (is_first) tell(now, name(node), fmt::format("first hears floor {}", stamp->floor));
  if (const Duration gap = now - std::exchange(last->second, now); gap > kGapWorthTelling) {
    tell(now, name(node),
         fmt::format("hears floor {} again after {:.0f} ms", stamp->floor, to_ms(gap)));
  }
}

void Transcript::on_send(Time now, scenario::Passage& passage, ByteView datagram, Cargo cargo) {
  if (!packets_) return;
  const std::string fate =
      passage.arrivals.empty()
          ? "lost"
          : fmt::format("takes {:.1f} ms", to_ms(passage.arrivals.front() - now));
  tell(now, name(passage.route.sender),
       fmt::format("sends {} {} bytes of {}, {}", name(passage.route.receiver), datagram.size(),
                   cargo == Cargo::kMedia ? "media" : "control", fate));
}

}  // namespace lanternhall::sim
