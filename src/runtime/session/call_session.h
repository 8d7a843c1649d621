#pragma once

#include <deque>

#include "core/base/random.h"
#include "core/peer.h"
#include "rtp/audio_guard.h"
#include "rtp/feedback.h"
#include "rtp/receiver.h"
#include "runtime/net/network_watcher.h"
#include "runtime/net/recently_sent.h"
#include "runtime/net/spare_sockets.h"
#include "runtime/session/figures.h"
#include "runtime/session/folder_keeper.h"
#include "runtime/session/kept_screens.h"
#include "runtime/session/membership.h"
#include "runtime/session/nameless_media.h"
#include "runtime/session/rendezvous_watch.h"

namespace lanternhall {

// With its pins trimmed. Throws std::invalid_argument if that is more than can be watched.
Watching checked(Watching watching);

// A real member of a call: the core's Peer with a socket, a clock and a state folder. The program
// and the library both run this. It belongs to its loop's thread.
class CallSession final : private Driver {
 public:
  // Called only while the loop runs.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_event(const Event& event) = 0;
    // As Driver::taken_through(), and called from inside the peer.
    virtual uint64_t taken_through() const = 0;
    // These two come from inside the peer, so they may call only the session's const methods.
    // Each packet comes to the first at once, and to the second when its speaker's name is known.
    virtual void on_packet(const rtp::Delivery& /*delivery*/) {}
    virtual void on_media(std::string_view speaker, const rtp::Delivery& delivery) = 0;
    // Trouble that the user should hear of, though the call goes on.
    virtual void on_warning(const std::string& text) = 0;
    virtual void on_ready_to_sleep() = 0;
    // In its place, if network_changed() comes first.
    virtual void on_staying_awake() {}
    virtual void on_leaving() {}
    // Again and again while Peer::detained().
    virtual void on_detained() {}
    // After the event that says why: the peer left, was kicked or was refused. Within 3 s of that,
    // or of leave() unless it is detained.
    virtual void on_ended() = 0;
  };

  // Throws std::runtime_error, naming the cause.
  CallSession(EventLoop& loop, const CallOptions& options, Listener& listener);
  ~CallSession() override { close(); }

  // For when the loop has stopped. Lets the state folder go, within 3 s of the end or of this call.
  // False if the disk was not waited for.
  bool close();

  void submit(Request request);
  // False if the datagram is over kMaxPayloadBytes. It reached this machine at `taken`.
  bool send_rtp(rtp::Input input, ByteView datagram, Time taken);
  void send_rtcp(rtp::Input input, ByteView datagram);
  void set_camera_sizes(size_t sizes) { publisher_.set_camera_sizes(sizes); }
  // The ids of that input's header extensions, for all sizes of a camera, and those under which the
  // listener wants the others'. Any that are not listed are removed.
  void declare_extensions(rtp::Input input, rtp::ExtensionIds ids);
  void accept_extensions(rtp::ExtensionIds ids) { accepted_extensions_ = std::move(ids); }
  // They act at once. The request is acknowledged once they are stored too.
  // What was taken in before `since` stays behind the switch, though it is read later.
  void set_devices(Devices devices, std::optional<RequestId> request = std::nullopt,
                   Time since = boot_time());
  void set_away(bool away, Time since = boot_time());
  // Throws as checked() does.
  void watch(Watching watching);
  // False if nobody of that name sends video.
  bool request_keyframe(std::string_view speaker);
  void request_keyframe(uint32_t ssrc);
  // Gives that member's screen to on_media() again, if it is being shown and stands still.
  void replay_screen(std::string_view speaker) { screens_.replay(peer_->id_of(speaker)); }
  void hold_media_until(Time time) { peer_->hold_media_until(time); }
  void expect_voice() { peer_->expect_voice(); }
  void leave();
  void prepare_to_sleep();
  // The session notices a wake or a new address by itself. This is for callers that know sooner.
  void network_changed();
  // For demonstrations: drops this share of the datagrams that arrive.
  void impair(double loss) { loss_ = loss; }

