#include "core/log/delivery/unsaved_lines.h"

#include <algorithm>
#include <array>
#include <utility>

namespace lanternhall::control {
namespace {

using Fate = UnsavedLine::Fate;
using Loss = UnsavedLine::Loss;

// Lines are not spread before this, since an ordinary change of host is over by then.
constexpr Duration kSpreadAfter = 1s;
constexpr Duration kFastestRepeat = 250ms;
constexpr uint64_t kLinesInFlight = 4;

Bytes encoded(const auto&... parts) {
  std::array<uint8_t, 2 * kMessageBudget> buffer;
  Writer out(buffer);
  Encoder{out}(parts...);
  return {out.written().begin(), out.written().end()};
}

SignedLine decoded(ByteView message) {
  Reader in(message);
  return read_as<SignedLine>(in);
}

}  // namespace

// The signature covers the run's boot id, which belongs to one call, so the line cannot be replayed
// in another.
Bytes signed_part(SignedLine line) {
  line.signature = {};
  return encoded(std::string_view("lanternhall unsaved line"), line);
}

uint64_t UnsavedLines::held_through(const RunId& run, const PresentRun& author) const {
  const auto found = authors_.find(run);
  return found == authors_.end() ? author.lines : found->second.through();
}

bool UnsavedLines::has_room_for(MemberId member) const {
  size_t bytes = 0;
  for (auto run = authors_.lower_bound({member});
       run != authors_.end() && run->first.member == member; ++run)
    bytes += run->second.bytes;
  return bytes < kMostUnsavedBytes;
}

bool UnsavedLines::on_line(MemberId from, const SignedLine& line) {
  const Ledger& ledger = replica_.ledger();
  const MemberId id = line.author.member;
  const std::optional<PresentRun> run = present_run(ledger, line.author, line.after);
  if (!run || !ledger.roster().find(id) || !ledger.roster().find(from)) return true;
  if (line.ordinal == held_through(line.author, *run) + 1 && has_room_for(id) &&
      ledger.may_chat(id) && !orders_.kicks(id)) {
    if (!replica_.transport.verify(run->device->key, signed_part(line), line.signature))
      return false;
    keep(*run, line);
  }
  on_held(from, {line.author, line.ordinal});
  replica_.post.send(from, LinesHeld{line.author, held_through(line.author, *run)});
  return true;
}

// A neighbour that restarts has lost the lines that it held.
UnsavedLines::Neighbour& UnsavedLines::neighbour_of(Author& author, MemberId member) {
  Neighbour& neighbour = author.neighbours[member];
  const Contact* contact = replica_.transport.find(member);
  if (contact && contact->boot != neighbour.boot) neighbour = {contact->boot};
  return neighbour;
}

void UnsavedLines::on_held(MemberId from, const LinesHeld& held) {
  const auto author = authors_.find(held.author);
  if (author == authors_.end() || !replica_.ledger().roster().find(from)) return;
  uint64_t& holds = neighbour_of(author->second, from).holds;
  holds = std::max(holds, held.through);
}

// A host may have received the lines of the member's earlier runs. Whether it has will be known
// only when the servers return.
void UnsavedLines::on_restart(MemberId member) {
  const Contact* contact = replica_.transport.find(member);
  for (auto& [run, author] : authors_) {
    if (run.member == member && contact && contact->boot != run.boot) doubt(author);
  }
}

void UnsavedLines::keep(const PresentRun& run, const SignedLine& line) {
  const Author fresh{run.device->member.name, run.lines};
  Author& author = authors_.try_emplace(line.author, fresh).first->second;
  author.had_applied = line.after;
  std::erase_if(author.withheld_from,
                [&](const auto& each) { return !line.kicked.contains(each.first); });
  for (const MemberId member : line.kicked) author.withheld_from.try_emplace(member, line.ordinal);
  author.lines.push_back({++last_id_, encoded(line)});
  author.bytes += author.lines.back().message.size();
  tell(author, author.lines.back(), Fate::kWaiting);
}

void UnsavedLines::tell(const Author& author, const Line& line, Fate fate, Loss why) {
  if (line.was_saved_before) return;
  replica_.context.driver.notify(
      UnsavedLine{line.id, fate, author.name, std::string(decoded(line.message).text), why});
}

void UnsavedLines::end_first(Author& author, Fate fate, Loss why) {
  tell(author, author.lines.front(), fate, why);
  author.bytes -= author.lines.front().message.size();
  author.lines.pop_front();
  ++author.saved;
}

void UnsavedLines::doubt(Author& author) {
  for (Line& line : author.lines) {
    if (!std::exchange(line.is_in_doubt, true)) tell(author, line, Fate::kUnknown);
  }
}

// Marks the retries of `first` as saved now, because a line is reported as saved just before its
// event, and a retry has no event of its own.
void UnsavedLines::save_retries_of(const Entry& first) {
  for (auto& [run, author] : authors_) {
    if (run.member != first.author.member || run == first.author) continue;
    for (Line& line : author.lines) {
      if (decoded(line.message).token != first.token) continue;
      tell(author, line, Fate::kSaved);
      line.was_saved_before = true;
    }
  }
}

void UnsavedLines::on_applied(const Entry& entry, Verdict verdict) {
  log_moved_at_ = replica_.now();
  if (entry.kind == EntryKind::kChat && entry.token != 0 && verdict == Verdict::kAccepted &&
      !entry.is_blank)
    save_retries_of(entry);
  const auto found = authors_.find(entry.author);
  if (found != authors_.end() && entry.kind == EntryKind::kChat && verdict != Verdict::kOutOfTurn) {
    Author& author = found->second;
    const uint64_t ordinal = replica_.ledger().present(entry.author)->lines;
    while (!author.lines.empty() && author.saved < ordinal) {
      // A snapshot has passed over the earlier ones.
      if (author.saved + 1 < ordinal || entry.is_blank) {
        end_first(author, Fate::kLost, Loss::kForgotten);
      } else if (verdict == Verdict::kRepeated) {  // told only if it came after the first's event
        end_first(author, Fate::kUnknown);
      } else if (verdict != Verdict::kAccepted) {
        end_first(author, Fate::kLost, Loss::kRefused);
      } else {
        end_first(author, Fate::kSaved);
      }
    }
  }
  if (found != authors_.end() && entry.rejoin && verdict == Verdict::kAccepted) {
    while (!found->second.lines.empty() && found->second.saved < entry.rejoin->lines)
      end_first(found->second, Fate::kLost, Loss::kRefused);
  }
  review();
}

void UnsavedLines::review() {
  const Ledger& ledger = replica_.ledger();
  for (auto& [run, author] : authors_) {
    const Device* device = ledger.device(run.member);
    const bool is_listed = device && device->boot == run.boot;
    author.was_listed |= is_listed;
    while (is_listed && !author.lines.empty() && author.saved < device->lines)
      end_first(author, Fate::kLost, Loss::kForgotten);
    if (is_of_member(run, author)) continue;
    // A run that was dropped, or has yet to join, knocks by itself, so its lines may still be
    // saved. One that has yet to join may even come after a kick, if an unban follows.
    const bool may_come =
        device && (is_listed ? device->presence == Presence::kExpired : !author.was_listed);
    if (may_come) doubt(author);
    while (!may_come && !author.lines.empty()) end_first(author, Fate::kLost, Loss::kAuthorGone);
  }
  std::erase_if(authors_, [](const auto& each) { return each.second.lines.empty(); });
}

void UnsavedLines::close() {
  for (auto& [run, author] : authors_) doubt(author);
}

bool UnsavedLines::is_of_member(const RunId& run, const Author& author) const {
  const Ledger& ledger = replica_.ledger();
  return ledger.roster().find(run.member) && present_run(ledger, run, author.had_applied);
}

bool UnsavedLines::any_of_members() const {
  return std::ranges::any_of(
      authors_, [this](const auto& each) { return is_of_member(each.first, each.second); });
}

bool UnsavedLines::any_of_guests() const {
  return std::ranges::any_of(authors_, [this](const auto& each) {
    return is_of_member(each.first, each.second) &&
           !replica_.ledger().roster().find(each.first.member)->chairs();
  });
}

size_t UnsavedLines::own_lines() const {
  const auto own = authors_.find(replica_.run());
  return own == authors_.end() ? 0 : own->second.lines.size();
}

void UnsavedLines::sign_own(const RequestQueue& own, uint64_t before, Alarm& alarm) {
  const Ledger& ledger = replica_.ledger();
  const Time waits_since = own.chat_waits_since();
  if (waits_since == kNever) return;
  const std::optional<PresentRun> self = present_run(ledger, replica_.run(), ledger.applied());
  if (!self || !ledger.may_chat(replica_.id())) return;
  // While the call works, a line is only waiting for its turn, and spreading it would add to the
  // load. Only the host and its deputies hear of progress often enough to act on a short silence.
  const Time worked_at = std::max(log_moved_at_, replica_.host.able_at());
  Time due = worked_at + kIdlePatience;
  if (replica_.leader.is_self() || replica_.leader.is_close())
    due = std::min(due, std::max(waits_since, worked_at) + kSpreadAfter);
  if (replica_.now() < due) return alarm.no_later_than(due);

  SignedLine line{.author = replica_.run(), .after = ledger.applied()};
  for (const MemberId member : orders_.kicked()) {
    if (line.kicked.full()) return;
    line.kicked.push_back(member);
  }
  while (has_room_for(replica_.id())) {
    const auto waiting = own.waiting_line(held_through(line.author, *self) - self->lines, before);
    if (!waiting) return;
    line.ordinal = held_through(line.author, *self) + 1;
    std::tie(line.text, line.token) = *waiting;
    line.signature = replica_.transport.sign(signed_part(line));
    keep(*self, line);
  }
}

void UnsavedLines::pass_on(Author& author, MemberId to, Alarm& alarm) {
  const Time now = replica_.now();
  Neighbour& neighbour = neighbour_of(author, to);
  const uint64_t holds = std::max(neighbour.holds, author.saved);
  if (holds >= author.through()) return;
  const auto withheld = author.withheld_from.find(to);
  neighbour.sent = now >= neighbour.again ? holds : std::max(neighbour.sent, holds);
  for (; neighbour.sent < std::min(author.through(), holds + kLinesInFlight); ++neighbour.sent) {
    const SignedLine line = decoded(author.lines[neighbour.sent - author.saved].message);
    // If the author's later lines no longer name a kick, that kick has been lifted or applied.
    const Position needed = line.kicked.contains(to) ? author.had_applied : line.after;
    if (needed > replica_.ledger().applied() ||
        (withheld != author.withheld_from.end() && line.ordinal >= withheld->second))
      return;
    if (const Time clear = replica_.transport.clear_at(to, Priority::kBulk); clear > now)
      return alarm.no_later_than(clear);
    replica_.post.send(to, line, 1, Priority::kBulk);
    neighbour.again = now + std::max(kFastestRepeat, replica_.post.timeout(to));
  }
  alarm.no_later_than(neighbour.again);
}

void UnsavedLines::poll(const RequestQueue& own, uint64_t before, Alarm& alarm) {
  review();
  if (own.oldest() < before) sign_own(own, before, alarm);
  if (authors_.empty()) return;
  std::vector<MemberId> neighbours = replica_.tree.children();
  neighbours.push_back(replica_.tree.parent());
  const Ledger& ledger = replica_.ledger();
  for (const MemberId to : neighbours) {
    if (!ledger.roster().find(to) || orders_.kicks(to)) continue;
    for (auto& [run, author] : authors_) {
      if (run.member != to && is_of_member(run, author) && !orders_.kicks(run.member))
        pass_on(author, to, alarm);
    }
  }
}

}  // namespace lanternhall::control
