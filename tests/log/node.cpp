#include "log/node.h"

#include <gtest/gtest.h>

#include <sstream>

#include "core/crypto/cipher_suite.h"
#include "log/call.h"

namespace lanternhall::log_test {
namespace {

constexpr double kMostDrift = 0.004;

Secret identity_of(uint16_t number) {
  Secret identity{};
  Writer(identity).fixed(number);
  return identity;
}

Signature signature_of(const PublicKey& key, ByteView bytes) {
  Signature signature{};
  std::ranges::copy(cheap_suite().hash(key, bytes), signature.begin());
  return signature;
}

}  // namespace

Node::Node(Call& call, uint16_t number, std::string name, const Profile& profile)
    : call_(call),
      number_(number),
      name_(std::move(name)),
      self_{.id = cheap_suite().member_id_of_identity(identity_of(number)), .profile = profile},
      clock_rate_(1 + kMostDrift * (2 * call.random.unit() - 1)) {
  budget_.kbps = profile.uplink_kbps;
  self_.key = cheap_suite().signing_key(identity_of(number)).key;
}

Judge& Node::judge() const {
  return call_.may_fork && told.history.value_or(0) != 0 ? call_.forks[*told.history] : call_.judge;
}

Time Node::local_time() const { return Time(scaled(call_.now().time_since_epoch(), clock_rate_)); }

void Node::start(bool creates_call) {
  kill();
  told = {};
  contacts_.clear();
  had_log_ = disk.holds_log() && newest_index_ > 0;
  self_.boot = BootId{call_.next_boot()};
  PeerConfig config{.suite = &cheap_suite(),
                    .call_secret = call_secret,
                    .invite_code = invite_code,
                    .creates_call = creates_call,
                    .council = CouncilPolicy::kMembers,
                    .name = name_,
                    .max_children = self_.profile.max_children,
                    .wall_clock = call_.now().time_since_epoch()};
  config.region = std::to_string(self_.profile.region);
  config.identity = identity_of(number_);
  config.is_tab = call_.tabs.contains(number_);
  config.rendezvous = {KeeperMachine::address()};
  Writer(config.entropy).fixed(self_.boot);
  context_ = std::make_unique<Context>(
      Context{std::move(config), *this, local_time(), Random(call_.random.next())});
  log_ = std::make_unique<ControlLog>(*context_, static_cast<Transport&>(*this), disk);
  if (!log_->failure().empty()) throw std::runtime_error(std::exchange(log_, nullptr)->failure());
  for (const auto& other : call_.nodes()) {
    if (other.get() == this) continue;
    meet(*other);
    if (!other->find(id())) other->meet(*this);
  }
  arm_timer();
}

void Node::kill() {
  log_.reset();
  timer_ = kNever;
  paused_until_ = written_by_ = kLongAgo;
}

void Node::restore_folder(StoredState copy) {
  kill();
  disk = std::move(copy);
}

void Node::meet(const Node& other) {
  std::erase_if(contacts_, [&](const Contact& known) { return known.id == other.id(); });
  Contact& contact = contacts_.emplace_back(other.self_);
  contact.path = Path::kDirect;
  contact.round_trip = call_.network.round_trip + call_.network.jitter;
  contact.round_trip_spread = call_.network.jitter / 2;
  contact.loss = static_cast<float>(call_.network.loss);
}

void Node::input(const std::function<void(ControlLog&)>& action) {
  if (!log_) return;
  if (paused()) {
    return call_.at(paused_until_, [this, action, boot = self_.boot] {
      if (boot == self_.boot) input(action);
    });
  }
  context_->now = local_time();
  context_->voice = voice;
  context_->place.parent = parent ? parent->id() : kNobody;
  context_->place.children.clear();
  for (const auto& node : call_.nodes()) {
    if (node->parent == this) context_->place.children.push_back(node->id());
  }
  action(*log_);
  CallView view;
  log_->write_view(view);
  EXPECT_TRUE(log_->view() == view) << "an input has left the view of the call stale";
  arm_timer();
}

void Node::arm_timer() {
  if (log_->deadline() >= timer_) return;
  const Time due = timer_ = log_->deadline();
  const Time true_time(scaled(due.time_since_epoch(), 1 / clock_rate_) + 2us);
  call_.at(true_time, [this, due] {
    if (timer_ != due) return;
    input([this](ControlLog& log) {
      timer_ = kNever;
      if (log.deadline() <= context_->now) log.on_timer();
    });
  });
}

void Node::set_away(bool away) {
  self_.profile.away = away;
  for (const auto& other : call_.nodes()) {
    if (other.get() != this) other->meet(*this);
  }
}

void Node::pause_for(Duration duration) {
  paused_until_ = std::max(paused_until_, call_.now() + duration);
}

bool Node::paused() const { return call_.now() < paused_until_; }

bool Node::names_lost_disk() const {
  return log_->trouble().why_no_host().text.find("state folder is empty or old") !=
         std::string_view::npos;
}

void Node::hand_over_to(const Node& successor, Duration within) {
  const auto steer = [this](MemberId root) {
    input([root](ControlLog& log) {
      log.host_role().follow_root(root, control::kPatience);
      log.host_role().prepare_transfer(root);
    });
  };
  steer(successor.id());
  call_.at(call_.now() + within, [steer] { steer(kNobody); });
}

std::vector<std::string> Node::chats() const {
  std::vector<std::string> texts;
  for (const Applied& event : told.events) {
    if (event.kind == EventKind::kChat) texts.push_back(event.text);
  }
  return texts;
}

std::string Node::describe() const {
  std::ostringstream out;
  out << name_ << " run " << static_cast<uint64_t>(self_.boot);
  if (running()) {
    out << ": host term " << log_->term() << (log_->view().hosting ? " (hosting), " : ", ")
        << told.events.size() << " events, " << told.answers.size() << '/' << told.requests.size()
        << " answers" << (told.may_vote ? "" : ", may not vote");
  } else {
    out << ": stopped " << told.join_refusal;
  }
  const control::LogStore stored = this->stored();
  out << "; on disk term " << stored.term() << ", log " << stored.end().term << ':' << stored.last()
      << ", council";
  for (const control::RunId& seat : stored.council()) {
    if (seat == control::kKeepersSeat) continue;
    out << ' ' << call_.node(seat.member).name() << '/' << static_cast<uint64_t>(seat.boot);
  }
  if (stored.seating().seats_keeper()) out << " keeper";
  if (stored.seating().is_joint) out << " (joint)";
  return out.str();
}

void Node::receive(const control::RunId& from, BootId addressee, const Bytes& message) {
  input([this, from, addressee, message](ControlLog& log) {
    if (std::ranges::count(told.banned, from.member) > 0) return;
    const Contact* known = find(from.member);
    if (known && from.boot < known->boot) return;
    if (!known || from.boot > known->boot) {
      const bool restarted = known != nullptr;
      meet(call_.node(from.member));
      contacts_.back().boot = from.boot;
      if (restarted) log.on_restart(from.member);
    }
    // Links are keyed for each run, so what was meant for an earlier one cannot be read.
    if (addressee != self_.boot) return call_.transmit(run(), from, {});
    if (message.empty()) return;
    std::ranges::find(contacts_, from.member, &Contact::id)->last_heard = context_->now;
    Reader body(message);
    log.on_message(*find(from.member), body);
    if (!body.ok()) ++told.malformed;
  });
}

bool Node::send(MemberId to, const Message& message) {
  EXPECT_LE(message.size(), kMessageBudget);
  const Contact* contact = find(to);
  if (!contact || std::ranges::count(told.banned, to) > 0) return false;
  call_.transmit(run(), {to, contact->boot}, message.written());
  return true;
}

void Node::send_to_run(MemberId member, BootId boot, const Message& message) {
  const Contact* contact = find(member);
  if (contact && contact->boot == boot) send(member, message);
}

const Contact* Node::find(MemberId member) const {
  const auto found = std::ranges::find(contacts_, member, &Contact::id);
  return found == contacts_.end() ? nullptr : &*found;
}

void Node::send(const Address& /*to*/, ByteView datagram, Cargo /*cargo*/) {
  call_.keeper.transmit(*this, datagram);
}

void Node::write(DiskWrite write) {
  written_by_ = std::max(
      written_by_, call_.now() + call_.random.between(call_.quickest_write, call_.slowest_write));
  call_.at(written_by_, [this, write = std::move(write), boot = self_.boot] {
    if (log_ && boot == self_.boot) finish_write(write);
  });
}

void Node::read(const DiskRead& read) {
  call_.at(call_.now() + 1ms, [this, records = disk.read(read), boot = self_.boot] {
    if (boot == self_.boot) input([records](ControlLog& log) { log.on_read_done(records); });
  });
}

void Node::finish_write(const DiskWrite& write) {
  if (disk_hangs) {
    return call_.at(call_.now() + 100ms, [this, write, boot = self_.boot] {
      if (log_ && boot == self_.boot) finish_write(write);
    });
  }
  ASSERT_LE(write.keep, disk.records.size());
  const bool durable = !disk_full;
  if (durable) disk.apply(write);
  input([id = write.id, durable](ControlLog& log) { log.on_write_done(id, durable); });
}

RequestId Node::request(RequestKind kind, std::string target, std::string text) {
  const Request request{++last_request_, kind, std::move(target), std::move(text)};
  input([this, request](ControlLog& log) {
    told.requests[request.id] = request;
    log.submit(request);
  });
  return request.id;
}

bool Node::acked(RequestId id) const {
  return told.answers.contains(id) && std::holds_alternative<Acked>(told.answers.at(id));
}

std::string Node::refusal(RequestId id) const {
  const Refused* refused =
      told.answers.contains(id) ? std::get_if<Refused>(&told.answers.at(id)) : nullptr;
  return refused && !refused->may_have_applied ? refused->why : "";
}

void Node::notify(const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event)) {
    EXPECT_TRUE(told.history);
    told.events.push_back(*applied);
    EXPECT_EQ(applied->index, told.events[0].index + told.events.size() + told.withheld - 1);
    EXPECT_TRUE(!had_log_ || told.events[0].index <= newest_index_ + 1) << "an index was skipped";
    newest_index_ = std::max(newest_index_, applied->index);
    judge().applied(*applied);
  } else if (const auto* withheld = std::get_if<Forgotten>(&event)) {
    if (!withheld->by_reopening) {
      EXPECT_LT(withheld->last, judge().arrival_of(name_).value_or(UINT64_MAX));
      judge().withheld(withheld->last);
    }
    told.withheld += told.events.empty() ? 0 : withheld->last + 1 - withheld->first;
    newest_index_ = std::max(newest_index_, withheld->last);
  } else if (const auto* acked = std::get_if<Acked>(&event)) {
    EXPECT_TRUE(told.answers.emplace(acked->request, *acked).second) << "answered twice";
    judge().acked(told.requests.at(acked->request), *acked);
  } else if (const auto* refused = std::get_if<Refused>(&event)) {
    EXPECT_TRUE(told.answers.emplace(refused->request, *refused).second) << "answered twice";
    if (!refused->may_have_applied) judge().refused(told.requests.at(refused->request));
  } else if (const auto* history = std::get_if<HistoryBegan>(&event)) {
    if (call_.may_fork && !call_.forks.contains(history->id)) {
      for (const Applied& shared : told.events) call_.forks[history->id].applied(shared);
    }
    told.history = history->id;
  } else if (const auto* turned_away = std::get_if<JoinRefused>(&event)) {
    told.join_refusal = turned_away->why;
  } else if (const auto* invite = std::get_if<InviteReplaced>(&event)) {
    told.invites.push_back(*invite);
  }
}

void Node::trace(const Trace& step) {
  if (step.kind == TraceKind::kMayVote) told.may_vote = true;
  if (step.kind == TraceKind::kElected) terms_led.insert(step.term);
  if (step.kind == TraceKind::kHostBegan) judge().began(step.term, call_.now());
}

Signature Node::sign(ByteView bytes) const {
  return signature_of(signs_wrongly ? PublicKey{} : self_.key, bytes);
}

bool Node::verify(const PublicKey& key, ByteView bytes, const Signature& signature) const {
  return signature == signature_of(key, bytes);
}

}  // namespace lanternhall::log_test
