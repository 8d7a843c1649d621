#include "core/log/delivery/fetcher.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Duration kFastestRetry = 25ms;
// On a thin downlink an answer waits for each keyframe, and asking again would bring it twice.
constexpr Duration kPauseBehindVideo = 250ms;
constexpr Duration kReordering = 5ms;
constexpr Duration kSlowestRetry = 2s;
constexpr size_t kTriesOfASource = 3;
constexpr Position kBackfillStep = 64;
// In a busy chat, a member that gets no events through the tree keeps up by asking at intervals.
constexpr Duration kKeepAskingFor = 500ms;
constexpr Duration kAskingInterval = 100ms;
constexpr Duration kHopelessAfter = 30s;
constexpr Duration kSeatedWithin = 4s;
constexpr size_t kTriesOfFirstParent = 8;

// A host cannot send the log to a whole crowd, so each gets it from its parent.
bool is_in_crowd(const Replica& replica) {
  return replica.store.last() == 0 &&
         (replica.transport.is_large_call() || replica.transport.is_crowded());
}

}  // namespace

bool Pieces::keep(Position after, Piece piece) {
  Piece& kept = by_start[after];
  const bool longer = piece.through > kept.through;
  if (longer) kept = std::move(piece);
  if (by_start.size() > kMostSnapshotParts) by_start.erase(std::prev(by_start.end()));
  return longer;
}

Stretches Pieces::holes(Stretch stretch) const {
  Stretches holes;
  for (const auto& [after, piece] : by_start) {
    if (after >= stretch.through || holes.size() + 1 == kMostStretches) break;
    if (after > stretch.after) holes.push_back({stretch.after, after});
    stretch.after = std::max(stretch.after, piece.through);
  }
  if (stretch.after < stretch.through) holes.push_back(stretch);
  return holes;
}

void Fetcher::note_ahead(MemberId member, Position commit, Duration patience) {
  if (commit <= replica_.commit()) return;
  if (goal_ <= replica_.commit()) {
    due_ = replica_.now() + patience;
    source_ = kNobody;
    failures_ = 0;
  }
  if (commit >= goal_) ahead_ = member;
  goal_ = std::max(goal_, commit);
}

void Fetcher::on_news(MemberId from, const News& news) {
  LogStore& store = replica_.store;
  const Position before = replica_.commit();
  const Position after = news.previous.position;
  Position through = after;
  for (Reader in(news.entries); in.remaining() > 0; ++through) {
    in.varint();
    in.blob();
  }
  const auto piece = [&] {
    return Pieces::Piece{through, news.previous.term, {news.entries.begin(), news.entries.end()}};
  };
  bool of_use = false;
  const bool leading = replica_.leader.is_self();
  if (through > std::max(after, before) && !leading) {
    if (news.answer.question != 0) fetched_at_ = replica_.now();
    of_use = early_.keep(after, piece());
    take_pieces();
  } else if (through > after && after < store.oldest()) {
    of_use = older_.keep(after, piece());
    take_older_pieces();
  }
  if (!leading && store.holds(news.commit)) replica_.commit_through(news.commit.position);
  if (replica_.commit() > before) doubts_tail_ = false;
  if (news.answer.question == 0) {
    told_at_ = replica_.now();
    note_ahead(from, news.commit.position, kReordering);
    // The sender had room for only these entries and will send the rest, so there is no need to ask
    // at once.
    if (through > after && replica_.commit() == through && failures_ == 0)
      due_ = replica_.now() + kAskingInterval;
    // An order may be waiting behind what is missing. Asking is then the reply.
    // One that has no log yet must go on to others, since perhaps only the leader can begin it.
    const bool seeks_start = store.last() == 0 && failures_ > 0;
    if (news.wants_reply && news.commit.position > replica_.commit() && !seeks_start) {
      source_ = proven_ = from;
      prompted_ = true;
      failures_ = 0;
      due_ = replica_.now();
    }
    return;
  }
  if (!leading) goal_ = std::max(goal_, news.commit.position);
  on_answer(from, news.answer, of_use);
}

void Fetcher::take_pieces() {
  const LogStore& store = replica_.store;
  for (auto& pieces = early_.by_start; !pieces.empty(); pieces.erase(pieces.begin())) {
    const auto& [after, piece] = *pieces.begin();
    if (after > store.last()) return;
    const bool unchecked = piece.previous_term == 0 && after <= replica_.commit();
    if (!unchecked && !store.holds({piece.previous_term, after})) {
      doubts_tail_ = true;
    } else if (const std::optional<Position> reached = replica_.take(after, piece.bytes)) {
      replica_.commit_through(*reached);
    }
  }
}

