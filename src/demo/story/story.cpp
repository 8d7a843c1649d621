#include "demo/story/story.h"

#include <fmt/format.h>

#include <csignal>

#include "demo/story/report.h"
#include "session/text.h"

namespace lanternhall::demo {
namespace {

constexpr Duration kWarmUp = 2s;
constexpr Duration kAfterEachStep = 2s;
constexpr Duration kAnswerPatience = 5s;
constexpr Duration kTakeOverPatience = 8s;
constexpr Duration kCalm = 700ms;
constexpr Duration kChatInterval = 150ms;
constexpr size_t kPlannedMoves = 2;

struct Move {
  const Record& mover;
  const Record& parent;
};

class Story {
 public:
  bool run() {
    say("Starting a rendezvous and 12 peers on loopback, one process each");
    call_.open();
    say(fmt::format("{} speaks: 32 kbit/s of audio and 900 kbit/s of video. Everyone chats",
                    call_.speaker()->name));
    chatter_.set(now());
    call_.wait(kWarmUp);
    step("An ordinary moment", true, [] {});
    step("A better peer joins", true, [this] { bring_in_fibre(); });
    step("Two planned moves", true, [this] { make_planned_moves(); });
    step("A move is aborted", true, [this] { abort_a_move(); });
    step("A relay is killed", false, [this] { kill(busiest_relay(), "the relay"); });
    step("The host is killed", false, [this] { kill(find_host(call_.records()), "the host"); });
    chatter_.set(kNever);

    evidence_.records = call_.records();
    // The last chats are still on their way.
    const bool held = call_.wait_until(
        [this] { return std::ranges::all_of(judge(evidence_), &Verdict::held); }, kAnswerPatience);
    fmt::print("\n{}\n{}", draw_gaps(evidence_.steps), draw_verdicts(judge(evidence_)));
    return held;
  }

 private:
  Time now() { return call_.loop().now(); }

  void say(std::string_view line) {
    fmt::print("{:5.1f} s  {}\n", to_seconds(boot_time() - began_), printable(line));
    std::fflush(stdout);
  }

  void step(std::string title, bool planned, const std::function<void()>& action) {
    frozen_ = nullptr;
    Records listeners = call_.records();
    fmt::print("\n{}\n", paint(Tone::kHeading, title));
    std::fflush(stdout);
    const Time from = now();
    call_.take_longest_stall();
    action();
    // Only a peer that is still silent after the limit can be shown to have missed it.
    call_.wait_until([this] { return call_.settled(); }, kRecoveryLimit + kPlayoutLimit);
    call_.wait(kAfterEachStep);

    Step& measured = evidence_.steps.emplace_back(Step{std::move(title), planned});
    measured.stall = call_.take_longest_stall();
    for (const Record* record : listeners) {
      if (!record->alive || record == call_.speaker() || record == frozen_) continue;
      const Time reported = record->disconnected_at;
      measured.listeners.push_back(
          {record->name, record->reception.longest_gap(from, now()),
           record->reception.missing(call_.floor(), from, now() - kPlayoutLimit),
           reported >= from && reported <= from + kRecoveryLimit});
    }
    say(fmt::format("The longest that anyone waited for audio: {:.0f} ms",
                    to_ms(measured.worst_gap())));
    if (Parents parents = parents_in(call_); parents != parents_) {
      fmt::print("\n{}", draw_tree(call_, parents_));
      parents_ = std::move(parents);
    }
  }

  void bring_in_fibre() {
    say("A peer with fibre joins");
    const Record& fibre = call_.add_fibre_peer();
    if (call_.wait_until([&] { return fibre.hosts(); }, kTakeOverPatience)) {
      say("It is clearly better placed, so the host hands the call over to it");
    }
    wait_for_calm();
  }

  void make_planned_moves() {
    for (size_t i = 0; i < kPlannedMoves; ++i) {
      const Move move = pick_move();
      const std::string from = move.mover.edge().parent;
      const std::optional<Answer> answer = ask_for(move);
      if (answer && answer->acked) {
        ++evidence_.planned_moves;
        say(fmt::format("{} moves from {} to {}", move.mover.name, from, move.parent.name));
      } else {
        say(fmt::format("{} stays: {}", move.mover.name, answer ? answer->why : "no answer"));
      }
      wait_for_calm();
    }
  }

