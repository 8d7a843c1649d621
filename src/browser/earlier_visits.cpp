#include "browser/earlier_visits.h"

#include <fmt/format.h>

#include "core/log/replay.h"
#include "core/membership/names.h"
#include "session/translation.h"

namespace lanternhall::browser {

using nlohmann::json;

Recollection::Recollection(const KeptMember& kept, const std::string& name, size_t most_meetings,
                           uint64_t through)
    : minutes(name, most_meetings, kept.unsaved) {
  const auto on_event = [this](const Event& logged) {
    const CallEvent event = translated_from_log(logged);
    if (room::deletes_chat(event))
      deletions.push_back({event.time_ms, room::deletes_all_meetings_chat(event)});
    minutes.on_event(event);
  };
  const control::Replay replay{
      .on_event = on_event,
      .on_present = [this](const std::string& who) { minutes.current().note_present(who); },
      .on_foreign =
          [&] {
            minutes = {name, most_meetings, kept.unsaved};
          },
      .on_doubt = [this] { minutes.current().note_doubt(); }};
  const auto own = replay.run(kept.state, kept.state.starts, through, kept.profile.member);
  is_moderator = own && own->member.appointed() && own->presence != control::Presence::kKicked;
}

std::string EarlierVisits::key_of(const Invite& invite, std::string_view name) {
  return fmt::format("{:016x} {}", invite.call, name);
}

void EarlierVisits::add(std::string_view key, std::span<const Bytes> entries) {
  Result<KeptMember> kept = read_entries(entries);
  if (kept && (kept->state.holds_log() || !kept->forks.empty() || kept->profile.kicked))
    members_[std::string(key.substr(key.find(' ') + 1))] = std::move(*kept);
}

std::string EarlierVisits::known_as(std::string_view name) const {
  if (members_.contains(name)) return std::string(name);
  for (const auto& [known, kept] : members_) {
    if (control::alike_but_for_case(known, name)) return known;
  }
  return {};
}

std::string EarlierVisits::removed() const {
  for (const auto& [name, kept] : members_) {
    if (kept.profile.kicked) return name;
  }
  return {};
}

std::string EarlierVisits::moderator() const {
  for (const auto& [name, kept] : members_) {
    if (Recollection(kept, name, 0).is_moderator) return name;
  }
  return {};
}

json EarlierVisits::summary() {
  json members = json::array();
  for (const auto& [name, kept] : members_) {
    Recollection past(kept, name, SIZE_MAX);
    json meetings = json::array();
    const auto offer = [&](Recollection& log, bool set_aside) {
      log.minutes.note_departure(0);
      for (const room::Minutes* minutes : log.minutes.attended()) {
        meetings.push_back({{"number", numbered_.size()},
                            {"began_ms", minutes->began_ms()},
                            {"set_aside", set_aside}});
        numbered_.push_back(*minutes);
      }
    };
    offer(past, false);
    // A deletion that a later log has, and this one lacks, came after all of its chat.
    std::vector<Recollection::Deletion> later = past.deletions;
    for (size_t place = kept.forks.size(); place-- > 0;) {
      const Result<KeptMember> former = read_entries({&kept.forks[place], 1});
      if (!former) continue;
      Recollection fork(*former, name, SIZE_MAX);
      for (const Recollection::Deletion& deletion : later) {
        if (std::ranges::count(fork.deletions, deletion) > 0) continue;
        if (deletion.is_of_all_meetings) fork.minutes.delete_earlier_chat();
        fork.minutes.current().delete_chat_afterwards();
      }
      later.insert(later.end(), fork.deletions.begin(), fork.deletions.end());
      offer(fork, true);
    }
    members.push_back({{"name", name}, {"moderator", past.is_moderator}, {"meetings", meetings}});
  }
  return members;
}

const room::Minutes* EarlierVisits::minutes(size_t number) const {
  return number < numbered_.size() ? &numbered_[number] : nullptr;
}

}  // namespace lanternhall::browser
