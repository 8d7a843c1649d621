// Shapes, delays, drops and counts the packets of a network namespace, for any program, without
// netem. tools/harness/network.py makes the namespace and drives this program: stdin is a Unix
// socket that carries one JSON request and one JSON answer a line. The program ends when that
// socket closes.

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <iostream>
#include <queue>

#include "checked.h"
#include "links.h"
#include "packet_queue.h"
#include "paths.h"

namespace impair {
namespace {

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
  Network(uint16_t queue, uint64_t seed) : queue_(queue), paths_(seed), links_(seed + 1) {}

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
  struct Held {
    Clock::time_point until;
    Packet packet;
    bool is_through = false;  // its destination's downlink

    bool operator>(const Held& other) const {
      return std::tie(until, packet.id) > std::tie(other.until, other.packet.id);
    }
  };

  timespec time_to_next_release() const {
    if (held_.empty()) return {};
    const auto wait = std::max(held_.top().until - Clock::now(), Clock::duration::zero());
    const auto seconds = std::chrono::floor<std::chrono::seconds>(wait);
    return {seconds.count(), std::chrono::nanoseconds(wait - seconds).count()};
  }

  void admit_arrivals() {
    const auto now = Clock::now();
    for (int i = 0; i < kArrivalsPerTurn; ++i) {
      const auto packet = queue_.take();
      if (!packet) return;
      paths_.count(*packet);
      const auto sent = links_.carry(Direction::kUp, *packet, now);
      if (const auto delay = sent ? paths_.carry(*packet) : std::nullopt) {
        held_.push({*sent + *delay, *packet});
      } else {
        queue_.drop(packet->id);
      }
    }
  }

  void release_due() {
    const auto now = Clock::now();
    while (!held_.empty() && held_.top().until <= now) {
      const Held due = held_.top();
      held_.pop();
      const auto through =
          due.is_through ? due.until : links_.carry(Direction::kDown, due.packet, due.until);
      if (!through) {
        queue_.drop(due.packet.id);
      } else if (*through > due.until) {
        held_.push({*through, due.packet, true});
      } else {
        worst_lag_ = std::max(worst_lag_, now - due.until);
        queue_.release(due.packet.id);
      }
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
    } else if (request.at("do") == "link") {
      links_.set(request);
      answer(json::object());
    } else if (request.at("do") == "bursts") {
      answer({{"bursts", links_.take_bursts()}});
    } else {
      answer({{"flows", paths_.flows()},
              {"udp_payload_bytes", paths_.udp_payload_bytes()},
              {"overflows", queue_.overflows()},
              {"worst_lag_ms", std::chrono::duration<double, std::milli>(worst_lag_).count()}});
    }
    return true;
  }

  PacketQueue queue_;
  Paths paths_;
  Links links_;
  std::priority_queue<Held, std::vector<Held>, std::greater<>> held_;
  Clock::duration worst_lag_{};
};

}  // namespace
}  // namespace impair

int main(int count, char** arguments) {
  try {
    const auto queue = static_cast<uint16_t>(count > 1 ? std::stoi(arguments[1]) : 0);
    const char* seed = std::getenv("IMPAIR_SEED");
    impair::Network(queue, seed != nullptr ? std::stoull(seed) : std::random_device{}()).run();
  } catch (const std::exception& error) {
    std::cerr << "impair: " << error.what() << '\n';
    return 1;
  }
}
