#include "core/membership/judged_orders.h"

#include <algorithm>

namespace lanternhall::control {
namespace {

constexpr size_t kMostRuns = 128;

size_t lane_index(const Entry& order) { return static_cast<size_t>(lane_of(order.kind)); }

}  // namespace

const JudgedOrders::Run* JudgedOrders::find(const Seat& seat) const {
  const auto found = std::ranges::find(runs_, seat, &Run::seat);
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
           return run.seat.member == order.author.member && run.seat != order.author &&
                  std::ranges::count(run.tokens, order.token) > 0;
         });
}

// If a record must make room, the cutoff moves past it, so that none of its orders counts again.
JudgedOrders::Run& JudgedOrders::touch(const Seat& seat, Position position) {
  if (const auto known = std::ranges::find(runs_, seat, &Run::seat); known != runs_.end()) {
    std::rotate(known, known + 1, runs_.end());
  } else {
    if (runs_.size() == kMostRuns) {
      cutoff_ = std::max(cutoff_, runs_.front().changed_at);
      runs_.erase(runs_.begin());
    }
    runs_.push_back({.seat = seat});
  }
  runs_.back().changed_at = std::max(runs_.back().changed_at, position);
  return runs_.back();
}

void JudgedOrders::note(const Entry& order, bool took_effect, Position position) {
  Run& run = touch(order.author, position);
  run.last_number[lane_index(order)] = order.number;
  // A change of council is done only once the seats have changed. Until then a retry asks anew.
  if (!took_effect || order.token == 0 || order.kind == EntryKind::kSetCouncil) return;
  if (run.tokens.size() == kMostSignedOrders) run.tokens.erase(run.tokens.begin());
  run.tokens.push_back(order.token);
}

void JudgedOrders::cut_off(Position position) {
  cutoff_ = position;
  runs_.clear();
}

void JudgedOrders::cut_off(const Seat& run, Position position) {
  if (position > cutoff_) touch(run, position).cutoff = position;
}

Bytes JudgedOrders::encode() const {
  size_t room = 2 * sizeof(Position);
  for (const Run& run : runs_) room += sizeof(Run) + run.tokens.size() * sizeof(uint64_t);
  Bytes bytes(room);
  Writer out(bytes);
  Encoder{out}(cutoff_, uint64_t{runs_.size()});
  for (const Run& run : runs_) {
    Encoder{out}(run.seat, run.changed_at, run.cutoff, uint64_t{run.tokens.size()});
    for (const uint64_t number : run.last_number) out.varint(number);
    for (const uint64_t token : run.tokens) out.fixed(token);
  }
  bytes.resize(out.size());
  return bytes;
}

bool JudgedOrders::decode(ByteView bytes) {
  Reader in(bytes);
  Decoder{in}(cutoff_);
  runs_.resize(in.varint_up_to(kMostRuns));
  for (Run& run : runs_) {
    Decoder{in}(run.seat, run.changed_at, run.cutoff);
    run.tokens.resize(in.varint_up_to(kMostSignedOrders));
    for (uint64_t& number : run.last_number) number = in.varint();
    for (uint64_t& token : run.tokens) token = in.fixed<uint64_t>();
  }
  return in.ok() && in.remaining() == 0;
}

}  // namespace lanternhall::control
