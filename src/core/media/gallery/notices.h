#pragma once

#include <vector>

#include "core/base/codec.h"
#include "core/boundary/context.h"
#include "core/link/transport.h"

namespace lanternhall::media {

enum class Topic : uint8_t {
  kLineup,  // from a parent
  kWish,    // from a child
  kOffer,   // a sender's own lineup, to the root
  kOrder,   // the root's wish, to a sender
};

// Keeps other members informed of the latest value on each topic. A change is sent at once, and
// repeated until it is acknowledged. An older value that arrives late is ignored. A long notice
// that changes all the time, such as the lineup of a large call, is sent only a few times a second.
class Notices {
 public:
  // The longest that a receiver goes without hearing an offer again, loss aside.
  static constexpr Duration kRefresh = 2s;

  Notices(Context& context, Transport& transport) : context_(context), transport_(transport) {}

  void post(MemberId to, Topic topic, const auto& content) {
    Message body(Channel::kMedia);
    Encoder{body}(content);
    post_bytes(to, topic, body.written());
  }
  // Ends those that were not posted since the last call.
  void sweep();
  // The receiver may have lost what it was told.
  void forget(MemberId to, Topic topic);

  struct Header {
    Topic topic = Topic::kLineup;
    uint16_t version = 0;

    static void fields(auto& self, auto& codec) {
      codec(self.topic, self.version);
      codec.require(self.topic <= Topic::kOrder);
    }
  };
  // Acknowledges a notice that this peer has a use for. Returns false if it has already had a newer
  // one.
  bool accept(MemberId from, const Header& header);
  void on_ack(MemberId from, Reader& body);

  void on_timer();
  Time deadline() const { return deadline_; }

 private:
  struct Posted {
    MemberId to = kNobody;
    Header header;
    Bytes body;
    Time next_send;
    Time paid_until = kLongAgo;  // what has been sent, at the rate that a topic may take
    uint8_t tries = 0;
    bool current = true;
  };
  struct Heard {
    MemberId from = kNobody;
    Header header;
    Time at;
  };

  void post_bytes(MemberId to, Topic topic, ByteView body);
  void send(Posted& posted);

  Context& context_;
  Transport& transport_;
  std::vector<Posted> posted_;
  std::vector<Heard> heard_;
  uint16_t last_version_ = 0;
  Time deadline_ = kNever;
};

}  // namespace lanternhall::media
