#include "browser/earlier_visits.h"

#include <fmt/format.h>

#include "core/log/replay.h"
#include "core/membership/grant.h"
#include "core/membership/names.h"
#include "session/translation.h"

namespace lanternhall::browser {

using nlohmann::json;

namespace {

// In a label it comes between the name and the account. No name can hold it.
constexpr char kBeforeAccount = '\n';

}  // namespace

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
      .on_doubt = [this] { minutes.current().note_doubt(); },
      .on_grant =
          [this](std::string_view token) {
            if (const Result<Grant> grant = read_grant(token)) account = grant->account;
          }};
  const auto own = replay.run(kept.state, kept.state.starts, through, kept.profile.member);
  is_moderator = own && own->member.appointed() && own->presence != control::Presence::kKicked;
  if (own) account = own->member.account;
}

std::string EarlierVisits::key_of(const Invite& invite, std::string_view label) {
  return fmt::format("{:016x} {}", invite.call, label);
}

void EarlierVisits::add(std::string_view key, std::span<const Bytes> entries) {
  Result<KeptMember> kept = read_entries(entries);
  if (!kept || !(kept->state.holds_log() || !kept->forks.empty() || kept->profile.kicked)) return;
  const std::string label(key.substr(key.find(' ') + 1));
  const std::string name = label.substr(0, label.find(kBeforeAccount));
  const Recollection past(*kept, name, 0);
  std::string account = name == label ? past.account : label.substr(name.size() + 1);
  for (const Bytes& fork : kept->forks) {
    if (!account.empty()) break;
    if (const Result<KeptMember> former = read_entries({&fork, 1}))
      account = Recollection(*former, name, 0).account;
  }
  members_[label] = {name, account, past.is_moderator, std::move(*kept)};
}

bool EarlierVisits::has_account(std::optional<std::string_view> name) const {
  return std::ranges::any_of(members_, [&](const auto& each) {
    const Visitor& visitor = each.second;
    return !visitor.account.empty() && (!name || control::alike_but_for_case(visitor.name, *name));
  });
}

std::string EarlierVisits::known_as(std::string_view name, std::string_view account) const {
  const auto own = members_.find(name);
  if (own != members_.end() && own->second.may_be(account)) return own->first;
  for (const auto& [label, visitor] : members_) {
    if (visitor.may_be(account) && control::alike_but_for_case(visitor.name, name)) return label;
  }
  return {};
}

std::string EarlierVisits::new_label(std::string_view name, std::string_view account) const {
  return members_.contains(name) ? fmt::format("{}{}{}", name, kBeforeAccount, account)
                                 : std::string(name);
}

std::string EarlierVisits::removed() const {
  for (const auto& [label, visitor] : members_) {
    if (visitor.kept.profile.kicked) return visitor.name;
  }
  return {};
}

std::string EarlierVisits::moderator() const {
  for (const auto& [label, visitor] : members_) {
    if (visitor.is_moderator) return visitor.name;
  }
  return {};
}

json EarlierVisits::summary(std::string_view account) {
  json members = json::array();
  for (const auto& [label, visitor] : members_) {
    if (!visitor.may_be(account)) continue;
    const std::string& name = visitor.name;
    const KeptMember& kept = visitor.kept;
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
