#include "runtime/session/call_session.h"

#include <fmt/format.h>

#include "runtime/text/text.h"

namespace lanternhall {
namespace {

// The peer has left by then, and a slow disk is not waited for.
constexpr Duration kEndWithin = 2700ms;
constexpr Duration kEndAfterDetention = 500ms;
constexpr Duration kCloseWithin = 100ms;

Address listen_address(const CallOptions& options) {
  return options.listen.empty() ? Address{} : parse_address(options.listen);
}

bool ends_session(const Event& event) {
  const auto* change = std::get_if<StateChanged>(&event);
  if (change == nullptr) return std::holds_alternative<JoinRefused>(event);
  return change->state == PeerState::kLeft || change->state == PeerState::kKicked;
}

rtp::WallTime wall_time_at_boot() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now()) -
         boot_time().time_since_epoch();
}

}  // namespace

Watching checked(Watching watching) {
  if (watching.tiles > kMaxTiles || watching.pins.size() > kMaxTiles) {
    throw std::invalid_argument(
        fmt::format("at most {} tiles can be watched or pinned", kMaxTiles));
  }
  for (std::string& name : watching.pins) {
    name = std::string(trimmed(name));
    if (name.empty() || name.size() > kMaxNameBytes || !is_utf8(name)) {
      throw std::invalid_argument("a pin must be a member's name");
    }
  }
  return watching;
}

CallSession::CallSession(EventLoop& loop, const CallOptions& options, Listener& listener)
    : loop_(loop),
      listener_(listener),
      buffers_(loop),
      socket_(buffers_, listen_address(options),
              [this](const Address& from, std::span<uint8_t> bytes) { on_datagram(from, bytes); }),
      deadline_(loop, [this] { peer_->handle_timeout(boot_time()); }),
      network_watcher_(
          loop, address(), [this] { network_changed(); },
          [this](std::vector<Address> local) {
            peer_->set_local_addresses(std::move(local));
            peer_->look_for_paths(boot_time());
          }),
      settler_(loop, [this] { settle(); }),
      publisher_(wall_time_at_boot(), [this](const MediaPacket& packet) { publish(packet); }),
      rendezvous_(loop, address(),
                  [this](size_t server, const Address& found) {
                    peer_->move_rendezvous(boot_time(), server, found);
                  }),
      loss_draws_(boot_time().time_since_epoch().count()) {
  Membership membership = open_membership(options, address());
  name_ = membership.config.name;
  invite_ = std::move(membership.invite);
  warnings_ = std::move(membership.warnings);
  given_rendezvous_ = std::move(membership.given_rendezvous);
  rendezvous_.watch(invite_.rendezvous, membership.config.rendezvous);
  socket_.forbid_fragments();
  socket_.report_errors([this](const Address& to, ByteView quoted) {
    if (control_sent_.vouches_for(loop_.now(), to, quoted)) peer_->handle_refusal(boot_time(), to);
  });
  devices_ = {membership.profile.switches.microphone, membership.profile.switches.camera};
  folder_ = std::make_unique<FolderKeeper>(
      loop, std::move(membership.folder), std::move(membership.switch_file),
      std::move(membership.profile),
      FolderKeeper::Callbacks{
          [this](WriteId id, bool durable) { peer_->handle_write_done(boot_time(), id, durable); },
          [this](const std::string& failure) { warnings_.push_back(failure); }});
  const bool creates_call = membership.config.creates_call;
  Driver& driver = *this;
  peer_ =
      std::make_unique<Peer>(std::move(membership.config), membership.stored, driver, boot_time());
  if (devices_ != Devices{}) apply_devices(boot_time());
  if (!devices_.microphone) warnings_.emplace_back("your microphone is still switched off");
  if (!devices_.camera) warnings_.emplace_back("your camera is still switched off");
  if (membership.stored.holds_log()) folder_->note_call();
  // Nobody gets the invite of a call that a crash could still undo.
  if (creates_call) {
    peer_->handle_timeout(boot_time());
    folder_->secure_new_call();
  }
}

