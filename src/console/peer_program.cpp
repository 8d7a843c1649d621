#include "console/peer_program.h"

#include <fmt/format.h>

#include <csignal>

#include "console/chat_view.h"
#include "console/json_view.h"
#include "console/metrics.h"
#include "console/signals.h"
#include "console/stored_events.h"
#include "runtime/os/loop_handle.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr size_t kMaxStdoutBacklogBytes = 64 << 20;
constexpr size_t kMaxStderrBacklogBytes = 1 << 20;
// After a leave, TimelyExit comes first.
constexpr Duration kPatienceWithReader = 3s;
constexpr Duration kLookAtReaderEvery = 10ms;
constexpr Duration kForOneWrite = 100ms;

enum ExitCode : int { kLeft = 0, kFailed = 1, kKicked = 3 };

std::string cannot_print(int cause) {
  return "cannot write to stdout: " + std::generic_category().message(cause);
}

std::optional<JsonView::Resumption> resumption_for(const PeerProgramOptions& options) {
  if (!options.after) return std::nullopt;
  const std::string& folder = options.call.state_dir;
  return JsonView::Resumption{*options.after,
                              holds_state(folder) ? logged_lines_in(folder) : std::vector<Json>{}};
}

class PeerProgram final : CallSession::Listener, RtpPorts::Listener {
 public:
  explicit PeerProgram(const PeerProgramOptions& options);

  ~PeerProgram() override { from_output_.close(); }

  int run();

 private:
  void on_event(const Event& event) override;
  uint64_t taken_through() const override { return out_.mark_passed(); }
  void on_packet(const rtp::Delivery& delivery) override { ports_.on_packet(delivery); }
  void on_media(std::string_view speaker, const rtp::Delivery& delivery) override {
    ports_.on_media(speaker, delivery);
  }
  void on_sdp(const std::string& speaker, VideoTrack track,
              const std::filesystem::path& file) override {
    view_->on_sdp(speaker, track, file);
  }
  void on_warning(const std::string& text) override { view_->on_warning(text); }
  void on_warning(const Reason& what) override { view_->on_warning(what.text); }
  void on_ready_to_sleep() override { view_->on_ready_to_sleep(); }
  void on_leaving() override {
    leaving_ = true;
    exit_.count_down();
  }
  void on_leave_extended() override { exit_.put_off(); }
  void on_ended() override;

  std::unique_ptr<MetricsServer> serve_metrics(const std::string& address);
  std::string metrics() const;
  View::Addresses addresses() const;
  void on_signal() {
    reader_went_first_ |= !leaving_ && out_.has_lost_reader();
    session_.leave(boot_time());
  }
  void leave_if_unread();
  void on_output_failed(int cause, bool for_good);
  void fail(std::string_view why);

  EventLoop loop_;
  Signals continued_{loop_, {SIGCONT}, [this] { view_->on_continued(); }};
  TimelyExit exit_{loop_, [this] { on_signal(); }};
  Output log_{STDERR_FILENO, kMaxStderrBacklogBytes};
  LoopHandle from_output_{loop_};
  Output out_{STDOUT_FILENO, kMaxStdoutBacklogBytes,
              [this, loop = from_output_](int cause, bool for_good) {
                loop.post([=, this] { on_output_failed(cause, for_good); });
              }};
  // Every port opens before the session, so that a bad option leaves nothing on disk.
  std::unique_ptr<MetricsServer> metrics_;
  RtpPorts ports_;
  std::optional<JsonView::Resumption> resumption_;  // read before the session locks the folder
  NativeSession native_;
  CallSession& session_ = native_.session();
  std::unique_ptr<View> view_;
  std::optional<Input> input_;
  Timer reader_{loop_, [this] { on_ended(); }};
  bool leaving_ = false;
  bool reader_went_first_ = false;
  bool output_failed_ = false;
};

PeerProgram::PeerProgram(const PeerProgramOptions& options)
    : metrics_(serve_metrics(options.metrics)),
      ports_(loop_, options.rtp, *this),
      resumption_(resumption_for(options)),
      native_(loop_, options.call, *this, options.council) {
  ports_.attach(session_, [this](Time arrived) {
    if (input_) input_->catch_up_to(arrived);
  });
  if (options.json) {
    view_ = std::make_unique<JsonView>(native_, out_, log_, std::move(resumption_));
  } else {
    view_ = std::make_unique<ChatView>(native_, out_);
  }
  loop_.on_failure([this](const std::exception& error) {
    if (dynamic_cast<const std::system_error*>(&error) == nullptr) throw;
    view_->on_warning(error.what());  // a failed system call costs only what needed it
  });
  view_->on_ready(addresses());
  if (options.is_unattended) session_.leave_unattended(boot_time());
  input_.emplace(loop_, STDIN_FILENO, [this](std::string_view chunk) {
    view_->on_input(chunk);
    leave_if_unread();
  });
}

