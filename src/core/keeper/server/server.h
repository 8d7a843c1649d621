#pragma once

#include <bitset>
#include <memory>
#include <string>
#include <vector>

#include "core/base/release.h"
#include "core/base/shards.h"
#include "core/crypto/cipher_suite.h"
#include "core/keeper/server/calendar.h"
#include "core/keeper/server/host_watch.h"
#include "core/keeper/server/storage.h"
#include "core/keeper/wire/encoding.h"
#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

struct Commons;

struct Limits {
  uint64_t records = 10'000'000;
  size_t connections = 250'000;  // of one shard
  // Past this a call's host refuses chat. Joins and orders may use the reserve, and a moderator who
  // hosts may go beyond, so that nobody can fill a record beyond repair.
  uint64_t record_bytes = 64'000'000;
  uint64_t reserve_bytes = 8'000'000;
  // What one address may use. A school or an office has many calls behind one.
  uint64_t new_calls_per_hour = 1200;
  uint64_t bytes_per_second = 512'000;
  // After a restart, every client connects again at once. A shard lets in those that can wait one
  // at a time, this far apart.
  Duration between_welcomes = 250us;
  std::vector<std::string> tokens;  // a new call needs one of them, if there are any
  uint32_t chat_days = 0;           // after which the text of a line is erased. 0: never
};

struct ServerConfig {
  const CipherSuite* suite = nullptr;
  Secret secret{};        // the keeper's. Its three servers share it, and two keepers never may
  Secret entropy{};       // fresh for each run
  Duration wall_clock{};  // Unix time at the start. See Calendar
  // When that was read, if not just now. A server's shards start one after another.
  std::optional<Time> wall_clock_read_at;
  uint32_t run_step = 0;         // random, and the same for all shards. See Journal::begin_run()
  std::vector<Address> servers;  // all three, in the same order at each; empty for a lone one
  size_t server = 0;             // this one, among those
  // This must rise each time that the server moves to another machine. Once the partners have met
  // the new machine, they refuse lower placements for good. models/keeper_moves.pml checks that.
  uint64_t placement = 0;
  // The operator has stated that this disk is the best that is left, although it may lack
  // something.
  bool restore = false;
  // One of three may go on alone only under a new key, or members would take it and its former
  // partners for one keeper. With the former secret it can still hear those, and tell them to stop.
  bool has_new_key = false;
  std::optional<Secret> former_secret;
  // The folder is a copy, and the operator has not said whether it is a backup.
  bool is_copy = false;
  // This equals the last run's value only if this machine has seen every write since, and the disk
  // has them all. It is 0 if the machine cannot tell.
  uint64_t custody = 0;
  // The same for each run until the machine reboots. Null if the machine has no such place.
  std::shared_ptr<HostWatch::Memory> memory;
  // How long a server must be missing before the other two pledge. Until then, its return can make
  // up for the loss of another. Afterwards, another may lose power without stopping the group. See
  // journal/pledges.md.
  Duration pledge_after = 1min;
  Limits limits;
  bool reports_activity = false;  // see ActivityReader
  // A server may consist of kShards instances, each with its own journal and entropy. All of them
  // must be constructed before any is used.
  std::optional<size_t> shard;
  std::shared_ptr<Commons> commons;

  // The id of the stop that this run ends.
  uint32_t stop_id() const { return run_step + 1; }
};

// Totals since the server started, and what it holds now.
struct Counters {
  uint64_t datagrams = 0;
  uint64_t malformed = 0;
  uint64_t of_other_versions = 0;  // the malformed ones that came from a server of another release
  uint64_t handshakes = 0;
  uint64_t votes = 0;
  uint64_t objections = 0;
  uint64_t certificates = 0;
  uint64_t rows = 0;
  uint64_t commits = 0;
  uint64_t failed_commits = 0;
  uint64_t pages_read = 0;
  uint64_t pages_copied = 0;
  uint64_t denied = 0;          // requests of those who are banned or shut out
  uint64_t refused_calls = 0;   // new calls that were refused
  uint64_t refused_tokens = 0;  // those of them that lacked a token
  uint64_t shed = 0;            // requests that a full queue or a ration has put off
  uint64_t shed_writes = 0;     // those of them that were hosts' writes
  uint64_t times_forgotten = 0;
  uint64_t records = 0;
  uint64_t loaded_records = 0;
  uint64_t connections = 0;
  uint64_t held_replies = 0;  // that wait for the disk
  uint64_t journal_bytes = 0;

  // Adds another shard's counters.
  void add(const Counters& other);
};

// What the operator is told of a record.
struct Listing {
  RecordId record{};
  Position entries = 0;
  uint64_t bytes = 0;
  Duration idle{};  // since it was last written, or last had a host
  bool is_in_use = false;
  bool is_removed = false;
  bool is_suspended = false;
};

// A question to both partners, whether anyone has used some calls within a time.
struct Inquiry {
  static constexpr size_t kMostRecords = 48;  // which fit in one datagram

  std::vector<RecordId> records;  // each answer takes out those that have been used
  Duration idle{};
  std::bitset<kMaxServers> awaited;  // the partners that have yet to answer
};

