#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "check/base/forwarding_suite.h"
#include "core/log/replica/messages.h"
#include "core/media/wire/messages.h"
#include "core/tree/messages.h"
#include "scenario/network/network.h"

namespace lanternhall::story {

// A kind of message: everything, one channel, or one type on a channel.
struct Kind {
  Kind() = default;
  Kind(Channel of) : channel(of) {}
  Kind(control::MessageType of) : channel(Channel::kLog), type(static_cast<uint8_t>(of)) {}
  Kind(media::MessageType of) : channel(Channel::kMedia), type(static_cast<uint8_t>(of)) {}
  // As in `tree::Grant{}`.
  template <std::convertible_to<tree::TreeMessage> Sample>
  Kind(const Sample& of) : channel(Channel::kTree), type(tree::TreeMessage(of).index()) {}

  bool covers(ByteView plain) const;

  std::optional<Channel> channel;
  std::optional<uint8_t> type;
};

inline const Kind kEverything;

// What happens to the messages of one kind between two peers. It applies to all of them from now
// on, unless narrowed. A relayed message is matched on its way to the relay.
class Rule {
 public:
  enum class Effect : uint8_t { kWatch, kLose, kRepeat, kDelay };

  Rule(Effect effect, Kind kind, Duration delay) : effect_(effect), kind_(kind), delay_(delay) {}

  Rule& from(std::string name) { return set(from_, std::move(name)); }
  Rule& to(std::string name) { return set(to_, std::move(name)); }
  // Lets this many pass first.
  Rule& after(uint64_t count) { return set(skip_, count); }
  Rule& times(uint64_t count) { return set(left_, count); }
  Rule& once() { return times(1); }
  // The reader starts at the message's type byte, if it has one.
  Rule& only_if(std::function<bool(Reader body)> test) { return set(test_, std::move(test)); }
  // Runs as soon as the sender's step is over, for the first message that the rule takes.
  Rule& then(std::function<void()> action) { return set(action_, std::move(action)); }
  void end() { left_ = 0; }

  uint64_t hits() const { return hits_; }

  // Returns the action that is now due, if any.
  std::function<void()> apply(std::string_view sender, std::string_view receiver, ByteView plain,
                              scenario::Passage& passage);

 private:
  template <class T>
  Rule& set(T& field, T value) {
    field = std::move(value);
    return *this;
  }

  Effect effect_;
  Kind kind_;
  Duration delay_;
  std::string from_;
  std::string to_;
  uint64_t skip_ = 0;
  uint64_t left_ = UINT64_MAX;
  uint64_t hits_ = 0;
  std::function<bool(Reader)> test_;
  std::function<void()> action_;
};

// The cheap suite, which also notes what it seals, so that rules need not know the wire format.
class Wiretap final : public check::ForwardingSuite {
 public:
  Wiretap() : ForwardingSuite(cheap_suite()) {}

  // The channel and body of the innermost message in `datagram`, which is being sent now.
  // Empty if the sender sealed none of it.
  Bytes take_plaintext(ByteView datagram);

  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override;

 private:
  mutable std::vector<Bytes> sealed_;
};

}  // namespace lanternhall::story