int PeerProgram::run() {
  loop_.run();
  const bool reader_crashed = leaving_ ? reader_went_first_ : out_.has_lost_reader();
  // A reader that lacks an answer will retry.
  const Duration left = session_.peer().departure().last_write_by() - kForOneWrite - boot_time();
  if (exit_.code() != kFailed && !reader_crashed &&
      out_.drain_answers(std::clamp(left, kLookAtReaderEvery, leave_budget::kSignOff)))
    session_.forget_requests();
  if (!native_.close()) log_.write(log_line("ending without waiting any longer for a slow disk"));
  if (!out_.drain(kPatienceWithReader)) {
    log_.write(log_line("ending without waiting any longer for the reader of stdout"));
  }
  if (const int cause = out_.failure(); cause != 0 && !output_failed_) {
    log_.write(log_line(cannot_print(cause)));
    if (!leaving_ && exit_.code() == kLeft) exit_.set_code(kFailed);
  }
  return exit_.code();
}

// Only a leave that was asked for has a deadline. After an end or a kick there may be no next run.
void PeerProgram::on_ended() {
  if (leaving_ || out_.drain({})) return loop_.stop();
  reader_.set(boot_time() + kLookAtReaderEvery);
}

void PeerProgram::on_event(const Event& event) {
  ports_.on_event(event);
  out_.set_inheriting(session_.is_inherited(event));
  view_->on_event(event);
  out_.set_inheriting(false);
  if (const auto* applied = std::get_if<Applied>(&event)) out_.mark(applied->index);
  leave_if_unread();
  if (const auto* refusal = std::get_if<JoinRefused>(&event)) fail("cannot join: " + refusal->why);
  const auto* change = std::get_if<StateChanged>(&event);
  if (change != nullptr && change->state == PeerState::kKicked) exit_.set_code(kKicked);
}

// Dropping events and carrying on would hand the reader a log with gaps.
void PeerProgram::leave_if_unread() {
  if (!out_.overflowed() || exit_.code() != kLeft) return;
  fail(fmt::format("leaving the call: the reader of stdout is {} MiB behind",
                   kMaxStdoutBacklogBytes >> 20));
  session_.leave(boot_time());
}

void PeerProgram::on_output_failed(int cause, bool for_good) {
  if (!for_good) return log_.write(log_line(cannot_print(cause) + ". Events wait for room"));
  // Ctrl-C ends a whole pipeline at once, and that is still an orderly leave.
  if (leaving_ || exit_.code() != kLeft) return;
  output_failed_ = true;
  fail("leaving the call: " + cannot_print(cause));
  session_.leave(boot_time());
}

void PeerProgram::fail(std::string_view why) {
  if (!view_->shows_failure(log_line(why))) log_.write(log_line(why));
  exit_.set_code(kFailed);
}

std::unique_ptr<MetricsServer> PeerProgram::serve_metrics(const std::string& address) {
  if (address.empty()) return nullptr;
  return std::make_unique<MetricsServer>(loop_, parse_address(address),
                                         [this] { return metrics(); });
}

std::string PeerProgram::metrics() const {
  const PeerStats stats = session_.peer().stats();
  std::vector<Figure> figures = session_.figures();
  figures.insert(
      figures.end(),
      {figure("", "connected", "1 while its state is connected",
              session_.peer().state() == PeerState::kConnected),
       figure("", "hosting", "1 at the host, unless it is disconnected",
              stats.host == session_.name() && session_.peer().state() != PeerState::kDisconnected),
       figure("", "voter", "1 at a member that stores the log and elects the host", stats.voter),
       figure("", "members", "People in the call", stats.members.size()),
       figure("", "children", "Peers that this one feeds", stats.children.size())});
  return exposition("lanternhall_", figures);
}

View::Addresses PeerProgram::addresses() const {
  View::Addresses addresses{{"address", {native_.address()}}};
  const auto add = [&](const char* name, rtp::Input input) {
    if (const auto address = ports_.input_address(input)) addresses[name].push_back(*address);
  };
  add("audio_in", {MediaKind::kAudio});
  add("screen_in", {MediaKind::kVideo, VideoTrack::kScreen});
  for (uint8_t size = 0; size < kMaxLayers; ++size) {
    add("video_in", {MediaKind::kVideo, VideoTrack::kCamera, size});
  }
  if (metrics_) addresses["metrics"] = {metrics_->address()};
  return addresses;
}

}  // namespace

int run_peer(const PeerProgramOptions& options) {
  // In the background, reading the terminal would otherwise stop the process, and its children's
  // media.
  std::signal(SIGTTIN, SIG_IGN);
  return PeerProgram(options).run();
}

}  // namespace lanternhall
