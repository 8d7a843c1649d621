#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "check/base/truth.h"
#include "core/base/footprint.h"
#include "sim/engine/datagram_pool.h"

namespace lanternhall::swarm {

struct Task {
  enum class Kind : uint8_t {
    kArrival,   // a datagram reaches the receiver's link
    kDelivery,  // it has come through that link's queue
    kMemberWakes,
    kCallWakes,
  };

  Time due;
  sim::Datagram* datagram = nullptr;
  Kind kind = Kind::kCallWakes;
  check::NodeId node = 0;
  uint16_t bytes = 0;  // of the datagram
  uint32_t serial = 0;

  friend bool operator>(const Task& a, const Task& b) {
    return std::tie(a.due, a.serial) > std::tie(b.due, b.serial);
  }
};

// One call's tasks, by time and then in the order in which they were added.
class TaskQueue {
 public:
  void add(Task task) {
    task.serial = ++added_;
    if (task.datagram != nullptr) task.bytes = task.datagram->size;
    tasks_.push_back(task);
    std::ranges::push_heap(tasks_, std::greater{});
  }
  Time next_due() const { return tasks_.empty() ? kNever : tasks_.front().due; }
  Task take() {
    std::ranges::pop_heap(tasks_, std::greater{});
    const Task task = tasks_.back();
    tasks_.pop_back();
    return task;
  }
  // A datagram has left the cache while it spent the model's delay here.
  void prefetch_before(Time until) const {
    for (const Task& task : tasks_) {
      if (task.due < until && task.datagram != nullptr)
        prefetch(task.datagram, offsetof(sim::Datagram, storage) + task.bytes);
    }
  }

 private:
  std::vector<Task> tasks_;  // a heap
  uint32_t added_ = 0;
};

}  // namespace lanternhall::swarm
