#pragma once

#include "core/keeper/server/chain.h"

namespace lanternhall::keeper {

// All that a server needs to answer for a record. It is what the record's rows add up to.
struct Head {
  // The erasing of deleted text, which goes back through the record's items.
  struct Sweep {
    RowId before = 0;  // see Deletion
    RowId next = 0;
    RowId done = 0;  // no item up to this row has any text left

    static void fields(auto& self, auto& codec) { codec(self.before, self.next, self.done); }
  };

  // The fields since store 4. A head of store 3 ends before them.
  template <class Whole>
  struct Extensions {
    Whole& head;

    static void fields(auto& self, auto& codec) {
      codec.trailing_extensions(extension<80>(self.head.suspension),
                                extension<110>(self.head.vacancy),
                                extension<133>(self.head.log.summary.access.demands_grants),
                                extension<134>(self.head.hosting_row));
    }
  };

  RowId through = 0;
  uint64_t bytes = 0;  // of all those rows
  Promises promises;
  Branch log;
  Position deleted = 0;  // the log's last deletion that is known to be committed
  uint64_t minute = 0;   // when its log last grew, at any server. See Meta
  RowId to_erase = 0;    // of a removed log, the last item that is not erased yet
  RowId last_item = 0;   // on any branch
  // The bytes that count toward the record's limit, which are the rows since the last deletion
  // without expired lines. The rest is not charged, because nothing could free it.
  uint64_t charged = 0;
  Sweep sweep;
  std::optional<Tip> removed;  // see Fate
  RowId to_spend = 0;          // the next item to look at, for parts of earlier snapshots
  uint64_t spend_before = 0;   // the index of a snapshot that a quorum holds whole
  Hosting hosting;
  RowId hosting_row = 0;  // which noted that. 0 if release 0.6.0 saved the head
  Suspension suspension;
  Vacancy vacancy;

  // The row with which `minute` was last set.
  RowId last_use() const { return last_item != 0 ? last_item : through; }
  // If the call had a host for longer than its log grew, as a room does that is always open, gives
  // the proven time since that host was last heard.
  std::optional<Duration> time_since_quiet_meeting(const Calendar& calendar) const;
  // The proven time since the call was last used, in whole minutes.
  Duration idle_time(const Calendar& calendar) const;

  static void fields(auto& self, auto& codec) {
    codec(self.through, self.bytes, self.promises, self.log, self.deleted, self.minute,
          self.to_erase);
    if (added(codec, self.last_item, self.charged, self.sweep, self.removed, self.to_spend,
              self.hosting, self.spend_before, self.log.summary.access.additions,
              Extensions<std::remove_reference_t<decltype(self)>>{self}))
      return;
    if constexpr (requires { self.charged = 0; }) {
      self.last_item = self.log.node.row;
      self.charged = self.bytes;
      if (self.promises.promised == kLastReign) self.removed = Tip{kLastReign};
    }
  }
};

// The state of one server's copy of a record, as it reports that to its partners.
struct Copy {
  Tip tip;
  Position deleted = 0;  // see Head
  // It counts toward a quorum, because it is synced and no later reign has been promised.
  bool counts = false;
  bool is_removed = false;
  Suspension suspension;
  bool hears_host = false;

  static void fields(auto& self, auto& codec) {
    codec(self.tip, self.deleted, self.suspension);
    codec.flags(self.counts, self.is_removed, self.hears_host);
  }
};

// One call, as one server stores it. Every change to it is a row of the journal, and its Head is
// what those rows add up to.
class Record {
 public:
  // A branch that is not the log yet. It is only in memory, so a restart forgets it.
  using Draft = std::optional<Branch>;

  Record(const CipherSuite& suite, Journal& journal, const RecordId& id, Head head)
      : suite_(suite), journal_(journal), id_(id), head_(std::move(head)) {}

  const RecordId& id() const { return id_; }
  const Head& head() const { return head_; }
  const Promises& promises() const { return head_.promises; }
  const Branch& log() const { return head_.log; }
  const Tip& tip() const { return head_.log.node.tip; }
  const AccessList& access() const { return head_.log.summary.access; }
  Chain chain() const { return {suite_, journal_, id_}; }
  bool has_log() const { return head_.log.node.row != 0; }
  bool holds(const Link& link) const { return chain().holds(head_.log.node, link); }
  // The newest reign that is known to have had a host.
  Reign certified() const { return std::max(promises().host.reign, tip().reign); }
  // Nothing may be said about the record until this batch is on disk.
  BatchId batch() const { return batch_; }

  void replay(RowId id, const Row& row);
  // See Promises::heard.
  void honour_what_was_heard() { head_.promises.raise_to(head_.promises.heard); }
  void set_promises(const Promises& promises);

  // Stores the certified host's items, if they follow its base and everything that it has written
  // since. `ages` are in minutes, and items that have no age there are new.
  void write(const Link& previous, std::span<const Stamped> items, std::span<const uint32_t> ages);
  // Where the host's next item must follow. Nothing if the server lacks the base.
  std::optional<Link> reached() const;

