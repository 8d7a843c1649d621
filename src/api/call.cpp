#include "lanternhall/call.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <future>

#include "api/codecs.h"
#include "api/event_queue.h"
#include "api/waiting_room.h"
#include "runtime/os/or_throw.h"
#include "runtime/session/native_session.h"
#include "session/figures.h"
#include "session/translation.h"

namespace lanternhall {
namespace {

using Type = CallEvent::Type;

// A caller that is this far ahead of the peer's thread waits for it.
constexpr size_t kMaxWaitingTasks = 1024;

// Threads made while this lives never take a signal that the application is waiting for.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

void check_size(std::span<const uint8_t> packet) {
  if (packet.size() <= kMaxPayloadBytes) return;
  throw std::length_error(
      fmt::format("a packet of {} bytes is over the limit of {}", packet.size(), kMaxPayloadBytes));
}

rtp::Input input_of(Track track, uint32_t layer = 0) {
  return {track == Track::kAudio ? MediaKind::kAudio : MediaKind::kVideo,
          track == Track::kScreen ? VideoTrack::kScreen : VideoTrack::kCamera,
          static_cast<uint8_t>(layer)};
}

}  // namespace

// Runs a CallSession on a thread of its own. Other threads reach it through tell() and ask().
class Call::Engine final : CallSession::Listener {
 public:
  Engine(const CallOptions& options, CouncilPolicy council)
      : native_(loop_, options, *this, council) {
    loop_.on_failure([this](const std::exception& error) { on_failure(error); });
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~Engine() override {
    tell([this] {
      closing_ = true;
      ended_ ? loop_.stop() : session_.leave(boot_time());
    });
  }

  void tell(std::function<void()> task) {
    room_.enter();
    loop_.post([this, task = std::move(task)] {
      room_.leave();
      task();
    });
  }
  template <class Question>
  auto ask(Question question) {
    auto task = std::make_shared<std::packaged_task<decltype(question())()>>(std::move(question));
    auto answer = task->get_future();
    tell([task] { (*task)(); });
    return answer.get();
  }
  EventQueue& events() { return events_; }

  NativeSession& native() { return native_; }
  CallSession& session() { return session_; }
  RequestId submit(Request request) {
    request.id = ++last_request_;
    session_.submit(boot_time(), std::move(request));
    return last_request_;
  }
  void send(rtp::Input input, std::span<const uint8_t> packet) {
    check_size(packet);
    tell([this, input, copy = Bytes(packet.begin(), packet.end()), taken = boot_time()] {
      session_.send_rtp(boot_time(), input, copy, taken);
    });
  }
  std::optional<CallEvent> next_event(std::chrono::milliseconds timeout) {
    return events_.pop(timeout);
  }
  void switch_device(bool Devices::*device, bool on) {
    tell([this, device, on, since = boot_time()] {
      Devices devices = session_.devices();
      devices.*device = on;
      session_.set_devices(boot_time(), devices, std::nullopt, since);
      note_members();
    });
  }
  void set_away(bool away) {
    tell([this, away, since = boot_time()] {
      session_.set_away(boot_time(), away, since);
      note_members();
    });
  }
  std::atomic<uint64_t>& keeps_after() { return keeps_after_; }
  std::atomic<uint32_t>& camera_layers() { return camera_layers_; }
  const std::vector<ShownTrack>& showing() const { return showing_; }
  std::shared_future<bool> prepare_to_sleep() {
    if (!sleep_ready_) sleep_future_ = sleep_ready_.emplace().get_future();
    ended_ ? on_ready_to_sleep() : session_.prepare_to_sleep(boot_time());
    return sleep_future_;
  }

 private:
  // Nothing may end the application's process. A failed system call costs only what needed it,
  // but anything else may have left the peer half changed.
  void on_failure(const std::exception& error) {
    on_warning(error.what());
    if (dynamic_cast<const std::system_error*>(&error) != nullptr || !why_ended_.empty()) return;
    why_ended_ = error.what();
    loop_.post([this] { session_.leave(boot_time()); });
  }

  void on_event(const Event& event) override {
    if (const auto* shown = std::get_if<Showing>(&event)) showing_ = translated(*shown);
    // The answers to open requests follow this, and kEnded must be the last event.
    if (const auto* refusal = std::get_if<JoinRefused>(&event)) {
      why_ended_ = {refusal->cause, refusal->why};
      return;
    }
    CallEvent outer = translated(event, session_);
    const bool changes_members = may_change_members(outer);
    if (outer.state == CallState::kKicked) why_ended_ = {Cause::kKicked, "kicked by a moderator"};
    if (outer.state == CallState::kLeft && !is_leaving_ && why_ended_.empty())
      why_ended_ = {Cause::kMeetingEnded, std::string(kMeetingEnded)};
    if (outer.type != Type::kMembers || outer.since_switched_on || !outer.names.empty())
      push(std::move(outer), session_.is_inherited(event));
    if (changes_members) note_members();
  }
  uint64_t taken_through() const override {
    return std::min(events_.taken_through(), keeps_after_.load());
  }
  void note_members() {
    std::vector<CallMember> members = translated(session_.peer().stats().members);
    const auto is_same = [](const CallMember& a, const CallMember& b) {
      return a == b && a.id == b.id;
    };
    if (std::ranges::equal(std::exchange(members_, members), members, is_same)) return;
    codecs_.keep_only(members_);
    push({Type::kMembers});
  }
  void push(CallEvent event, bool inherited = false) {
    if (events_.push(std::move(event), inherited) || !why_ended_.empty()) return;
    why_ended_ = fmt::format("the application is {} events behind", EventQueue::kMaxOtherEvents);
    session_.leave(boot_time());
  }
  void on_media(std::string_view speaker, const rtp::Delivery& delivery) override {
    CallEvent event = packet_event(speaker, delivery.media);
    event.text = codecs_.name(loop_.now(), speaker, delivery.media);
    if (delivery.recalled) return;
    events_.push(std::move(event));
    if (auto report = report_event(speaker, delivery)) events_.push(std::move(*report));
  }
  void on_warning(const Reason& what) override { events_.push(event_for(Type::kWarning, what)); }
  void on_leaving() override { is_leaving_ = true; }
  void on_ready_to_sleep() override { answer_sleeper(true); }
  void on_staying_awake() override { answer_sleeper(false); }
  void answer_sleeper(bool ready) {
    if (sleep_ready_) sleep_ready_->set_value(ready);
    sleep_ready_.reset();
  }
  void on_ended() override {
    ended_ = true;
    events_.push(event_for(Type::kEnded, why_ended_));
    on_ready_to_sleep();
    if (closing_) loop_.stop();
  }

  EventLoop loop_;
  EventQueue events_;
  WaitingRoom room_{kMaxWaitingTasks};
  NativeSession native_;
  CallSession& session_ = native_.session();
  std::atomic<uint64_t> keeps_after_ = UINT64_MAX;
  std::atomic<uint32_t> camera_layers_ = 1;
  std::vector<CallMember> members_;
  std::vector<ShownTrack> showing_;
  Codecs codecs_;
  RequestId last_request_ = 0;
  std::optional<std::promise<bool>> sleep_ready_;
  std::shared_future<bool> sleep_future_;
  Reason why_ended_;
  bool is_leaving_ = false;  // as the application asked
  bool ended_ = false;
  bool closing_ = false;
  std::jthread thread_;
};

Call::Call(const CallOptions& options)
    : Call(options, static_cast<Council>(kDefaultCouncilPolicy)) {}

Call::Call(const CallOptions& options, Council council) {
  static_assert(static_cast<Council>(CouncilPolicy::kServers) == Council::kServers);
  const SignalsBlocked while_threads_start;
  engine_ = std::make_unique<Engine>(options, static_cast<CouncilPolicy>(council));
}

Call::~Call() = default;

std::string Call::name() const {
  return engine_->ask([this] { return engine_->session().name(); });
}

std::string Call::invite() const {
  return engine_->ask([this] { return to_string(engine_->session().invite()); });
}

std::string Call::id() const {
  return engine_->ask([this] { return call_id_of(engine_->session().invite()); });
}

std::string Call::link() const {
  return engine_->ask([this] { return engine_->native().meeting_link(); });
}

std::string Call::moderator_link() const {
  return engine_->ask([this] { return engine_->session().moderator_link(); });
}

CallStats Call::stats() const {
  CallStats stats = engine_->ask([&session = engine_->session()] { return stats_of(session); });
  stats.figures.emplace("unreadDropped", engine_->events().packets_dropped());
  return stats;
}

std::vector<CallMember> Call::members() const {
  return engine_->ask([this] { return translated(engine_->session().peer().stats().members); });
}

CallMeeting Call::meeting() const {
  return engine_->ask([this] { return translated(engine_->session().peer().meeting()); });
}

std::vector<ShownTrack> Call::showing() const {
  return engine_->ask([this] { return engine_->showing(); });
}

std::vector<uint32_t> Call::layers_kbps(Track track) const {
  if (track == Track::kAudio) return {};
  return engine_->ask([&] { return engine_->session().outgoing().advice(input_of(track).track); });
}

std::optional<CallEvent> Call::next_event(std::chrono::milliseconds timeout) {
  return engine_->next_event(timeout);
}

int Call::event_fd() const { return engine_->events().fd(); }

void Call::keep_events_after(uint64_t index) { engine_->keeps_after() = index; }

uint64_t Call::request(Action action, std::string_view argument) {
  return engine_->ask([&] { return engine_->submit(request_for(action, argument)); });
}

uint64_t Call::order(Action action, const CallMember& target) {
  using enum Action;
  constexpr std::array kAimed{kMute,  kUnmute,   kKick,   kPromote,   kLowerHand, kMuteMicrophone,
                              kAdmit, kTurnAway, kDemote, kGiveFloor, kTakeFloor};
  if (std::ranges::count(kAimed, action) == 0)
    throw std::invalid_argument("that action is no order for a member");
  return engine_->ask([&] { return engine_->submit(request_for(action, target)); });
}

uint64_t Call::vote(uint64_t index, std::string_view choice) {
  return engine_->ask([&] { return engine_->submit(ballot_for(index, choice)); });
}

uint64_t Call::send_message(std::string_view body, const CallMember& to,
                            std::chrono::milliseconds life) {
  return engine_->ask([&] { return engine_->submit(message_for(body, to, life)); });
}

void Call::send_rtp(Track track, std::span<const uint8_t> packet) {
  engine_->send(input_of(track), packet);
}

void Call::set_camera_layers(uint32_t count) {
  if (count == 0 || count > kMaxLayers) {
    throw std::invalid_argument(fmt::format("a camera has 1 to {} layers", kMaxLayers));
  }
  engine_->tell(
      [&session = engine_->session(), count] { session.outgoing().set_camera_sizes(count); });
  engine_->camera_layers() = count;
}

void Call::send_camera_rtp(uint32_t layer, std::span<const uint8_t> packet) {
  if (const uint32_t count = engine_->camera_layers(); layer >= count) {
    throw std::invalid_argument(
        fmt::format("there is no layer {}: the camera was set to have {}", layer, count));
  }
  engine_->send(input_of(Track::kVideo, layer), packet);
}

void Call::send_rtcp(Track track, std::span<const uint8_t> packet) {
  check_size(packet);
  engine_->tell([&session = engine_->session(), track, copy = Bytes(packet.begin(), packet.end())] {
    const uint32_t layers = track == Track::kVideo ? kMaxLayers : 1;
    for (uint32_t layer = 0; layer < layers; ++layer)
      session.send_rtcp(boot_time(), input_of(track, layer), copy);
  });
}

std::vector<uint8_t> Call::receiver_report(Track track, uint32_t layer) {
  if (layer >= (track == Track::kVideo ? kMaxLayers : 1)) return {};
  return engine_->ask([&] {
    return engine_->session().outgoing().report_for(boot_time(), input_of(track, layer));
  });
}

void Call::declare_extensions(Track track, const HeaderExtensions& extensions) {
  engine_->tell([&session = engine_->session(), track, ids = rtp::ExtensionIds(extensions)] {
    session.outgoing().declare_extensions(input_of(track), ids);
  });
}

void Call::accept_extensions(const HeaderExtensions& extensions) {
  // It waits, or a packet from the network could overtake it.
  const rtp::ExtensionIds ids(extensions);
  engine_->ask([&] { engine_->session().accept_extensions(ids); });
}

void Call::request_keyframe(std::string_view speaker) {
  engine_->tell([&session = engine_->session(), name = std::string(speaker)] {
    session.request_keyframe(boot_time(), name);
  });
}

void Call::replay_screen(std::string_view speaker) {
  engine_->tell([&session = engine_->session(), name = std::string(speaker)] {
    session.replay_screen(name);
  });
}

void Call::watch(const WatchOptions& options) {
  engine_->tell([&session = engine_->session(), watching = or_throw<std::invalid_argument>(
                                                    checked_watching(watching_for(options)))] {
    std::ignore = session.watch(boot_time(), watching);
  });
}

void Call::set_microphone(bool on) { engine_->switch_device(&Devices::microphone, on); }

void Call::set_camera(bool on) { engine_->switch_device(&Devices::camera, on); }

void Call::set_screen(bool on) { engine_->switch_device(&Devices::screen, on); }

void Call::set_screen_sound(bool on) { engine_->switch_device(&Devices::screen_sound, on); }

bool Call::microphone_on() const {
  return engine_->ask([this] { return engine_->session().devices().microphone; });
}

bool Call::camera_on() const {
  return engine_->ask([this] { return engine_->session().devices().camera; });
}

void Call::set_away(bool away) { engine_->set_away(away); }

bool Call::about_to_sleep(std::chrono::milliseconds timeout) {
  const auto ready = engine_->ask([this] { return engine_->prepare_to_sleep(); });
  return ready.wait_for(std::min(timeout, kLongestWait)) == std::future_status::ready &&
         ready.get();
}

void Call::network_changed() {
  engine_->tell([&native = engine_->native()] { native.network_changed(); });
}

void Call::leave() {
  engine_->tell([&session = engine_->session()] { session.leave(boot_time()); });
}

}  // namespace lanternhall
