#pragma once

#include "core/link/transport.h"
#include "core/log/store/log_store.h"

namespace lanternhall::control {

// Sends the log's messages, and knows how much the uplink and each path can carry.
class Post {
 public:
  Post(const Context& context, Transport& transport, const LogStore& store)
      : context_(context), transport_(transport), store_(store) {}

  void write(Message& message, const auto& body) const {
    Encoder encoder{message};
    encoder(body.kType, body, store_.history());
    if constexpr (requires { body.after_history(body, encoder); })
      body.after_history(body, encoder);
  }
  void send(MemberId to, const auto& body, int copies = 1, Priority priority = Priority::kControl) {
    Message message(Channel::kLog, priority);
    write(message, body);
    for (; copies > 0; --copies) transport_.send(to, message);
  }
  // Sends to that very run of a member, which need not be its current run.
  void send_to_run(const RunId& run, const auto& body) {
    Message message(Channel::kLog);
    write(message, body);
    for (int copies = copies_for(run.member); copies > 0; --copies)
      transport_.send_to_run(run.member, run.boot, message);
  }
  // On a lossy path, copies cost less than waiting to learn that one was lost.
  void send_urgently(MemberId to, const auto& body) { send(to, body, copies_for(to)); }
  int copies_for(MemberId member) const;

  Duration round_trip(MemberId member) const;
  // How long to wait for an answer from the member.
  Duration timeout(MemberId member) const;

  void review_uplink();
  bool overloaded() const { return context_.now < overloaded_until_; }
  // The uplink is so slow that nothing should be sent twice before it is known to be lost.
  bool uplink_is_thin() const;
  // The uplink is so slow that audio alone may fill it, and it is full on the way to that member.
  bool uplink_is_choked(MemberId towards) const;
  double uplink_bytes_per_second() const;

 private:
  const Contact& contact_or_stranger(MemberId member) const;

  const Context& context_;
  Transport& transport_;
  const LogStore& store_;
  Time overloaded_until_ = kLongAgo;
};

}  // namespace lanternhall::control
