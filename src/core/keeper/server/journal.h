#pragma once

#include <deque>
#include <map>

#include "core/crypto/cipher_suite.h"
#include "core/keeper/server/calendar.h"
#include "core/keeper/server/storage.h"
#include "core/keeper/wire/encoding.h"

namespace lanternhall::keeper {

using BatchId = uint64_t;

// A place in one server's journal, as one of its runs had it. A disk that is set back to an earlier
// state uses row numbers again, but never uses the number of a run again.
struct Cursor {
  Run run = 0;
  RowId row = 0;

  friend bool operator==(const Cursor&, const Cursor&) = default;
  static void fields(auto& self, auto& codec) { codec(self.run, self.row); }
};

// Reads or writes the last fields of a blob. Returns false if the blob ends before them, as those
// of store format 2 do.
bool added(Encoder& codec, const auto&... values) { return codec(values...), true; }
bool added(Decoder& codec, auto&&... values) {
  ByteView rest;
  codec.rest(rest);
  if (rest.empty()) return false;
  Reader in(rest);
  Decoder{in}(values...);
  codec.require(in.ok() && in.remaining() == 0);
  return true;
}

// The runs that Meta has no more room for, as a row of the journal.
struct EarlierRuns {
  static constexpr size_t kMost = 64;

  std::vector<Cursor> runs;
  RowId earlier = 0;

  static void fields(auto& self, auto& codec) {
    list(codec, self.runs, kMost);
    codec(self.earlier);
  }
};

// For each server, the highest placement with which it has met a partner. See
// ServerConfig::placement.
struct Placements {
  std::array<uint64_t, kMaxServers> of{};

  friend bool operator==(const Placements&, const Placements&) = default;
  static void fields(auto& self, auto& codec) { codec(self.of[0], self.of[1], self.of[2]); }
};

struct Meta {
  static constexpr size_t kMostRuns = 128;

  struct Partner {
    Cursor copied;  // this disk has everything that the partner's had at that cursor
    Cursor seen;    // the furthest that a sound disk of the partner has been seen to go

    static void fields(auto& self, auto& codec) { codec(self.copied, self.seen); }
  };

  // What a run needs to resume the last one that was trusted. See ServerConfig::custody.
  struct Custodies {
    std::array<uint64_t, kMaxServers> of{};  // that run's, and those that the partners last told
    std::array<bool, kMaxServers> bound{};   // that run's Pledge::binds()

    friend bool operator==(const Custodies&, const Custodies&) = default;
    static void fields(auto& self, auto& codec) {
      codec.fixed(self.of[0], self.of[1], self.of[2]);
      codec.flags(self.bound[0], self.bound[1], self.bound[2]);
    }
  };

  // For each partner, until when its pledge lets this server attest, by this machine's boot clock.
  struct Leases {
    std::array<Duration, kMaxServers> until{};

    friend bool operator==(const Leases&, const Leases&) = default;
    static void fields(auto& self, auto& codec) {
      codec(self.until[0], self.until[1], self.until[2]);
    }
  };

  // The fields since store 4. A blob of store 3 ends before them.
  template <class Whole>
  struct Extensions {
    Whole& meta;

    static void fields(auto& self, auto& codec) {
      codec.trailing_extensions(
          Calendar::stops_extension(self.meta.calendar),
          Calendar::dated_rows_extension(self.meta.calendar), extension<70>(self.meta.placements),
          extension<71>(self.meta.placed), extension<72>(self.meta.lost_through),
          extension<80>(self.meta.reported), extension<81>(self.meta.leases),
          Calendar::witnesses_extension(self.meta.calendar));
    }
  };

  uint8_t server = 0;
  uint8_t servers = 0;       // 0 on an empty disk
  std::vector<Cursor> runs;  // the latest runs, each with the last row before it
  // The era changes when the keeper learns that it may have lost something. A call whose history
  // was founded in any other era must be reopened. On one disk the era only rises, but an empty
  // disk can only derive it from the date.
  Run era = 0;
  bool distrusted = false;  // the disk was found old or empty, and has yet to catch up
  Run lost_through = 0;     // what this disk lacks of runs up to this one is no further loss
  RowId last = 0;
  RowId checkpoint = 0;  // the stored heads reflect every row so far
  uint64_t bytes = 0;
  uint64_t records = 0;
  uint64_t minute = 0;  // of `calendar`
  RowId expired = 0;    // no row up to this one has any text left
  std::array<Partner, kMaxServers> partners;
  Calendar calendar;
  RowId earlier_runs = 0;
  Run unlisted_before = 0;  // store 2 kept no note of runs before this one
  Run outlived = 0;         // eras up to this one, but for the present, came before the present
  RowId backdated = 0;      // the last row whose text is older than that of rows before it
  std::array<bool, kMaxServers> pledges{};  // whether this server holds each partner's pledge
  Leases leases;
  Custodies custodies;
  Placements placements;
  uint64_t placed = 0;            // this server's placement, once both partners have stored it
  std::optional<RowId> reported;  // see ActivityReader. Nothing without a webhook
  // Set from a restore, or from the founding of a group, until a partner has served beside it.
  bool is_restored = false;
  // Set until both partners have served beside it. Its era is no sign of a loss.
  bool began_alone = false;
  bool left_three = false;
  bool went_on_alone = false;  // it left three servers, and a call has had a host here since
  bool is_superseded = false;  // a partner went on alone
  bool is_of_store_2 = false;

