#pragma once

#include <cstdlib>
#include <set>

#include "log/keeper_machine.h"

namespace lanternhall::log_test {

using control::MessageType;

// Fails the running test as soon as the log breaks a promise.
class Judge {
 public:
  void applied(const Applied& event);
  // Nobody who is there may be owed the lines up to that one.
  void withheld(uint64_t index) { last_index_ = std::max(last_index_, index); }
  void acked(const Request& request, const Acked& answer);
  void refused(const Request& request);
  void began(Term term, Time now);

  size_t events() const { return last_index_; }
  // The index of its first join, if it has one.
  std::optional<uint64_t> arrival_of(const std::string& name) const;
  size_t hosts() const { return terms_.size(); }
  Time last_began() const { return last_began_; }

 private:
  std::map<uint64_t, Applied> history_;  // by index
  uint64_t last_index_ = 0;
  std::set<std::string> chats_;  // applied or refused; tests never say the same thing twice
  std::set<Term> terms_;
  Time last_began_;
};

struct Network {
  Duration round_trip = 40ms;
  Duration jitter = 4ms;
  double loss = 0;
};

struct Datagram {
  const Node& from;
  const Node& to;
  ByteView message;

  template <class Body>
  std::optional<Body> as() const {
    Reader in(message);
    if (message.empty() || in.fixed<MessageType>() != Body::kType) return std::nullopt;
    return read_as<Body>(in);
  }
};

// Control logs and their keeper, without links, tree or media, on virtual time. With TRANSCRIPT set
// in the environment, it prints every message.
class Call {
 public:
  explicit Call(uint64_t seed = 1, const Network& conditions = {})
      : random(seed), network(conditions) {
    if (std::getenv("LANTERNHALL_FINALISED")) keeper.finalise();
    keeper.start();
  }

  // The first one creates the call. By default each is in a region of its own, on the same link.
  Node& add(std::string name = {}, std::optional<Profile> profile = {});
  // Adds members until there are `size`, and lets the council settle.
  void gather(size_t size);

  Time now() const { return now_; }
  void at(Time time, std::function<void()> action);
  void run_for(Duration duration);
  // False if it has not come true within the limit.
  bool run_until(const std::function<bool()>& condition, Duration limit);

  std::span<const std::unique_ptr<Node>> nodes() const { return nodes_; }
  Node& node(MemberId id) const;
  Node& operator[](size_t index) const { return *nodes_.at(index); }
  // The running host of the newest term, if any.
  Node* host() const;
  std::vector<Node*> voters() const;
  Node& non_voter() const;
  Node& heir() const { return node(host()->log().view().succession[0]); }
  // One host, known to all, and every running member has all events and all its answers.
  bool converged() const;
  bool converges(Duration limit = 10s) {
    return run_until([this] { return converged(); }, limit);
  }

  // A line for each member, to explain a failure.
  std::string describe() const;

  void lose(std::function<bool(const Datagram&)> which);
  // From the keeper too.
  void isolate(const Node& node);
  void heal() {
    hold = nullptr;
    isolated_ = nullptr;
  }
  bool reaches_keeper(const Node& node) const { return node.reaches_keeper && &node != isolated_; }
  // An empty message is the links' own greeting, by which runs learn of each other.
  void transmit(const control::RunId& from, const control::RunId& to, ByteView message);
  uint64_t next_boot() { return ++boots_; }

  static constexpr Duration kLost = Duration::max();
  // Extra delay for a datagram, or kLost.
  std::function<Duration(const Datagram&)> hold;
  Random random;
  Network network;
  std::set<uint16_t> tabs;  // by their numbers
  Duration quickest_write = 1ms;
  Duration slowest_write = 10ms;
  KeeperMachine keeper{*this};
  Judge judge;
  // Unless this is set, a later history must agree with the first at every index.
  bool may_fork = false;
  std::map<control::HistoryId, Judge> forks;
  size_t datagrams = 0;

 private:
  std::vector<std::unique_ptr<Node>> nodes_;
  std::multimap<Time, std::function<void()>> agenda_;
  Time now_;
  uint64_t boots_ = 0;
  const Node* isolated_ = nullptr;
  const bool transcribing_ = std::getenv("TRANSCRIPT") != nullptr;
};

// Whether the line is acknowledged in that time.
bool says(Call& call, Node& node, const std::string& text, Duration within = 10s);
void leave(Call& call, Node& node);

}  // namespace lanternhall::log_test
