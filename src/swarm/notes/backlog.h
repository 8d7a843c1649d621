#pragma once

#include <cstring>
#include <deque>
#include <utility>

#include "swarm/notes/note.h"

namespace lanternhall::swarm {

// Facts that wait for the checker, oldest first. Those that come with every packet are copied as
// they are, end to end: there are hundreds a second for each peer, and a silent machine can keep
// them waiting for a minute.
template <class... Frequent>
class BasicBacklog {
 public:
  template <class T>
  static constexpr bool kIsFrequent = (std::is_same_v<T, Frequent> || ...);

  template <class T>
  void add(Time time, NodeId node, const T& fact) {
    if constexpr (kIsFrequent<T>) {
      append(Head{time, node, kind_of<T>()});
      append(fact);
    } else {
      append(Head{time, node, kRare});
      rare_.emplace_back(fact);
    }
  }

  // Calls `read(time, node, fact)` for each before `horizon`, and drops them.
  template <class Read>
  void take_before(Time horizon, Read read) {
    while (first_ < end_) {
      const auto head = peek<Head>();
      if (head.time >= horizon) break;
      first_ += sizeof head;
      const auto pass = [&](const auto& fact) { read(head.time, head.node, fact); };
      if (head.kind == kRare) {
        std::visit(pass, rare_.front());
        rare_.pop_front();
      }
      ((head.kind == kind_of<Frequent>() ? pass(take<Frequent>()) : void()), ...);
    }
    if (first_ == 0 || 2 * first_ < end_) return;
    std::memmove(bytes_.data(), bytes_.data() + first_, end_ - first_);
    end_ -= std::exchange(first_, 0);
  }

 private:
  static constexpr uint8_t kRare = sizeof...(Frequent);

  struct Head {
    Time time;
    NodeId node = 0;
    uint8_t kind = 0;
  };

  template <class T>
  static constexpr uint8_t kind_of() {
    return std::variant<Frequent*...>(static_cast<T*>(nullptr)).index();
  }
  template <class T>
  void append(const T& value) {
    static_assert(std::is_trivially_copyable_v<T>);
    if (end_ + sizeof value > bytes_.size()) bytes_.resize(end_ + 4096);
    std::memcpy(&bytes_[end_], &value, sizeof value);
    end_ += sizeof value;
  }
  template <class T>
  T peek() const {
    T value;
    std::memcpy(&value, &bytes_[first_], sizeof value);
    return value;
  }
  template <class T>
  T take() {
    const T value = peek<T>();
    first_ += sizeof value;
    return value;
  }

  Bytes bytes_;
  size_t first_ = 0;
  size_t end_ = 0;
  std::deque<Fact> rare_;
};

// A Trace here has no voters.
using Backlog =
    BasicBacklog<check::Delivery, GotControl, check::Stamp, Trace, check::Opened, check::Sealed>;

}  // namespace lanternhall::swarm