  // See Posture.
  bool holds_all() const { return !distrusted && (is_restored || began_alone); }

  static void fields(auto& self, auto& codec) {
    codec(self.server, self.servers);
    list(codec, self.runs, kMostRuns);
    codec(self.era, self.distrusted, self.last, self.checkpoint, self.bytes, self.records,
          self.minute, self.expired);
    for (auto& partner : self.partners) codec(partner);
    const bool is_whole =
        added(codec, self.calendar, self.earlier_runs, self.unlisted_before, self.outlived,
              self.backdated, self.pledges[0], self.pledges[1], self.pledges[2], self.is_restored,
              self.began_alone, self.left_three, self.went_on_alone, self.is_superseded,
              self.custodies, Extensions<std::remove_reference_t<decltype(self)>>{self});
    if constexpr (requires { self.is_of_store_2 = true; }) self.is_of_store_2 = !is_whole;
  }
};

// A server's disk. Changes take effect in memory at once, and are written in the background, in
// batches. Every blob carries a checksum. Once a checksum fails or a blob cannot be read, the
// journal counts as damaged: it writes no more, and the server must stop answering.
class Journal {
 public:
  Journal(const CipherSuite& suite, Storage& storage);

  const Meta& meta() const { return meta_; }
  // The change is written with the next batch, whenever that is.
  Meta& edit_meta() { return meta_; }
  // The change is written now, and nothing may be said to anyone until it is.
  Meta& commit_meta();
  bool meta_is_durable() const { return durable_ >= meta_batch_; }
  BatchId meta_batch() const { return meta_batch_; }

  // `step` is random. Without it, two runs from one backup could get the same number if the date
  // had been set back.
  void begin_run(Duration date, uint32_t step);
  Run run() const { return meta_.runs.back().run; }
  bool lists_run(Run run) const { return std::ranges::count(meta_.runs, run, &Cursor::run) > 0; }
  // The journal still holds everything that it held at that cursor.
  bool covers(const Cursor& cursor) { return common_with(cursor) == cursor.row; }
  // The last row that is certain to be the same as it was at that cursor.
  RowId common_with(const Cursor& cursor);

  // The least proven age of what that row has stored under the stamp of that minute.
  uint32_t minutes_since(uint64_t minute, RowId row) const {
    const Duration age = meta_.calendar.age_of(static_cast<int64_t>(minute + 1) * 1min, row);
    return static_cast<uint32_t>(std::max(age, {}) / 1min);
  }
  bool has_expired(uint64_t minute, RowId row) const {
    return chat_days > 0 && minutes_since(minute, row) / (24h / 1min) >= chat_days;
  }
  uint32_t chat_days = 0;  // see Limits

  RowId append(const RecordId& record, ByteView row);
  // The record of one of the latest rows. This lets a partner's question be answered without
  // reading the disk.
  std::optional<RecordId> record_of(RowId id) const;
  void rewrite(RowId id, ByteView row, size_t freed);
  void save_head(const RecordId& record, ByteView head);
  // Makes sure that there is a next batch.
  void hurry() { wanted_ = true; }
  // For a batch that nobody waits for. A slow disk first rests a little, since the answer to one
  // write often brings the next, which would have to wait behind this.
  void save_soon() { wanted_soon_ = true; }

  template <class Row>
  Row row(RowId id) {
    return decoded<Row>(row_bytes(id)).value_or(Row{});
  }
  // Nothing if none is stored.
  template <class Head>
  std::optional<Head> head(const RecordId& record) {
    const std::optional<Bytes> stored = storage_.head(record);
    if (stored && stored->empty()) return std::nullopt;
    return decoded<Head>(checked(stored, record));
  }

  std::optional<RecordId> record_after(const RecordId& id) { return storage_.record_after(id); }

  // The batch that will contain a change made now.
  BatchId open_batch() const { return durable_ + (writing_ ? 2 : 1); }
  BatchId durable_batch() const { return durable_; }
  RowId durable_row() const { return writing_ ? writing_->after : open_.after; }
  size_t unwritten_bytes() const { return open_bytes_; }
  size_t unwritten_heads() const { return open_.heads.size(); }
  bool is_damaged() const { return damaged_; }

  void poll(Time now, Alarm& alarm);
  void on_write_done(Time now, bool durable);

 private:
  template <class T>
  std::optional<T> decoded(ByteView bytes) {
    std::optional<T> value = decode<T>(bytes);
    if (!value) damaged_ = true;
    return value;
  }
  Bytes row_bytes(RowId id);
  Bytes with_checksum(ByteView bytes, ByteView name) const;
  // Empty if it is damaged.
  Bytes checked(std::optional<Bytes> blob, ByteView name) const;

  const CipherSuite& suite_;
  Storage& storage_;
  Meta meta_;
  std::deque<RecordId> latest_;
  Batch open_;
  std::map<RowId, Bytes> rewritten_;  // until the disk has them
  size_t open_bytes_ = 0;
  bool wanted_ = false;
  std::shared_ptr<const Batch> writing_;
  Time retry_at_ = kNever;
  bool wanted_soon_ = false;
  Time write_began_;
  Time rests_until_ = kLongAgo;
  BatchId durable_ = 0;
  BatchId meta_batch_ = 0;
  bool damaged_ = false;
};

}  // namespace lanternhall::keeper
