#include "core/media/relay.h"

namespace lanternhall::media {
namespace {

constexpr Duration kSpeakingFor = 1s;
constexpr Number kLeadIn = 3;  // packets, in which a word may have begun softly

}  // namespace

Relay::Relay(Context& context, const Transport& transport, const CallView& call, Streams& streams,
             Outlet& outlet, Uploads& uploads, KeyframeRequests& keyframes, SpeakerChoice& choice,
             Switchboard& switchboard, Studio& studio, Viewer& viewer, CallRate& call_rate)
    : context_(context),
      transport_(transport),
      call_(call),
      streams_(streams),
      outlet_(outlet),
      uploads_(uploads),
      keyframes_(keyframes),
      choice_(choice),
      switchboard_(switchboard),
      studio_(studio),
      viewer_(viewer),
      call_rate_(call_rate),
      feed_parity_(streams.store(), Stage::kReleased, *this),
      upload_parity_(streams.store(), Stage::kHeld, *this) {
  viewer.set_output([this](Stream& stream, const Stream::Slot& slot) { deliver(stream, slot); });
}

// The root keeps a silenced speaker out of the tree. A relay passes on whatever it is fed, because
// its own log may be behind, and only its application goes without.
Stream* Relay::open_stream(const StreamName& name, Stage stage) {
  Stream* stream = streams_.find_live(name);
  const bool silenced = stream != nullptr ? stream->silenced : is_silenced(name.speaker);
  if (silenced && stage == Stage::kHeld) return nullptr;
  if (stream != nullptr) return stream;
  stream = streams_.open(name);
  if (stream != nullptr) follow_log(*stream);
  return stream;
}

bool Relay::is_silenced(MemberId speaker) const {
  const Member* member = call_.roster().find(speaker);
  return (member != nullptr && member->relay_only) || call_.silences(speaker) ||
         call_.is_in_audience(speaker) ||
         call_.is_of_earlier_meeting(speaker, transport_.self().id);
}

void Relay::update_silenced() {
  for (Stream* stream : streams_.live()) follow_log(*stream);
}

void Relay::follow_log(Stream& stream) const {
  stream.silenced = is_silenced(stream.name().speaker);
  if (stream.name().track == VideoTrack::kScreen)
    stream.succession = call_.succession_of(stream.name().speaker, stream.name().run);
  stream.last_mute = call_.last_mute(stream.name().speaker, stream.name().run,
                                     stream.name().kind == MediaKind::kAudio);
}

void Relay::on_entry(const Entry& entry, Stage stage, bool onward) {
  Stream* stream = open_stream(entry.stream, stage);
  if (stream == nullptr) return;
  if (stage == Stage::kHeld) stream->passed_up = onward;
  if (entry.type != EntryType::kEcho && (stage == Stage::kReleased || context_.place.is_root))
    stream->time_to_root = entry.time_to_root;
  if (entry.mute_ack.mutes_obeyed > stream->mute_ack.mutes_obeyed)
    stream->mute_ack = entry.mute_ack;
  // A standby's pulse carries a speaker's own packet, which tells it as much as an echo does.
  if (stage == Stage::kReleased && entry.stream.speaker == transport_.self().id &&
      entry.type == EntryType::kPacket) {
    on_echo(*stream, entry.packet.number);
  }
  ParityDecoder& parity = stage == Stage::kReleased ? feed_parity_ : upload_parity_;
  switch (entry.type) {
    case EntryType::kPacketWithEarlier:
      for (const Packet& earlier : entry.earlier) on_rebuilt(*stream, earlier, stage);
      [[fallthrough]];
    case EntryType::kPacket:
      take(*stream, entry.packet, stage);
      if (stream->is_video()) parity.on_packet(context_.now, *stream, entry.packet);
      break;
    case EntryType::kParity:
      parity.on_parity(context_.now, *stream, entry.parity);
      break;
    case EntryType::kEcho:
      if (stage == Stage::kReleased) on_echo(*stream, entry.packet.number);
      break;
  }
}

void Relay::on_rebuilt(Stream& stream, const Packet& packet, Stage stage) {
  if (take(stream, packet, stage)) ++context_.counters.packets_rebuilt;
}

bool Relay::take(Stream& stream, const Packet& packet, Stage stage) {
  if (stream.find(packet.number, stage) != nullptr) return false;
  if (stage == Stage::kHeld && stream.may_be_from_a_mute(packet.number)) return false;
  // A backup root gets uploads too, and holds them long before they come down the tree.
  const bool returns = stream.passed_up || stream.find(packet.number, Stage::kHeld) != nullptr;
  const Stream::Slot* slot = stream.store(context_.now, packet);
  if (slot == nullptr) return false;
  if (stage == Stage::kReleased && returns) {
    release_returned(stream, *slot);
  } else if (stage == Stage::kReleased) {
    release(stream, *slot);
  } else {
    if (stream.passed_up) {
      switchboard_.count_guest(packet.payload.size());
      uploads_.send(stream, *slot);
    }
    on_held(stream, *slot);
  }
  return true;
}

// A speaker's own children get its packets only once the root has put them into the tree.
void Relay::on_echo(Stream& stream, Number number) {
  const Stream::Slot* echoed = stream.find(number, Stage::kHeld);
  if (echoed == nullptr) return;
  note_carried(stream, number);
  const Time oldest = echoed->born - kDecodable;
  for (Number next = std::max(stream.first(), stream.released_end()); next <= number; ++next) {
    const Stream::Slot* slot = stream.find(next, Stage::kHeld);
    const bool in_doubt = next < number && stream.may_be_from_a_mute(next);
    if (slot != nullptr && slot->born >= oldest && !in_doubt) release_returned(stream, *slot);
  }
}

void Relay::note_carried(const Stream& stream, Number number) {
  const StreamName& name = stream.name();
  if (name.track == VideoTrack::kScreen && name.speaker == transport_.self().id) {
    studio_.on_screen_carried(number);
  }
}

// This packet has been to the root and back. However long that took, this peer's children still
// need it.
void Relay::release_returned(Stream& stream, const Stream::Slot& slot) {
  if (context_.now - slot.born > kPlayable) stream.renew(slot, context_.now - kLongestTrip);
  release(stream, slot);
}

void Relay::on_held(Stream& stream, const Stream::Slot& slot) {
  const MemberId speaker = stream.name().speaker;
  const bool chosen = !stream.is_video() && choice_.hear(context_.now, speaker, slot.audio_level);
  if (!stream.is_video()) switchboard_.hear(speaker, slot.audio_level);
  if (backlog_ || chosen || !context_.place.may_originate) {
    backlog_ = true;
    originate_backlog();
  } else if (choice_.admits(stream.name())) {
    originate(stream, slot);
  }
}

void Relay::originate_backlog() {
  if (!context_.place.may_originate) return;
  backlog_ = false;
  update_silenced();  // the tree may ask for this before on_log_changed() comes
  for (const bool video : {false, true}) {
    for (Stream* stream : streams_.live()) {
      if (stream->is_video() == video && !stream->silenced && choice_.admits(stream->name())) {
        originate_backlog(*stream);
      }
    }
  }
}

// The root passes on only a few of the open microphones at a time. Nobody has missed the silence of
// one that was not among them.
void Relay::originate_backlog(Stream& stream) {
  const Duration oldest = stream.is_video() ? kDecodable : kPlayable;
  bool wanted = stream.is_video() || context_.now - stream.last_released() < kPlayable;
  for (Number number = stream.first(); number < stream.end(); ++number) {
    const Stream::Slot* slot = stream.find(number, Stage::kHeld);
    if (slot == nullptr || slot->stage != Stage::kHeld) continue;
    const Duration age = context_.now - slot->born;
    wanted = wanted || is_talk(slot->audio_level) || number + kLeadIn >= stream.end();
    if (wanted && age < oldest) originate(stream, *slot);
  }
}

void Relay::originate(Stream& stream, const Stream::Slot& slot) {
  if (!eased_.active()) return originate_now(stream, slot);
  eased_.hold(context_.now, {stream.name(), slot.number});
  originate_due();
}

void Relay::ease_origination(Duration lag) {
  if (lag == Duration{}) return eased_.flush();
  eased_.aim_for(lag);
}

// What is still held when this peer stops being the root comes from its parent instead.
void Relay::originate_due() {
  while (const auto held = eased_.take_due(context_.now)) {
    Stream* stream = streams_.find_live(held->item.first);
    const Stream::Slot* slot =
        stream != nullptr ? stream->find(held->item.second, Stage::kHeld) : nullptr;
    if (slot != nullptr && slot->stage == Stage::kHeld && !stream->silenced &&
        context_.place.may_originate) {
      originate_now(*stream, *slot);
    }
  }
}

void Relay::originate_now(Stream& stream, const Stream::Slot& slot) {
  // It may have been held since before this peer knew of the mute.
  if (stream.may_be_from_a_mute(slot.number)) return;
  context_.driver.trace({.kind = TraceKind::kOriginated,
                         .term = context_.place.epoch.term,
                         .epoch = context_.place.epoch});
  note_carried(stream, slot.number);
  if (stream.name().speaker == transport_.self().id) stream.time_to_root = {};
  release(stream, slot);
}

void Relay::release(Stream& stream, const Stream::Slot& slot) {
  const std::optional<Packet> packet = stream.packet(slot.number);
  if (!packet) return;
  stream.release(context_.now, slot);
  if (audible(slot.audio_level)) stream.last_audible = context_.now;
  if (stream.is_video() || audible(slot.audio_level)) active_at_ = context_.now;
  const bool talks = !stream.is_video() && is_talk(slot.audio_level);
  if (talks) stream.last_talked = context_.now;
  if (talks || (!stream.is_video() && speech_.contains(stream.name().speaker))) {
    speech_[stream.name().speaker].hear(context_.now, slot.audio_level);
  }
  if (!stream.is_video()) switchboard_.count_audio(packet->payload.size());
  if (!stream.is_layered()) call_rate_.count(packet->payload.size());
  outlet_.send_to_all(Direction::kFeed, stream, slot);
  if (stream.name().speaker == transport_.self().id) return;
  if (!stream.is_video()) return deliver(stream, slot);
  keyframes_.on_released(stream, slot);
  viewer_.on_released(stream, slot);
}

void Relay::deliver(Stream& stream, const Stream::Slot& slot) {
  if (context_.data_use == DataUse::kNoMedia) return;
  const std::optional<Packet> packet = stream.packet(slot.number);
  if (stream.silenced || !packet) return;
  const StreamName& name = stream.name();
  ++context_.counters.packets_delivered;
  context_.driver.deliver(name.speaker, {.kind = name.kind,
                                         .keyframe = slot.mark.keyframe(),
                                         .ends_frame = slot.mark.ends_frame(),
                                         .audio_level = decibels_of(slot.audio_level),
                                         .payload = packet->payload,
                                         .track = name.track,
                                         .layered = slot.mark.layered(),
                                         .layer = static_cast<uint8_t>(size_of(name.lane)),
                                         .droppable = is_droppable(name.lane),
                                         .sync = slot.mark.sync(),
                                         .repeat = slot.mark.repeat()});
}

void Relay::list_speakers(const Turn& (Speech::*turn)() const) {
  speaking_.clear();
  for (const Stream* stream : streams_.live()) {
    const auto known = speech_.find(stream->name().speaker);
    if (stream->is_video() || stream->silenced || known == speech_.end()) continue;
    if (context_.now - (known->second.*turn)().last_spoken() < kSpeakingFor &&
        std::ranges::find(speaking_, known->first) == speaking_.end()) {
      speaking_.push_back(known->first);
    }
  }
}

void Relay::announce_speakers() {
  list_speakers(&Speech::voice);
  if (speaking_.empty()) list_speakers(&Speech::talk);
  std::erase_if(speech_, [this](const auto& one) { return one.second.talk().over(context_.now); });
  std::ranges::sort(speaking_);
  if (speaking_ == announced_) return;
  std::erase_if(speaking_, [this](MemberId id) { return call_.roster().find(id) == nullptr; });
  if (speaking_ == announced_) return;
  announced_ = speaking_;

  SpeakersChanged event;
  for (const MemberId speaker : speaking_)
    event.names.push_back(call_.roster().find(speaker)->name);
  std::ranges::sort(event.names);
  context_.driver.notify(std::move(event));
}

}  // namespace lanternhall::media