// For a caller that has been waiting for the end, the 3 s began earlier.
bool CallSession::close() {
  const Time now = boot_time();
  const bool just_ended = now - kCloseWithin < ended_at_;
  return !folder_ || std::exchange(folder_, nullptr)
                         ->close_by(just_ended ? end_by_ + kCloseWithin : now + kEndWithin);
}

void CallSession::submit(Request request) {
  if (!is_utf8(request.text)) return notify(Refused{request.id, "the text is not valid UTF-8"});
  request.target = std::string(trimmed(request.target));  // as names are
  peer_->submit(boot_time(), request);
}

bool CallSession::send_rtp(rtp::Input input, ByteView datagram, Time taken) {
  if (datagram.size() > kMaxPayloadBytes) {
    ++oversized_dropped_;
    return false;
  }
  if (input.kind == MediaKind::kAudio && !passes_as_audio(datagram)) return true;
  if (input.track == VideoTrack::kScreen && std::exchange(screen_said_goodbye_, false)) {
    apply_devices(screen_on_since_);
  }
  if (const std::optional<rtp::Packet> packet = rtp::parse(datagram)) {
    feedback_[input.index()].on_rtp(loop_.now(), *packet, input.kind == MediaKind::kVideo);
  }
  const auto& ids = declared_extensions_[rtp::Input{input.kind, input.track}.index()];
  publisher_.on_rtp(loop_.now(), input, ids ? ids->named(datagram, outgoing_) : datagram, taken);
  return true;
}

bool CallSession::passes_as_audio(ByteView datagram) {
  using Verdict = rtp::AudioGuard::Verdict;
  constexpr Duration kWarningInterval = 10s;
  const Verdict verdict = audio_guard_.judge(loop_.now(), datagram);
  if (verdict == Verdict::kAudio) return true;
  if (loop_.now() - not_audio_reported_ < kWarningInterval) return false;
  not_audio_reported_ = loop_.now();
  warnings_.push_back(verdict == Verdict::kVideo
                          ? "the audio input is getting video, and drops it: check the ports"
                          : "the audio input is getting over " +
                                std::to_string(rtp::AudioGuard::kMostKbps) +
                                " kbit/s, and drops it: check the ports, or lower the bitrate");
  return false;
}

void CallSession::publish(const MediaPacket& packet) {
  const rtp::Input input{packet.kind, packet.track, packet.layer};
  if (packet.keyframe) feedback_[input.index()].on_keyframe();
  peer_->publish(boot_time(), packet);
}

void CallSession::declare_extensions(rtp::Input input, rtp::ExtensionIds ids) {
  declared_extensions_[rtp::Input{input.kind, input.track}.index()] = std::move(ids);
}

// Only as a packet goes to the listener, whose ids may change while it is kept. Where neither end
// has declared any, it stays as it was sent.
rtp::Delivery CallSession::numbered(rtp::Delivery delivery) {
  ByteView& datagram = delivery.media.payload;
  if (accepted_extensions_) {
    delivery.extensions = &*accepted_extensions_;
  } else if (rtp::parse(datagram).value_or(rtp::Packet{}).extension_profile == rtp::kNamedProfile) {
    delivery.extensions = &rtp::ExtensionIds::usual();
  }
  if (delivery.extensions != nullptr) datagram = delivery.extensions->numbered(datagram, incoming_);
  return delivery;
}

void CallSession::send_rtcp(rtp::Input input, ByteView datagram) {
  publisher_.on_rtcp(loop_.now(), input, datagram);
  feedback_[input.index()].on_rtcp(loop_.now(), datagram);
  // Silence may be a still slide, which newcomers would go on being shown.
  if (input.track != VideoTrack::kScreen) return;
  // One that has long stood still is not listed, but RTCP begins with its sender's SSRC.
  std::vector<uint32_t> ssrcs = publisher_.ssrcs(input);
  if (datagram.size() >= 8) {
    ssrcs.push_back(uint32_t{datagram[4]} << 24 | datagram[5] << 16 | datagram[6] << 8 |
                    datagram[7]);
  }
  const bool one_ends =
      std::ranges::any_of(ssrcs, [&](uint32_t ssrc) { return rtp::says_goodbye(datagram, ssrc); });
  if (publisher_.ends_with(loop_.now(), input, datagram)) {
    screen_said_goodbye_ = true;
    apply_devices(screen_on_since_);
  } else if (one_ends) {
    withdraw_from_screen(datagram);
  }
}