void Fetcher::take_older_pieces() {
  LogStore& store = replica_.store;
  for (auto& pieces = older_.by_start; !pieces.empty(); pieces.erase(std::prev(pieces.end()))) {
    const auto& [after, piece] = *pieces.rbegin();
    if (piece.through < store.oldest()) return;
    store.add_older(after, piece.bytes);
  }
}

std::optional<StoredSnapshot> Fetcher::on_part(MemberId from, const SnapshotPart& part) {
  if (replica_.store.last() > 0) return std::nullopt;
  if (std::exchange(parts_cover_, part.covers) != part.covers) parts_ = {};
  on_answer(from, part.answer,
            parts_.keep(part.number, {part.number + 1, 0, {part.bytes.begin(), part.bytes.end()}}));
  if (!parts_.holes({0, part.parts}).empty()) return std::nullopt;
  StoredSnapshot snapshot{part.covers};
  for (const auto& [number, piece] : std::exchange(parts_, {}).by_start) {
    snapshot.bytes.insert(snapshot.bytes.end(), piece.bytes.begin(), piece.bytes.end());
  }
  return snapshot;
}

void Fetcher::on_answer(MemberId from, const InAnswer& answer, bool of_use) {
  const Time now = replica_.now();
  // An answer that comes after its source was given up is still better than none.
  const bool is_late = of_use && from != source_ && failures_ > 0 && replica_.store.last() == 0;
  if (is_late) source_ = from;
  if (of_use) {
    failures_ = 0;
    proven_ = from;
  }
  if (!is_late && (from != source_ || answer.question != question_ || answered_)) return;
  answered_ = answer.last;
  if (answer.busy) found_busy_at_ = now;
  if (!answer.last) {
    due_ = now + std::max(fastest_retry(), replica_.post.timeout(source_) / 2);
  } else if (goal_ <= replica_.commit() && left_out()) {
    failures_ = 0;
    due_ = now + kAskingInterval;
  } else if (failures_ == 0) {
    due_ = now + kReordering;
  } else {
    source_ = kNobody;
    if (now - found_busy_at_ <= kSlowestRetry) due_ = std::min(due_, now + kFastestRetry);
    if (goal_ > replica_.commit() && from == replica_.leader.id()) {
      refused_since_ = std::min(refused_since_, now);
      hopeless_ = now - refused_since_ > kHopelessAfter && has_asked_everyone();
    }
  }
}

bool Fetcher::stuck() const {
  return goal_ > replica_.commit() && failures_ > kTriesOfASource &&
         replica_.now() - found_busy_at_ > kSlowestRetry;
}

bool Fetcher::has_asked_everyone() const {
  return failures_ > 2 * replica_.transport.contacts().size();
}

Duration Fetcher::fastest_retry() const {
  const bool thin = replica_.transport.self().profile.downlink_kbps != 0;
  return thin && fetched_at_ > replica_.now() - kKeepAskingFor ? kPauseBehindVideo : kFastestRetry;
}

bool Fetcher::left_out() const {
  const Time lately = replica_.now() - kKeepAskingFor;
  return fetched_at_ > lately && told_at_ < lately;
}

std::optional<Fetch> Fetcher::next_question() const {
  const LogStore& store = replica_.store;
  if (goal_ > replica_.commit() && store.last() == 0) {
    const bool is_fresh =
        replica_.context.config.is_linked_device || (hopeless_ && replica_.host.id() == kNobody);
    return Fetch{.purpose = is_fresh ? Fetch::Purpose::kFreshStart : Fetch::Purpose::kStart,
                 .wanted = parts_.holes({0, kMostSnapshotParts + 1})};
  }
  if (goal_ > replica_.commit()) {
    // After a restart, an answer that fits the log's end shows that all before it is committed.
    const bool restarted = !replica_.ledger().present(replica_.run());
    const Position after =
        restarted && !doubts_tail_ ? std::min(store.last(), goal_ - 1) : replica_.commit();
    using enum Fetch::Purpose;
    const bool is_stranded =
        restarted && (replica_.freshness.lacks_keeper() ||
                      (replica_.attendance.has_attended() && !replica_.attendance.has_joined()));
    return Fetch{.purpose = is_stranded ? kReentry
                            : prompted_ ? kOrder
                                        : kCatchUp,
                 .wanted = early_.holes({after, goal_ + kBackfillStep})};
  }
  if (left_out() && !replica_.leader.is_self()) {
    return Fetch{.wanted = early_.holes({replica_.commit(), replica_.commit() + kBackfillStep})};
  }
  // A seat gives no right to the chat of earlier meetings.
  const Position first = std::min(replica_.ledger().withheld_from(replica_.id()),
                                  replica_.older_entries.needed_after());
  if (!store.takes_older() || store.oldest() <= first || !replica_.has_seat(replica_.id()))
    return std::nullopt;
  const Position after = store.oldest() - std::min(store.oldest() - first, kBackfillStep);
  return Fetch{.purpose = Fetch::Purpose::kBackfill,
               .wanted = older_.holes({after, store.oldest()})};
}

