#include "runtime/session/call_session.h"

#include "runtime/text/text.h"

namespace lanternhall {
namespace {

Address listen_address(const CallOptions& options) {
  return options.listen.empty() ? Address{} : parse_address(options.listen);
}

bool ends_session(const Event& event) {
  const auto* change = std::get_if<StateChanged>(&event);
  if (change == nullptr) return std::holds_alternative<JoinRefused>(event);
  return change->state == PeerState::kLeft || change->state == PeerState::kKicked;
}

}  // namespace

CallSession::CallSession(EventLoop& loop, const CallOptions& options, Listener& listener)
    : loop_(loop),
      listener_(listener),
      buffers_(loop),
      socket_(buffers_, listen_address(options),
              [this](const Address& from, std::span<uint8_t> bytes) { on_datagram(from, bytes); }),
      deadline_(loop, [this] { peer_->handle_timeout(boot_time()); }),
      network_watcher_(loop, [this] { network_changed(); }),
      settler_(loop, [this] { settle(); }),
      loss_draws_(boot_time().time_since_epoch().count()) {
  Membership membership = open_membership(options, address());
  profile_ = std::move(membership.profile);
  warnings_ = std::move(membership.warnings);
  for (const Address& server : membership.config.rendezvous) rendezvous_.watch(server);
  state_dir_ = membership.folder.path();
  store_ = std::make_unique<Store>(
      loop, disk_thread_, std::move(membership.folder),
      [this](WriteId write, const std::string& failure) { on_write_done(write, failure); });
  Driver& driver = *this;
  peer_ =
      std::make_unique<Peer>(std::move(membership.config), membership.stored, driver, boot_time());
}

void CallSession::submit(Request request) {
  if (!is_utf8(request.text)) return notify(Refused{request.id, "the text is not valid UTF-8"});
  request.target = std::string(trimmed(request.target));  // as names are
  peer_->submit(boot_time(), request);
}

bool CallSession::publish(const MediaPacket& packet) {
  if (packet.payload.size() > kMaxPayloadBytes) {
    ++oversized_dropped_;
    return false;
  }
  peer_->publish(boot_time(), packet);
  return true;
}

void CallSession::request_keyframe(MemberId speaker) {
  peer_->request_keyframe(boot_time(), speaker);
}

void CallSession::leave() { peer_->leave(boot_time()); }

void CallSession::prepare_to_sleep() {
  going_to_sleep_ = true;
  peer_->prepare_to_sleep(boot_time());
}

void CallSession::network_changed() {
  going_to_sleep_ = false;
  peer_->set_local_addresses(local_addresses(address()));
  peer_->network_changed(boot_time());
}

std::vector<Figure> CallSession::figures() const {
  return figures_of(peer_->stats(), {freezes_.totals(), buffers_.send_failures(),
                                     oversized_dropped_, disk_failures_});
}

void CallSession::send(const Address& to, ByteView datagram, Cargo /*cargo*/) {
  socket_.send(to, datagram);
  if (rendezvous_.on_sent(to)) {
    warnings_.push_back("the rendezvous " + to_string(to) +
                        " does not answer, so nobody can join through it");
  }
}

void CallSession::write(DiskWrite write) { store_->write(std::move(write)); }

void CallSession::deliver(MemberId speaker, const MediaPacket& packet) {
  if (packet.kind == MediaKind::kVideo && packet.ends_frame)
    freezes_.on_frame(loop_.now(), speaker);
  listener_.on_media(speaker, packet);
}

// Held until the peer has returned, so that the listener may answer an event with a request.
void CallSession::notify(const Event& event) { events_.push_back(event); }

void CallSession::on_datagram(const Address& from, std::span<uint8_t> datagram) {
  if (loss_ > 0 && loss_draws_.chance(loss_)) return;
  rendezvous_.on_received(from);
  peer_->handle_datagram(boot_time(), from, datagram);
}

void CallSession::on_write_done(WriteId write, const std::string& failure) {
  if (!failure.empty() && failure != disk_failure_) warnings_.push_back(failure);
  disk_failure_ = failure;
  disk_failures_ += failure.empty() ? 0 : 1;
  peer_->handle_write_done(boot_time(), write, failure.empty());
}

// Once for each batch of input, rather than for each datagram.
void CallSession::settle() {
  for (const std::string& text : std::exchange(warnings_, {})) listener_.on_warning(text);
  for (; !events_.empty(); events_.pop_front()) announce(events_.front());
  if (going_to_sleep_ && peer_->ready_to_sleep()) {
    going_to_sleep_ = false;
    listener_.on_ready_to_sleep();
  }
  deadline_.set(peer_->next_deadline());
}

void CallSession::announce(const Event& event) {
  if (const auto* replaced = std::get_if<InviteReplaced>(&event)) {
    profile_.replace_secret(replaced->call_secret);
    store_->set_profile(encode(profile_), [this](const std::string& failure) {
      if (!failure.empty()) warnings_.push_back(failure);
    });
  }
  if (ends_session(event) && !std::exchange(ended_, true)) {
    profile_.has_left = !std::holds_alternative<JoinRefused>(event);
    store_->set_profile(encode(profile_), [this](const std::string&) { listener_.on_ended(); });
  }
  listener_.on_event(event);
}

}  // namespace lanternhall