// Another encoder goes on with the share.
void CallSession::withdraw_from_screen(ByteView goodbye) {
  rtp::Inspector inspector(MediaKind::kVideo);
  bool begun = false;
  peer_->sift_screen(boot_time(), [&](ByteView datagram) {
    const std::optional<rtp::Packet> packet = rtp::parse(datagram);
    if (packet && rtp::says_goodbye(goodbye, packet->ssrc)) return false;
    return begun = begun || (packet && inspector.inspect(loop_.now(), *packet).keyframe);
  });
}

void CallSession::set_devices(Devices devices, std::optional<RequestId> request, Time since) {
  const Devices before = std::exchange(devices_, devices);
  apply_devices(since);
  folder_->set_switches({devices.microphone, devices.camera});
  if ((devices.microphone && !before.microphone) || (devices.camera && !before.camera)) {
    StoredProfile profile = folder_->profile();
    profile.switched_on_after = std::max(profile.switched_on_after, announced_through_);
    folder_->set_profile(std::move(profile));
  }
  if (request) folder_->after_switches([this, request] { notify(Acked{*request}); });
}

bool CallSession::is_mute_since_switched_on(const Applied& event) const {
  return event.kind == EventKind::kMute && event.subject == peer_->id() &&
         event.index > folder_->profile().switched_on_after;
}

void CallSession::set_away(bool away, Time since) {
  away_ = away;
  apply_devices(since);
  peer_->set_away(boot_time(), away);
}

void CallSession::apply_devices(Time since) {
  Devices live = away_ ? Devices{false, false, false} : devices_;
  screen_on_since_ = live.screen ? std::min(screen_on_since_, since) : kNever;
  live.screen &= !screen_said_goodbye_;
  peer_->set_devices(boot_time(), live, since);
}

void CallSession::store_confirmed() {
  StoredProfile profile = folder_->profile();
  profile.name = name_;
  profile.confirm(invite_);
  folder_->set_profile(std::move(profile));
  folder_->note_call();
}

void CallSession::watch(Watching watching) {
  watching_ = checked(std::move(watching));
  peer_->watch(boot_time(), watching_);
}

bool CallSession::request_keyframe(std::string_view speaker) {
  return peer_->request_keyframe(boot_time(), peer_->id_of(speaker));
}

void CallSession::request_keyframe(uint32_t ssrc) {
  for (const auto& [speaker, receiver] : receivers_) {
    if (receiver.shows(ssrc)) peer_->request_keyframe(boot_time(), speaker);
  }
}

std::string CallSession::id_of(const HistoryBegan& history) const {
  return fmt::format("{:016x}", history.id ^ invite_.call);
}

const std::vector<uint32_t>& CallSession::advice(VideoTrack track) const {
  return advice_[static_cast<size_t>(track)];
}

Bytes CallSession::keyframe_request_for(rtp::Input input) {
  const std::vector<uint32_t> ssrcs = publisher_.ssrcs(input);
  if (ssrcs.empty()) return {};
  return feedback_[input.index()].keyframe_request(loop_.now(), ssrcs);
}

Bytes CallSession::rate_advice_for(rtp::Input input) {
  const std::vector<uint32_t> ssrcs = publisher_.ssrcs(input);
  const std::vector<uint32_t>& kbps = advice(input.track);
  if (ssrcs.empty() || input.layer >= kbps.size()) return report_for(input);
  return feedback_[input.index()].rate_advice(loop_.now(), ssrcs, kbps[input.layer]);
}

void CallSession::leave() {
  listener_.on_leaving();
  end_by_ = std::min(end_by_, boot_time() + kEndWithin);
  const PeerStats stats = peer_->stats();
  leaves_last_ |= stats.members.size() == 1 && stats.host == name_;
  peer_->leave(boot_time());
}

