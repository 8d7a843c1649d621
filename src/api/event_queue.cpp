#include "api/event_queue.h"

#include <sys/eventfd.h>

namespace lanternhall {

EventQueue::EventQueue()
    : readable_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot create an eventfd")) {}

bool EventQueue::push(CallEvent event, bool inherited) {
  using Type = CallEvent::Type;
  const std::lock_guard lock(mutex_);
  if (ended_) return true;
  ended_ = event.type == Type::kEnded;
  if (inherited) ++inherited_;
  overflowed_ = overflowed_ || others_.size() == kMaxOtherEvents + inherited_;
  if (overflowed_ && !ended_) return false;

  if (empty()) eventfd_write(fd(), 1);
  const bool media = event.type == Type::kAudio || event.type == Type::kVideo ||
                     event.type == Type::kScreen || event.type == Type::kSenderReport;
  (media ? packets_ : others_).push_back({next_number_++, std::move(event)});
  if (packets_.size() > kMaxPackets) {
    packets_.pop_front();
    ++packets_dropped_;
  }
  filled_.notify_all();
  return true;
}

std::optional<CallEvent> EventQueue::pop(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  filled_.wait_for(lock, std::min(timeout, kLongestWait), [this] { return ended_ || !empty(); });
  if (empty()) return std::nullopt;
  const bool packet_first =
      others_.empty() || (!packets_.empty() && packets_.front().number < others_.front().number);
  std::deque<Numbered>& source = packet_first ? packets_ : others_;
  CallEvent event = std::move(source.front().event);
  source.pop_front();
  inherited_ = std::min(inherited_, others_.size());
  if (event.is_logged()) taken_through_ = event.index;
  if (eventfd_t count = 0; empty()) eventfd_read(fd(), &count);
  return event;
}

uint64_t EventQueue::taken_through() const {
  const std::lock_guard lock(mutex_);
  return taken_through_;
}

uint64_t EventQueue::packets_dropped() const {
  const std::lock_guard lock(mutex_);
  return packets_dropped_;
}

}  // namespace lanternhall
