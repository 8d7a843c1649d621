#pragma once

#include <vector>

#include "core/boundary/context.h"
#include "core/log/store/import.h"
#include "core/log/store/tenants.h"

namespace lanternhall::control {

// Stores the log, the term and the vote. Changes take effect in memory at once, and are written to
// disk in the background, one batch at a time. Memory holds only the entries after the stored
// snapshot.
class LogStore {
 public:
  LogStore(Context& context, const StoredState& stored);
  // Why what was stored cannot be read, or empty. The store must then not be used.
  const std::string& failure() const { return failure_; }
  void note_damage(const std::string& what);
  void note_later_rules();

  Term term() const { return term_; }
  MemberId voted_for() const { return voted_for_; }
  void set_vote(Term term, MemberId voted_for);
  bool vote_is_durable() const { return durable_header_ >= vote_header_; }
  // Null unless the log is still exactly as a release up to 0.4 left it in this folder.
  const Imported* imported() const {
    return imported_ && seating_.is_imported() ? &*imported_ : nullptr;
  }
  // The log is empty, or is known to be an old copy.
  bool is_forgetful() const { return last() == 0 || (imported() && imported()->is_old); }
  const Tenants& tenants() const { return tenants_; }
  void set_tenants(const Tenants& tenants);
  const Tenants& durable_tenants() const { return durable_tenants_; }
  // The history that the log ends in, or a later one that this run is catching up with.
  HistoryId history() const;
  // Whether history() has begun by that position.
  bool reaches_history(Position position) const;
  // A history can claim entries from before its opening: see Seating::history_follows. Returns the
  // newest history that has begun by `commit` and claims that entry, or 0.
  HistoryId history_claiming(Position position, Position commit) const;
  void follow_history(HistoryId history) { followed_ = history; }
  // This is added to the position of a join to give an incarnation. It never falls.
  uint64_t join_offset() const { return join_offset_; }
  void raise_join_offset(uint64_t offset);
  // Rises with each run that comes back while no host can admit it.
  uint64_t reentry() const { return reentry_; }
  void set_reentry(uint64_t number);
  // The last run that joined from this folder never began to leave, so it has crashed or is this
  // run.
  bool was_in_meeting() const { return is_in_meeting_; }
  void set_in_meeting(bool is_in_meeting);
  // A run left last when it had applied this much, and had heard everyone else say goodbye. No host
  // could store those goodbyes. 0 if none has.
  Position all_left_at() const { return all_left_at_; }
  void note_all_left_at(Position applied);
  // The number of that run's last order that muted this member's microphone before it was saved, or
  // 0.
  uint64_t last_mute_ahead(BootId author) const;
  // This is not written urgently, so it reaches the disk after the microphone's switch has.
  void note_mute_ahead(BootId author, uint64_t number);

  // The disk holds the entries after oldest() as far as durable(), and perhaps some earlier ones.
  // Memory holds those after base().
  Position oldest() const { return oldest_; }
  Position base() const { return base_.end.position; }
  Position last() const { return base() + records_.size(); }
  LogEnd end() const { return {term_at(last()), last()}; }
  // Returns 0 for a position before base().
  Term term_at(Position position) const;
  const Lineage& lineage() const { return lineage_; }
  TermTag tag_at(Position position) const { return lineage_.tag_at(position); }
  // Whether this log's entry at that position differs from one with that tag.
  bool differs(Position position, TermTag tag) const {
    return position <= last() && lineage_.differs(position, tag);
  }
  // Whether the log has that entry. For a position before base(), it says only whether that is
  // possible.
  bool holds(const LogEnd& entry) const;
  ByteView body_at(Position position) const { return record_at(position).body; }
  Entry entry_at(Position position) const { return decode_trusted(body_at(position)); }
  // An upper bound on the bytes that the entries after `after`, up to `through`, take in a message.
  // If memory lacks some of them, the result exceeds any limit.
  size_t bytes_between(Position after, Position through) const;
  // Finds the longest run of entries that ends at `through`, starts no earlier than `after` and is
  // sure to fit in `bytes`. Returns where it begins.
  Position first_within(size_t bytes, Position after, Position through) const;
  // Writes as many of those entries as are sure to fit, and gives the last one's position.
  Position pack(Position after, Position through, Writer& out) const;
  // The log is on disk up to this position. Beyond it, the disk may still hold replaced entries.
  Position durable() const { return durable_; }
  // Hurries the entries up to `wanted` to disk, and returns how far they may be acted on. That is
  // as far as they are durable, or all the way if the disk is too slow to wait for.
  Position secure(Position wanted, Alarm& alarm);

