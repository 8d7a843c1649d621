#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "lanternhall/options.h"

#pragma GCC visibility push(default)

namespace lanternhall {

enum class CallState { kJoining, kConnected, kRecovering, kDisconnected, kLeft, kKicked };

enum class Track { kAudio, kVideo };

enum class Action {
  kChat,  // the argument is the text
  // A moderator's orders. The argument is a member's name.
  kMute,
  kUnmute,
  kKick,
  kPromote,
  kReplaceInvite,  // takes no argument
  // The argument is a member's name, or empty for the best one.
  kMove,
  kTransferHost,
};

// Each type lists the fields that it sets.
struct CallEvent {
  enum class Type {
    // The call's log: every member gets these in one order, and `index` rises by 1.
    kJoin,    // index, name
    kLeave,   // index, name
    kMute,    // index, name, target
    kUnmute,  // index, name, target
    kKick,    // index, name, target
    kChat,    // index, name, text

    kState,           // state; text says why, when disconnected
    kHost,            // name
    kParent,          // name, which is empty at the host
    kAcked,           // request; index, or 0 if the request is not in the log
    kRefused,         // request, text: it never will take effect
    kInvite,          // text: the new invite
    kSpeakers,        // names: who is audible
    kKeyframeWanted,  // the video encoder should make a keyframe
    kAudio,           // name, packet
    kVideo,           // name, packet
    kWarning,         // text
    kEnded,           // the last event. text says why, unless the member left as asked
    kRoot,            // name: where media comes from; empty while none does
  };

  Type type = Type::kState;
  std::string name;
  std::string target;
  std::string text;
  uint64_t index = 0;
  uint64_t request = 0;
  CallState state = CallState::kJoining;
  std::vector<std::string> names;
  std::vector<uint8_t> packet;
};

struct CallStats {
  CallState state = CallState::kJoining;
  std::string host;
  std::string parent;
  std::vector<std::string> members;
  std::vector<std::string> children;
  std::map<std::string, double, std::less<>> figures;  // under W3C's WebRTC names where they exist
};

// One member of one call. It runs on threads of its own, so an application that is slow to take
// events holds up nobody else. Any thread may call any method.
class Call {
 public:
  // Starts or joins, and returns before connecting. Throws std::runtime_error, naming the cause.
  explicit Call(const CallOptions& options);
  // Leaves in good order, which takes up to 3 s.
  ~Call();

  std::string invite() const;
  CallStats stats() const;

  // Nothing if the time runs out, or if kEnded has been taken.
  std::optional<CallEvent> next_event(std::chrono::milliseconds timeout);
  // Readable while an event waits, for use in the application's own poll(). Do not read it.
  int event_fd() const;

  // Returns the id that one kAcked or kRefused will carry.
  uint64_t request(Action action, std::string_view argument = {});

  // The others get these bytes as they are. Throws std::length_error over 1,500 bytes.
  void send_rtp(Track track, std::span<const uint8_t> packet);
  void request_keyframe(std::string_view speaker);

  // Hands this peer's children and the host's job to others. False if the time ran out first.
  bool about_to_sleep(std::chrono::milliseconds timeout);
  // The machine woke, did not sleep after all, or has a new address. Takes up duties again.
  void network_changed();

  // Hands over and leaves. kEnded follows within 3 s.
  void leave();

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace lanternhall

#pragma GCC visibility pop
