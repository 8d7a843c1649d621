#pragma once

#include <functional>

#include "core/base/shards.h"
#include "core/crypto/cipher_suite.h"
#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

// Notes who last hosted each call, in the memory of the server's machine. That outlasts the process
// and its disk, so a server that has lost a call can still tell whoever reopens it whether someone
// else has hosted there. A reboot erases the notes, and a call's note may give way to another's.
// The server then says how little it knows. See journal/who-hosted-last.md.
class HostWatch {
 public:
  struct Note {
    uint64_t call = 0;  // a hash of its record's id
    MemberId host = kNobody;
    Term term = 0;
    Time written;
  };
  // One shard's notes. The times are of the boot clock.
  struct Notes {
    uint64_t keeper = 0;  // a hash of its key
    Time since;
    Time until;
    // When the last note of the present era that has given way was written. No call that was lost
    // before this era had such a note, so it moves `since` only at the next start or loss.
    Time given_way;
    std::array<Note, 7> places;
  };
  // It fits one page, and begins as zeroes. Later releases read it, so its layout must not change.
  using Memory = std::array<Notes, kShards>;

  HostWatch(const CipherSuite& suite, const Secret& keeper_secret, Notes& notes, bool is_lone,
            Time now, std::function<Run()> era);

  // Call this whenever the server is polled.
  void go_on(Time now) { notes_.until = now; }
  // Must be called before anything of that host's is confirmed.
  void note(const RecordId& record, MemberId host, Term term, bool opens, Time now);
  LastHost last_host(const RecordId& record, Time now) const;

 private:
  uint64_t hash_of(ByteView bytes) const { return suite_.short_hash(key_, bytes); }
  Note* find(uint64_t call) const;
  Note& make_room(Time now);

  const CipherSuite& suite_;
  Secret key_;
  Notes& notes_;
  std::function<Run()> era_;
  std::optional<Run> noted_in_;  // the era of this run's last note
  Time first_noted_;             // in that era and run
};

}  // namespace lanternhall::keeper
