#pragma once

#include "speech.h"

namespace lanternhall::roofline {

// A reference design, and no proof of a bound.
//
// - It knows every link, relays pass packets on at once, and the next tree is planned already.
// - Audio goes in copies on each hop and once from a standby. Video gets the rest of the budget, as
//   a perfect erasure code, and its resends come out of the same budget.
// - Beyond the budget, audio also rides with later packets, and is resent if all of those are lost.
// - A loss is noticed at once, its report is never lost, and a resend has one datagram to spare. A
//   repaired packet is not lost again further down.
// - Floors share no queue, and other tiles take room in the plan but never delay a talker.
// - The backup and the speakers each notice the host's death by themselves.
class IdealTree {
 public:
  IdealTree(const Network& network, const Stream& stream, uint32_t max_children,
            const Window& window, const Design& design);

  // When each member has each packet or frame of a turn.
  std::vector<Times> deliver(const Turn& turn) const;
  // From the host's death: its silence, then a vote and an append between the two best survivors,
  // with a disk write in each. The call must have three members.
  double first_acknowledgement(const scenario::Range& fsync_ms, Random& random) const;

 private:
  // Parents come before their children.
  struct Shape {
    int root = 0;
    std::vector<int> parent;
    std::vector<int> rank;  // among its parent's children, from 1
    std::vector<int> children;
  };
  // When a member has the first byte of each packet or frame, and when it has all of it.
  struct Arrivals {
    Times begun;
    Times whole;

    void hold(double until);
  };
  // The sender serves `fan` members, of whom `to` comes as number `rank`.
  struct Edge {
    int from;
    int to;
    int rank;
    int fan;
  };

  Shape plan(int root, uint32_t max_children) const;
  double feed_rate() const;
  double video_allowance() const;
  double noticed(int member) const;
  double insist(int a, int b, double time) const;
  double arrival(const Edge& edge, double sent) const;
  const Spans& stalls_of(int sender, const Turn& turn) const;
  Arrivals audio_hop(const Turn& turn, const Arrivals& at_sender, const Edge& edge) const;
  Arrivals video_hop(const Turn& turn, const Arrivals& at_sender, const Edge& edge) const;
  std::vector<Arrivals> descend(const Turn& turn, const Shape& shape, Arrivals& source) const;

  const Network& network_;
  const Stream& stream_;
  const Window& window_;
  const Design& design_;
  Shape before_;
  Shape after_;
};

}  // namespace lanternhall::roofline
