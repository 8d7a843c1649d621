#include "demo/story/story.h"

#include <fmt/format.h>

#include <csignal>

#include "demo/story/report.h"
#include "runtime/text/text.h"

namespace lanternhall::demo {
namespace {

constexpr Duration kWarmUp = 3s;
constexpr Duration kAfterEachStep = 2s;
constexpr Duration kAnswerPatience = 5s;
constexpr Duration kChatInterval = 150ms;
constexpr size_t kPlannedMoves = 3;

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
    step("Planned moves to a fibre peer", true, [this] { bring_in_fibre(); });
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
    call_.wait_until([this] { return call_.settled(); }, kAnswerPatience);
    std::map<const Record*, std::string> requests;
    for (const Record* mover : could_move_under(fibre)) {
      if (requests.size() < kPlannedMoves) requests[mover] = call_.move(mover->name, fibre.name);
    }
    for (const auto& [mover, request] : requests) {
      const std::optional<Answer> answer = answer_to(*mover, request);
      if (answer && answer->acked) {
        ++evidence_.planned_moves;
        say(fmt::format("{} moved under {}", mover->name, fibre.name));
      } else {
        say(fmt::format("{} did not move: {}", mover->name, answer ? answer->why : "no answer"));
      }
    }
  }

  // The candidate stops answering, as if its lid were shut, just as the move begins.
  void abort_a_move() {
    const Records records = call_.records();
    const auto leaf = std::ranges::find_if(records, [&](const Record* record) {
      return record != call_.speaker() && record->stats.value("capacity", 0) > 0 &&
             children_of(records, record->name).empty() && !could_move_under(*record).empty();
    });
    if (leaf == records.end()) throw std::runtime_error("the tree has no leaf to move under");
    frozen_ = *leaf;
    const Record& mover = *could_move_under(*frozen_).front();
    say(fmt::format("{} starts to move under {}, whose process is frozen", mover.name,
                    frozen_->name));

    FailedMove& move = evidence_.failed_move;
    move.before = mover.edge();
    call_.signal(frozen_->name, SIGSTOP);
    const std::optional<Answer> answer = answer_to(mover, call_.move(mover.name, frozen_->name));
    call_.signal(frozen_->name, SIGCONT);
    move.refused = answer && !answer->acked;
    move.after = mover.edge();
    say(fmt::format("The move {}. {} is under {}, and {} thaws",
                    answer && move.refused ? "aborts (" + answer->why + ")" : "was not refused",
                    mover.name, move.after.parent, frozen_->name));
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

  // Latest joiners first, as they tend to sit deepest.
  Records could_move_under(const Record& parent) const {
    const Records records = call_.records();
    Records movers;
    std::copy_if(
        records.rbegin(), records.rend(), std::back_inserter(movers), [&](const Record* record) {
          return record != &parent && record != call_.speaker() && !record->hosts() &&
                 record->edge().parent != parent.name && !is_below(records, parent, record->name);
        });
    return movers;
  }

  std::optional<Answer> answer_to(const Record& asker, const std::string& request) {
    if (!call_.wait_until([&] { return asker.answers.contains(request); }, kAnswerPatience)) {
      return std::nullopt;
    }
    return asker.answers.at(request);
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
