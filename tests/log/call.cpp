#include "log/call.h"

#include <gtest/gtest.h>

#include <iostream>
#include <sstream>

#include "core/membership/names.h"
#include "log/transcript.h"

namespace lanternhall::log_test {

void Judge::applied(const Applied& event) {
  last_index_ = std::max(last_index_, event.index);
  if (history_.try_emplace(event.index, event).second && event.kind == EventKind::kChat) {
    EXPECT_TRUE(chats_.insert(event.text).second) << event.text << " had an outcome already";
  }
  const Applied& first = history_.at(event.index);
  EXPECT_EQ(std::tie(event.kind, event.from, event.target, event.text),
            std::tie(first.kind, first.from, first.target, first.text))
      << "two events at index " << event.index;
}

std::optional<uint64_t> Judge::arrival_of(const std::string& name) const {
  const auto join =
      std::ranges::find_if(history_, [&](const auto& one) { return one.second.from == name; });
  return join == history_.end() ? std::nullopt : std::optional(join->first);
}

void Judge::acked(const Request& request, const Acked& answer) {
  if (!answer.index) return;
  const Applied& event = history_.at(*answer.index);
  EXPECT_TRUE(control::look_alike(event.target, request.target)) << event.target;
  EXPECT_EQ(event.text, request.text);
}

void Judge::refused(const Request& request) {
  if (request.kind != RequestKind::kChat) return;
  EXPECT_TRUE(chats_.insert(request.text).second) << request.text << " was applied, yet refused";
}

void Judge::began(Term term, Time now) {
  EXPECT_TRUE(terms_.insert(term).second) << "two hosts in term " << term;
  last_began_ = now;
}

Node& Call::add(std::string name, std::optional<Profile> profile) {
  const auto number = static_cast<uint32_t>(nodes_.size());
  if (name.empty()) name.append("m").append(std::to_string(number));
  nodes_.push_back(
      std::make_unique<Node>(*this, static_cast<uint16_t>(number), std::move(name),
                             profile.value_or(Profile{number, 15'000, 8, Nat::kOpen})));
  nodes_.back()->start(number == 0);
  return *nodes_.back();
}

void Call::gather(size_t size) {
  while (nodes_.size() < size) add();
  run_for(2s + 25 * network.round_trip);
  EXPECT_TRUE(converges()) << describe();
}

void Call::at(Time time, std::function<void()> action) {
  agenda_.emplace(std::max(time, now_), std::move(action));
}

void Call::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Call::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time end = now_ + limit;
  while (!condition()) {
    if (agenda_.empty() || agenda_.begin()->first > end) {
      now_ = end;
      return false;
    }
    auto next = agenda_.extract(agenda_.begin());
    now_ = next.key();
    next.mapped()();
  }
  return true;
}

Node& Call::node(MemberId id) const {
  return *nodes_.at(std::ranges::find(nodes_, id, &Node::id) - nodes_.begin());
}

Node* Call::host() const {
  Node* newest = nullptr;
  for (const auto& node : nodes_) {
    if (node->hosts() && (!newest || node->log().term() > newest->log().term()))
      newest = node.get();
  }
  return newest;
}

std::vector<Node*> Call::voters() const {
  std::vector<Node*> voters;
  for (const auto& node : nodes_) {
    if (node->running() && node->log().is_voter()) voters.push_back(node.get());
  }
  return voters;
}

Node& Call::non_voter() const {
  return **std::ranges::find_if(
      nodes_, [](const auto& node) { return node->running() && !node->log().is_voter(); });
}

bool Call::converged() const {
  const Node* leader = host();
  return leader && std::ranges::all_of(nodes_, [&](const auto& node) {
           return !node->running() ||
                  (node->told.may_vote && node->log().term() == leader->log().term() &&
                   leader->log().roster().find(node->id()) && !node->told.events.empty() &&
                   node->told.events.back().index == judge.events() &&
                   node->told.answers.size() == node->told.requests.size());
         });
}

std::string Call::describe() const {
  std::ostringstream out;
  for (const auto& node : nodes_) out << node->describe() << '\n';
  return out.str();
}

void Call::lose(std::function<bool(const Datagram&)> which) {
  isolated_ = nullptr;
  hold = [which = std::move(which)](const Datagram& datagram) {
    return which(datagram) ? kLost : Duration{};
  };
}

void Call::isolate(const Node& node) {
  lose([&node](const Datagram& sent) { return &sent.from == &node || &sent.to == &node; });
  isolated_ = &node;
}

void Call::transmit(const control::RunId& from, const control::RunId& to, ByteView message) {
  ++datagrams;
  const Datagram datagram{node(from.member), node(to.member), message};
  const Duration held = hold ? hold(datagram) : Duration{};
  const bool lost = held == kLost || random.chance(network.loss);
  if (transcribing_) {
    std::cout << to_ms(now_.time_since_epoch()) << ' ' << datagram.from.name() << '/'
              << static_cast<uint64_t>(from.boot) << " > " << datagram.to.name() << ' '
              << spell(message) << (lost ? " (lost)\n" : "\n");
  }
  if (lost) return;
  at(now_ + held + network.round_trip / 2 + random.between({}, network.jitter),
     [this, from, to, bytes = Bytes(message.begin(), message.end())] {
       node(to.member).receive(from, to.boot, bytes);
     });
}

bool says(Call& call, Node& node, const std::string& text, Duration within) {
  const RequestId id = node.chat(text);
  return call.run_until([&] { return node.acked(id); }, within);
}

void leave(Call& call, Node& node) {
  node.input([](ControlLog& log) { log.leave(); });
  call.run_for(3s);
}

}  // namespace lanternhall::log_test