void CallSession::prepare_to_sleep() {
  going_to_sleep_ = true;
  peer_->prepare_to_sleep(boot_time());
}

void CallSession::network_changed() {
  if (std::exchange(going_to_sleep_, false)) listener_.on_staying_awake();
  network_watcher_.look();
  peer_->network_changed(boot_time());
}

std::vector<Figure> CallSession::figures() const {
  PeerStats stats = peer_->stats();
  stats.counters.packets_delivered -= undelivered_;
  return figures_of(stats, {freezes_.totals(), buffers_.send_failures(), oversized_dropped_,
                            folder_->failures()});
}

void CallSession::send(const Address& to, ByteView datagram, Cargo cargo) {
  if (cargo == Cargo::kControl) control_sent_.note(loop_.now(), to, datagram);
  if (to.socket != 0) return spare_sockets_.send(to, datagram);
  if (is_known(to)) socket_.send(to, datagram);
  if (rendezvous_.on_sent(to)) {
    warnings_.push_back("the rendezvous " + to_string(to) +
                        " does not answer, so nobody can join through it");
  }
}

void CallSession::send_near(const Address& to, ByteView datagram, uint8_t hops) {
  control_sent_.note(loop_.now(), to, datagram);
  if (to.socket != 0) return spare_sockets_.send(to, datagram, hops);
  socket_.send(to, datagram, hops);
}

void CallSession::write(DiskWrite write) { folder_->write(std::move(write)); }

void CallSession::read(const DiskRead& read) {
  folder_->read(
      read, [this](Records records) { peer_->handle_read_done(boot_time(), std::move(records)); });
}

void CallSession::deliver(MemberId speaker, const MediaPacket& packet) {
  std::optional<rtp::Delivery> delivery = receivers_[speaker].receive(loop_.now(), packet);
  const bool ends_stream =
      packet.track == VideoTrack::kScreen && rtp::parse_end_note(packet.payload);
  if (ends_stream) screens_.take(speaker, {packet});
  if (!delivery || ends_stream) {
    ++undelivered_;
    return;
  }
  if (packet.kind == MediaKind::kVideo && packet.track == VideoTrack::kCamera &&
      packet.ends_frame) {
    freezes_.on_frame(loop_.now(), speaker);
  }
  listener_.on_packet(numbered(*delivery));
  if (screens_.take(speaker, *delivery) == KeptScreens::Fate::kPlay)
    pass_on_by_name(speaker, *delivery);
}

void CallSession::recall(MemberId speaker, const MediaPacket& packet) {
  std::optional<rtp::Delivery> delivery = receivers_[speaker].receive(loop_.now(), packet);
  if (!delivery) return;
  delivery->recalled = true;
  if (screens_.take(speaker, *delivery) == KeptScreens::Fate::kPlay)
    pass_on_by_name(speaker, *delivery);
}

void CallSession::remind(MemberId speaker, ByteView payload) {
  const rtp::Delivery delivery{{.kind = MediaKind::kVideo,
                                .payload = payload,
                                .track = VideoTrack::kScreen,
                                .repeat = true}};
  screens_.mend(speaker, delivery);
}

void CallSession::pass_on_by_name(MemberId speaker, const rtp::Delivery& delivery) {
  const std::string_view name = peer_->name_of(speaker);
  if (name.empty() || nameless_.has(speaker)) return nameless_.keep(loop_.now(), speaker, delivery);
  listener_.on_media(name, numbered(delivery));
}

void CallSession::release_named_media() {
  nameless_.release(
      loop_.now(), [this](MemberId speaker) { return peer_->name_of(speaker); },
      [this](std::string_view name, const rtp::Delivery& kept) {
        listener_.on_media(name, numbered(kept));
      });
}