  const std::string& name() const { return name_; }
  std::string invite() const { return to_string(invite_); }
  // Differs from call to call.
  std::string id_of(const HistoryBegan& history) const;
  const Address& address() const { return socket_.address(); }
  const std::filesystem::path& state_dir() const { return folder_->path(); }
  const Devices& devices() const { return devices_; }
  // Of this member, and news to it when it last switched its microphone or camera on.
  bool is_mute_since_switched_on(const Applied& event) const;
  // From before this run was in the call. Those come all at once, and however many they are, the
  // listener has not fallen behind by them.
  bool is_inherited(const Event& event) const;
  const Watching& watching() const { return watching_; }
  bool has_streams_to_align() const { return publisher_.has_streams_to_align(loop_.now()); }
  // The latest advice for each size of the track.
  const std::vector<uint32_t>& advice(VideoTrack track) const;
  // RTCP for that input's encoder. Empty if there is nothing to say, or nobody to say it to.
  Bytes keyframe_request_for(rtp::Input input);
  Bytes report_for(rtp::Input input) { return feedback_[input.index()].report(loop_.now()); }
  // The report, with the advice if there is any.
  Bytes rate_advice_for(rtp::Input input);
  const Peer& peer() const { return *peer_; }
  std::vector<Figure> figures() const;

 private:
  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  void send_near(const Address& to, ByteView datagram, uint8_t hops) override;
  void close_socket(uint16_t spare) override { spare_sockets_.close(spare); }
  void keep_mappings(uint32_t count) override { folder_->keep_mappings(count); }
  void write(DiskWrite write) override;
  void read(const DiskRead& read) override;
  void deliver(MemberId speaker, const MediaPacket& packet) override;
  void recall(MemberId speaker, const MediaPacket& packet) override;
  void remind(MemberId speaker, ByteView payload) override;
  void put_away(MemberId camera) override { freezes_.on_stopped(camera); }
  void notify(const Event& event) override;
  uint64_t taken_through() const override { return listener_.taken_through(); }
  void confirm_entry() override { entered_ = confirmed_ = true; }
  void warn(std::string_view text) override { warnings_.emplace_back(text); }

  bool passes_as_audio(ByteView datagram);
  void publish(const MediaPacket& packet);
  void pass_on_by_name(MemberId speaker, const rtp::Delivery& delivery);
  rtp::Delivery numbered(rtp::Delivery delivery);
  void on_datagram(const Address& from, std::span<uint8_t> datagram);
  void withdraw_from_screen(ByteView goodbye);
  void apply_devices(Time since);
  void store_confirmed();
  void end(const Event& last);
  void settle();
  void release_named_media();
  void forget_those_who_left();
  void note_stopped_cameras(const Event& event);
  void announce(const Event& event);

  EventLoop& loop_;
  Listener& listener_;
  UdpBuffers buffers_;
  UdpSocket socket_;
  SpareSockets spare_sockets_{
      buffers_, socket_.address(),
      [this](const Address& from, std::span<uint8_t> bytes) { on_datagram(from, bytes); }};
  RecentlySent control_sent_;
  std::string name_;
  Invite invite_;
  bool confirmed_ = false;  // these two, by the call, and that is yet to be stored
  std::vector<HostPort> given_rendezvous_;
  bool leaves_last_ = false;
  bool entered_ = false;
  uint64_t inherited_through_ = 0;
  std::unique_ptr<FolderKeeper> folder_;
  std::unique_ptr<Peer> peer_;
  Timer deadline_;
  Timer ending_{loop_, [this] {
                  ended_at_ = loop_.now();
                  listener_.on_ended();
                }};
  NetworkWatcher network_watcher_;
  BeforeWaiting settler_;

  rtp::AudioGuard audio_guard_;
  Time not_audio_reported_ = kLongAgo;
  rtp::Publisher publisher_;
  Timer publisher_deadline_{loop_, [this] { publisher_.on_timer(loop_.now()); }};
  std::map<MemberId, rtp::Receiver> receivers_;
  NamelessMedia nameless_;
  KeptScreens screens_{loop_, std::bind_front(&CallSession::pass_on_by_name, this)};
  std::array<std::vector<uint32_t>, 2> advice_;
  std::array<rtp::Feedback, rtp::Input::kCount> feedback_;
  std::array<std::optional<rtp::ExtensionIds>, rtp::Input::kCount> declared_extensions_;
  std::optional<rtp::ExtensionIds> accepted_extensions_;
  Bytes outgoing_;
  Bytes incoming_;
  uint64_t undelivered_ = 0;  // what the core delivered, but was not for the application
  Devices devices_;
  uint64_t announced_through_ = 0;  // the log's events
  bool screen_said_goodbye_ = false;
  Time screen_on_since_ = kLongAgo;  // by its switch, whatever its encoder says. kNever if off
  bool away_ = false;
  Watching watching_;

  std::deque<Event> events_;
  std::vector<std::string> warnings_;
  RendezvousWatch rendezvous_;
  FreezeMeter freezes_;
  uint64_t oversized_dropped_ = 0;
  bool going_to_sleep_ = false;
  Time end_by_ = kNever;
  Time ended_at_ = kLongAgo;
  bool ended_ = false;
  double loss_ = 0;
  Random loss_draws_;
};

}  // namespace lanternhall
