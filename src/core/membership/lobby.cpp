#include "core/membership/lobby.h"

#include <algorithm>
#include <utility>

#include "core/boundary/config.h"
#include "core/membership/names.h"

namespace lanternhall::control {
namespace {

using Stage = Visitor::Stage;

// The most admissions that are remembered, and likewise refusals. A visitor whose answer is
// forgotten waits again.
constexpr size_t kMostAnswers = 2 * kLobbyLimit;
constexpr uint8_t kSilent = 128;  // in a snapshot's byte for the stage

MemberId id_of(const Visitor& visitor) { return visitor.run.member; }

}  // namespace

const Visitor* Lobby::find(MemberId member, Stage stage) const {
  const auto found = std::ranges::find(visitors_, member, id_of);
  return found != visitors_.end() && found->stage == stage ? &*found : nullptr;
}

const Visitor* Lobby::waiting(MemberId member) const { return find(member, Stage::kWaiting); }

const Visitor* Lobby::waiting(std::string_view name) const { return find(name, Stage::kWaiting); }

const Visitor* Lobby::expected(std::string_view name) const {
  const Visitor* on_its_way = find(name, Stage::kAdmitted);
  return on_its_way ? on_its_way : waiting(name);
}

const Visitor* Lobby::find(std::string_view name, Stage stage) const {
  for (const bool exactly : {true, false}) {
    for (const Visitor& visitor : visitors_) {
      if (visitor.stage != stage) continue;
      if (exactly ? visitor.name == name : look_alike(visitor.name, name)) return &visitor;
    }
  }
  return nullptr;
}

bool Lobby::may_enter(const RunId& run, std::string_view name) const {
  const Visitor* namesake = waiting(name);
  if (namesake && namesake->name == name && namesake->run.member != run.member) return false;
  return !is_admitted(run.member) && !is_turned_away(run) && (waiting(run.member) || !is_full());
}

bool Lobby::is_turned_away(const RunId& run) const {
  const Visitor* visitor = find(run.member, Stage::kTurnedAway);
  return visitor && visitor->run == run;
}

bool Lobby::is_full() const {
  return std::cmp_greater_equal(std::ranges::count(visitors_, Stage::kWaiting, &Visitor::stage),
                                kLobbyLimit);
}

void Lobby::enter(const RunId& run, std::string_view name, bool is_silent, uint64_t time_ms) {
  if (!may_enter(run, name)) return;
  const auto known = std::ranges::find(visitors_, run.member, id_of);
  if (waiting(run.member)) {
    *known = {run, std::string(name), Stage::kWaiting, is_silent,
              known->run == run ? known->came_ms : time_ms};
  } else {
    if (known != visitors_.end()) visitors_.erase(known);
    visitors_.push_back({.run = run, .name = std::string(name), .came_ms = time_ms});
  }
}

void Lobby::give_up(const RunId& run) {
  std::erase_if(visitors_, [&](const Visitor& one) {
    return one.run == run && one.stage != Stage::kTurnedAway;
  });
}

void Lobby::answer(MemberId member, Stage answer) {
  const auto visitor = std::ranges::find(visitors_, member, id_of);
  if (visitor == visitors_.end()) return;
  visitor->stage = answer;
  if (answer == Stage::kTurnedAway) visitor->name.clear();
  std::rotate(visitor, visitor + 1, visitors_.end());
  if (std::cmp_greater(std::ranges::count(visitors_, answer, &Visitor::stage), kMostAnswers))
    visitors_.erase(std::ranges::find(visitors_, answer, &Visitor::stage));
}

void Lobby::end_waiting() {
  std::erase_if(visitors_, [](const Visitor& one) { return one.stage == Stage::kWaiting; });
}

void Lobby::on_joined(MemberId member) {
  std::erase_if(visitors_, [member](const Visitor& one) { return id_of(one) == member; });
}

void Lobby::write(Writer& out) const {
  out.varint(visitors_.size());
  for (const Visitor& one : visitors_) {
    const uint8_t stage = static_cast<uint8_t>(one.stage) | (one.is_silent ? kSilent : 0);
    Encoder{out}(one.run, stage, std::string_view(one.name));
  }
}

void Lobby::read(Reader& in) {
  visitors_.resize(in.varint_up_to(kLobbyLimit + 2 * kMostAnswers));
  for (Visitor& one : visitors_) {
    uint8_t stage = 0;
    Decoder{in}(one.run, stage);
    one.stage = static_cast<Stage>(stage & ~kSilent);
    one.is_silent = (stage & kSilent) != 0;
    one.name = in.text();
    if (one.stage > Stage::kTurnedAway || one.name.size() > kMaxNameBytes) in.fail();
  }
}

void Lobby::write_arrivals(Writer& out) const {
  for (const Visitor& visitor : visitors_) out.varint(visitor.came_ms);
}

void Lobby::read_arrivals(Reader& in) {
  for (Visitor& visitor : visitors_) visitor.came_ms = in.varint();
}

}  // namespace lanternhall::control