// Something that has happened to a call's meeting.
struct Activity {
  enum class Kind : uint8_t { kStarted, kJoined, kLeft, kEnded, kSilent, kResumed };

  Kind kind{};
  RecordId record{};
  LogEnd at;
  MemberId member = kNobody;
  uint64_t time_ms = 0;  // see Presence
  // For kSilent and kResumed, which can repeat at one end of the log: when this server heard the
  // host, as a stamp of its Calendar. `time_ms` is then that moment by this server's date.
  Duration heard{};
  Reign reign;  // in which the item at `at` was stored
};

struct ActivityBatch {
  std::vector<Activity> activities;
  RowId through = 0;
  bool more_follow = false;
};

// What a server says of itself to its partners.
struct Releases {
  Release running;
  Release finalised;  // see Commons
};

enum class Condition : uint8_t {
  kStarting,
  kCatchingUp,
  kServing,
  // In the following conditions, the server does nothing.
  kDamaged,
  kMisplaced,  // the disk is that of another of three servers. A lone server needs `restore` for it
  kNeedsNewKey,  // the disk is that of one of three, and it is to go on alone under their key
  kForeign,      // the disk is a lone server's, and the partners have calls of their own
  kSuperseded,   // a partner was restored, and goes on alone
  kMoved,        // the server has a higher placement on another machine
  kOutnumbered,  // it was restored to go on alone, but its partners still serve
  kOutdated,     // a partner was finalised at a later release
};

// One server of a keeper. It stores calls' sealed logs, votes for their hosts, and never leads. It
// has no socket or clock: call poll() after each batch of input, and at deadline(). To restart one,
// construct it afresh.
class Server {
 public:
  class Output {
   public:
    virtual ~Output() = default;
    // The view is valid only until this returns.
    virtual void send(const Address& to, ByteView datagram) = 0;
  };

  Server(const ServerConfig& config, Storage& storage, Output& output, Time now);
  ~Server();

  // `source` is where the sender really is, which for a page is not its address.
  void handle_datagram(Time now, const Address& from, const Address& source, ByteView datagram,
                       Pace pace = Pace::kKeepingUp);
  void handle_write_done(Time now, bool durable);
  // `date` is Unix time. Call this every second or so, because the clock may have been set. Returns
  // true if it was.
  bool handle_date(Time now, Duration date);
  void poll(Time now);
  Time deadline() const;

  // While the disk is nearly full it takes no new calls, and little from the largest old ones.
  void set_short_of_room(bool is_short);

  // Replaces Limits::tokens, which must not have been empty. If the new list is empty, nobody may
  // start a call.
  void set_tokens(std::vector<std::string> tokens);

  // That server's name has come to stand for another address.
  void move_server(size_t server, const Address& address);
  bool hears(size_t partner) const;
  // Returns nothing unless this server hears that partner.
  std::optional<Releases> releases_of(size_t partner) const;

  // The partners of which this server has taken in every notice up to some moment after `time`.
  std::bitset<kMaxServers> partners_known_since(Time time) const;
  // The server fills in the answers, and asks for as long as the caller holds the result.
  std::shared_ptr<const Inquiry> inquire(Time now, std::vector<RecordId> records, Duration idle);

  Listing listing_of(Time now, const RecordId& record);
  // The next record by its id.
  std::optional<Listing> listing_after(Time now, const RecordId& record);
  // Removes the record for good, here and at the other servers, unless the call has gone on there.
  void remove(Time now, const RecordId& record);
  bool is_removed_by_quorum(Time now, const RecordId& record);
  // Undoes a removal that the disk has not confirmed yet. Returns false if it is too late for that.
  bool withdraw_removal(Time now, const RecordId& record);
  // Takes effect here and at the other servers. Returns false if there is no such call. A partner
  // must be known since the command began, or a change that this server has missed may win. See
  // Suspension.
  bool set_suspended(Time now, const RecordId& record, bool is_suspended);
  bool has_quorum_for_suspension(Time now, const RecordId& record);
  // Writes a batch, even an empty one, to find out whether the disk works.
  uint64_t try_disk();
  bool has_synced(uint64_t batch) const;
  // False for a server that has just started or is cut off, which would mistake live calls for idle
  // ones.
  bool knows_what_is_idle(Time now) const;
  // See Calendar.
  std::vector<Stop> stops() const;
  void state_stop(Time now, uint32_t id, Duration length);

  // See ActivityReader.
  ActivityBatch read_activity(Time now);
  void acknowledge_activity(RowId through);

  // Call this before a stop, and wait for has_retired(). The server can then start again with only
  // one partner.
  void retire(Time now);
  bool has_retired() const;

  Condition condition() const;
  // All three servers are up, but too few have sound disks. Only the operator can end this wait.
  bool lacks_proof() const;
  // The highest placement that this server is known to have had.
  uint64_t placement() const;
  Counters counters() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

// The public key by which clients know the keeper.
PublicKey key_of(const CipherSuite& suite, const Secret& keeper_secret);

}  // namespace lanternhall::keeper
