#include "core/log/store/lineage.h"

#include <utility>

namespace lanternhall::control {
namespace {

// An excerpt also shows where a branch that the asker is on may have parted.
constexpr size_t kExcerptLooksBack = 4;
constexpr size_t kLongestNumber = 10;

}  // namespace

bool Lineage::knows(HistoryId history) const { return branch_from(history).has_value(); }

HistoryId Lineage::written_in(const LogEnd& log) const {
  HistoryId history = id_;
  for (size_t back = past_.size(); back > 0 && log <= past_[back - 1].kept; --back) {
    history = past_[back - 1].id;
  }
  return history;
}

LogEnd Lineage::kept_of(HistoryId history) const {
  const std::optional<Parting::Branch> branch = branch_from(history);
  return branch ? branch->kept : LogEnd{};
}

bool Lineage::note_meeting(HistoryId history) {
  return std::exchange(last_meeting_, std::max(last_meeting_, history)) < history;
}

Lineage Lineage::forked(HistoryId id, const LogEnd& log) const {
  Lineage next = *this;
  for (PastHistory& past : next.past_) past.kept = std::min(past.kept, log);
  next.past_.push_back({id_, log});
  next.id_ = id;
  return next;
}

Excerpt Lineage::excerpt(HistoryId around) const {
  const size_t after =
      std::ranges::upper_bound(past_, around, {}, &PastHistory::id) - past_.begin();
  const size_t first = std::min(after - std::min(after, kExcerptLooksBack),
                                past_.size() - std::min(past_.size(), Excerpt::kMost));
  Excerpt excerpt{
      .id = id_, .from_start = first == 0, .unelected = unelected_, .last_meeting = last_meeting_};
  size_t at = first;
  for (; at < past_.size() && !excerpt.past.full(); ++at) excerpt.past.push_back(past_[at]);
  excerpt.next = at < past_.size() ? past_[at].id : id_;
  return excerpt;
}

std::optional<Parting::Branch> Lineage::branch_from(HistoryId history) const {
  if (history == id_) return Parting::Branch{};
  const auto past = std::ranges::lower_bound(past_, history, {}, &PastHistory::id);
  if (past == past_.end() || past->id != history) return std::nullopt;
  return Parting::Branch{past->kept, past + 1 == past_.end() ? id_ : (past + 1)->id};
}

std::optional<Parting> Lineage::parting_from(const Excerpt& other) const {
  const auto parting_at = [&](HistoryId common, Parting::Branch own, Parting::Branch theirs) {
    own.last_meeting = last_meeting_;
    theirs.last_meeting = other.last_meeting;
    return Parting{own, theirs, std::max(unelected_, other.unelected) > common};
  };
  if (const auto own = branch_from(other.id)) return parting_at(other.id, *own, {});
  HistoryId following = other.next;
  for (size_t back = other.past.size(); back > 0; --back) {
    const PastHistory& past = other.past[back - 1];
    if (const auto own = branch_from(past.id))
      return parting_at(past.id, *own, {past.kept, following});
    following = past.id;
  }
  return std::nullopt;
}

Lineage Lineage::followed(const Excerpt& other) const {
  Lineage next;
  next.id_ = other.next;
  next.unelected_ = std::min(other.unelected, other.next);
  next.last_meeting_ = std::min(other.last_meeting, other.next);
  for (const PastHistory& past : past_) {
    if (other.from_start || past.id >= other.past[0].id) break;
    next.past_.push_back({past.id, std::min(past.kept, other.past[0].kept)});
  }
  next.past_.insert(next.past_.end(), other.past.begin(), other.past.end());
  return next;
}

size_t Lineage::most_bytes() const { return (4 + 3 * past_.size()) * kLongestNumber; }

void Lineage::write(Writer& out) const {
  Encoder{out}(id_, uint64_t{past_.size()});
  for (const PastHistory& past : past_) Encoder{out}(past);
  Encoder{out}(unelected_, last_meeting_);
}

Lineage Lineage::read(Reader& in) {
  Lineage lineage = read_unelected(in);
  Decoder{in}(lineage.unelected_);
  if (in.remaining() > 0) Decoder{in}(lineage.last_meeting_);
  return lineage;
}

Lineage Lineage::read_unelected(Reader& in) {
  Lineage lineage;
  Decoder{in}(lineage.id_);
  lineage.past_.resize(in.varint_up_to(in.remaining()));
  for (PastHistory& past : lineage.past_) Decoder{in}(past);
  lineage.unelected_ = lineage.id_;
  return lineage;
}

}  // namespace lanternhall::control
