#pragma once

#include "browser/page_store.h"
#include "room/minute_book.h"

namespace lanternhall::browser {

// What a member's stored log says, read with no call.
struct Recollection {
  struct Deletion {
    uint64_t time_ms = 0;
    bool is_of_all_meetings = false;
    friend bool operator==(const Deletion&, const Deletion&) = default;
  };

  Recollection(const KeptMember& kept, const std::string& name, size_t most_meetings,
               uint64_t through = UINT64_MAX);

  room::MinuteBook minutes;
  std::vector<Deletion> deletions;
  bool is_moderator = false;
};

// The members of one call that this browser has been. There is one for each name, so that people
// can share a browser. No two calls see the same identity.
class EarlierVisits {
 public:
  // The key under which that member is stored. With an empty name, it is the prefix of all of that
  // call's keys.
  static std::string key_of(const Invite& invite, std::string_view name);

  // One that is damaged, or that the call never knew, is left out.
  void add(std::string_view key, std::span<const Bytes> entries);

  // The name under which that person is kept, whatever the spelling. Empty if they are new here.
  std::string known_as(std::string_view name) const;
  // Each gives the name of such a member, or nothing.
  std::string removed() const;
  std::string moderator() const;

  // For the preview: who they are, and the meetings of which they have minutes, with numbers.
  nlohmann::json summary();
  // Null if the summary gave no such number.
  const room::Minutes* minutes(size_t number) const;

 private:
  std::map<std::string, KeptMember, std::less<>> members_;
  std::vector<room::Minutes> numbered_;
};

}  // namespace lanternhall::browser
