#include "runtime/os/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <span>

namespace lanternhall {
namespace {

// A silence timer moves later with each packet. Following it saves a needless wake-up, which costs
// more than the system call does, but a step this small can wait for the next.
constexpr Duration kSmallestStep = 2ms;

void add(const Descriptor& epoll, int fd, uint32_t events, void* tag) {
  epoll_event event{events, {.ptr = tag}};
  checked(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd, &event), "cannot watch a descriptor");
}

}  // namespace

Time boot_time() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time{std::chrono::seconds{now.tv_sec} + Duration{now.tv_nsec / 1000}};
}

Duration unix_time() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

EventLoop::EventLoop()
    : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot create an event loop")),
      clock_(checked(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "cannot create a timer")),
      doorbell_(checked(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")) {
  // Edge-triggered, so that neither has to be read.
  add(epoll_, clock_.get(), EPOLLIN | EPOLLET, nullptr);
  add(epoll_, doorbell_.get(), EPOLLIN | EPOLLET, this);
}

void EventLoop::run() {
  while (true) {
    for (const BeforeWaiting* hook : before_waiting_) call(hook->task_);
    if (std::exchange(stopped_, false)) return;
    arm_clock();
    wait_and_dispatch();
    // After input, so that a peer that was held up hears its parent before it calls it silent.
    run_due_timers();
  }
}

void EventLoop::call(const std::function<void()>& handler) const {
  try {
    handler();
  } catch (const std::exception& error) {
    if (!on_failure_) throw;
    on_failure_(error);
  }
}

void EventLoop::post(std::function<void()> task) {
  const std::lock_guard lock(posted_mutex_);
  posted_.push_back(std::move(task));
  if (posted_.size() == 1) eventfd_write(doorbell_.get(), 1);
}

void EventLoop::wait_and_dispatch() {
  const bool overdue = !timers_.empty() && timers_.front()->due_ <= now_;
  const int count = epoll_wait(epoll_.get(), ready_.data(), ready_.size(), overdue ? 0 : -1);
  if (count < 0 && errno == EINTR) return wait_and_dispatch();  // continued after a stop
  ready_count_ = checked(count, "cannot wait for events");
  for (const epoll_event& event : std::span(ready_).first(ready_count_)) {
    if (event.data.ptr == this) {
      run_posted();
    } else if (event.data.ptr != nullptr) {
      now_ = boot_time();
      call(static_cast<Watch*>(event.data.ptr)->handler_);
    }
  }
  ready_count_ = 0;
}

void EventLoop::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(posted_mutex_);
    tasks.swap(posted_);
  }
  for (const auto& task : tasks) {
    now_ = boot_time();
    call(task);
  }
}

void EventLoop::run_due_timers() {
  const Time began = now_ = boot_time();
  // Bounded, so that a timer that keeps setting itself in the past cannot starve the sockets.
  for (size_t turns = std::max(timers_.size(), ready_.size()); turns > 0; --turns) {
    if (timers_.empty() || timers_.front()->due_ > began) return;
    Timer& timer = *timers_.front();
    timer.set(kNever);
    call(timer.handler_);
    now_ = boot_time();
  }
}

void EventLoop::arm_clock() {
  if (timers_.empty()) return;
  const Time due = timers_.front()->due_;
  if (due <= now_ || due == armed_for_) return;
  if (armed_for_ > now_ && due > armed_for_ && due - armed_for_ < kSmallestStep) return;
  const auto micros = due.time_since_epoch().count();
  const itimerspec once{.it_value = {micros / 1'000'000, micros % 1'000'000 * 1000}};
  checked(timerfd_settime(clock_.get(), TFD_TIMER_ABSTIME, &once, nullptr), "cannot set a timer");
  armed_for_ = due;
}

void EventLoop::reorder(size_t position) {
  Timer* const moving = timers_[position];
  const auto pull_from = [&](size_t source) {
    timers_[position] = timers_[source];
    timers_[position]->position_ = position;
    position = source;
  };
  while (position > 0 && timers_[(position - 1) / 2]->due_ > moving->due_) {
    pull_from((position - 1) / 2);
  }
  for (size_t child = 2 * position + 1; child < timers_.size(); child = 2 * position + 1) {
    if (child + 1 < timers_.size() && timers_[child + 1]->due_ < timers_[child]->due_) ++child;
    if (timers_[child]->due_ >= moving->due_) break;
    pull_from(child);
  }
  timers_[position] = moving;
  moving->position_ = position;
}

void Timer::set(Time due) {
  if (due == due_) return;
  std::vector<Timer*>& heap = loop_.timers_;
  if (due_ == kNever) {
    position_ = heap.size();
    heap.push_back(this);
  }
  due_ = due;
  if (due == kNever) {
    heap[position_] = heap.back();
    heap.pop_back();
  }
  if (position_ < heap.size()) loop_.reorder(position_);
}

Watch::Watch(EventLoop& loop, int fd, std::function<void()> handler, uint32_t events)
    : loop_(loop), fd_(fd), handler_(std::move(handler)) {
  add(loop_.epoll_, fd, events, this);
}

Watch::~Watch() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, fd_, nullptr);
  for (epoll_event& event : std::span(loop_.ready_).first(loop_.ready_count_)) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

}  // namespace lanternhall
