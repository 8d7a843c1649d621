#include "core/keeper/server/host_watch.h"

namespace lanternhall::keeper {
namespace {

// During a longer stop, a lone server may have run on another machine. One of three that moves is
// fenced by its partners.
constexpr Duration kLongestStop = 10s;

}  // namespace

HostWatch::HostWatch(const CipherSuite& suite, const Secret& keeper_secret, Notes& notes,
                     bool is_lone, Time now)
    : suite_(suite), key_(suite.derive(keeper_secret, "lanternhall 1 host watch")), notes_(notes) {
  if (notes.keeper != hash_of({}) || now < notes.until) notes = {hash_of({}), now, now};
  if (is_lone && now - notes.until > kLongestStop) notes.since = now;
}

void HostWatch::note(const RecordId& record, MemberId host, Term term, bool opens, Time now) {
  const uint64_t call = hash_of(record);
  Note& note = place_of(call);
  // An empty disk takes the certificate of a host that was replaced long ago.
  if (note.call != call || term >= note.term || opens) note = {call, host, term, now};
}

LastHost HostWatch::last_host(const RecordId& record, Time now) const {
  const uint64_t call = hash_of(record);
  const Note& note = place_of(call);
  if (note.call == call) return {note.host, note.term, now - notes_.since};
  return {.watched_for = now - std::max(notes_.since, note.written)};
}

}  // namespace lanternhall::keeper