  static constexpr Duration kSilentAfter = 12s;  // which allows for a host that writes every 5 s
  // Notes a heartbeat that was sent that long ago. For `unattended`, see Client::set_unattended().
  void hear_host(Duration age, Duration unattended);
  bool hears_host() const { return host_heard_ && head_.hosting.goes_on; }
  // Returns a day if no host was ever heard, or if the server has since had a stop that it could
  // not time.
  Duration host_silence() const;
  // For these three, see Report.
  Duration meeting_silence() const;
  bool is_dormant(Duration uptime) const;
  bool is_long_vacant(Duration uptime) const;
  // Records it if the host has fallen silent. Returns true while the host is heard.
  bool review_hosting();
  // Records that the host, which was being heard when an earlier run ended, has not been since.
  void end_earlier_hosting();

  // No host has ever admitted that member.
  bool is_stranger(MemberId member) const { return !access().reads_after(member); }
  // That member gets the entries up to this position without their text. A stranger gets no text at
  // all, because only the host that admits it can know whether the meeting that wrote the text is
  // still going on.
  Position withheld_from(MemberId member) const;

  Copy own_copy() const;
  const Copy& copy_at(size_t server) const { return copies_[server]; }
  void forget_host_heard_by(size_t server) { copies_[server].hears_host = false; }
  // A quorum is known to hold that item of the log, or a later host has built on it.
  bool is_committed(const Tip& item) const;
  // Notes a partner's copy. It follows that partner's removal, or undoes one that the partner's log
  // disproves.
  void hear(size_t server, const Copy& theirs);
  // Starts erasing the text that the log's last deletion covers, if a quorum is known to hold that
  // deletion.
  void confirm_deletion();
  void erase_text(const ItemRow& row);
  bool has_more_to_erase() const;
  // Erases a few rows. The head must be saved in the same batch, so that no erased row is ever
  // replayed.
  void erase_some();

  // A removed record's id stays taken, or whoever was kicked could begin the call again.
  void set_fate(const Fate& fate);
  bool is_removed() const { return head_.removed.has_value(); }
  // The removal is not on disk yet. Nobody may learn of it, since it is undone if the write fails.
  bool awaits_removal() const { return is_removed() && fate_batch_ > journal_.durable_batch(); }
  bool is_removed_by_quorum() const;
  void set_suspension(Suspension suspension);
  bool is_suspended() const { return head_.suspension.is_on(); }
  bool has_quorum_for_suspension() const;
  // See migrate_store_2().
  void take_stock(RowId last_item, uint64_t bytes);

  // Whether another server's log should replace this one.
  bool wants(const Tip& other) const;
  void set_idle(Duration time) { head_.minute = journal_.meta().calendar.ago(time) / 1min; }
  // The draft into which a log of that reign is copied. Both partners may send that log, and it
  // must be stored only once.
  std::shared_ptr<Draft> draft_of(const Reign& reign);
  // Copies items of the chain that ends at `target`. Returns how far it has come, or nothing if it
  // lacks `previous`. For `ages`, see Fetched.
  std::optional<Link> copy(Draft& draft, const Link& previous, std::span<const Stamped> items,
                           std::span<const uint32_t> ages, const Tip& target);

 private:
  // The branch that ends at `link`. That is the log, or else the draft, which is started there if
  // necessary.
  Branch* branch_to_grow(Draft& draft, const Link& link, const Item& next);
  bool host_may_add(const Link& previous, const Item& item) const;
  void add(Branch& branch, Draft& draft, const Tip& tip, const Stamped& stamped, const Item& item,
           bool replaces_any, Duration age = {});
  bool has(const Draft& draft, const Link& link) const;
  bool is_committed(Position deleted_through) const;
  std::optional<Position> position_of_deletion() const;
  void order_deletion(Position through);
  void apply(const Deletion& deletion);
  void erase_deleted_text();
  void erase_removed_items();
  void on_snapshot_begun(const Reign& reign);
  void spend_snapshots();
  void shorten(const ItemRow& row, const ItemRow& left);
  void count_row(RowId id, size_t bytes);
  std::optional<Duration> host_last_heard() const;
  void set_hosting(const Hosting& hosting);
  void note_hosting(const Hosting& hosting, RowId row);
  void note_vacancy(const Item& item);
  void append_row(const Row& row);

  const CipherSuite& suite_;
  Journal& journal_;
  RecordId id_;
  Head head_;
  Draft hosts_draft_;
  std::pair<Reign, std::weak_ptr<Draft>> copied_draft_;
  std::optional<Duration> host_heard_;  // a stamp of the calendar, since the record was loaded
  Duration meeting_heard_{};            // the same, but a service counts only while it hears people
  BatchId batch_ = 0;
  BatchId fate_batch_ = 0;
  std::array<Copy, kMaxServers> copies_;  // as the partners last reported them
};

}  // namespace lanternhall::keeper
