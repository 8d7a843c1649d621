#pragma once

#include "core/keeper/wire/messages.h"

namespace lanternhall::keeper {

// Says who may read a record and stand as its host. It is the result of applying the changes in the
// record's log.
class AccessList {
 public:
  // Twice what a call's members remember, so that the keeper forgets nobody before they do.
  static constexpr size_t kMostPeople = 2048;
  static constexpr size_t kMostSecrets = 1025;
  static constexpr size_t kMostEndorsements = 4096;
  static constexpr size_t kMostKicks = 256;
  static constexpr size_t kMostBytes = 19 * kMostPeople + sizeof(WrappedKey) * kMostSecrets +
                                       8 * kMostEndorsements + 16 * kMostKicks + 181;

  Role role_of(MemberId member) const;
  // What a stranger who holds these keys may do.
  AccessStatus status_at_door(const PublicKey& secret, const std::optional<PublicKey>& code) const;
  std::optional<WrappedKey> key_for(const Credentials& shown) const;
  // Where the meeting that first admitted that member began, if one has.
  std::optional<Position> reads_after(MemberId member) const;
  Position meeting_began() const { return meeting_began_; }
  Position deleted_through() const { return deleted_through_; }
  const BanFilter& bans() const { return bans_; }
  bool has_moderator_in(const BanFilter& bans) const;
  // Who signed that member's ban, unless this list knows of an earlier kick of the signer.
  MemberId kicker_of(MemberId member) const;

  // Ignores a change that needs an endorsement, unless it has a valid one that has not been used
  // before.
  void apply(const Change& change, Position position, const CipherSuite& suite,
             const RecordId& record);
  void recall(const Change& change, const CipherSuite& suite, const RecordId& record);
  bool wants_recalls_from(MemberId member) const {
    return may_recall_after(member) < additions.recalled_after.value_or(UINT64_MAX);
  }
  // An unban also shows that there was a kick.
  void note_kick(const Change& order, const CipherSuite& suite);
  // Empties the list for an opening, which builds it anew.
  void clear();
  void apply_unchecked(const Change& change);
  // Marks the endorsement as used. Returns false if it already was.
  bool use_up(const Endorsement& endorsement, const CipherSuite& suite);
  bool has_used(const Endorsement& endorsement, const CipherSuite& suite) const;

  static void fields(auto& self, auto& codec) {
    list(codec, self.people_, kMostPeople);
    codec(self.door_, self.secret_, self.code_, self.bans_, self.meeting_began_,
          self.deleted_through_);
    list(codec, self.keys_, kMostSecrets);
    list(codec, self.used_, kMostEndorsements);
  }

  // The fields that store format 2 lacked, which therefore come last in a Head.
  struct Additions {
    struct Kick {
      MemberId member = kNobody;
      MemberId by = kNobody;

      static void fields(auto& self, auto& codec) { codec(self.member, self.by); }
    };
    std::vector<Kick> kicks;
    std::optional<Position> recalled_after;
    bool is_closed = false;  // nobody has been admitted since a meeting ended

    static void fields(auto& self, auto& codec) {
      list(codec, self.kicks, kMostKicks);
      codec(self.recalled_after, self.is_closed);
    }
  };
  Additions additions;
  // The call's members then decide who comes in, by grants that no server can read, and those may
  // make moderators whom this list takes for guests. So the door and the lifting of bans need no
  // endorsement. That gives a dishonest host nothing new, since it can list any identity anyway.
  bool demands_grants = false;

 private:
  struct Person {
    MemberId member = kNobody;
    Role role = Role::kStranger;
    Position reads_after = 0;

    static void fields(auto& self, auto& codec) { codec(self.member, self.role, self.reads_after); }
  };
  enum class EndorsementId : uint64_t {};

  static EndorsementId id_of(const Endorsement& endorsement, const CipherSuite& suite);
  Position may_recall_after(MemberId member) const;
  bool needs_endorsement(const Change& change) const;
  bool use_endorsement(const Change& change, const CipherSuite& suite, const RecordId& record);
  void set_role(MemberId member, Role role);

  std::vector<Person> people_;  // the least recently changed first
  Door door_ = Door::kOpen;
  PublicKey secret_{};
  std::optional<PublicKey> code_;  // all zeros from a ban until the next code
  BanFilter bans_;
  Position meeting_began_ = 0;
  Position deleted_through_ = 0;
  std::vector<WrappedKey> keys_;
  std::vector<EndorsementId> used_;
};

}  // namespace lanternhall::keeper
