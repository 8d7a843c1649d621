// Delays, drops and counts the packets of a network namespace, for any program, without netem.
// tools/harness/network.py makes the namespace and drives this program: stdin is a Unix socket that
// carries one JSON request and one JSON answer a line. The program ends when that socket closes.

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <iostream>
#include <queue>

#include "checked.h"
#include "packet_queue.h"
#include "paths.h"

namespace impair {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;

// Small enough that a flood of arrivals does not hold up packets that are due.
constexpr int kArrivalsPerTurn = 256;

void answer(const json& value) { std::cout << value << std::endl; }

// Gives the harness, which lives outside the namespace, a socket inside it.
void lend_socket(int type) {
  const int lent = checked(socket(AF_INET, type, 0), "socket");
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof lent)> control{};
  const msghdr message{.msg_iov = &data,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof lent), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), &lent, sizeof lent);
  checked(sendmsg(STDOUT_FILENO, &message, 0), "lending a socket");
  close(lent);
}

class Network {
 public:
  explicit Network(uint16_t queue) : queue_(queue) {}

  void run() {
    for (;;) {
      std::array<pollfd, 2> inputs{{{queue_.descriptor(), POLLIN}, {STDIN_FILENO, POLLIN}}};
      const timespec wait = time_to_next_release();
      checked(ppoll(inputs.data(), inputs.size(), held_.empty() ? nullptr : &wait, nullptr),
              "poll");
      if (inputs[0].revents != 0) admit_arrivals();
      release_due();
      queue_.flush();
      if (inputs[1].revents != 0 && !serve_request()) return;
    }
  }

 private:
  using Held = std::pair<Clock::time_point, uint32_t>;

  timespec time_to_next_release() const {
    if (held_.empty()) return {};
    const auto wait = std::max(held_.top().first - Clock::now(), Clock::duration::zero());
    const auto seconds = std::chrono::floor<std::chrono::seconds>(wait);
    return {seconds.count(), std::chrono::nanoseconds(wait - seconds).count()};
  }

  void admit_arrivals() {
    const auto now = Clock::now();
    for (int i = 0; i < kArrivalsPerTurn; ++i) {
      const auto packet = queue_.take();
      if (!packet) return;
      if (const auto delay = paths_.carry(*packet)) {
        held_.emplace(now + *delay, packet->id);
      } else {
        queue_.drop(packet->id);
      }
    }
  }

  void release_due() {
    const auto now = Clock::now();
    for (; !held_.empty() && held_.top().first <= now; held_.pop()) {
      worst_lag_ = std::max(worst_lag_, now - held_.top().first);
      queue_.release(held_.top().second);
    }
  }

  bool serve_request() {
    std::string line;
    if (!std::getline(std::cin, line)) return false;
    const json request = json::parse(line);
    if (request.at("do") == "socket") {
      lend_socket(request.at("type"));
    } else if (request.at("do") == "rules") {
      paths_.set_rules(request.at("rules"));
      answer(json::object());
    } else {
      answer({{"flows", paths_.flows()},
              {"overflows", queue_.overflows()},
              {"worst_lag_ms", std::chrono::duration<double, std::milli>(worst_lag_).count()}});
    }
    return true;
  }

  PacketQueue queue_;
  Paths paths_;
  std::priority_queue<Held, std::vector<Held>, std::greater<>> held_;
  Clock::duration worst_lag_{};
};

}  // namespace
}  // namespace impair

int main(int count, char** arguments) {
  try {
    impair::Network(static_cast<uint16_t>(count > 1 ? std::stoi(arguments[1]) : 0)).run();
  } catch (const std::exception& error) {
    std::cerr << "impair: " << error.what() << '\n';
    return 1;
  }
}