// Held until the peer has returned, so that the listener may answer an event with a request.
void CallSession::notify(const Event& event) {
  if (const auto* showing = std::get_if<Showing>(&event)) screens_.follow(*showing, *peer_);
  const auto* applied = std::get_if<Applied>(&event);
  if (applied != nullptr && !entered_) inherited_through_ = applied->index;
  events_.push_back(event);
}

bool CallSession::is_inherited(const Event& event) const {
  const auto* applied = std::get_if<Applied>(&event);
  return applied != nullptr && applied->index <= inherited_through_;
}

void CallSession::on_datagram(const Address& from, std::span<uint8_t> datagram) {
  if (loss_ > 0 && loss_draws_.chance(loss_)) return;
  rendezvous_.on_received(from);
  peer_->handle_datagram(boot_time(), from, datagram);
}

// Once for each batch of input, rather than for each datagram.
void CallSession::settle() {
  for (const std::string& text : std::exchange(warnings_, {})) listener_.on_warning(text);
  for (; !events_.empty(); events_.pop_front()) announce(events_.front());
  if (std::exchange(confirmed_, false)) store_confirmed();
  release_named_media();
  if (going_to_sleep_ && peer_->ready_to_sleep()) {
    going_to_sleep_ = false;
    listener_.on_ready_to_sleep();
  }
  if (peer_->detained()) {
    end_by_ = loop_.now() + kEndAfterDetention;
    listener_.on_detained();
  }
  spare_sockets_.tidy();
  deadline_.set(peer_->next_deadline());
  publisher_deadline_.set(publisher_.deadline());
}

void CallSession::forget_those_who_left() {
  const PeerStats stats = peer_->stats();
  std::erase_if(receivers_, [&](const auto& entry) {
    const std::string_view name = peer_->name_of(entry.first);
    return std::ranges::count(stats.members, name, &MemberSummary::name) == 0;
  });
}

void CallSession::note_stopped_cameras(const Event& event) {
  const auto* changed = std::get_if<DevicesChanged>(&event);
  if (changed != nullptr && !changed->devices.camera) put_away(peer_->id_of(changed->name));
  const auto* applied = std::get_if<Applied>(&event);
  if (applied == nullptr) return;
  if (applied->kind == EventKind::kMute) put_away(peer_->id_of(applied->target));
  if (applied->kind == EventKind::kJoin) put_away(peer_->id_of(applied->from));
}

void CallSession::announce(const Event& event) {
  note_stopped_cameras(event);
  if (const auto* applied = std::get_if<Applied>(&event)) announced_through_ = applied->index;
  if (const auto* advised = std::get_if<SendAdvice>(&event)) {
    advice_[static_cast<size_t>(advised->track)] = advised->layers_kbps;
  }
  if (receivers_.size() > kMaxMembers) forget_those_who_left();
  if (const auto* replaced = std::get_if<InviteReplaced>(&event)) {
    invite_.secret = replaced->call_secret;
    invite_.code = replaced->code;
    invite_.version = kInviteVersion;
  }
  if (ends_session(event) && !std::exchange(ended_, true)) end(event);
  listener_.on_event(event);
}

void CallSession::end(const Event& last) {
  if (std::exchange(confirmed_, false)) store_confirmed();
  StoredProfile profile = folder_->profile();
  const auto* change = std::get_if<StateChanged>(&last);
  profile.kicked = change != nullptr && change->state == PeerState::kKicked;
  // Members who are away know only their own invites' servers, so one that answers is kept.
  const auto is_former = [this](const HostPort& server) {
    return std::ranges::count(given_rendezvous_, server) == 0 && rendezvous_.is_gone(server);
  };
  std::vector<HostPort> kept = profile.invite.rendezvous;
  const bool forgets = leaves_last_ && std::erase_if(kept, is_former) > 0 && !kept.empty();
  if (forgets) profile.invite.rendezvous = std::move(kept);
  folder_->set_profile(std::move(profile));
  if (forgets) folder_->note_call();
  end_by_ = std::min(end_by_, loop_.now() + kEndWithin);
  ending_.set(end_by_);
  folder_->finish([this] {
    if (ending_.due() != kNever) ending_.set(loop_.now());
  });
}

}  // namespace lanternhall
