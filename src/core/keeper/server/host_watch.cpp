#include "core/keeper/server/host_watch.h"

namespace lanternhall::keeper {
namespace {

// During a longer stop, a lone server may have run on another machine. One of three that moves is
// fenced by its partners.
constexpr Duration kLongestStop = 10s;

// A meeting may reopen unasked after this long a silence, and needs as long again to do so.
constexpr Duration kNeededFor = 2 * kMeetingEndsAfter;

static_assert(sizeof(HostWatch::Memory) <= 4096);

}  // namespace

HostWatch::HostWatch(const CipherSuite& suite, const Secret& keeper_secret, Notes& notes,
                     bool is_lone, Time now, std::function<Run()> era)
    : suite_(suite),
      key_(suite.derive(keeper_secret, "lanternhall 1 host watch")),
      notes_(notes),
      era_(std::move(era)) {
  if (notes.keeper != hash_of({}) || now < notes.until) notes = {hash_of({}), now, now};
  if (is_lone && now - notes.until > kLongestStop) notes.since = now;
}

HostWatch::Note* HostWatch::find(uint64_t call) const {
  const auto found = std::ranges::find(notes_.places, call, &Note::call);
  return found == notes_.places.end() ? nullptr : &*found;
}

// The oldest note gives way. But just after a loss, the calls that have been reopened must not
// displace what the others still need.
HostWatch::Note& HostWatch::make_room(Time now) {
  const auto worth = [&](const Note& note) {
    const bool is_needed =
        note.call != 0 && note.written < first_noted_ && now - note.written < kNeededFor;
    return std::pair(is_needed, note.written);
  };
  Note& note = *std::ranges::min_element(notes_.places, {}, worth);
  Time& unknown_until = note.written < first_noted_ ? notes_.since : notes_.given_way;
  unknown_until = std::max(unknown_until, note.written);
  return note;
}

void HostWatch::note(const RecordId& record, MemberId host, Term term, bool opens, Time now) {
  if (noted_in_ != era_()) {
    noted_in_ = era_();
    notes_.since = std::max(notes_.since, notes_.given_way);
    first_noted_ = now;
  }
  const uint64_t call = hash_of(record);
  Note* note = find(call);
  // An empty disk takes the certificate of a host that was replaced long ago.
  if (!note || term >= note->term || opens)
    (note ? *note : make_room(now)) = {call, host, term, now};
}

LastHost HostWatch::last_host(const RecordId& record, Time now) const {
  const Time since = noted_in_ == era_() ? notes_.since : std::max(notes_.since, notes_.given_way);
  const Note* note = find(hash_of(record));
  return {note ? note->host : kNobody, note ? note->term : 0, now - since};
}

}  // namespace lanternhall::keeper