  // The candidate stops answering, as if its lid were shut, just as the move begins.
  void abort_a_move() {
    const Move move = pick_move();
    frozen_ = &move.parent;
    say(fmt::format("{} starts to move under {}, whose process is frozen", move.mover.name,
                    frozen_->name));

    FailedMove& failed = evidence_.failed_move;
    failed.before = move.mover.edge();
    call_.signal(frozen_->name, SIGSTOP);
    const std::optional<Answer> answer = ask_for(move);
    call_.signal(frozen_->name, SIGCONT);
    failed.refused = answer && !answer->acked;
    failed.after = move.mover.edge();
    say(answer && failed.refused ? "The move aborts: " + answer->why : "The move was not refused");
    say(fmt::format("{} is under {}, generation {}. {} thaws", move.mover.name, failed.after.parent,
                    to_string(failed.after.generation), frozen_->name));
  }

  void kill(const Record* victim, std::string_view role) {
    if (victim == nullptr) throw std::runtime_error(fmt::format("cannot find {}", role));
    // So that some events are on their way at the moment of death.
    for (const Record* record : call_.records()) {
      if (record->alive) call_.chat(record->name);
    }
    call_.wait(2ms);
    say(fmt::format("Killing {}, {}, with SIGKILL. It has {} children", role, victim->name,
                    children_of(call_.records(), victim->name).size()));
    call_.kill(victim->name);
  }

  const Record* busiest_relay() const {
    const Records records = call_.records();
    const auto load = [&](const Record* record) {
      return record->alive && !record->hosts() ? children_of(records, record->name).size() : 0;
    };
    const Record* busiest = std::ranges::max(records, {}, load);
    return load(busiest) > 0 ? busiest : nullptr;
  }

  // One leaf under another that has room. Voters come last, as the call itself arranges the tree
  // around them.
  Move pick_move() const {
    const Records records = call_.records();
    Records leaves;
    std::ranges::copy_if(records, std::back_inserter(leaves), [&](const Record* record) {
      return record != call_.speaker() && children_of(records, record->name).empty();
    });
    std::ranges::stable_sort(leaves, {},
                             [](const Record* leaf) { return leaf->stats.value("voter", false); });
    const auto parent = std::ranges::find_if(
        leaves, [](const Record* leaf) { return leaf->stats.value("capacity", 0) > 0; });
    if (parent == leaves.end() || leaves.size() < 2) {
      throw std::runtime_error("the tree has no leaf to move under");
    }
    const Record& chosen = **parent;
    leaves.erase(parent);
    return {*std::ranges::min(leaves, {},
                              [](const Record* leaf) { return leaf->stats.value("capacity", 0); }),
            chosen};
  }

  std::optional<Answer> ask_for(const Move& move) {
    const std::string request = call_.move(move.mover.name, move.parent.name);
    const auto& answers = move.mover.answers;
    if (!call_.wait_until([&] { return answers.contains(request); }, kAnswerPatience)) {
      return std::nullopt;
    }
    return answers.at(request);
  }

  // So that the call's own rearrangements are not taken for the next scene's doing.
  void wait_for_calm() {
    const Time give_up = now() + kAnswerPatience;
    for (Parents seen; seen != parents_in(call_) && now() < give_up; call_.wait(kCalm)) {
      seen = parents_in(call_);
    }
  }

  void chat() {
    const Records records = call_.records();
    const Record* sender = records[chats_++ % records.size()];
    if (sender->alive) call_.chat(sender->name);
    chatter_.set(now() + kChatInterval);
  }

  const Time began_ = boot_time();
  Call call_;
  Timer chatter_{call_.loop(), [this] { chat(); }};
  size_t chats_ = 0;
  const Record* frozen_ = nullptr;  // its silence in this step is the demo's doing
  Parents parents_;
  Evidence evidence_;
};

}  // namespace

bool run_story() { return Story().run(); }

}  // namespace lanternhall::demo
