#include "call.h"

#include <fmt/format.h>

#include <cmath>

#include "session/invite.h"

namespace lanternhall::load {
namespace {

constexpr size_t kLineBytes = 60;
constexpr Duration kLeavingTakes = 3s;
constexpr Duration kConnectsFor = 5s;  // to its standby and others, after it has joined
constexpr size_t kReadersEventsKept = 40;

std::string name_of(size_t visit) { return "guest" + std::to_string(visit); }

std::string content_of(const nlohmann::json& event) {
  return fmt::format("{} {} {}", event.value("kind", ""), event.value("from", ""),
                     event.value("text", ""));
}

}  // namespace

std::shared_ptr<Visitor> Crowd::send(World& world, Visitor::Plan plan, Visitor::OnEvent on_event) {
  plan.is_first_visit = plan.stored.empty() && world.random.chance(first_visits);
  plan.home = first_home;
  uint32_t carry = count++ % homes;
  for (size_t place = plan.home.ip.size(); carry > 0; carry >>= 8) {
    carry += plan.home.ip.at(--place);
    plan.home.ip[place] = static_cast<uint8_t>(carry);
  }
  auto visitor = std::make_shared<Visitor>(world, std::move(plan), std::move(on_event));
  visitor->arrive(cache);
  return visitor;
}

Call::Call(World& world, Crowd& crowd, const nlohmann::json& failure)
    : world_(world), crowd_(crowd), link_(failure.at("link")) {
  failure.at("founders_storage").get_to(founders_storage_);
  failure.at("log").get_to(log_);
}

Duration Call::random_wait(Duration mean) {
  return scaled(mean, -std::log1p(-world_.random.unit()));
}

void Call::begin() { add_member(); }

void Call::add_member() {
  if (is_quiet_) return;
  const std::string name = name_of(visits_++);
  members_.push_back(
      crowd_.send(world_, {.name = name, .link = link_}, std::bind_front(&Call::on_event, this)));
}

// Nobody can tell what became of its last lines.
void Call::remove(const Visitor* member) {
  std::erase_if(said_, [&](const auto& line) { return line.second.speaker == member; });
  unrecovered_.erase(member);
  active_.erase(member);
  resting_.erase(member);
  std::erase_if(members_, [&](const auto& each) { return each.get() == member; });
}

size_t Call::connected() const {
  return std::ranges::count_if(members_, [this](const auto& each) {
    return each->is_connected() || resting_.contains(each.get());
  });
}

void Call::on_event(Visitor& member, const nlohmann::json& event) {
  // Whoever is told to reload the page does so.
  if (event["event"] == "not_started") {
    remove(&member);
    return add_member();
  }
  if (event["event"] == "host") host_ = event["name"];
  if (event["event"] == "applied") on_applied(member, event);
  if (member.is_connected() && founders_storage_.empty()) on_founded(member);
  if (member.is_connected()) make_room(member);
}

void Call::make_room(Visitor& member) {
  if (active_.contains(&member) || resting_.contains(&member)) return;
  if (active_.size() < habits_.most_active) return void(active_.insert(&member));
  resting_.insert(&member);
  after(world_.agenda, kConnectsFor, [weak = member.weak_from_this()] {
    if (const auto visitor = weak.lock()) visitor->ask({{"do", "leave"}});
  });
}

void Call::on_founded(Visitor& founder) {
  link_ = founder.link();
  founders_storage_ = founder.stored();
  for (size_t guest = 1; guest < habits_.size; ++guest)
    after(world_.agenda, world_.random.between(0s, habits_.gathers_in), [this] { add_member(); });
  after(world_.agenda, random_wait(habits_.line_every), [this] { keep_talking(); });
  after(world_.agenda, habits_.gathers_in + random_wait(habits_.stay / habits_.size),
        [this] { keep_turning_over(); });
}

void Call::on_applied(const Visitor& member, const nlohmann::json& event) {
  const uint64_t index = event["index"];
  const std::string content = content_of(event);
  if (log_.try_emplace(index, content).first->second != content) ++conflicts_;
  const auto line = said_.find(event.value("text", ""));
  if (line == said_.end() || line->second.speaker != &member) return;
  const Time now = world_.agenda.now();
  const Time said_at = line->second.said_at;
  said_.erase(line);
  if (outage_at_ == kNever) return world_.tally.add_time("write", now - said_at);
  if (said_at >= outage_at_) unrecovered_.erase(&member);
  if (unrecovered_.empty())
    world_.tally.add_time("recovery", now - std::exchange(outage_at_, kNever));
}

Visitor* Call::anyone_connected() {
  if (members_.empty()) return nullptr;
  const size_t first = world_.random.below(members_.size());
  for (size_t step = 0; step < members_.size(); ++step) {
    Visitor& member = *members_[(first + step) % members_.size()];
    if (member.is_connected() && !resting_.contains(&member)) return &member;
  }
  return nullptr;
}

void Call::say(Visitor& member) {
  const std::string text = fmt::format("{:.<{}}", ++lines_, kLineBytes);
  said_[text] = {world_.agenda.now(), &member};
  member.ask({{"do", "chat"}, {"text", text}});
}

void Call::keep_talking() {
  if (is_quiet_) return;
  if (Visitor* speaker = anyone_connected()) say(*speaker);
  after(world_.agenda, random_wait(habits_.line_every), [this] { keep_talking(); });
}

// Half of those who go press Leave, and the others shut their lids.
void Call::keep_turning_over() {
  if (is_quiet_) return;
  after(world_.agenda, random_wait(habits_.stay / habits_.size), [this] { keep_turning_over(); });
  if (members_.empty()) return;
  Visitor* leaver = members_[world_.random.below(members_.size())].get();
  const bool is_resting = resting_.contains(leaver);
  if (!is_resting && !leaver->is_connected()) return;
  const bool says_goodbye = !is_resting && world_.random.chance(0.5);
  if (says_goodbye) leaver->ask({{"do", "leave"}});
  after(world_.agenda, says_goodbye ? kLeavingTakes : 0s, [this, gone = leaver->weak_from_this()] {
    if (const auto member = gone.lock()) remove(member.get());
    add_member();
  });
}

void Call::suffer_outage() {
  for (const auto& member : std::vector(members_)) {
    if (member->name() == host_ || world_.random.chance(1.0 / 3)) remove(member.get());
  }
  for (const auto& member : members_) {
    if (!member->is_connected() || resting_.contains(member.get())) continue;
    outage_at_ = world_.agenda.now();
    unrecovered_.insert(member.get());
    say(*member);
  }
  if (outage_at_ != kNever) ++world_.tally.counts["outages"];
}

void Call::read_back(Duration within) {
  reading_since_ = world_.agenda.now();
  members_.clear();
  active_.clear();
  resting_.clear();
  if (founders_storage_.empty()) return;
  after(world_.agenda, world_.random.between(0s, within), [this] { send_reader(); });
}

void Call::send_reader() {
  members_.clear();
  has_said_last_line_ = false;
  members_.push_back(crowd_.send(
      world_, {.name = name_of(0), .link = link_, .is_timed = false, .stored = founders_storage_},
      std::bind_front(&Call::on_readers_event, this)));
}

void Call::on_readers_event(Visitor& reader, const nlohmann::json& event) {
  if (event["event"] == "applied") {
    if (const auto noted = log_.find(event["index"].get<uint64_t>()); noted != log_.end())
      noted->second == content_of(event) ? void(read_.insert(noted->first)) : void(++conflicts_);
    if (event.value("text", "") == last_line_) has_answer_ = true;
    return;
  }
  if (readers_events_.size() == kReadersEventsKept) readers_events_.erase(readers_events_.begin());
  readers_events_.push_back(event);
  readers_events_.back()["after_ms"] = (world_.agenda.now() - reading_since_) / 1ms;
  if (event["event"] == "not_started") return send_reader();
  if (event.value("needs_reopening", false)) has_answer_ = true;
  if (reader.is_connected() && !std::exchange(has_said_last_line_, true))
    reader.ask({{"do", "chat"}, {"text", last_line_}});
}

nlohmann::json Call::failure() const {
  if (missing() + conflicts_ == 0) return nullptr;
  std::vector<uint64_t> indexes;
  for (const auto& [index, content] : log_) {
    if (!read_.contains(index)) indexes.push_back(index);
  }
  const Result<Invite> invite = read_invite(link_);
  return {{"call", invite ? call_id_of(*invite) : ""},
          {"outcome", missing() == 0 ? "differs"
                      : has_answer_  ? "lost"
                                     : "unread"},
          {"indexes", indexes},
          {"readers_state", members_.empty() ? "absent" : members_.front()->state()},
          {"readers_events", readers_events_},
          {"link", link_},
          {"founders_storage", founders_storage_},
          {"log", log_}};
}

}  // namespace lanternhall::load
