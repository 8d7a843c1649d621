#include "core/log/delivery/unsaved_lines.h"

#include <algorithm>
#include <array>
#include <utility>

namespace lanternhall::control {
namespace {

using Fate = UnsavedLine::Fate;
using Loss = UnsavedLine::Loss;

// An ordinary change of host is over by then.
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

// A run's boot id is of one call only, so the line cannot be carried to another.
Bytes signed_part(SignedLine line) {
  line.signature = {};
  return encoded(std::string_view("lanternhall unsaved line"), line);
}

uint64_t UnsavedLines::held_through(const Account& author) const {
  const auto found = authors_.find(author.member.id);
  return found == authors_.end() ? author.lines : found->second.through();
}

bool UnsavedLines::has_room_for(MemberId author) const {
  const auto found = authors_.find(author);
  return found == authors_.end() || found->second.bytes < kMostUnsavedBytes;
}

bool UnsavedLines::on_line(MemberId from, const SignedLine& line) {
  const Ledger& ledger = replica_.ledger();
  const MemberId id = line.author.member;
  const Account* account = ledger.present(line.author);
  if (!account || !ledger.roster().find(from)) return true;
  if (line.ordinal == held_through(*account) + 1 && has_room_for(id) && ledger.may_chat(id) &&
      std::ranges::count(orders_.kicked(), id) == 0) {
    if (!replica_.transport.verify(account->key, signed_part(line), line.signature)) return false;
    keep(*account, line);
  }
  on_held(from, {line.author, line.ordinal});
  replica_.post.send(from, LinesHeld{line.author, held_through(*account)});
  return true;
}

void UnsavedLines::on_held(MemberId from, const LinesHeld& held) {
  const auto author = authors_.find(held.author.member);
  if (author == authors_.end() || author->second.boot != held.author.boot ||
      !replica_.ledger().roster().find(from)) {
    return;
  }
  uint64_t& holds = author->second.neighbours[from].holds;
  holds = std::max(holds, held.through);
}

void UnsavedLines::keep(const Account& account, const SignedLine& line) {
  const Author fresh{account.boot, account.member.name, account.lines};
  Author& author = authors_.try_emplace(account.member.id, fresh).first->second;
  author.lines.push_back({++last_id_, encoded(line)});
  author.bytes += author.lines.back().message.size();
  tell(author, author.lines.back(), Fate::kWaiting);
}

void UnsavedLines::tell(const Author& author, const Line& line, Fate fate, Loss why) {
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

void UnsavedLines::on_applied(const Entry& entry, Verdict verdict) {
  log_moved_at_ = replica_.now();
  const auto found = authors_.find(entry.author.member);
  if (found != authors_.end() && entry.kind == EntryKind::kChat && verdict != Verdict::kOutOfTurn) {
    Author& author = found->second;
    const uint64_t ordinal = replica_.ledger().present(entry.author)->lines;
    while (!author.lines.empty() && author.saved < ordinal) {
      // A snapshot has passed over the earlier ones.
      if (author.saved + 1 < ordinal || entry.is_blank) {
        end_first(author, Fate::kLost, Loss::kForgotten);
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
  for (auto& [id, author] : authors_) {
    const Account* account = replica_.ledger().account(id);
    const bool is_latest = account && account->boot == author.boot;
    while (is_latest && !author.lines.empty() && author.saved < account->lines)
      end_first(author, Fate::kLost, Loss::kForgotten);
    // A run that was dropped rejoins by itself, and its requests still stand.
    if (is_latest && account->presence == Presence::kExpired) {
      doubt(author);
    } else if (!is_latest || account->presence != Presence::kPresent) {
      while (!author.lines.empty()) end_first(author, Fate::kLost, Loss::kAuthorGone);
    }
  }
  std::erase_if(authors_, [](const auto& each) { return each.second.lines.empty(); });
}

void UnsavedLines::close() {
  for (auto& [id, author] : authors_) doubt(author);
}

bool UnsavedLines::any_of_members() const {
  return std::ranges::any_of(authors_, [this](const auto& each) {
    return replica_.ledger().present({each.first, each.second.boot}) != nullptr;
  });
}

size_t UnsavedLines::own_lines() const {
  const auto own = authors_.find(replica_.id());
  return own == authors_.end() ? 0 : own->second.lines.size();
}

void UnsavedLines::sign_own(const RequestQueue& own, Alarm& alarm) {
  const Ledger& ledger = replica_.ledger();
  const Time waits_since = own.chat_waits_since();
  const Account* self = waits_since == kNever ? nullptr : ledger.present(replica_.seat());
  if (!self || !ledger.may_chat(replica_.id())) return;
  // While the call works, a line only waits for its turn, and to spread it would add to the load.
  // Only the host and its deputies hear often enough that it works to go by a short silence.
  const Time worked_at = std::max(log_moved_at_, replica_.host.able_at());
  Time due = worked_at + kIdlePatience;
  if (replica_.leader.is_self() || replica_.leader.is_close())
    due = std::min(due, std::max(waits_since, worked_at) + kSpreadAfter);
  if (replica_.now() < due) return alarm.no_later_than(due);

  SignedLine line{.author = replica_.seat(), .after = ledger.applied()};
  std::vector<MemberId> kicked = orders_.kicked();
  for (const Unsaved::Order& order : own.waiting_orders()) {
    if (order.kicks && order.target != kNobody) kicked.push_back(order.target);
  }
  for (const MemberId member : kicked) {
    if (line.kicked.contains(member)) continue;
    if (line.kicked.full()) return;
    line.kicked.push_back(member);
  }
  while (has_room_for(replica_.id())) {
    const auto text = own.waiting_line(held_through(*self) - self->lines);
    if (!text) return;
    line.ordinal = held_through(*self) + 1;
    line.text = *text;
    line.signature = replica_.transport.sign(signed_part(line));
    keep(*self, line);
  }
}

void UnsavedLines::pass_on(Author& author, MemberId to, Alarm& alarm) {
  const Time now = replica_.now();
  Neighbour& neighbour = author.neighbours[to];
  const uint64_t holds = std::max(neighbour.holds, author.saved);
  if (holds >= author.through()) return;
  neighbour.sent = now >= neighbour.again ? holds : std::max(neighbour.sent, holds);
  for (; neighbour.sent < std::min(author.through(), holds + kLinesInFlight); ++neighbour.sent) {
    const SignedLine line = decoded(author.lines[neighbour.sent - author.saved].message);
    if (line.after > replica_.ledger().applied() || line.kicked.contains(to)) return;
    if (const Time clear = replica_.transport.clear_at(to, Priority::kBulk); clear > now)
      return alarm.no_later_than(clear);
    replica_.post.send(to, line, 1, Priority::kBulk);
    neighbour.again = now + std::max(kFastestRepeat, replica_.post.timeout(to));
  }
  alarm.no_later_than(neighbour.again);
}

void UnsavedLines::poll(const RequestQueue& own, Alarm& alarm) {
  review();
  sign_own(own, alarm);
  if (authors_.empty()) return;
  std::vector<MemberId> neighbours = replica_.tree.children();
  neighbours.push_back(replica_.tree.parent());
  const std::vector<MemberId> kicked = orders_.kicked();
  for (const MemberId to : neighbours) {
    if (!replica_.ledger().roster().find(to) || std::ranges::count(kicked, to) > 0) continue;
    for (auto& [id, author] : authors_) {
      if (id != to && replica_.ledger().present({id, author.boot}) &&
          std::ranges::count(kicked, id) == 0)
        pass_on(author, to, alarm);
    }
  }
}

}  // namespace lanternhall::control
