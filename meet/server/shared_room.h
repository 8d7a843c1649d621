#pragma once

#include <condition_variable>
#include <mutex>

#include "room/room.h"

namespace meet {

// The room, shared between the server's threads and among the pages that are opened in turn. It
// outlives them, so a page that is reloaded loses nothing.
class SharedRoom {
 public:
  explicit SharedRoom(lanternhall::room::Participant& participant) : room_(participant) {}

  void on_event(const lanternhall::CallEvent& event);
  void tick();

  // What a page needs before its user joins. Asking for it disturbs no other page.
  std::string preview();
  // Only the page that was opened last may drive the call. Returns its number.
  uint64_t open_page();
  bool is_current(uint64_t page);
  void arrive();
  void depart();
  // Waits a while for anything to change after `version`. Has the chat's lines from `line` on.
  std::string view(uint64_t version, uint64_t line);
  // Gives the page a moment to learn how the call ended.
  void wait_until_seen();
  // Returns the answer, or nothing if that page has been replaced.
  std::optional<std::string> receive(uint64_t page, std::string_view message);

 private:
  // Runs that under the mutex, and wakes whoever waits for a view if it changed the room.
  template <class Change>
  void change(Change change);

  std::mutex mutex_;
  std::condition_variable changed_;
  lanternhall::room::Room room_;
  uint64_t version_seen_ = 0;
  uint64_t page_ = 0;
  std::map<uint64_t, uint64_t> taken_before_;  // the last request of each of the latest pages
};

}  // namespace meet
