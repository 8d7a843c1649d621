#pragma once

#include <vector>

#include "core/boundary/context.h"
#include "core/log/store/import.h"
#include "core/log/store/tenants.h"

namespace lanternhall::control {

// The log, the term and the vote, written behind to disk one batch at a time. Memory holds only the
// entries after the stored snapshot.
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
  // Null unless the log is as an earlier release left it in this folder.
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
  // Whether that has begun by there.
  bool reaches_history(Position position) const;
  // The newest history that has begun by `commit` and claims the entry, though it began after that.
  // Otherwise 0. See Seating::history_follows.
  HistoryId history_claiming(Position position, Position commit) const;
  void follow_history(HistoryId history) { followed_ = history; }
  // Added to the position of a join. It never falls.
  uint64_t join_offset() const { return join_offset_; }
  void raise_join_offset(uint64_t offset);
  // Rises with each run that comes back while no host can admit it.
  uint64_t reentry() const { return reentry_; }
  void set_reentry(uint64_t number);
  // The last run to join from this folder did not begin to leave, so it crashed or is this one.
  bool was_in_meeting() const { return is_in_meeting_; }
  void set_in_meeting(bool is_in_meeting);
  // A run left last when it had applied this much, and had heard everyone else say goodbye. No host
  // could store those goodbyes. 0 if none has.
  Position all_left_at() const { return all_left_at_; }
  void note_all_left_at(Position applied);
  // The last of that run's orders that muted this member's microphone before it was saved, or 0.
  uint64_t last_mute_ahead(BootId author) const;
  // Is stored at leisure, and so after the switch that it has turned off.
  void note_mute_ahead(BootId author, uint64_t number);

  // The disk holds the entries after oldest() as far as durable(), and perhaps some earlier ones.
  // Memory holds those after base().
  Position oldest() const { return oldest_; }
  Position base() const { return base_.end.position; }
  Position last() const { return base() + records_.size(); }
  LogEnd end() const { return {term_at(last()), last()}; }
  // 0 before base().
  Term term_at(Position position) const;
  const Lineage& lineage() const { return lineage_; }
  TermTag tag_at(Position position) const { return lineage_.tag_at(position); }
  // Whether this log has another entry there than one which has that tag there.
  bool differs(Position position, TermTag tag) const {
    return position <= last() && lineage_.differs(position, tag);
  }
  // Before base(), whether it may be so.
  bool holds(const LogEnd& entry) const;
  ByteView body_at(Position position) const { return record_at(position).body; }
  Entry entry_at(Position position) const { return decode_trusted(body_at(position)); }
  // At most what the entries after `after`, up to `through`, take in a message. More than
  // any limit if memory lacks some.
  size_t bytes_between(Position after, Position through) const;
  // Where the last of those entries that are sure to fit in `bytes` begin.
  Position first_within(size_t bytes, Position after, Position through) const;
  // Writes as many of those entries as are sure to fit, and gives the last one's position.
  Position pack(Position after, Position through, Writer& out) const;
  // Past this the disk may still hold entries that others have replaced.
  Position durable() const { return durable_; }
  // Hurries the entries through `wanted` to disk, and gives how far they may be acted on: as far as
  // they are durable, or all the way if the disk is too slow to wait for.
  Position secure(Position wanted, Alarm& alarm);

  // The newest council in the log, committed or not. Empty while the log is.
  const Seating& seating() const { return seating_; }
  const Council& council() const { return seating_.council; }
  bool is_kept() const { return seating_.is_kept(); }
  bool seats_members() const { return last() > 0 && !is_kept(); }
  Position council_position() const { return council_position_; }
  // The one in force once the entry at that position is made, or the snapshot's.
  Seating seating_at(Position position) const;
  // How far this or an earlier run knew the log to be committed, and the keeper's last
  // word to it. Both show up a keeper that has lost events.
  Position kept() const { return std::min(kept_, last()); }
  const Bytes& receipt() const { return receipt_; }
  void set_kept(Position position, const Bytes& receipt);

  // `body` must have passed decode().
  void append(Term term, ByteView body);
  void truncate(Position keep);
  // For an empty log.
  void start_from(const StoredSnapshot& snapshot);
  // For a log that ends before it. The disk keeps what it has, and is left with a gap.
  void skip_to(const StoredSnapshot& snapshot);
  // Stores the snapshot, and then forgets the entries that it covers.
  void compact(const StoredSnapshot& snapshot);
  // There are entries before oldest(), and the disk is keeping up.
  bool takes_older() const;
  // Packed entries that follow `after`, and reach oldest().
  void add_older(Position after, ByteView entries);

  // Takes the entries after kept() and the last council entry off the disk, and writes no more of
  // them until the whole log is committed. A crash then leaves no event in doubt.
  void hold_back_uncommitted();

  // Somebody waits for what has changed so far. Otherwise changes are gathered for a while.
  void hurry() { write_due_ = std::min(write_due_, context_.now); }
  // For a peer that stops: writes what is left without waiting for the write that is under way.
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
  std::vector<Bytes> older_;                // the same; newest first
  Seating seating_;
  Lineage lineage_;
  std::vector<Opening> openings_;  // that this run has held in memory
  Position council_position_ = 0;
  Position kept_ = 0;
  Bytes receipt_;

  uint64_t header_ = 0;       // counts changes to the header
  uint64_t vote_header_ = 0;  // the last of those that a vote must wait for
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
};

}  // namespace lanternhall::control
