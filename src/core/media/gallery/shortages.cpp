#include "core/media/gallery/shortages.h"

#include <utility>

namespace lanternhall::media {
namespace {

constexpr Duration kWorthReporting = 500ms;

}  // namespace

// If a picture lacks room in two places, only the first that is noted is reported.
void Shortages::note(Time now, const SourceId& source, ShortLink link, MemberId of) {
  Entry* entry = find_source(entries_, source);
  if (entry == nullptr) entry = &entries_.emplace_back(Entry{.id = source, .since = now});
  if (!entry->noted) *entry = {source, link, of, entry->since, true};
}

void Shortages::sweep(Time now) {
  const Time before = std::exchange(swept_, now);
  if (!entries_.empty()) total_ += now - std::max(before, entries_.front().since);
  std::erase_if(entries_, [](const Entry& entry) { return !entry.noted; });
  for (Entry& entry : entries_) entry.noted = false;
}

void Shortages::report(Time now, const Roster& roster, MemberId self, PeerStats& stats) const {
  stats.video_stopped_for = total_;
  for (const Entry& entry : entries_) {
    const Member* sender = roster.find(entry.id.member);
    const Member* owner = roster.find(entry.of);
    if (now - entry.since < kWorthReporting || sender == nullptr || owner == nullptr) continue;
    stats.stopped_video.push_back({.name = sender->name,
                                   .track = entry.id.track,
                                   .link = entry.link,
                                   .of = owner->name,
                                   .own_picture = entry.id.member == self,
                                   .own_link = entry.of == self});
  }
}

}  // namespace lanternhall::media
