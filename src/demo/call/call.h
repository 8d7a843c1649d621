#pragma once

#include <list>
#include <utility>

#include "console/json_process.h"
#include "console/signals.h"
#include "demo/call/record.h"
#include "runtime/net/udp_socket.h"

namespace lanternhall::demo {

struct Access {
  std::string_view name;
  uint32_t uplink_kbps;
  uint32_t max_children;
};
inline constexpr Access kPhone{"phone", 2'000, 0};
inline constexpr Access kCable{"cable", 10'000, 3};
inline constexpr Access kFibre{"fibre", 200'000, 8};

// A person in the demo: a peer's process, and the application in front of it.
struct Member {
  Record record;
  Access access;
  std::string region;
  Address audio_in;
  Address video_in;
  std::optional<UdpSocket> media_out;
  std::optional<JsonProcess> process;  // none once killed
};

// Thrown out of any wait by SIGINT, SIGTERM or SIGHUP.
struct Interrupted : std::runtime_error {
  Interrupted() : std::runtime_error("interrupted") {}
};

// A rendezvous and a call of twelve on loopback, one process each, with one member always speaking.
// Leaves no process and no file behind. Make it before any thread, as it blocks signals.
class Call {
 public:
  Call();

  // Returns once everyone hears the speaker. Throws std::runtime_error if they do not.
  void open();
  const Record& add_fibre_peer();
  void kill(std::string_view name);
  void signal(std::string_view name, int number);
  // Every peer drops this share of the datagrams that reach it.
  void set_loss(int percent);
  void chat(std::string_view from);
  // Returns the request's id.
  std::string move(std::string_view name, std::string_view to);

  void wait(Duration duration);
  bool wait_until(const std::function<bool()>& done, Duration patience);
  // Everyone alive is connected, below one living host, and hears the speaker.
  bool settled() const;

  // The longest that this machine kept the speaker from capturing, since the last call.
  Duration take_longest_stall() { return std::exchange(longest_stall_, {}); }

  EventLoop& loop() { return loop_; }
  const std::list<Member>& members() const { return members_; }
  Records records() const;
  const Floor& floor() const { return floor_; }
  // Null until someone can speak.
  const Record* speaker() const;
  const std::string& invite() const { return invite_; }
  int loss_percent() const { return loss_percent_; }

 private:
  struct TemporaryFolder {
    TemporaryFolder();
    ~TemporaryFolder();
    std::filesystem::path path;
  };

  Member& add(const std::string& name, Access access, std::vector<std::string> arguments);
  void on_event(Member& member, const Json& event);
  void send(std::string_view name, const Json& request);
  void capture();
  void speak(const SentPacket& packet);
  void require(const std::function<bool()>& done, std::string_view what);

  TemporaryFolder folder_;
  EventLoop loop_;
  UdpBuffers buffers_{loop_};
  StopSignals signals_;
  UdpSocket microphone_;
  Floor floor_;
  Timer capture_;
  Time capture_due_;
  Duration longest_stall_{};
  Timer poll_stats_;
  std::optional<JsonProcess> rendezvous_;
  std::list<Member> members_;
  Member* speaker_ = nullptr;
  std::string invite_;
  int fibre_peers_ = 0;
  int requests_ = 0;
  int loss_percent_ = 0;
};

}  // namespace lanternhall::demo
