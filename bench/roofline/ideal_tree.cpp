#include "ideal_tree.h"

namespace lanternhall::roofline {
namespace {

constexpr double kReportBytesPerMs = 1;
constexpr double kRetryEvery = 10;
constexpr int kAudioResends = 10;
constexpr double kHopPrice = 15;

}  // namespace

IdealTree::IdealTree(const Network& network, const Stream& stream, uint32_t max_children,
                     const Window& window, const Design& design)
    : network_(network),
      stream_(stream),
      window_(window),
      design_(design),
      before_(plan(0, max_children)),
      after_(plan(1, max_children)) {}

void IdealTree::Arrivals::hold(double until) {
  for (Times* times : {&begun, &whole}) {
    for (double& time : *times) time = std::max(time, until);
  }
}

double IdealTree::feed_rate() const {
  return stream_.pictures * stream_.video_rate + stream_.floors * stream_.audio_rate();
}

// What the budget leaves for each byte of a video datagram.
double IdealTree::video_allowance() const {
  const double audio = (design_.copies + 1) * (stream_.audio_bytes + kHeader) / kAudioEvery;
  const double left = design_.ratio * feed_rate() - stream_.floors * audio - kReportBytesPerMs;
  return left / stream_.pictures / (stream_.video_rate + kHeader * stream_.video_datagrams_per_ms);
}

// Each member in turn takes the slot where a keyframe would come soonest. Room rests on the rate
// that an uplink sustains, and a child takes no more than its downlink carries.
IdealTree::Shape IdealTree::plan(int root, uint32_t max_children) const {
  const std::vector<int> zeros(network_.size());
  Shape shape{root, zeros, zeros, zeros};
  const double feed = design_.ratio * feed_rate();
  Times cost(network_.size());
  Times load(network_.size(), feed);  // a feed's worth is kept for its own upload
  load[root] = 0;
  for (int child = root + 1; child < network_.size(); ++child) {
    const double takes = std::min(feed, network_[child].down.rate());
    cost[child] = kNever;
    for (int parent = root; parent < child; ++parent) {
      const int slot = shape.children[parent] + 1;
      const double rate = network_[parent].up.rate();
      const double excess = std::max(
          {(load[parent] + takes - rate) / feed, slot - static_cast<double>(max_children), 0.});
      const double price = cost[parent] + network_.delay(parent, child) + kHopPrice +
                           slot * stream_.keyframe_bytes / rate + Window::kLength * excess;
      if (price >= cost[child]) continue;
      cost[child] = price;
      shape.parent[child] = parent;
    }
    shape.rank[child] = ++shape.children[shape.parent[child]];
    load[shape.parent[child]] += takes;
  }
  return shape;
}

double IdealTree::noticed(int member) const {
  return window_.death() + network_.delay(0, member) + network_[0].silence;
}

double IdealTree::insist(int a, int b, double time) const {
  const auto leaves = [&](double at) {
    return network_[a].up.opens(after(network_[a].stalls, at));
  };
  for (time = leaves(time); network_.is_lost(a, b, time);) time = leaves(time + kRetryEvery);
  return network_[b].down.opens(after(network_[b].stalls, time + network_.trip(a, b)));
}

double IdealTree::first_acknowledgement(const scenario::Range& fsync_ms, Random& random) const {
  double time = noticed(1);
  for (int round = 0; round < 2; ++round) {
    time = insist(1, 2, time);
    time = insist(2, 1, time + fsync_ms.draw(random));
  }
  return time - window_.death();
}

double IdealTree::arrival(const Edge& edge, double sent) const {
  const Member& to = network_[edge.to];
  const double left = network_[edge.from].up.opens(sent);
  return to.down.opens(after(to.covered_stalls, left + network_.trip(edge.from, edge.to)));
}

const Spans& IdealTree::stalls_of(int sender, const Turn& turn) const {
  return sender == turn.speaker ? network_[sender].stalls : network_[sender].covered_stalls;
}

IdealTree::Arrivals IdealTree::audio_hop(const Turn& turn, const Arrivals& at_sender,
                                         const Edge& edge) const {
  Arrivals got{{}, Times(at_sender.whole.size(), kNever)};
  const double round_trip = 2 * network_.delay(edge.from, edge.to);
  for (size_t i = 0; i < at_sender.whole.size(); ++i) {
    if (at_sender.whole[i] >= kNever) continue;
    const auto send = [&](double wait) {
      const double sent = after(stalls_of(edge.from, turn), at_sender.whole[i] + wait);
      if (network_.is_lost(edge.from, edge.to, sent)) return;
      got.whole[i] = std::min(got.whole[i], arrival(edge, sent));
    };
    for (int copy = 0; copy < design_.copies; ++copy) send(copy * kAudioEvery / design_.copies);
    for (int later = 1; later <= design_.carried && got.whole[i] >= kNever; ++later) {
      send(later * kAudioEvery);
    }
    for (int retry = 0; retry < kAudioResends && got.whole[i] >= kNever; ++retry) {
      send(kAudioEvery + round_trip + retry * kRetryEvery);
    }
  }
  return got;
}

IdealTree::Arrivals IdealTree::video_hop(const Turn& turn, const Arrivals& at_sender,
                                         const Edge& edge) const {
  const Spans& held = stalls_of(edge.from, turn);
  const Member& from = network_[edge.from];
  const Member& to = network_[edge.to];
  const size_t count = turn.captured.size();
  const double allowance = video_allowance();
  const double delay = network_.delay(edge.from, edge.to);
  const double round_trip = 2 * delay + from.jitter + to.jitter;
  const auto is_lost = [&](double sent) { return network_.is_lost(edge.from, edge.to, sent); };
  Arrivals got{Times(count, kNever), Times(count, kNever)};
  std::vector<std::pair<size_t, int>> open;  // frames, and how many datagrams each lacks
  int deficit = 0;                           // of all of them, less the parity that came since
  double free = 0;
  double credit = 0;
  for (size_t i = 0; i < count; ++i) {
    if (at_sender.whole[i] >= kNever) continue;
    auto lacks = static_cast<int>(stream_.datagrams(turn.bytes[i]));
    credit += lacks * allowance;
    const int datagrams = std::max(lacks, static_cast<int>(credit));
    credit -= datagrams;
    const double size = turn.bytes[i] / lacks + kHeader + kIpAndUdp;
    const double copy = datagrams * size;
    const double ready = after(held, at_sender.begun[i]);
    const double backlog = edge.fan * std::max(allowance * stream_.keyframe_bytes - copy, 0.);
    const double start = std::clamp(free, ready, from.up.through(ready, backlog));
    free = from.up.through(start, edge.fan * copy);
    const double begins = from.up.through(start, (edge.rank - 1) * copy);
    const auto sent_at = [&](int n) {
      return std::max(from.up.through(start, (edge.rank - 1) * copy + n * size),
                      to.down.through(begins + delay, n * size) - delay);
    };
    got.begun[i] = arrival(edge, sent_at(1));

    std::erase_if(open, [&](auto frame) {
      const bool resent = !design_.sliding || got.whole[frame.first] <= got.begun[i];
      if (resent) deficit = std::max(deficit - frame.second, 0);
      return resent;
    });
    for (int n = 1; n <= datagrams; ++n) {
      if (is_lost(sent_at(n))) continue;
      if (--lacks == 0) got.whole[i] = arrival(edge, sent_at(n));
      if (lacks >= 0 || open.empty() || --deficit > 0) continue;
      for (const auto& [frame, lacked] : std::exchange(open, {})) {
        got.whole[frame] = std::min(got.whole[frame], arrival(edge, sent_at(n)));
      }
    }
    if (lacks <= 0) continue;
    deficit = lacks + (open.empty() ? 0 : deficit);
    open.emplace_back(i, lacks);
    double resent = sent_at(datagrams);
    while (lacks > 0) {
      resent = after(from.bursts_up, after(held, resent + round_trip));
      credit -= lacks + 1;
      for (int n = lacks + 1; n > 0; --n) lacks -= !is_lost(resent);
    }
    got.whole[i] = arrival(edge, resent);
  }
  for (size_t i = 0; i < count; ++i) {
    got.whole[i] = std::max(got.whole[i], after(held, at_sender.whole[i]) + delay);
  }
  return got;
}

// Up to the root and down its tree. What the first root passes on is taken out of `source`.
std::vector<IdealTree::Arrivals> IdealTree::descend(const Turn& turn, const Shape& shape,
                                                    Arrivals& source) const {
  const int root = shape.root;
  const int speaker = turn.speaker;
  const auto hop = [&](const Arrivals& at_sender, int from, int to, int rank) {
    // A speaker's upload goes ahead of its children.
    const int uploads = from == speaker && from != root ? 1 : 0;
    const Edge edge{from, to, rank + uploads, shape.children[from] + uploads};
    return turn.video ? video_hop(turn, at_sender, edge) : audio_hop(turn, at_sender, edge);
  };
  std::vector<Arrivals> at(network_.size());
  at[root] = speaker == root ? source : hop(source, speaker, root, 0);
  if (root == 0) {
    for (size_t i = 0; i < turn.captured.size(); ++i) {
      (at[root].whole[i] >= window_.death() ? at[root] : source).whole[i] = kNever;
    }
  } else {
    at[root].hold(noticed(root));
  }
  for (int member = root + 1; member < network_.size(); ++member) {
    const int parent = shape.parent[member];
    at[member] = member == speaker ? at[root] : hop(at[parent], parent, member, shape.rank[member]);
  }
  return at;
}

// Down the first tree while its root lives, and whatever is left down the second.
std::vector<Times> IdealTree::deliver(const Turn& turn) const {
  Arrivals source{turn.captured, turn.captured};
  std::vector<Times> best;
  for (Arrivals& at : descend(turn, before_, source)) best.push_back(std::move(at.whole));
  if (window_.host_dies && turn.speaker != 0) {
    if (turn.video && !design_.warm) source.hold(noticed(turn.speaker));
    const std::vector<Arrivals> again = descend(turn, after_, source);
    for (int member = 1; member < network_.size(); ++member) {
      std::ranges::transform(best[member], again[member].whole, best[member].begin(),
                             std::ranges::min);
    }
  }
  for (int member = 0; member < network_.size(); ++member) {
    for (double& time : best[member]) time = after(network_[member].stalls, time);
  }
  best[turn.speaker] = turn.captured;
  return best;
}

}  // namespace lanternhall::roofline
