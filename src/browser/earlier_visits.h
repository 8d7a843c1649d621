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
  std::string account;  // empty if it never joined with a grant
};

// The members of one call that this browser has been. There is one for each name and account, so
// that people can share a browser. No two calls see the same identity.
class EarlierVisits {
 public:
  // The key under which that member is stored. With an empty label, it is the prefix of all of that
  // call's keys.
  static std::string key_of(const Invite& invite, std::string_view label);

  // One that is damaged, or that the call never knew, is left out.
  void add(std::string_view key, std::span<const Bytes> entries);

  // Whether it takes an account to tell whose the member of that name is, or of any name.
  bool has_account(std::optional<std::string_view> name = std::nullopt) const;
  // The label under which that person is kept, whatever the name's spelling. Empty if they are new
  // here. A visitor with no grant has an empty account.
  std::string known_as(std::string_view name, std::string_view account) const;
  // The label for someone who is new here. It is the name, unless another account has that.
  std::string new_label(std::string_view name, std::string_view account) const;
  // Each gives the name of such a member, or nothing.
  std::string removed() const;
  std::string moderator() const;

  // For the preview: who they are, and the meetings of which they have minutes, with numbers.
  // The members of other accounts are left out.
  nlohmann::json summary(std::string_view account);
  // Null if the summary gave no such number.
  const room::Minutes* minutes(size_t number) const;

 private:
  struct Visitor {
    std::string name;
    std::string account;
    bool is_moderator = false;
    KeptMember kept;

    bool may_be(std::string_view whose) const { return account.empty() || account == whose; }
  };

  std::map<std::string, Visitor, std::less<>> members_;  // by label
  std::vector<room::Minutes> numbered_;
};

}  // namespace lanternhall::browser
