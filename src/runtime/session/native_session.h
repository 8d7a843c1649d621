#pragma once

#include "core/base/random.h"
#include "core/boundary/council_policy.h"
#include "lanternhall/options.h"
#include "runtime/net/network_watcher.h"
#include "runtime/net/recently_sent.h"
#include "runtime/net/spare_sockets.h"
#include "runtime/session/page_finder.h"
#include "runtime/session/rendezvous_watch.h"
#include "runtime/state/member_storage.h"
#include "session/call_session.h"

namespace lanternhall {

namespace webrtc {
class NativeCarrier;
}

// Runs a CallSession on Linux: a socket, a clock and a state folder. It belongs to its loop's
// thread, and the listener is called only while the loop runs.
class NativeSession final : private Platform {
 public:
  // Throws std::runtime_error, naming the cause.
  NativeSession(EventLoop& loop, const CallOptions& options, CallSession::Listener& listener,
                CouncilPolicy council = kDefaultCouncilPolicy);
  // For a member with that identity, which has no state folder and keeps its log in memory.
  NativeSession(EventLoop& loop, const CallOptions& options, const Secret& identity,
                CallSession::Listener& listener);
  ~NativeSession() override { close(); }

  // For when the loop has stopped. Lets the state folder go, within 3 s of the end or of this call.
  // False if the disk was not waited for.
  bool close();

  // Its inputs take boot_time().
  CallSession& session() { return *session_; }
  // A wake or a new address is noticed here anyway. This is for callers that know sooner.
  void network_changed();
  // For demonstrations: drops this share of the datagrams that arrive.
  void impair(double loss) { loss_ = loss; }

  // What a browser opens to join. Empty until one of the call's servers has named its page.
  std::string meeting_link() const { return page_finder_.link_to(session_->invite()); }
  // It has a link, or the servers have said that they serve no page.
  bool is_link_known() const { return page_finder_.is_settled(); }
  void when_link_is_known(std::function<void()> tell) {
    page_finder_.when_settled(std::move(tell));
  }

  const Address& address() const { return socket_.address(); }
  std::filesystem::path state_dir() const { return storage_->path(); }

 private:
  NativeSession(EventLoop& loop, const CallOptions& options);
  Store::Done on_written();
  void begin(Membership membership, CallSession::Listener& listener);

  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  std::optional<Duration> date() const override { return unix_time(); }
  link::MakeCarrier make_carrier() override;
  void write(DiskWrite write) override { storage_->write(std::move(write)); }
  void read(const DiskRead& read) override;
  void save(ProfilePart part, const StoredProfile& profile) override;
  void send_near(const Address& to, ByteView datagram, uint8_t hops) override;
  void close_socket(uint16_t spare) override { spare_sockets_.close(spare); }
  void keep_mappings(uint32_t count) override { storage_->keep_mappings(count); }
  uint64_t send_failures() const override { return buffers_.send_failures(); }
  bool is_gone(const HostPort& server) const override { return rendezvous_.is_gone(server); }
  void note_call(const StoredProfile& profile) override { storage_->note_call(profile); }

  Peer& peer() { return session_->peer(boot_time()); }
  void on_datagram(const Address& from, std::span<uint8_t> datagram);
  void ask_servers(ByteView datagram);
  void settle();

  EventLoop& loop_;
  UdpBuffers buffers_;
  UdpSocket socket_;
  SpareSockets spare_sockets_{
      buffers_, socket_.address(),
      [this](const Address& from, std::span<uint8_t> bytes) { on_datagram(from, bytes); }};
  RecentlySent control_sent_;
  NetworkWatcher network_watcher_;
  RendezvousWatch rendezvous_;
  std::unique_ptr<MemberStorage> storage_;
  std::unique_ptr<CallSession> session_;
  webrtc::NativeCarrier* carrier_ = nullptr;  // the peer owns it
  PageFinder page_finder_{loop_, [this](ByteView datagram) { ask_servers(datagram); }};
  Timer deadline_{loop_, [this] { session_->handle_timeout(boot_time()); }};
  BeforeWaiting settler_{loop_, [this] { settle(); }};
  double loss_ = 0;
  Random loss_draws_;
};

}  // namespace lanternhall
