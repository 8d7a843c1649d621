#pragma once

#include <array>
#include <utility>

#include "core/boundary/context.h"
#include "core/media/hop/hop_path.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

// The sending end of a hop. It remembers what each datagram held, learns from reports what each
// group still lacks, and queues whatever makes that up in time: resends, parity, or both.
class HopSender {
 public:
  HopSender(Context& context, MemberId to, const HopPath& path, uint8_t session);

  MemberId to() const { return to_; }
  uint8_t session() const { return session_; }
  const HopPath& path() const { return path_; }
  void expect(float loss, const Audience& audience) { path_.expect(context_.now, loss, audience); }
  // Call this for an upload, whose receiver decides what enters the tree.
  void carry_mute_acks() { carries_mute_acks_ = true; }
  // The receiver saves data, so audio is resent when it is lost, and seldom before.
  void set_sparing(bool sparing) { sparing_ = sparing; }
  void forget_loss() { path_.forget_loss(); }
  void follow(const Contact& contact) { path_.follow(contact); }

  // `group_size` is 0 while some of the group has not arrived here yet. `scarcity` is the price of
  // redundancy.
  void offer(Stream& stream, const Stream::Slot& slot, uint8_t group_size, Scarcity scarcity);
  // The receiver already has this video packet from an earlier hop. The rest of its group can then
  // have parity, and is sent as a repair, since every later frame is waiting for it.
  void credit(Stream& stream, const Stream::Slot& slot);
  void on_report(const Report& report, Scarcity scarcity);
  void drop_video();
  void drop_video(MemberId speaker, VideoTrack track);
  // Reports have stopped, so frames that no report has covered yet cannot rely on a resend.
  bool needs_insurance() const {
    return path_.overdue(context_.now) && insured_at_ < path_.last_report();
  }
  void insure_unreported(Scarcity scarcity);
  // This needs no timer, since packets and heartbeats call it often enough.
  void enqueue_second_tries();
  // When the next audio packet goes again, or kNever.
  Time next_copy() const { return copies_.empty() ? kNever : copies_.front().due; }
  // It has lately been sending its audio twice.
  bool brisk() const { return context_.now < brisk_until_; }

  bool has_waiting(Priority priority) const { return !queue(priority).empty(); }
  bool has_waiting() const {
    return !std::ranges::all_of(queues_, [](const Ring<Job>& jobs) { return jobs.empty(); });
  }
  // The bytes of first transmissions that are waiting, after dropping those at the front that are
  // no longer worth sending.
  uint32_t vetted_bytes_waiting();
  // The first waiting datagram's turn among all hops: when it is due, or later for a tile.
  // That time also identifies its group, so that a group can be sent back to back.
  Time first_due(Priority priority) const;
  // Drops or demotes the first waiting datagram if it is no longer worth its place.
  bool vet_first(Priority priority);
  void discard_first(Priority priority);
  // Where frames are small and frequent, video waits until this time for more to share a datagram
  // with. A small picture that has time to spare can also wait for the next audio packet.
  Time lingers_until(bool awaits_sound) const;

  // Starts a datagram, which counts as sent. With nothing added it is a heartbeat.
  void write_header(uint8_t status, Writer& out);
  // Adds the first waiting entry, which has been vetted, and then any others that fit.
  void write_first(Priority priority, Writer& out);
  void write_more(Priority priority, Writer& out);

  // Whether some packet has been neither acknowledged nor given up.
  bool has_unfinished() const { return !blocks_.empty(); }
  void drop_finished();
  // When it was last offered anything but silence and the layers of a camera.
  Time urgent_at() const { return urgent_at_; }

  void outline(Footprint& footprint) const {
    blocks_.outline(footprint);
    sent_.outline(footprint);
    carried_.outline(footprint);
    queue(Priority::kAudio).outline(footprint);
    queue(Priority::kVideo).outline(footprint);
  }

 private:
  using BlockId = uint32_t;
  // Which datagram of a block: a packet's index in the group, or one of these.
  static constexpr uint8_t kParityPart = 0xfe;
  static constexpr uint8_t kNoPart = 0xff;

  // The state of one group of packets on this hop.
  struct Block {
    Stream* stream = nullptr;
    Number base = 0;
    Time born;
    Time opened;
    Time repaired = kLongAgo;
    uint32_t offered = 0;  // a bit for each packet
    uint32_t missing = 0;  // offered, and not known to have arrived
    uint32_t again = 0;    // known to be lost, and not resent since
    uint16_t underway = 0;
    uint16_t rides = 0;  // of audio: bit n is set if the packet n + 1 places later is to carry it
    uint8_t size = 0;    // 0 until all of the group is offered, which parity needs
    uint8_t rows_sent = 0;
    uint8_t rows_arrived = 0;
    bool echo = false;
    bool damaged = false;
    bool inherited = false;  // an earlier hop delivered part of it
    bool keyframe = false;
    // It has carried earlier audio, which only its first transmission does.
    bool has_carried = false;

