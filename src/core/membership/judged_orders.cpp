#include "core/membership/judged_orders.h"

#include <algorithm>

namespace lanternhall::control {
namespace {

constexpr size_t kMostRuns = 128;
constexpr size_t kMostDecisions = 1024;

size_t lane_index(const Entry& order) { return static_cast<size_t>(lane_of(order.kind)); }

}  // namespace

std::optional<JudgedOrders::Decision> JudgedOrders::decision_in(const Entry& order,
                                                                Position position) {
  const EntryKind subject = traits_of(order.kind).subject;
  if (subject == kNoSubject) return std::nullopt;
  const bool undoes = order.kind != subject;
  return Decision{subject,
                  order.targets.empty() ? kNobody : order.targets[0],
                  undoes ? uint8_t{1} : order.setting,
                  order.author.member,
                  position,
                  id_of_order(order)};
}

bool have_same_subject(const Entry& order, const Entry& other) {
  const auto one = JudgedOrders::decision_in(order);
  const auto another = JudgedOrders::decision_in(other);
  return one && another && one->is_about(*another);
}

const JudgedOrders::Decision* JudgedOrders::unseen_by(const Entry& order) const {
  const std::optional<Decision> own = decision_in(order);
  const auto last = std::ranges::find_if(
      decisions_, [&](const Decision& each) { return own && own->is_about(each); });
  const bool is_unseen = last != decisions_.end() && last->author != order.author.member &&
                         last->position > order.seen && last->order != order.follows_order;
  return is_unseen ? &*last : nullptr;
}

bool JudgedOrders::is_overruled(const Entry& order) const {
  const Decision* unseen = unseen_by(order);
  const std::optional<Decision> own = decision_in(order);
  return unseen && own && unseen->value != own->value;
}

const JudgedOrders::Run* JudgedOrders::find(const RunId& id) const {
  const auto found = std::ranges::find(runs_, id, &Run::id);
  return found == runs_.end() ? nullptr : &*found;
}

bool JudgedOrders::contains(const Entry& order) const {
  const Run* run = find(order.author);
  return run && order.number <= run->last_number[lane_index(order)];
}

bool JudgedOrders::has_lapsed(const Entry& order) const {
  const Run* run = find(order.author);
  return order.seen < std::max(cutoff_, run ? run->cutoff : 0);
}

bool JudgedOrders::is_retry(const Entry& order) const {
  return order.token != 0 && std::ranges::any_of(runs_, [&](const Run& run) {
           return run.id.member == order.author.member && run.id != order.author &&
                  std::ranges::count(run.tokens, order.token) > 0;
         });
}

// If the oldest run's record is dropped to make room, the cutoff moves past it, so that none of its
// orders can count again.
JudgedOrders::Run& JudgedOrders::touch(const RunId& id, Position position) {
  if (const auto known = std::ranges::find(runs_, id, &Run::id); known != runs_.end()) {
    std::rotate(known, known + 1, runs_.end());
  } else {
    if (runs_.size() == kMostRuns) {
      cutoff_ = std::max(cutoff_, runs_.front().changed_at);
      runs_.erase(runs_.begin());
    }
    runs_.push_back({.id = id});
  }
  runs_.back().changed_at = std::max(runs_.back().changed_at, position);
  return runs_.back();
}

void JudgedOrders::note(const Entry& order, bool took_effect, Position position) {
  Run& run = touch(order.author, position);
  run.last_number[lane_index(order)] = order.number;
  // A late order that only agrees with an earlier decision does not take that decision over.
  // Otherwise the next late order of the same run could undo it.
  if (const std::optional<Decision> own = decision_in(order, position);
      own && took_effect && (!unseen_by(order) || is_overruled(order))) {
    std::erase_if(decisions_, [&](const Decision& each) { return own->is_about(each); });
    if (decisions_.size() == kMostDecisions) decisions_.erase(decisions_.begin());
    decisions_.push_back(*own);
  }
  // A change of council is done only once the seats have changed. Until then a retry asks anew.
  if (!took_effect || order.token == 0 || order.kind == EntryKind::kSetCouncil) return;
  if (run.tokens.size() == kMostSignedOrders) run.tokens.erase(run.tokens.begin());
  run.tokens.push_back(order.token);
}

void JudgedOrders::cut_off(Position position) {
  cutoff_ = position;
  runs_.clear();
  decisions_.clear();
}

void JudgedOrders::cut_off(const RunId& run, Position position) {
  if (position > cutoff_) touch(run, position).cutoff = position;
}

Bytes JudgedOrders::encode() const {
  size_t room = 3 * sizeof(Position) + decisions_.size() * sizeof(Decision);
  for (const Run& run : runs_) room += sizeof(Run) + run.tokens.size() * sizeof(uint64_t);
  Bytes bytes(room);
  Writer out(bytes);
  Encoder{out}(cutoff_, uint64_t{runs_.size()});
  for (const Run& run : runs_) {
    Encoder{out}(run.id, run.changed_at, run.cutoff, uint64_t{run.tokens.size()});
    for (const uint64_t number : run.last_number) out.varint(number);
    for (const uint64_t token : run.tokens) out.fixed(token);
  }
  out.varint(decisions_.size());
  for (const Decision& decision : decisions_) Encoder{out}(decision);
  bytes.resize(out.size());
  return bytes;
}

bool JudgedOrders::decode(ByteView bytes) {
  Reader in(bytes);
  Decoder{in}(cutoff_);
  runs_.resize(in.varint_up_to(kMostRuns));
  for (Run& run : runs_) {
    Decoder{in}(run.id, run.changed_at, run.cutoff);
    run.tokens.resize(in.varint_up_to(kMostSignedOrders));
    for (uint64_t& number : run.last_number) number = in.varint();
    for (uint64_t& token : run.tokens) token = in.fixed<uint64_t>();
  }
  decisions_.resize(in.varint_up_to(kMostDecisions));
  for (Decision& decision : decisions_) Decoder{in}(decision);
  return in.ok() && in.remaining() == 0;
}

}  // namespace lanternhall::control
