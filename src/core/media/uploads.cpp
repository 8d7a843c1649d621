#include "core/media/uploads.h"

#include "core/media/store/cursors.h"

namespace lanternhall::media {
namespace {

constexpr Duration kParentSuspect = 200ms;
constexpr Duration kParentOutlived = 3 * kHeartbeatInterval;
constexpr float kLossWorthAHedge = 0.05F;
constexpr uint32_t kThinUplinkKbps = 400;
constexpr uint32_t kThumbnailsInAnUplink = 8;
constexpr Duration kRateMemory = 1s;
// The figure sets the room for children, so it follows only changes of this much.
constexpr double kRateMargin = 0.2;

}  // namespace

const Stream::Slot* Uploads::publish(Stream& stream, const Packet& packet) {
  const Stream::Slot* slot = stream.store(context_.now, packet);
  if (slot == nullptr) return nullptr;
  if (stream.is_video()) keyframes_.on_published(stream, *slot);
  stream.passed_up = true;
  send(stream, *slot);
  return slot;
}

void Uploads::send(Stream& stream, const Stream::Slot& slot) {
  last_published_ = context_.now;
  retarget();
  const Hop* hop = outlet_.find(targets_[0], Direction::kUpload);
  if (hop != nullptr && outlet_.carries(*hop, stream, slot.number) &&
      size_of(stream.name().lane) == 0 && !slot.mark.keyframe()) {
    sent_.add(stream.symbol(slot).size() + kPacketOverheadBytes);
  }
  outlet_.send_to_all(Direction::kUpload, stream, slot);
}

void Uploads::review() {
  const Duration span = context_.now - std::exchange(counting_since_, context_.now);
  // A speaker's start and stop count at once.
  const bool leap = sent_.bytes() == 0 || flow::kbps_of(sent_.bytes(), span) > 1.4 * sent_.kbps();
  sent_.sample(span, leap ? Duration{} : kRateMemory);
  if (std::abs(sent_.kbps() - kbps_) > kRateMargin * kbps_) {
    kbps_ = static_cast<uint32_t>(sent_.kbps());
  }
  if (kbps_ > 0) {
    transport_.need_direct(context_.place.root);
    transport_.need_direct(context_.place.backup);
  }
  retarget();
}

// Two hops that each repair their own loss beat one relayed path with twice the loss and delay.
bool Uploads::goes_by_parent() const {
  const Contact* root = transport_.find(context_.place.root);
  // There is no other way to a root that feeds this peer, and that it has yet to meet.
  const bool is_indirect = root != nullptr ? root->path != Path::kDirect
                                           : call_.roster().find(context_.place.source) != nullptr;
  if (!is_indirect || context_.place.parent == context_.place.root) return false;
  const Contact* parent = transport_.find(context_.place.parent);
  return parent != nullptr && parent->path == Path::kDirect &&
         context_.now - parent->last_heard < kParentSuspect + outlet_.idle_pause();
}

bool Uploads::standby_outlives_parent() const {
  const Contact* parent = transport_.find(context_.place.parent);
  const Contact* standby = transport_.find(context_.place.standby);
  return parent != nullptr && standby != nullptr &&
         standby->last_heard - parent->last_heard > kParentOutlived + outlet_.idle_pause();
}

// During a transfer both roots need the video. An uplink without room for two copies sends one,
// which its root passes on to the other. A thumbnail always goes twice, since the copies of all
// cameras would swamp the root.
bool Uploads::root_shares_video() const {
  const Place& place = context_.place;
  if (!place.in_transfer || place.is_root || outlet_.can_upload_twice()) return false;
  const Lanes lanes = outlet_.upload_gate().flowing({transport_.self().id, VideoTrack::kCamera});
  const bool thumbnail =
      (lanes & ~lanes_of_size(0)) == 0 && kThumbnailsInAnUplink * kbps_ <= outlet_.media_kbps();
  return !thumbnail;
}

// If the links are ample, video also goes to the backup wherever a replay would be slow. That is so
// on a lossy path, and until the root has answered, since someone often starts to speak just
// because the root has died while speaking.
bool Uploads::hedges(MemberId root) const {
  const Hop* hop = outlet_.find(root, Direction::kUpload);
  const Contact* backup = transport_.find(context_.place.backup);
  if (hop == nullptr || backup == nullptr) return false;
  if (backup->profile.downlink_kbps != 0 || backup->congested) return false;
  if (hop->video_waits) return true;
  const HopPath& path = hop->sender.path();
  return outlet_.can_upload_twice() &&
         (!hop->confirmed || (path.loss() > kLossWorthAHedge && !path.bursty()));
}

// News of the next root takes a silence limit and a trip to arrive, and by then a thin uplink's
// backlog is too old to be shown. So the video is redirected as soon as the root is missed, and
// goes back if the root was not dead.
void Uploads::doubt_root(bool in_doubt) {
  Hop* root = outlet_.find(targets_[0], Direction::kUpload);
  Hop* backup = outlet_.find(targets_[1], Direction::kUpload);
  const bool turns = in_doubt && root != nullptr && backup != nullptr && !root->goes_onward() &&
                     !backup->goes_onward() && !root->sender.path().bursty();
  if (root == nullptr || std::exchange(root->video_waits, turns) == turns) return;
  if (backup != nullptr && !backup->video_wanted) {
    const bool had_video = std::exchange(backup->video_allowed, hedges(targets_[0]));
    if (!backup->video_allowed) {
      backup->sender.drop_video();
    } else if (!had_video) {
      outlet_.expect_the_usual(*backup);
      offer_unechoed(*backup, MediaKind::kVideo);
    }
  }
  outlet_.flush();
}

void Uploads::retarget() {
  std::array<MemberId, 2> wanted{};
  const bool speaking = context_.now - last_published_ < kKept;
  bool onward = speaking && !context_.place.is_root && goes_by_parent();
  if (onward) {
    wanted[0] = context_.place.parent;
  } else if (speaking) {
    wanted = {context_.place.is_root ? kNobody : context_.place.root, context_.place.backup};
  }
  // On so thin an uplink, a queue drains twice as fast without the backup's copy.
  const bool choked = outlet_.budget().congested && outlet_.budget().kbps < kThinUplinkKbps &&
                      !outlet_.budget().crowded && transport_.self().profile.lag_ms > 0;
  if ((choked || outlet_.budget().drains) && !context_.place.in_transfer) wanted[1] = kNobody;
  // A relayed path to the backup may run through the very root whose death it is for.
  const Contact* backup = transport_.find(wanted[1]);
  const bool by_standby = backup != nullptr && backup->path != Path::kDirect &&
                          context_.place.standby != kNobody && context_.place.standby != wanted[0];
  if (by_standby) wanted[1] = context_.place.standby;
  // Word of the next root may have no way here before the swap, so the video does not wait for it.
  if (by_standby && standby_outlives_parent()) {
    wanted = {context_.place.standby, kNobody};
    onward = true;
  }
  std::ranges::replace(wanted, transport_.self().id, kNobody);
  // The other root has the audio from this peer itself, unless that goes by a relay.
  const bool direct = backup != nullptr && backup->path == Path::kDirect;
  const Onward shared = !root_shares_video() ? Onward::kNothing
                        : direct             ? Onward::kVideo
                                             : Onward::kAll;
  const std::array onwards{onward ? Onward::kAll : shared,
                           by_standby ? Onward::kAll : Onward::kNothing};
  // The same member may be the root at one moment, and the way to it at the next.
  if (std::exchange(onwards_, onwards) == onwards && wanted == targets_) return;

  for (const MemberId target : targets_) {
    if (std::ranges::find(wanted, target) == wanted.end())
      outlet_.close(target, Direction::kUpload);
  }
  const MemberId old_root = std::exchange(targets_, wanted)[0];
  for (const MemberId target : wanted) {
    if (target == kNobody) continue;
    Hop* hop = outlet_.find(target, Direction::kUpload);
    const bool had_audio = hop != nullptr;
    const bool had_video = had_audio && hop->video_allowed;
    if (hop == nullptr) {
      hop = &outlet_.open(target, Direction::kUpload);
      hop->video_wanted =
          target == wanted[0] || (context_.place.in_transfer && !root_shares_video());
      hop->video_allowed = hop->video_wanted || (!by_standby && hedges(wanted[0]));
    }
    hop->video_waits = false;
    hop->onward = onwards[target == wanted[0] ? 0 : 1];
    const bool unfed = context_.place.source == kNobody;
    const bool turns = target == wanted[0] && old_root != kNobody && !context_.place.in_transfer;
    if (target == wanted[0]) hop->video_allowed = true;
    if (!had_audio && (turns || unfed || by_standby)) offer_unechoed(*hop, MediaKind::kAudio);
    if (!had_video && turns) {
      outlet_.expect_the_usual(*hop);
      offer_unechoed(*hop, MediaKind::kVideo);
      weigh_backlog(*hop);
    }
  }
  outlet_.flush();
}

// What the last root never put into the tree need not wait a round trip for the next one's cursors.
// Layered video does, since it is echoed only while this peer's children want it.
void Uploads::offer_unechoed(Hop& hop, MediaKind kind) {
  for (Stream* stream : streams_.live()) {
    if (!stream->passed_up || stream->name().kind != kind || stream->is_layered()) continue;
    for (Number number = std::max(stream->first(), stream->released_end()); number < stream->end();
         ++number) {
      const Stream::Slot* slot = stream->find(number, Stage::kHeld);
      if (slot != nullptr && context_.now - slot->born < kPlayable)
        outlet_.offer(hop, *stream, *slot);
    }
  }
}

void Uploads::on_report(MemberId root, Reader& body) {
  const Report report = read_report(body);
  const ByteView cursors = body.rest();
  Hop* hop = outlet_.find(root, Direction::kUpload);
  if (!body.ok() || hop == nullptr || !outlet_.on_report(*hop, report)) return;

  const bool video =
      report.wants_video && (root == targets_[0] || !(hop->goes_onward() || root_shares_video()));
  const bool first = !std::exchange(hop->confirmed, true);
  const bool resumes = !std::exchange(hop->video_wanted, video) && video;
  hop->video_allowed = video || (!hop->goes_onward() && hedges(targets_[0]));
  if (!hop->video_allowed) hop->sender.drop_video();
  if (resumes) outlet_.expect_the_usual(*hop);
  const bool stalled = root == targets_[0] && outlet_.take_ended_stall();
  for (Stream* stream : streams_.live()) {
    if (!stream->passed_up) continue;
    // A backup that takes over has had the picture through the tree until a moment ago.
    const bool joins = resumes && stream->is_video();
    if (first || joins) replay(*hop, *stream, cursors, joins ? kNever : hop->opened);
  }
  // A planned change leaves no gap to end, and must lose nothing.
  const bool turned = (first || resumes) && !context_.place.in_transfer;
  if (video && (turned || stalled)) weigh_backlog(*hop);
  outlet_.flush();
}

// The backlog starts to go either way, since the encoder may ignore the request. A keyframe that
// comes overtakes what is left of it.
void Uploads::weigh_backlog(Hop& hop) {
  const auto is_sent = [&](const Stream* stream) {
    return stream->is_video() && stream->name().speaker == transport_.self().id &&
           !is_droppable(stream->name().lane) && outlet_.carries(hop, *stream, stream->end());
  };
  KeyframeCost all;
  for (const Stream* stream : streams_.live()) {
    const KeyframeCost one = is_sent(stream) ? keyframes_.cost(stream->name()) : KeyframeCost{};
    all = {std::max(all.wait, one.wait), all.bytes + one.bytes};
  }
  const uint32_t kbps = outlet_.media_kbps();
  const Duration by_replay = time_to_send(hop.sender.vetted_bytes_waiting(), kbps);
  if (by_replay <= all.wait + time_to_send(all.bytes, kbps)) return;
  for (const Stream* stream : streams_.live()) {
    if (is_sent(stream)) keyframes_.want_at_once(stream->name());
  }
}

// A hop carries live packets from its start. What came before waits for the receiver's cursors.
void Uploads::replay(Hop& hop, Stream& stream, ByteView cursors, Time until) {
  const std::optional<Cursor> known = find_cursor(cursors, stream.name());
  const Cursor cursor = known.value_or(Cursor{});
  // Of a size that the receiver has not been getting, its children can use only what they missed.
  const Duration oldest = known || !stream.is_layered() ? kDecodable : kPlayable;
  for (Number number = stream.first(); number < stream.end(); ++number) {
    const Stream::Slot* slot = stream.find(number, Stage::kHeld);
    if (slot == nullptr || context_.now - slot->born > oldest) continue;
    if (slot->born > until) return;
    if (cursor.lacks(number)) outlet_.replay(hop, stream, *slot, cursor);
  }
}

}  // namespace lanternhall::media
