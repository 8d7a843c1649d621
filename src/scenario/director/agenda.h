#pragma once

#include <functional>
#include <map>

#include "core/base/time.h"

namespace lanternhall::scenario {

// Things to do, by time and then in the order in which they were added.
class Agenda {
 public:
  void at(Time time, std::function<void()> task) { tasks_.emplace(time, std::move(task)); }
  void after(Duration wait, std::function<void()> task) { at(now_ + wait, std::move(task)); }
  Time next() const { return tasks_.empty() ? kNever : tasks_.begin()->first; }

  // While a task runs this is the time that it was due, so lateness shifts nothing after it.
  Time now() const { return now_; }
  void run_until(Time time) {
    while (next() <= time) {
      const auto task = tasks_.extract(tasks_.begin());
      now_ = task.key();
      task.mapped()();
    }
    now_ = time;
  }

 private:
  Time now_;
  std::multimap<Time, std::function<void()>> tasks_;
};

}  // namespace lanternhall::scenario
