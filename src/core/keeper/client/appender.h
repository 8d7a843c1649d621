#pragma once

#include <deque>

#include "core/keeper/client/quorum.h"

namespace lanternhall::keeper {

// Sends a host's writes to the keeper during one reign. It seals them into items, and sends each
// server the items that it lacks. An item counts as stored once a quorum has synced it. A server
// that falls far behind is left to catch up from its partners.
class Appender {
 public:
  // `end` and `key` are those of the certificate's base.
  Appender(ClientContext& context, Quorum& quorum, const Certificate& certificate,
           const LogEnd& end, const std::optional<Secret>& key);

  const Reign& reign() const { return certificate_.reign; }
  void open(Opening opening);
  void claim() { push({Item::Kind::kClaim}); }
  void append(Entry entry);
  void list(std::span<const Change> changes);
  void offer(Snapshot snapshot);
  // Stops sending items. From then on, the appender only has the reign confirmed and answers
  // probes.
  void drop_unsaved();

  Position stored() const { return stored_position_; }
  size_t unsaved_bytes() const { return unsaved_bytes_; }
  Time confirmed_at() const;
  void confirm(Time now) { wanted_since_ = now; }
  bool is_backed() const;
  bool is_outbid() const;
  bool is_deposed() const;
  // A server lacks items that this host cannot give it.
  bool has_laggard() const;

  void on_progress(Connection& from, const Report& report, const Progress& progress);
  void poll(Alarm& alarm);

 private:
  struct Queued {
    Stamped stamped;
    Link link;
    Position position = 0;  // the position at which the call's log ends after this item
    uint32_t written = 0;   // see Entry
  };

  uint64_t last_index() const { return before_.index + queue_.size(); }
  const Link& link_at(uint64_t index) const;
  void push(const Item& item, ByteView text = {});
  void push_snapshot_part();
  void wrap_keys(std::vector<Change>& changes) const;
  bool is_outvoted() const;
  bool is_late(const Connection& server) const;
  bool others_suffice_without(const Connection& server) const;
  void advance_stored();
  // The index after which that server should be sent items. Returns nothing if it gets only
  // heartbeats.
  std::optional<uint64_t> held_by(const Following& server) const;
  void on_seconded(const Connection& from, Time confirmed_at);
  Time heartbeat_due(const Connection& server) const;
  void serve(Connection& server, Alarm& alarm);
  // Sends one datagram of the items after that index, and returns the index of the last one.
  uint64_t send_items(Connection& server, uint64_t after);

  ClientContext& context_;
  Quorum& quorum_;
  Certificate certificate_;
  Secret key_;
  LogEnd end_;
  Link before_;  // the link just before the queue's first item
  std::deque<Queued> queue_;
  uint64_t stored_index_ = 0;
  Position stored_position_ = 0;
  size_t unsaved_bytes_ = 0;
  std::optional<Snapshot> snapshot_;
  uint32_t next_part_ = 0;
  bool is_mute_ = false;
  Time wanted_since_ = kLongAgo;  // when a fresh confirmation was last asked for
  Time seconded_at_ = kLongAgo;   // see Progress::seconded
  Time outvoted_since_ = kNever;
  Time stuck_since_ = kNever;
};

}  // namespace lanternhall::keeper
