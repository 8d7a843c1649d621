#pragma once

#include <functional>
#include <mutex>

#include "room/media_port.h"

namespace meet {

// Carries sound and picture between the call and the page, over a WebSocket. Any thread may call.
class MediaSocket {
 public:
  explicit MediaSocket(lanternhall::room::Participant& participant) : port_(participant) {}

  void on_event(const lanternhall::CallEvent& event);
  // Sends the page what there is for it.
  void flush();

  // Takes over a connection whose request has been read, in place of any other, and returns when
  // that ends. Once `is_current` is false, the page's messages are refused.
  void serve(int socket, std::string_view request, const std::function<bool()>& is_current);
  // For good.
  void close();

 private:
  class Connection;

  std::mutex mutex_;
  lanternhall::room::MediaPort port_;
  Connection* connection_ = nullptr;
  bool closed_ = false;
};

}  // namespace meet
