#pragma once

#include <deque>

#include "core/base/result.h"
#include "core/boundary/storage.h"
#include "room/minute_book.h"
#include "session/platform.h"

namespace lanternhall::browser {

// The browser's IndexedDB, which holds a list of entries for the member that this page is.
class Database {
 public:
  virtual ~Database() = default;

  // Durably adds an entry to the list, or puts it in the place of the whole list. One call is under
  // way at a time, and PageStore::on_stored() answers it.
  virtual void store(ByteView entry, bool replaces_all) = 0;
};

// All that a page keeps of one member of one call.
struct KeptMember {
  Secret identity{};
  StoredProfile profile;
  StoredState state;
  room::UnloggedLines unsaved;
  std::vector<Bytes> forks;  // the whole member as it was at each fork, as a stored entry

  void set_log_aside();
};

// Reads the entries, oldest first. There must be at least one.
Result<KeptMember> read_entries(std::span<const Bytes> entries);

// A session's storage in a page. The first entry holds everything, and each later one a change.
// When the changes outweigh the first, all are written as one again. Reads come from memory.
class PageStore {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // A `failure` names the cause, and is empty if all went well.
    virtual void on_write_done(WriteId write, const std::string& failure) = 0;
    virtual void on_read_done(Records records) = 0;
    virtual void on_save_done(ProfilePart part, const std::string& failure) = 0;
  };

  // Writes all of `member` at once, so that the identity is kept before the call hears of it.
  PageStore(Database& database, Listener& listener, KeptMember member);

  // Each is answered in turn, and never from inside the call.
  void write(DiskWrite write) { jobs_.emplace_back(std::move(write)); }
  void read(const DiskRead& read) { jobs_.emplace_back(read); }
  void save(ProfilePart part, const StoredProfile& profile) {
    jobs_.emplace_back(Save{part, profile});
  }

  void add(const room::UnloggedLines& lines);

  // Call after each input.
  void run();
  void on_stored(const std::string& failure);
  // The browser has emptied the database.
  void on_lost();
  const KeptMember& kept() const { return member_; }
  bool is_idle() const { return jobs_.empty(); }

 private:
  struct Save {
    ProfilePart part{};
    StoredProfile profile;
  };
  struct Rewrite {};
  using Job = std::variant<Rewrite, DiskWrite, DiskRead, Save, room::UnloggedLines>;

  void finish(const std::string& failure);

  Database& database_;
  Listener& listener_;
  KeptMember member_;
  std::deque<Job> jobs_;
  bool storing_ = false;     // the first job
  bool has_whole_ = false;   // the database holds everything. After a failure, that is in doubt
  size_t whole_bytes_ = 0;   // of that entry
  size_t change_bytes_ = 0;  // of those after it
};

}  // namespace lanternhall::browser
