#pragma once

#include <map>

#include "core/keeper/client/quorum.h"

namespace lanternhall::keeper {

// Reads a record's chain from one server at a time, checks its hashes, and gives the listener the
// snapshot and the entries.
class LogReader {
 public:
  LogReader(ClientContext& context, Quorum& quorum, Position after)
      : context_(context), quorum_(quorum), after_(after) {}

  // Makes the read follow the chain that ends at `target`.
  void aim_at(const Link& target);
  void leave_out_text() { takes_text_ = false; }
  bool is_done() const { return done_; }
  // The listener has been given, or already had, every entry up to this position.
  Position reached() const { return reached_; }
  // The servers that answer keep saying that they lack the target.
  bool is_stuck() const { return denials_ > 8; }

  void on_page(const Connection& from, Page page);
  void on_end(const Report& report, const ReadEnd& end);
  void poll(Alarm& alarm);

 private:
  struct Waiting {
    LogEnd end;
    Bytes body;
  };

  // An answer that has chat, from a server that may have missed the deletion of that chat.
  struct Doubted {
    Secret key;
    Report report;
    std::vector<Page> pages;
  };

  void note_reports();
  // Whether a second server, asked since this read began, had no newer log. Returns nothing if none
  // has answered.
  std::optional<bool> is_current(const Report& report) const;
  void judge_doubted();
  void take_page(const Secret& key, Page page, Duration round_trip);
  void start_again();
  void fit_pages_to_downlink();
  Connection* choose_source() const;
  void take(const Secret& key, const Stamped& stamped);
  void give(const LogEnd& end, ByteView body);
  void take_part(const Item& item, const Bytes& text);

  ClientContext& context_;
  Quorum& quorum_;
  Position after_;
  Position reached_ = after_;
  std::optional<Link> target_;
  bool is_past_gap_ = false;
  bool done_ = false;
  bool takes_text_ = true;

  uint32_t attempt_ = static_cast<uint32_t>(context_.random.below(1 << 20));
  uint32_t first_attempt_ = attempt_ + 1;  // the first attempt whose pages are still useful
  size_t failures_ = 0;
  size_t denials_ = 0;
  uint8_t pages_ = Read{}.pages;  // asked for at a time
  struct Burst {
    int64_t pages = 0;
    Time first = kNever;
    Time last = kLongAgo;
  };
  Burst burst_;  // since the last request
  Retry retry_;
  bool awaits_answer_ = false;

  Time began_ = context_.now;
  // Each server's first tip since `began_`.
  std::array<std::optional<Tip>, kMaxServers> first_tips_;
  std::optional<Doubted> doubted_;

  std::optional<Link> cursor_;
  // Pages that came early, by the link that they follow.
  std::map<Link, std::vector<Stamped>> early_;
  uint64_t snapshot_at_ = 0;  // while a snapshot is awaited
  Snapshot snapshot_;
  uint32_t next_part_ = 0;
  std::vector<Waiting> waiting_;  // entries that wait until the snapshot is whole
};

}  // namespace lanternhall::keeper
