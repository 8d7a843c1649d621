#include "lanternhall/call.h"

#include <fmt/format.h>

#include <csignal>
#include <future>
#include <semaphore>

#include "api/event_queue.h"
#include "api/mirrors.h"
#include "rtp/inspector.h"
#include "runtime/session/call_session.h"
#include "runtime/session/figures.h"

namespace lanternhall {
namespace {

using Type = CallEvent::Type;

static_assert(mirrors(CallState::kKicked, PeerState::kKicked));
static_assert(mirrors(Track::kVideo, MediaKind::kVideo));
static_assert(mirrors(Action::kTransferHost, RequestKind::kTransferHost));
static_assert(mirrors(Type::kChat, EventKind::kChat));

// A caller that is this far ahead of the peer's thread waits for it.
constexpr ptrdiff_t kMaxWaitingTasks = 1024;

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

CallEvent translated(const StateChanged& event) {
  return {.type = Type::kState, .text = event.why, .state = static_cast<CallState>(event.state)};
}
CallEvent translated(const HostChanged& event) { return {Type::kHost, event.name}; }
CallEvent translated(const RootChanged& event) { return {Type::kRoot, event.name.value_or("")}; }
CallEvent translated(const ParentChanged& event) {
  return {Type::kParent, event.name.value_or("")};
}
CallEvent translated(const Applied& event) {
  return {static_cast<Type>(event.kind), event.from, event.target, event.text, event.index};
}
CallEvent translated(const Acked& event) {
  return {.type = Type::kAcked, .index = event.index.value_or(0), .request = event.request};
}
CallEvent translated(const Refused& event) {
  return {.type = Type::kRefused, .text = event.why, .request = event.request};
}
CallEvent translated(const JoinRefused& event) { return {.type = Type::kEnded, .text = event.why}; }
CallEvent translated(const InviteReplaced& /*event*/) { return {Type::kInvite}; }
CallEvent translated(const KeyframeWanted& /*event*/) { return {Type::kKeyframeWanted}; }
CallEvent translated(const DevicesChanged& event) { return {Type::kWarning, event.name}; }
CallEvent translated(const Showing& /*event*/) { return {Type::kWarning}; }
CallEvent translated(const SendAdvice& /*event*/) { return {Type::kWarning}; }
CallEvent translated(const SpeakersChanged& event) {
  return {.type = Type::kSpeakers, .names = event.names};
}

}  // namespace

// Runs a CallSession on a thread of its own. Only tell(), ask() and events() are for other threads.
class Call::Engine final : CallSession::Listener {
 public:
  explicit Engine(const CallOptions& options) : session_(loop_, options, *this) {
    thread_ = std::jthread([this] { run(); });
  }
  ~Engine() override {
    tell([this] {
      closing_ = true;
      ended_ ? loop_.stop() : session_.leave();
    });
  }

