#include "meet/server/shared_room.h"

#include "meet/server/clock.h"

namespace meet {
namespace {

using namespace std::chrono_literals;
using lanternhall::CallEvent;
using lanternhall::room::to_text;
using nlohmann::json;

constexpr auto kLongestWait = 1s;
constexpr auto kLastLookWithin = 500ms;
constexpr size_t kPagesRemembered = 16;
constexpr uint64_t kNoLines = UINT64_MAX;

}  // namespace

template <class Change>
void SharedRoom::change(Change change) {
  const std::lock_guard lock(mutex_);
  const uint64_t before = room_.version();
  change();
  if (room_.version() != before) changed_.notify_all();
}

void SharedRoom::on_event(const CallEvent& event) {
  change([&] { room_.on_event(event); });
}

void SharedRoom::tick() {
  change([this] { room_.tick(now()); });
}

std::string SharedRoom::preview() {
  const std::lock_guard lock(mutex_);
  return to_text({{"view", room_.view(kNoLines)}});
}

uint64_t SharedRoom::open_page() {
  uint64_t opened = 0;
  change([&] {
    taken_before_[page_] = room_.change_page();
    if (taken_before_.size() > kPagesRemembered) taken_before_.erase(taken_before_.begin());
    opened = ++page_;
  });
  return opened;
}

bool SharedRoom::is_current(uint64_t page) {
  const std::lock_guard lock(mutex_);
  return page == page_;
}

void SharedRoom::arrive() {
  change([this] { room_.attendance().arrive(); });
}

void SharedRoom::depart() {
  change([this] { room_.attendance().depart(now()); });
}

std::string SharedRoom::view(uint64_t version, uint64_t line) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kLongestWait, [&] { return room_.version() > version; });
  json view = room_.view(line);
  version_seen_ = room_.version();
  changed_.notify_all();
  json& before = view["taken_before"] = json::object();
  for (const auto& [page, taken] : taken_before_) before[std::to_string(page)] = taken;
  lock.unlock();
  return to_text({{"view", std::move(view)}});
}

void SharedRoom::wait_until_seen() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kLastLookWithin,
                    [this] { return page_ == 0 || version_seen_ == room_.version(); });
}

// A page that has just been replaced must not use up its successor's numbers.
std::optional<std::string> SharedRoom::receive(uint64_t page, std::string_view message) {
  std::optional<std::string> answer;
  change([&] {
    if (page == page_) answer = room_.receive(message);
  });
  return answer;
}

}  // namespace meet
