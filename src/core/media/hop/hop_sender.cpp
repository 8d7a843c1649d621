#include "core/media/hop/hop_sender.h"

#include <cmath>

#include "core/media/store/parity.h"

namespace lanternhall::media {
namespace {

constexpr uint32_t kMaxBlocks = 2048;
constexpr uint32_t kMaxUnreported = 8192;
constexpr uint32_t kMaxWaiting = 8192;
constexpr uint32_t kBlocksSearched = 256;
constexpr float kLossy = 0.03F;
// A backlog this far behind lets a keyframe pass, since that restores the picture sooner.
constexpr Duration kOvertakenAfter = 60ms;
constexpr Duration kDroppableYieldsAt = 200ms;
constexpr Duration kSecondTryAfter = 45ms;
constexpr Duration kAudioBacklog = 100ms;
// Halfway to the next packet, so that the copies are also the heartbeats of a brisk feed.
constexpr Duration kCopyAfter = 10ms;
// Audio that is this far behind cannot wait for later packets to carry it. Its copies still go a
// little apart, so that those of a whole backlog share datagrams.
constexpr Duration kTooLateToRide = 70ms;
constexpr Duration kHurriedCopyAfter = 4ms;
// A feed stays brisk for this long after its last audio. That outlasts a repair higher up the tree,
// during which no audio comes.
constexpr Duration kBriskFor = 300ms;
constexpr uint8_t kListenersWorthACopy = 3;
constexpr float kScarcityThatForbidsCopies = 3;
// One echo serves a whole frame, as long as frames are seen to end.
constexpr Duration kLongestFrame = 100ms;
constexpr Duration kKeyframeLifetime = 4s;
constexpr Duration kLinger = 6ms;
// Packets of speech are 20 ms apart, and jitter.
constexpr Duration kNextSoundWithin = 25ms;
constexpr Duration kTimeToSpare = 100ms;
constexpr int kSpacingWeight = 32;
constexpr size_t kHeadersBytes = 32;  // the tree's and the hop's, as a rule
constexpr size_t kMaxRepeatedAudioBytes = 400;
// Under bursts of loss, each audio packet is sent again with the packets that come 1, 2, 4, 7 and
// 10 places later.
constexpr uint16_t kRidesUnderBursts = 0b10'0100'1011;
// A thin link has room for only one of those.
constexpr uint16_t kRideUnderBurstsIfThin = 0b1000;
// Light loss comes in bursts of some 20 ms, which often take the next packet too. So the copies
// keep their distance. These are the places for up to four copies.
constexpr std::array<uint16_t, 5> kRidesUnderLightLoss{0, 0b100, 0b1001, 0b1'0101, 0b10'1011};
// A tile that waits for a resend is hardly noticed, so its redundancy costs this many times more.
constexpr float kTileScarcity = 4;
// Among hops that wait for one uplink, a tile's frame counts as due this much later.
constexpr Duration kTileYields = kPlayable;

uint32_t bit(uint8_t index) { return uint32_t{1} << index; }
uint8_t lowest(uint32_t bits) { return static_cast<uint8_t>(std::countr_zero(bits)); }

}  // namespace

HopSender::HopSender(Context& context, MemberId to, const HopPath& path, uint8_t session)
    : context_(context), to_(to), session_(session), path_(path) {}

HopSender::Block* HopSender::block_of(const Job& job) {
  return job.part != kNoPart && blocks_.contains(job.block) ? &blocks_[job.block] : nullptr;
}

std::optional<HopSender::BlockId> HopSender::find_block(const Stream& stream, Number base) const {
  for (uint32_t back = 1; back <= std::min(blocks_.size(), kBlocksSearched); ++back) {
    const Block& block = blocks_[blocks_.end() - back];
    if (block.base == base && block.stream == &stream) return blocks_.end() - back;
  }
  return std::nullopt;
}

std::optional<HopSender::BlockId> HopSender::admit(Stream& stream, const Stream::Slot& slot,
                                                   uint8_t index, bool echo) {
  const bool alone = echo || !stream.is_video();
  const Number base = slot.number - index;
  std::optional<BlockId> id = alone ? std::nullopt : find_block(stream, base);
  if (!id) {
    if (blocks_.size() == kMaxBlocks) blocks_.pop();
    id = blocks_.push({.stream = &stream,
                       .base = base,
                       .born = slot.born,
                       .opened = context_.now,
                       .echo = echo,
                       .keyframe = !alone && slot.mark.keyframe()});
    if (!alone) {
      const Duration spacing = context_.now - std::exchange(last_frame_, context_.now);
      frame_spacing_ += (std::min(spacing, kLongestFrame) - frame_spacing_) / kSpacingWeight;
    }
  }
  Block& block = blocks_[*id];
  if ((block.offered & bit(index)) != 0) return std::nullopt;
  block.offered |= bit(index);
  block.missing |= bit(index);
  return id;
}

void HopSender::offer(Stream& stream, const Stream::Slot& slot, uint8_t group_size,
                      Scarcity scarcity) {
  const bool has_sizes = stream.is_layered() && stream.name().track == VideoTrack::kCamera;
  if (stream.is_video() ? !has_sizes : is_talk(slot.audio_level)) urgent_at_ = context_.now;
  if (!stream.is_video() && is_talk(slot.audio_level)) sounded_at_ = context_.now;
  const bool echo = stream.name().speaker == to_;
  const bool framed = context_.now - stream.last_frame_end() < kLongestFrame;
  if (echo && stream.is_video() && framed && !slot.mark.ends_group()) return;
  const bool alone = echo || !stream.is_video();
  const uint8_t index = alone ? 0 : slot.mark.index();
  const std::optional<BlockId> id = admit(stream, slot, index, echo);
  if (!id) return;
  Block& block = blocks_[*id];
  const Priority priority = alone || block.inherited ? block.repair_priority() : Priority::kVideo;
  enqueue(*id, index, priority, alone ? 0 : slot.symbol.size + kMostEntryBytes);

  if (alone) group_size = 1;
  // A replay names the group's size with every packet, and only the last one completes it.
  if (std::popcount(block.offered) != group_size) return;
  block.size = group_size;
  if (!stream.is_video()) return protect_audio(*id, scarcity);
  if (echo) return;
  if (path_.audience().listeners >= kListenersWorthACopy && plan_second_try(*id, scarcity)) return;
  // A frame that is offered again may already have more parity at the receiver than it needs.
  if (const int needed = block.needed(); needed > 0)
    enqueue_spare(*id, spare_for(block, needed, scarcity), block.missing, priority);
}

void HopSender::credit(Stream& stream, const Stream::Slot& slot) {
  const std::optional<BlockId> id = admit(stream, slot, slot.mark.index(), false);
  if (!id) return;
  Block& block = blocks_[*id];
  block.missing &= ~bit(slot.mark.index());
  block.damaged = block.inherited = true;
}

void HopSender::enqueue(BlockId id, uint8_t part, Priority priority, uint16_t bytes) {
  if (queue(priority).size() == kMaxWaiting) discard_first(priority);
  queue(priority).push({id, part, bytes});
  if (priority != Priority::kAudio && !blocks_[id].stream->is_tile) pass_tiles(queue(priority));
  if (priority == Priority::kVideo) fresh_bytes_waiting_ += bytes;
  ++blocks_[id].underway;
}

// When the uplink is full, as after a change of root, the talker's picture does not wait for tiles.
void HopSender::pass_tiles(Ring<Job>& jobs) {
  for (auto at = jobs.end() - 1; at != jobs.first(); --at) {
    const Block* ahead = block_of(jobs[at - 1]);
    if (ahead != nullptr && !ahead->stream->is_tile) return;
    std::swap(jobs[at - 1], jobs[at]);
  }
}

HopSender::Job HopSender::take_first(Priority priority) {
  const Job job = queue(priority).front();
  queue(priority).pop();
  if (priority == Priority::kVideo) fresh_bytes_waiting_ -= job.bytes;
  return job;
}

// Parity can replace any lost packet. Without it, the best that can be done is to copy the packets
// that are most likely lost.
void HopSender::enqueue_spare(BlockId id, uint32_t count, uint32_t choices, Priority priority) {
  const bool coded = blocks_[id].size > 1 && std::popcount(blocks_[id].missing) > 1;
  for (uint32_t left = choices; count > 0; --count) {
    if (left == 0) left = choices;
    enqueue(id, coded ? kParityPart : lowest(left), priority);
    left &= left - 1;
  }
}

uint32_t HopSender::spare_for(const Block& block, uint32_t needed, Scarcity scarcity) const {
  const Time now = context_.now;
  if (path_.loss() == 0 || path_.congested()) return 0;
  if (block.overtaken() || (block.superseded() && !path_.in_time(now, block.born))) return 0;
  // A burst of loss would take a small frame's parity along with the frame, so none is sent.
  if (path_.bursty() && !block.keyframe && !block.damaged) return 0;
  Odds odds = path_.picture_odds(now, block.born);
  odds.scarcity = block.keyframe || block.damaged ? scarcity.vital : scarcity.video;
  if (block.stream->is_tile) odds.scarcity *= kTileScarcity;
  // A keyframe is slow even without a resend, and often ends a wait. The backlog that makes
  // datagrams dear is what it overtakes.
  if (block.keyframe && !path_.bursty() && !is_thin(scarcity) && std::isfinite(odds.scarcity)) {
    odds.later_rounds = 0;
    odds.scarcity = std::min(odds.scarcity, kScarcityThatForbidsCopies);
  }
  const uint32_t spare =
      block.size > 1 ? spare_datagrams(needed, odds) : needed * spare_datagrams(1, odds);
  // The longest waits are those of frames that need a second round, and resends are few.
  const bool insured =
      block.damaged && odds.loss >= kLossy && odds.scarcity <= kScarcityThatForbidsCopies;
  return std::max(spare, insured ? 1U : 0U);
}

void HopSender::on_report(const Report& report, Scarcity scarcity) {
  if (path_.silent(context_.now)) restore_order();
  path_.on_report(context_.now, report);
  const Sequence settled = nearest_sequence(report.settled, sent_.first());
  damaged_.clear();
  while (sent_.contains(settled - 1)) settle_first(report.lost(settled - 1 - sent_.first()));
  while (report.starved && !sent_.empty() && sent_.front().at < path_.answerable(context_.now)) {
    settle_first(true);
  }
  for (const BlockId id : damaged_) repair(id, scarcity);
  drop_finished();
}

// What was put off during a silence goes first again, since no newer frame decodes without it.
void HopSender::restore_order() {
  for (const Priority from : {Priority::kVideo, Priority::kLate}) {
    const Priority to = from == Priority::kVideo ? Priority::kLate : Priority::kVideo;
    while (has_waiting(from)) {
      const Job job = queue(from).front();
      discard_first(from);
      if (block_of(job) != nullptr) enqueue(job.block, job.part, to, job.bytes);
    }
  }
}

// A stalled link delivers everything that it held at once, but a picture can be shown only if none
// of it was lost. So spare packets are added.
void HopSender::insure_unreported(Scarcity scarcity) {
  insured_at_ = context_.now;
  for (BlockId id = blocks_.first(); id != blocks_.end(); ++id) {
    const Block& block = blocks_[id];
    const int needed = block.needed();
    if (!block.stream->is_video() || block.echo || block.size == 0 || needed <= 0) continue;
    const int spare =
        needed + static_cast<int>(spare_for(block, needed, scarcity)) - block.underway;
    if (spare > 0) enqueue_spare(id, spare, block.missing, Priority::kVideo);
  }
}

void HopSender::settle_first(bool lost) {
  path_.on_outcome(lost);
  for (uint16_t left = sent_.front().jobs; left > 0; --left, carried_.pop()) {
    resolve(carried_.front(), lost);
  }
  sent_.pop();
}

void HopSender::resolve(const Job& job, bool lost) {
  Block* block = block_of(job);
  if (block == nullptr) return;
  --block->underway;
  if (job.part == kParityPart) {
    if (!lost) ++block->rows_arrived;
  } else if (lost) {
    block->again |= bit(job.part);
    block->damaged = true;
  } else {
    block->missing &= ~bit(job.part);
  }
  const bool short_of_some = lost || block->needed() > block->underway;
  if (short_of_some && std::ranges::find(damaged_, job.block) == damaged_.end()) {
    damaged_.push_back(job.block);
  }
}

void HopSender::repair(BlockId id, Scarcity scarcity) {
  Block& block = blocks_[id];
  const Time now = context_.now;
  const int needed = block.needed();
  if (needed <= 0 || !is_of_use(block)) return;
  const Priority priority = block.repair_priority();
  const uint32_t lost = block.again & block.missing;

  // Without parity, each packet answers only for itself.
  int resends = std::popcount(lost);
  int spare = 0;
  if (block.size > 1) {
    // What is underway may be enough, unless it is this same round and its margin has shrunk.
    const bool same_round = now - block.repaired < path_.round_trip() / 2;
    if (needed <= block.underway && !same_round) return;
    const int wanted =
        needed + static_cast<int>(spare_for(block, needed, scarcity)) - block.underway;
    resends = std::clamp(needed - block.underway, 0, resends);
    spare = std::max(wanted - resends, 0);
  } else {
    if (block.size == 1 && block.underway > 0) return;
    if (block.stream->is_video()) {
      spare = static_cast<int>(spare_for(block, resends, scarcity));
    } else {
      plan_copies(id, spare_tries(block, scarcity), kHurriedCopyAfter);
    }
  }

  context_.counters.packets_resent += resends;
  for (uint32_t left = lost; resends > 0; --resends, left &= left - 1) {
    block.again &= ~bit(lowest(left));
    enqueue(id, lowest(left), priority);
  }
  const bool last_rounds =
      path_.bursty() && path_.odds(now, block.born + kPlayable).later_rounds <= 1;
  if (!last_rounds || !plan_second_try(id, scarcity)) {
    enqueue_spare(id, spare, lost != 0 ? lost : block.missing, priority);
  }
  block.repaired = now;
}

bool HopSender::plan_second_try(BlockId id, Scarcity scarcity) {
  if (!blocks_[id].stream->is_video()) return false;
  if (!path_.bursty() || scarcity.video > kScarcityThatForbidsCopies || path_.congested())
    return false;
  const Time due = context_.now + kSecondTryAfter;
  if (!path_.in_time(due, blocks_[id].born) || second_tries_.size() == kMaxBlocks) return false;
  second_tries_.push({due, id});
  return true;
}

uint32_t HopSender::spare_tries(const Block& audio, Scarcity scarcity) const {
  if (sparing_ || path_.congested() || !path_.in_time(context_.now, audio.born)) return 0;
  Odds odds = path_.audio_odds(context_.now, audio.born, audio.stream->usual_age());
  odds.scarcity = scarcity.audio;
  return audio_tries(odds) - 1;
}

// A datagram costs far more than the audio packet in it, so all spare copies but one are sent along
// with later packets.
void HopSender::protect_audio(BlockId id, Scarcity scarcity) {
  Block& block = blocks_[id];
  if (path_.congested()) return;
  if (scarcity.stalled) {
    block.has_carried = true;
    return;
  }
  const Duration usual_age = block.stream->usual_age();
  const bool lossy = path_.audio_odds(context_.now, block.born, usual_age).loss >= kLossy;
  if (sparing_) {
    block.rides = lossy ? 1 : 0;
    return;
  }
  const bool copied = lossy && !path_.bursty() && scarcity.audio <= 1 &&
                      scarcity.video <= kScarcityThatForbidsCopies;
  if (copied) brisk_until_ = context_.now + kBriskFor;
  uint32_t spare = std::max(is_thin(scarcity) ? 0 : spare_tries(block, scarcity), lossy ? 1U : 0U);
  if (context_.now - block.born > usual_age + kTooLateToRide && scarcity.audio <= 1) {
    plan_copies(id, std::exchange(spare, 0), kHurriedCopyAfter);
  } else if (copied) {
    plan_copies(id, 1, kCopyAfter);
    --spare;
  }
  if (path_.bursty()) {
    block.rides = is_thin(scarcity) ? kRideUnderBurstsIfThin : kRidesUnderBursts;
  } else {
    const bool spreads = !lossy && spare < kRidesUnderLightLoss.size();
    block.rides = spreads ? kRidesUnderLightLoss[spare] : bit(spare) - 1;
  }
}

void HopSender::plan_copies(BlockId id, uint32_t count, Duration spacing) {
  for (uint32_t copy = 1; copy <= count && copies_.size() < kMaxBlocks; ++copy) {
    const Time due = context_.now + copy * spacing;
    copies_.insert(std::ranges::upper_bound(copies_, due, {}, &SecondTry::due), {due, id});
  }
}

void HopSender::enqueue_second_tries() {
  auto copy = copies_.begin();
  for (; copy != copies_.end() && copy->due <= context_.now; ++copy) {
    const BlockId id = copy->block;
    if (blocks_.contains(id) && blocks_[id].needed() > 0) enqueue(id, 0, Priority::kAudio);
  }
  copies_.erase(copies_.begin(), copy);
  for (; !second_tries_.empty() && second_tries_.front().due <= context_.now; second_tries_.pop()) {
    const BlockId id = second_tries_.front().block;
    if (!blocks_.contains(id) || blocks_[id].needed() <= 0) continue;
    enqueue_spare(id, blocks_[id].needed(), blocks_[id].missing, blocks_[id].repair_priority());
  }
}

void HopSender::drop_finished() {
  for (; !blocks_.empty(); blocks_.pop()) {
    const Block& block = blocks_.front();
    const bool done = block.size > 0 && block.needed() <= 0;
    if (!done && context_.now - block.born <= lifetime(block)) return;
  }
}

void HopSender::drop_video() {
  for (const Priority priority : {Priority::kRepair, Priority::kVideo, Priority::kLate}) {
    while (has_waiting(priority)) discard_first(priority);
  }
  for (BlockId id = blocks_.first(); id != blocks_.end(); ++id) {
    if (blocks_[id].stream->is_video()) blocks_[id].give_up();
  }
}

// Its jobs are discarded as they come up.
void HopSender::drop_video(MemberId speaker, VideoTrack track) {
  for (BlockId id = blocks_.first(); id != blocks_.end(); ++id) {
    const Stream& stream = *blocks_[id].stream;
    if (stream.is_video() && stream.name().speaker == speaker && stream.name().track == track) {
      blocks_[id].give_up();
    }
  }
}

Time HopSender::first_due(Priority priority) const {
  // Hops take turns with late video. A child that saw no progress would ask for a new keyframe.
  if (priority == Priority::kLate) return late_sent_at_;
  const BlockId id = queue(priority).front().block;
  if (!blocks_.contains(id)) return kLongAgo;
  return due(blocks_[id]) + (blocks_[id].stream->is_tile ? kTileYields : Duration{});
}

Time HopSender::due(const Block& block) const {
  return block.born + kPlayable - path_.one_way() - path_.audience().reach;
}

// A late packet still frees every frame that waits for it, unless a keyframe has done that.
bool HopSender::is_urgent(const Block& block, Priority priority) const {
  const Time now = context_.now;
  if (!block.superseded()) return priority == Priority::kRepair || path_.of_use(now, block.born);
  if (!path_.in_time(now, block.born)) return false;
  const Duration age = now - block.born;
  if (is_droppable(block.stream->name().lane)) {
    return priority == Priority::kRepair || age < kDroppableYieldsAt;
  }
  return priority == Priority::kRepair || age < block.stream->quickest_trip() + kOvertakenAfter;
}

// Late video is sent only to spare a keyframe, so not once there has been one. Late audio is not
// resent into a queue, and does not keep newer audio waiting for the pacer.
bool HopSender::is_of_use(const Block& block) const {
  const Time now = context_.now;
  const bool in_the_way = block.damaged || (!block.echo && now - block.opened > kAudioBacklog);
  const bool crowds_out = path_.congested() && in_the_way && !block.stream->is_video();
  if (block.superseded() || crowds_out) return path_.in_time(now, block.born);
  return path_.of_use(now, block.born + lifetime(block) - kDecodable);
}

// A slow link would do no better with the next keyframe, so the newest goes on to its end.
Duration HopSender::lifetime(const Block& block) const {
  return block.keyframe && !block.superseded() ? kKeyframeLifetime : kDecodable;
}

bool HopSender::vet_first(Priority priority) {
  const Job job = queue(priority).front();
  const Block* block = block_of(job);
  const Time now = context_.now;
  if (block == nullptr || block->needed() <= 0 || !is_of_use(*block)) {
    discard_first(priority);
    return false;
  }
  if (priority == Priority::kAudio || priority == Priority::kLate) return true;
  if (!path_.silent(now) && is_urgent(*block, priority)) return true;
  discard_first(priority);
  enqueue(job.block, job.part, Priority::kLate, job.bytes);
  return false;
}

uint32_t HopSender::vetted_bytes_waiting() {
  while (has_waiting(Priority::kVideo) && !vet_first(Priority::kVideo)) continue;
  return fresh_bytes_waiting_;
}

void HopSender::discard_first(Priority priority) {
  if (Block* block = block_of(take_first(priority))) --block->underway;
}

Time HopSender::lingers_until(bool awaits_sound) const {
  if (!has_waiting(Priority::kVideo) ||
      fresh_bytes_waiting_ + kHeadersBytes >= path_.message_bytes()) {
    return kLongAgo;
  }
  const BlockId id = queue(Priority::kVideo).front().block;
  if (!blocks_.contains(id)) return kLongAgo;
  const Block& first = blocks_[id];
  const Time until = frame_spacing_ < kLinger ? first.opened + kLinger : kLongAgo;
  const bool is_small = first.stream->is_layered() && size_of(first.stream->name().lane) == 0;
  if (!awaits_sound || !is_small || first.keyframe) return until;
  const Time next_sound = std::min(sounded_at_, first.opened) + kNextSoundWithin;
  return next_sound + kTimeToSpare < due(first) ? std::max(until, next_sound) : until;
}

void HopSender::write_header(uint8_t status, Writer& out) {
  if (sent_.size() == kMaxUnreported) {
    for (uint16_t left = sent_.front().jobs; left > 0; --left) carried_.pop();
    sent_.pop();
  }
  const Sequence sequence = sent_.push({context_.now});
  out.fixed(HopHeader{session_, status, static_cast<uint16_t>(sequence)});
}

void HopSender::write_first(Priority priority, Writer& out) {
  if (priority == Priority::kLate) late_sent_at_ = context_.now;
  write_job(take_first(priority), out);
  write_more(priority, out);
}

void HopSender::write_more(Priority priority, Writer& out) {
  while (has_waiting(priority) && fits(queue(priority).front(), out)) {
    if (vet_first(priority)) write_job(take_first(priority), out);
  }
}

// Two packets of one group do not share a datagram. They would be lost together, which the group's
// redundancy does not allow for.
bool HopSender::fits(const Job& job, const Writer& out) {
  const Block* block = block_of(job);
  if (block == nullptr || job.part == kParityPart) return false;
  for (uint32_t back = 1; back <= sent_.back().jobs; ++back) {
    const Job& aboard = carried_[carried_.end() - back];
    if (aboard.block == job.block || aboard.part == kParityPart) return false;
  }
  const Stream::Slot* slot = block->stream->find(block->base + job.part, Stage::kHeld);
  const size_t payload = block->echo || slot == nullptr ? 0 : slot->symbol.size;
  const size_t mute_ack = needs_mute_ack(*block->stream) ? kMostMuteAckBytes : 0;
  return out.size() + mute_ack + kMostEntryBytes + payload <= path_.message_bytes();
}

void HopSender::note_carried(const Job& job) {
  carried_.push(job);
  ++sent_.back().jobs;
}

void HopSender::write_job(const Job& job, Writer& out) {
  note_carried(job);
  Block& block = blocks_[job.block];
  const Stream& stream = *block.stream;
  // Ages travel whole, so that everyone below knows how late its media really is.
  const Time as_of =
      context_.now + stated_trip(path_.least_round_trip()) + stream.forgiven(block.base);
  if (block.echo) {
    write_echo(out, stream.name(), block.base);
  } else if (job.part == kParityPart) {
    const Parity parity{block.base, block.born, block.size,
                        static_cast<uint8_t>(block.rows_sent++ % kParityRows)};
    append_parity(out, stream, parity, as_of);
  } else if (const std::optional<Packet> packet = stream.packet(block.base + job.part)) {
    if (needs_mute_ack(stream)) write_mute_ack(out, stream.mute_ack);
    const size_t used = out.size() + kMostEntryBytes + packet->payload.size();
    const size_t room = path_.message_bytes() - std::min(path_.message_bytes(), used);
    write_packet(out, stream.name(), *packet,
                 stream.is_video() ? EarlierPackets{} : pick_earlier_audio(job.block, room), as_of,
                 stream.time_to_root);
  }
}

// Places are counted in the order of sending, so a packet that came late after a repair higher up
// still gets all its copies.
EarlierPackets HopSender::pick_earlier_audio(BlockId carrier, size_t room) {
  EarlierPackets earlier;
  Block& block = blocks_[carrier];
  if (std::exchange(block.has_carried, true) || path_.congested()) return earlier;
  for (BlockId id = carrier - 1; blocks_.contains(id) && carrier - id < kBlocksSearched; --id) {
    Block& old = blocks_[id];
    if (old.rides == 0 || old.stream != block.stream || block.base - old.base > UINT8_MAX) continue;
    const bool rides = (std::exchange(old.rides, old.rides >> 1) & 1) != 0;
    if (!rides || old.needed() <= 0 || earlier.full()) continue;
    const std::optional<Packet> packet = block.stream->packet(old.base);
    if (!packet || !path_.in_time(context_.now, old.born)) continue;
    const size_t bytes = packet->payload.size() + kMostEarlierBytes;
    if (bytes > std::min(room, kMaxRepeatedAudioBytes)) continue;
    room -= bytes;
    ++old.underway;
    note_carried({id, 0});
    earlier.push_back(*packet);
  }
  return earlier;
}

}  // namespace lanternhall::media