    int needed() const { return std::popcount(missing) - rows_arrived; }
    // Forgets the packets that may not have arrived, so that they can be offered again, for example
    // by a replay.
    void give_up() { offered &= ~std::exchange(missing, 0); }
    Priority repair_priority() const {
      return echo || !stream->is_video() ? Priority::kAudio : Priority::kRepair;
    }
    bool overtaken() const { return stream->picture.keyframe > base; }
    // No later frame needs it.
    bool superseded() const { return overtaken() || is_droppable(stream->name().lane); }
  };
  struct Job {
    BlockId block = 0;
    uint8_t part = kNoPart;
    uint16_t bytes = 0;  // roughly; 0 unless it is a first transmission
  };
  // Redundancy that is sent after a delay, so that one burst of loss does not take it too.
  struct SecondTry {
    Time due;
    BlockId block = 0;
  };
  struct Sent {
    Time at;
    uint16_t jobs = 0;  // its share of carried_
  };

  static size_t place_of(Priority priority) {
    return static_cast<size_t>(priority) - static_cast<size_t>(Priority::kAudio);
  }
  Ring<Job>& queue(Priority priority) { return queues_[place_of(priority)]; }
  const Ring<Job>& queue(Priority priority) const { return queues_[place_of(priority)]; }
  Block* block_of(const Job& job);
  std::optional<BlockId> find_block(const Stream& stream, Number base) const;
  // Adds the packet to its group's block. Nothing if it has been offered before.
  std::optional<BlockId> admit(Stream& stream, const Stream::Slot& slot, uint8_t index, bool echo);
  void enqueue(BlockId id, uint8_t part, Priority priority, uint16_t bytes = 0);
  // Moves the last job ahead of the tiles that wait before it.
  void pass_tiles(Ring<Job>& jobs);
  Job take_first(Priority priority);
  void enqueue_spare(BlockId id, uint32_t count, uint32_t choices, Priority priority);
  uint32_t spare_for(const Block& block, uint32_t needed, Scarcity scarcity) const;
  bool is_thin(Scarcity scarcity) const { return scarcity.thin || path_.thin(); }
  bool is_of_use(const Block& block) const;
  bool is_urgent(const Block& block, Priority priority) const;
  bool plan_second_try(BlockId id, Scarcity scarcity);
  void protect_audio(BlockId id, Scarcity scarcity);
  uint32_t spare_tries(const Block& audio, Scarcity scarcity) const;
  void plan_copies(BlockId id, uint32_t count, Duration spacing);
  void resolve(const Job& job, bool lost);
  void repair(BlockId id, Scarcity scarcity);
  void restore_order();
  void settle_first(bool lost);
  bool needs_mute_ack(const Stream& stream) const {
    return carries_mute_acks_ && stream.mute_ack.mutes_obeyed != 0;
  }
  bool fits(const Job& job, const Writer& out);
  void write_job(const Job& job, Writer& out);
  void note_carried(const Job& job);
  EarlierPackets pick_earlier_audio(BlockId carrier, size_t room);
  // When it must leave in order to reach the farthest listener in time.
  Time due(const Block& block) const;
  Duration lifetime(const Block& block) const;

  Context& context_;
  MemberId to_;
  uint8_t session_;
  bool carries_mute_acks_ = false;
  bool sparing_ = false;
  HopPath path_;
  Ring<Block> blocks_;
  Ring<Sent> sent_;  // a datagram's position is its Sequence
  Ring<Job> carried_;
  uint32_t fresh_bytes_waiting_ = 0;
  Time urgent_at_ = kLongAgo;
  Time sounded_at_ = kLongAgo;  // when it was last offered speech
  Time insured_at_ = kLongAgo;
  Time late_sent_at_ = kLongAgo;
  Time last_frame_ = kLongAgo;
  Duration frame_spacing_ = 33ms;
  std::array<Ring<Job>, 4> queues_;  // from kAudio to kLate
  std::vector<BlockId> damaged_;
  Ring<SecondTry> second_tries_;
  std::vector<SecondTry> copies_;  // of audio, soonest first
  Time brisk_until_ = kLongAgo;
};

}  // namespace lanternhall::media
