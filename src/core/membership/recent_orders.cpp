#include "core/membership/recent_orders.h"

#include <algorithm>

#include "core/membership/judged_orders.h"

namespace lanternhall::control {
namespace {

constexpr size_t kMostRecords = 128;

MemberId target_of(const Entry& order) {
  return order.targets.empty() ? kNobody : order.targets[0];
}

}  // namespace

bool RecentOrders::Record::is_rival_of(const Entry& order) const {
  const bool is_about_another =
      has_target(kind) && has_target(order.kind) && target != target_of(order);
  return kind == traits_of(order.kind).yields_to && !is_about_another;
}

// When there is no room, those go first that a later record makes needless, so that a run of mutes
// does not push out the last order about the door.
void RecentOrders::note(const Entry& order, bool took_effect, Position position) {
  records_.push_back(
      {order.kind, took_effect, target_of(order), order.author, id_of_order(order), position});
  if (records_.size() <= kMostRecords) return;
  const auto is_needless = [this](const Record& record) {
    const EntryTraits& traits = traits_of(record.kind);
    if (!record.took_effect || (traits.subject == kNoSubject && traits.yields_to == kNoSubject))
      return true;
    return std::ranges::any_of(records_, [&](const Record& later) {
      return later.position > record.position && later.took_effect && later.kind == record.kind &&
             later.target == record.target && later.author == record.author;
    });
  };
  const auto older_half = records_.begin() + kMostRecords / 2;
  const auto needless = std::find_if(records_.begin(), older_half, is_needless);
  records_.erase(needless != older_half ? needless : records_.begin());
}

// Waiting orders are stored in the sequence in which they were given, so the last one that the
// author knew of stands for all before it. Until that one is judged, nothing can be told.
bool RecentOrders::any_unknown_to(const Entry& order, const auto& matches) const {
  const uint64_t known = order.last_known_order.value_or(0);
  if (known != 0 && std::ranges::count(records_, known, &Record::id) == 0) return false;
  for (auto record = records_.rbegin(); record != records_.rend(); ++record) {
    if (record->position <= order.seen || record->id == known) break;
    if (record->took_effect && record->author != order.author && matches(*record)) return true;
  }
  return false;
}

// An author of release 0.6.0 would wait for its answer for ever.
bool RecentOrders::yields_to_another(const Entry& order) const {
  return order.last_known_order && any_unknown_to(order, [&](const Record& record) {
           return record.author.member != order.author.member && record.is_rival_of(order);
         });
}

bool RecentOrders::yields_to_its_author(const Entry& order) const {
  const EntryTraits& traits = traits_of(order.kind);
  return any_unknown_to(order, [&](const Record& record) {
    const bool has_same_subject = traits.subject != kNoSubject &&
                                  traits_of(record.kind).subject == traits.subject &&
                                  record.target == target_of(order);
    return record.author.member == order.author.member &&
           (has_same_subject || record.is_rival_of(order));
  });
}

Bytes RecentOrders::encode() const {
  Bytes bytes(records_.size() * 2 * sizeof(Record));
  Writer out(bytes);
  for (const Record& record : records_) Encoder{out}(record);
  bytes.resize(out.size());
  return bytes;
}

bool RecentOrders::decode(ByteView bytes) {
  Reader in(bytes);
  while (in.ok() && in.remaining() > 0 && records_.size() < kMostRecords)
    records_.push_back(read_as<Record>(in));
  return in.ok() && in.remaining() == 0;
}

}  // namespace lanternhall::control
