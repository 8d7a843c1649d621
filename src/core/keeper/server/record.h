#pragma once

#include "core/keeper/server/chain.h"

namespace lanternhall::keeper {

// All that a server needs to answer for a record. It is what the record's rows add up to.
struct Head {
  RowId through = 0;
  uint64_t bytes = 0;  // of all those rows
  Promises promises;
  Branch log;
  Position erased = 0;  // the text of deleted chat is gone so far
  uint64_t minute = 0;  // of its last row. See Meta
  RowId to_erase = 0;   // of a removed record, the last item that is left

  static void fields(auto& self, auto& codec) {
    codec(self.through, self.bytes, self.promises, self.log, self.erased, self.minute,
          self.to_erase);
  }
};

// One call, at one server. Each change is a row of the journal.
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
  // Whatever is said of the record must wait for this one.
  BatchId batch() const { return batch_; }

  void replay(RowId id, const Row& row);
  // See Promises::heard.
  void honour_what_was_heard() { head_.promises.raise_to(head_.promises.heard); }
  void set_promises(const Promises& promises);

  // For the certified host. Takes what follows the base and all that the host has written since.
  void write(const Link& previous, std::span<const Stamped> items);
  // Where the host's next item must follow. Nothing if the server lacks the base.
  std::optional<Link> reached() const;
  Time host_heard_at = kLongAgo;

  // It was never admitted, and the last meeting is over though the log does not say so yet.
  bool comes_after_meeting(MemberId member, Time now) const;
  // It gets the entries up to here without their text.
  Position withheld_from(MemberId member, Time now) const;
  // Does a little of that work. False if none was left.
  bool erase_deleted_text();
  void erase_text(RowId id, ItemRow row);

  // For good. Its id stays taken, or whoever was kicked could begin the call again.
  void remove();
  bool is_removed() const { return promises().promised == kLastReign; }
  // Does a little of that work.
  void erase_removed_items();

  // Whether another server's log should replace this one.
  bool wants(const Tip& other) const;
  // Takes items on the way to `target`. Gives how far it has come, or nothing if it lacks
  // `previous`.
  std::optional<Link> copy(Draft& draft, const Link& previous, std::span<const Stamped> items,
                           const Tip& target);

 private:
  // The branch that ends at `link`: the log, or else the draft, begun there if need be.
  Branch* branch_to_grow(Draft& draft, const Link& link, const Item& next);
  bool host_may_add(const Link& previous, const Item& item) const;
  void add(Branch& branch, Draft& draft, const Tip& tip, const Stamped& stamped, const Item& item,
           bool replaces_any);
  bool has(const Draft& draft, const Link& link) const;
  void become_removed();
  void append_row(const Row& row);

  const CipherSuite& suite_;
  Journal& journal_;
  RecordId id_;
  Head head_;
  Draft hosts_draft_;
  BatchId batch_ = 0;
};

}  // namespace lanternhall::keeper