  // The newest council in the log, committed or not. Empty while the log is.
  const Seating& seating() const { return seating_; }
  const Council& council() const { return seating_.council; }
  bool is_kept() const { return seating_.is_kept(); }
  bool seats_members() const { return last() > 0 && !is_kept(); }
  Position council_position() const { return council_position_; }
  // The council in force after the entry at that position, or the snapshot's if that is later.
  Seating seating_at(Position position) const;
  // How far this or an earlier run knew the log to be committed, and the keeper's last receipt.
  // Either can prove that a keeper has lost events.
  Position kept() const { return std::min(kept_, last()); }
  const Bytes& receipt() const { return receipt_; }
  void set_kept(Position position, const Bytes& receipt);

  // `body` must have passed decode().
  void append(Term term, ByteView body);
  void truncate(Position keep);
  // The log must be empty.
  void start_from(const StoredSnapshot& snapshot);
  // The log must end before the snapshot. The disk keeps its entries, and so is left with a gap.
  void skip_to(const StoredSnapshot& snapshot);
  // Stores the snapshot, and then forgets the entries that it covers.
  void compact(const StoredSnapshot& snapshot);
  // Whether add_older() is wanted: entries before oldest() exist, and the disk is keeping up.
  bool takes_older() const;
  // Stores packed entries that begin after `after` and end at oldest().
  void add_older(Position after, ByteView entries);
  // Some of those count toward oldest(), but cannot be read from the disk yet.
  bool is_writing_older() const { return !older_.empty(); }

  // Takes the entries after kept() and the last council entry off the disk, and writes no more of
  // them until the whole log is committed. A crash then leaves no event in doubt.
  void hold_back_uncommitted();
  // Keeps the entries after that position in memory only, until this is called without one.
  void write_at_most(std::optional<Position> position);

  // Writes the changes so far at once, because somebody is waiting for them. Otherwise changes are
  // collected for a while first.
  void hurry() { write_due_ = std::min(write_due_, context_.now); }
  // Writes all remaining changes without waiting for the write that is under way. A peer calls this
  // as it stops.
  void flush();
  // The latest write failed, or takes far longer than the last one did.
  bool failing() const;
  bool is_writing() const { return writing_.has_value() || failed_; }
  // How long the latest write took.
  Duration write_time() const;
  void on_write_done(WriteId write, bool durable);
  void poll(Alarm& alarm);

 private:
  struct Record {
    Term term = 0;
    size_t total_bytes = 0;  // of the log up to and including this entry
    Bytes body;
  };
  // A council entry that begins a history.
  struct Opening {
    Position position = 0;
    Position follows = 0;
    HistoryId history = 0;
  };
  struct Write {
    WriteId id = 0;
    uint64_t header = 0;
    Position through = 0;
    Time began;
    std::optional<Summary> snapshot;
    size_t older = 0;
    Tenants tenants;
  };

  const Record& record_at(Position position) const { return records_[position - base() - 1]; }
  size_t bytes_through(Position position) const;
  void forget_through(const Summary& summary);
  void note_gap();
  void load(const StoredState& stored);
  std::optional<OldHeader> load_header(ByteView header);
  Bytes encode_header() const;
  Position last_council_through(Position position) const;
  void adopt_council(Position position);
  void note_change();
  Position writable() const;
  bool is_written() const;
  void write_changes();

  Context& context_;
  std::string failure_;
  Term term_ = 0;
  MemberId voted_for_ = kNobody;
  std::optional<Imported> imported_;
  HistoryId followed_ = 0;
  uint64_t join_offset_ = 0;
  uint64_t reentry_ = 0;
  bool is_in_meeting_ = false;
  Position all_left_at_ = 0;
  std::vector<std::pair<BootId, uint64_t>> mutes_ahead_;  // oldest first
  Tenants tenants_;

  Summary base_;
  size_t base_bytes_ = 0;
  std::vector<Record> records_;
  Position oldest_ = 0;
  std::optional<StoredSnapshot> snapshot_;  // until it is written
  std::vector<Bytes> older_;                // likewise until they are written, newest first
  Seating seating_;
  Lineage lineage_;
  std::vector<Opening> openings_;  // those that this run has held in memory
  Position council_position_ = 0;
  Position kept_ = 0;
  Bytes receipt_;

  uint64_t header_ = 0;       // counts changes to the header
  uint64_t vote_header_ = 0;  // the last such change that must be durable before a vote is sent
  uint64_t durable_header_ = 0;
  Tenants durable_tenants_;
  Position durable_ = 0;
  std::optional<Write> writing_;
  WriteId last_write_ = 0;
  Time write_due_ = kNever;
  Time retry_at_ = kLongAgo;
  Duration write_time_{};
  bool failed_ = false;
  bool holds_back_ = false;
  std::optional<Position> write_limit_;
};

}  // namespace lanternhall::control