// The parent comes first, since that spares the host. Then those two take turns with everyone else.
MemberId Fetcher::choose_source() const {
  const MemberId parent = replica_.tree.parent();
  if (parent != kNobody && failures_ < kTriesOfFirstParent && is_in_crowd(replica_)) return parent;
  if (failures_ == 0 && goal_ > replica_.commit()) {
    const bool spares_host = parent != kNobody && replica_.transport.is_large_call();
    return spares_host || event_push_.commit_of(parent) > replica_.commit() ? parent : ahead_;
  }
  std::array upstream{replica_.leader.id(), parent};
  if (failures_ % 4 == 1) std::ranges::reverse(upstream);
  for (const MemberId first : upstream) {
    const bool other = first != kNobody && first != source_ && first != replica_.id();
    if (other && (failures_ % 2 == 1 || failures_ == 0)) return first;
  }
  return nearest(failures_ == 0 ? 0 : (failures_ - 1) / 2);
}

// Direct paths come first, because answers are the first thing that a busy relay drops.
MemberId Fetcher::nearest(size_t rank) const {
  std::vector<std::tuple<bool, Duration, MemberId>> order;
  for (const Contact& contact : replica_.transport.contacts()) {
    order.emplace_back(contact.path != Path::kDirect, contact.round_trip, contact.id);
  }
  std::ranges::sort(order);
  return order.empty() ? kNobody : std::get<MemberId>(order[rank % order.size()]);
}

void Fetcher::poll(Alarm& alarm) {
  const Time now = replica_.now();
  const HistoryId history = replica_.store.history();
  const bool moved = std::exchange(history_, history) != history;
  if (moved) older_ = parts_ = {};
  if (moved || replica_.leader.is_self()) {
    goal_ = 0;
    early_ = {};
  }
  take_pieces();
  // A restarted peer serves nothing until the call has a host again, so its refusals until then do
  // not mean that the entries are gone.
  const bool advanced = std::exchange(commit_at_last_poll_, replica_.commit()) != replica_.commit();
  if (advanced || !replica_.leader.is_heard()) {
    refused_since_ = kNever;
    hopeless_ = false;
  }
  std::optional<Fetch> fetch = next_question();
  if (!fetch || fetch->wanted.empty()) return;
  if (const Time seated_by = replica_.started + kSeatedWithin;
      now < seated_by && replica_.tree.parent() == kNobody && is_in_crowd(replica_)) {
    return alarm.no_later_than(seated_by);
  }
  if (now >= due_) {
    const size_t tries = source_ == proven_ ? kTriesOfASource : 1;
    if (source_ == kNobody || failures_ >= tries) source_ = choose_source();
    fetch->question = ++question_;
    // The source keeps to the rate that this peer states for its downlink.
    fetch->datagrams = kMostDatagramsInAnAnswer;
    replica_.post.send(source_, *fetch,
                       failures_ < kTriesOfASource ? replica_.post.copies_for(source_) : 1);
    answered_ = prompted_ = false;
    const Duration wait = std::max(replica_.post.timeout(source_), fastest_retry());
    // A source that was busy is asked again soon, since in a crowd more members have the log every
    // moment.
    const Duration slowest =
        now - found_busy_at_ <= kSlowestRetry ? kPauseBehindVideo : kSlowestRetry;
    due_ = now + std::min(wait * static_cast<int>(1 + failures_++ / 4), slowest);
  }
  alarm.no_later_than(due_);
}

}  // namespace lanternhall::control
