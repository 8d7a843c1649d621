#include "runtime/session/native_session.h"

#include "core/gateway/protocol.h"
#include "runtime/session/open_folder.h"
#include "runtime/state/folder_storage.h"
#include "runtime/state/memory_storage.h"
#include "webrtc/native_carrier.h"

namespace lanternhall {
namespace {

Address listen_address(const CallOptions& options) {
  return options.listen.empty() ? Address{} : parse_address(options.listen);
}

}  // namespace

NativeSession::NativeSession(EventLoop& loop, const CallOptions& options)
    : loop_(loop),
      buffers_(loop),
      socket_(buffers_, listen_address(options),
              [this](const Address& from, std::span<uint8_t> bytes) { on_datagram(from, bytes); }),
      network_watcher_(
          loop, address(), [this] { network_changed(); },
          [this](std::vector<Address> local) {
            peer().set_local_addresses(std::move(local), default_sources());
            peer().look_for_paths(boot_time());
          }),
      rendezvous_(loop, address(),
                  [this](size_t server, const Address& found) {
                    peer().move_rendezvous(boot_time(), server, found);
                  }),
      loss_draws_(boot_time().time_since_epoch().count()) {
  socket_.forbid_fragments();
  socket_.report_errors([this](const Address& to, ByteView quoted) {
    if (control_sent_.confirms(loop_.now(), to, quoted)) peer().handle_refusal(boot_time(), to);
  });
}

NativeSession::NativeSession(EventLoop& loop, const CallOptions& options,
                             CallSession::Listener& listener, CouncilPolicy council)
    : NativeSession(loop, options) {
  auto [folder, switch_file, membership] = open_folder_for(options, address());
  membership.config.council = council;
  storage_ =
      std::make_unique<FolderStorage>(loop, std::move(folder), std::move(switch_file), on_written(),
                                      [this](const std::string& text) { session_->warn(text); });
  begin(std::move(membership), listener);
}

NativeSession::NativeSession(EventLoop& loop, const CallOptions& options, const Secret& identity,
                             CallSession::Listener& listener)
    : NativeSession(loop, options) {
  storage_ = std::make_unique<MemoryStorage>(loop, on_written());
  begin(membership_without_folder(options, identity, address()), listener);
}

Store::Done NativeSession::on_written() {
  return [this](WriteId id, const std::string& failure) {
    session_->handle_write_done(boot_time(), id, failure);
  };
}

void NativeSession::begin(Membership membership, CallSession::Listener& listener) {
  rendezvous_.watch(membership.invite.rendezvous, membership.config.rendezvous);
  const bool creates_call = membership.config.creates_call;
  const StoredProfile profile = membership.profile;
  membership.config.wall_clock = unix_time();
  Platform& platform = *this;
  session_ = std::make_unique<CallSession>(std::move(membership), platform, listener, boot_time());
  if (!session_->failure().empty()) throw std::runtime_error(session_->failure());
  // Nobody gets the invite of a call that a crash could still undo.
  if (creates_call) {
    peer().handle_timeout(boot_time());
    storage_->secure_new_call(profile);
  }
}

bool NativeSession::close() {
  if (!session_ || !storage_) return true;
  return std::exchange(storage_, nullptr)->close_by(session_->close_by(boot_time()));
}

void NativeSession::network_changed() {
  network_watcher_.look();
  session_->network_changed(boot_time());
}

void NativeSession::send(const Address& to, ByteView datagram, Cargo cargo) {
  if (cargo == Cargo::kControl) control_sent_.note(loop_.now(), to, datagram);
  if (to.socket != 0) return spare_sockets_.send(to, datagram);
  if (is_known(to)) socket_.send(to, datagram);
  if (rendezvous_.on_sent(to)) {
    session_->warn("the rendezvous " + to_string(to) +
                   " does not answer, so nobody can join through it");
  }
}

link::MakeCarrier NativeSession::make_carrier() {
  return [this](const link::CarrierParts& parts) {
    auto carrier = std::make_unique<webrtc::NativeCarrier>(parts);
    carrier_ = carrier.get();
    return carrier;
  };
}

void NativeSession::ask_servers(ByteView datagram) {
  for (const Address& server : rendezvous_.places()) {
    if (is_known(server)) socket_.send(server, datagram);
  }
}

void NativeSession::send_near(const Address& to, ByteView datagram, uint8_t hops) {
  control_sent_.note(loop_.now(), to, datagram);
  if (to.socket != 0) return spare_sockets_.send(to, datagram, hops);
  socket_.send(to, datagram, hops);
}

void NativeSession::read(const DiskRead& read) {
  storage_->read(read, [this](Records records, const std::string& failure) {
    session_->handle_read_done(boot_time(), std::move(records), failure);
  });
}

void NativeSession::save(ProfilePart part, const StoredProfile& profile) {
  storage_->save(part, profile, [this, part](const std::string& failure) {
    session_->handle_save_done(boot_time(), part, failure);
  });
}

void NativeSession::on_datagram(const Address& from, std::span<uint8_t> datagram) {
  if (loss_ > 0 && loss_draws_.chance(loss_)) return;
  webrtc::Srtp::Buffer buffer;
  if (const auto inner = carrier_->unwrap(from, datagram, buffer)) {
    if (!inner->datagram.empty())
      session_->handle_datagram(boot_time(), inner->page, inner->datagram);
    return;
  }
  if (gateway::is_page(from) || page_finder_.on_datagram(datagram, session_->invite())) return;
  rendezvous_.on_received(from);
  session_->handle_datagram(boot_time(), from, datagram);
}

// Once for each batch of input, rather than for each datagram.
void NativeSession::settle() {
  session_->flush(loop_.now());
  spare_sockets_.tidy();
  deadline_.set(session_->next_deadline());
}

}  // namespace lanternhall
