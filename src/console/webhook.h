#pragma once

#include <condition_variable>
#include <thread>

#include "runtime/keeper/service.h"
#include "runtime/net/http_client.h"

namespace lanternhall {

// Posts what the keeper has seen of meetings to the operator's backend, from a thread of its own.
// Requests are signed as the Standard Webhooks specification says. One that fails is made again
// until it succeeds, and later events wait in the keeper's journal meanwhile.
class Webhook {
 public:
  struct Receiver {
    // Throws std::runtime_error, naming the option that is wrong.
    static Receiver read(const std::string& url, const std::string& secret_file);

    Url url;
    Bytes secret;
  };

  Webhook(Receiver receiver, keeper::Service& service, keeper::Service::Tell tell);

  uint64_t delivered() const { return delivered_; }
  bool is_failing() const { return is_failing_; }

 private:
  void run(const std::stop_token& stop);
  // Throws std::runtime_error unless the receiver has taken it.
  void send(const std::string& body, const std::stop_token& stop) const;
  void send_until_taken(const std::string& body, const std::stop_token& stop);

  Receiver receiver_;
  keeper::Service& service_;
  keeper::Service::Tell tell_;
  std::atomic<uint64_t> delivered_ = 0;
  std::atomic<bool> is_failing_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace lanternhall