  void tell(std::function<void()> task) {
    room_.acquire();
    loop_.post([this, task = std::move(task)] {
      room_.release();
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

  CallSession& session() { return session_; }
  RequestId submit(Request request) {
    request.id = ++last_request_;
    session_.submit(std::move(request));
    return last_request_;
  }
  void publish(Track track, ByteView packet) {
    session_.publish((track == Track::kAudio ? audio_ : video_).inspect(packet));
  }
  void request_keyframe(const std::string& name) {
    if (const auto found = speakers_.find(name); found != speakers_.end()) {
      session_.request_keyframe(found->second);
    }
  }
  std::shared_future<void> prepare_to_sleep() {
    if (!sleep_ready_) sleep_future_ = sleep_ready_.emplace().get_future();
    ended_ ? on_ready_to_sleep() : session_.prepare_to_sleep();
    return sleep_future_;
  }

 private:
  void run() {
    while (true) {
      try {
        return loop_.run();
      } catch (const std::system_error& error) {  // it must not end the application's process
        on_warning(error.what());
      }
    }
  }

  void on_event(const Event& event) override {
    CallEvent outer = std::visit([](const auto& each) { return translated(each); }, event);
    if (outer.type == Type::kInvite) outer.text = session_.invite();
    if (outer.type == Type::kLeave) speakers_.erase(outer.name);
    if (outer.type == Type::kKick) speakers_.erase(outer.target);
    if (outer.state == CallState::kKicked) why_ended_ = "kicked by a moderator";
    if (!events_.push(std::move(outer)) && why_ended_.empty()) {
      why_ended_ = fmt::format("the application is {} events behind", EventQueue::kMaxOtherEvents);
      session_.leave();
    }
  }
  void on_media(MemberId speaker, const MediaPacket& packet) override {
    CallEvent event{.type = packet.kind == MediaKind::kAudio ? Type::kAudio : Type::kVideo,
                    .name = std::string(session_.peer().name_of(speaker)),
                    .packet = {packet.payload.begin(), packet.payload.end()}};
    speakers_[event.name] = speaker;
    events_.push(std::move(event));
  }
  void on_warning(const std::string& text) override {
    events_.push({.type = Type::kWarning, .text = text});
  }
  void on_ready_to_sleep() override {
    if (sleep_ready_) sleep_ready_->set_value();
    sleep_ready_.reset();
  }
  void on_ended() override {
    ended_ = true;
    events_.push({.type = Type::kEnded, .text = why_ended_});
    on_ready_to_sleep();
    if (closing_) loop_.stop();
  }

  EventLoop loop_;
  EventQueue events_;
  std::counting_semaphore<> room_{kMaxWaitingTasks};
  CallSession session_;
  rtp::Inspector audio_{MediaKind::kAudio};
  rtp::Inspector video_{MediaKind::kVideo};
  std::map<std::string, MemberId> speakers_;
  RequestId last_request_ = 0;
  std::optional<std::promise<void>> sleep_ready_;
  std::shared_future<void> sleep_future_;
  std::string why_ended_;
  bool ended_ = false;
  bool closing_ = false;
  std::jthread thread_;
};

Call::Call(const CallOptions& options) {
  const SignalsBlocked while_threads_start;
  engine_ = std::make_unique<Engine>(options);
}

Call::~Call() = default;

std::string Call::invite() const {
  return engine_->ask([this] { return engine_->session().invite(); });
}

CallStats Call::stats() const {
  const auto [state, inner, figures] = engine_->ask([&session = engine_->session()] {
    return std::tuple(session.peer().state(), session.peer().stats(), session.figures());
  });
  CallStats stats{.state = static_cast<CallState>(state),
                  .host = inner.host.value_or(""),
                  .parent = inner.parent.value_or(""),
                  .children = inner.children};
  for (const MemberSummary& member : inner.members) stats.members.push_back(member.name);
  for (const Figure& figure : figures) stats.figures.emplace(figure.name, figure.value);
  stats.figures.emplace("unreadDropped", engine_->events().packets_dropped());
  return stats;
}

std::optional<CallEvent> Call::next_event(std::chrono::milliseconds timeout) {
  return engine_->events().pop(timeout);
}

int Call::event_fd() const { return engine_->events().fd(); }

uint64_t Call::request(Action action, std::string_view argument) {
  Request request{.kind = static_cast<RequestKind>(action)};
  (action == Action::kChat ? request.text : request.target) = argument;
  return engine_->ask([&] { return engine_->submit(request); });
}

void Call::send_rtp(Track track, std::span<const uint8_t> packet) {
  if (packet.size() > kMaxPayloadBytes) {
    throw std::length_error(fmt::format("a packet of {} bytes is over the limit of {}",
                                        packet.size(), kMaxPayloadBytes));
  }
  engine_->tell([&engine = *engine_, track, copy = Bytes(packet.begin(), packet.end())] {
    engine.publish(track, copy);
  });
}

void Call::request_keyframe(std::string_view speaker) {
  engine_->tell(
      [&engine = *engine_, name = std::string(speaker)] { engine.request_keyframe(name); });
}

bool Call::about_to_sleep(std::chrono::milliseconds timeout) {
  const auto ready = engine_->ask([this] { return engine_->prepare_to_sleep(); });
  return ready.wait_for(std::min(timeout, kLongestWait)) == std::future_status::ready;
}

void Call::network_changed() {
  engine_->tell([&session = engine_->session()] { session.network_changed(); });
}

void Call::leave() {
  engine_->tell([&session = engine_->session()] { session.leave(); });
}

}  // namespace lanternhall
