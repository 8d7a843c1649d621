#pragma once

#include <utility>
#include <vector>

#include "core/boundary/context.h"
#include "core/log/replica/messages.h"
#include "core/log/store/revision.h"

namespace lanternhall::control {

inline constexpr Duration kHostIsGoneAfter = 5s;

// The newest host that this peer knows to have begun, and what hosts have told it.
class KnownHost {
 public:
  KnownHost(Context& context, Revision& revision, const Ledger& ledger)
      : context_(context), revision_(revision), ledger_(ledger) {}

  MemberId id() const { return id_; }
  // The low half of the boot id of the host's run. A member may have another name in each run.
  uint32_t run() const { return run_; }
  Term term() const { return term_; }
  // This peer leads, and has committed an entry of its term.
  bool is_self() const { return is_self_; }
  // When a host whose events reach this peer was last able to acknowledge. root() is the root that
  // fed the host at that time.
  Time able_at() const { return able_at_; }
  Duration age() const { return context_.now - able_at_; }
  MemberId root() const { return root_; }
  // The latest value of able_at() for which this peer has applied everything that was committed
  // then.
  Time current_at() const;
  const MemberList& succession() const { return succession_; }
  // Since when the host has been cut off from a larger part of the call that the keeper knows to be
  // alive, or kNever. Such a host still acknowledges requests until that part has replaced it.
  Time minority_since() const { return minority_since_; }

  void on_begun(MemberId member, uint32_t run, Term term);
  void on_begun(const RunId& host, Term term) {
    on_begun(host.member, static_cast<uint32_t>(host.boot), term);
  }
  void on_able(Time at, MemberId its_root, Position commit);
  void set_minority_since(Time since) { minority_since_ = since; }
  void on_succession(const MemberList& voters);
  void begin_hosting(const RunId& self, Term term);
  void end_hosting();

  // Keeps the host's count of absent members, which this peer continues if it becomes the next
  // host.
  void keep_absences(const Absences& absences) { absences_ = absences; }
  Absences take_absences() { return std::exchange(absences_, {}); }

 private:
  struct Word {
    Time at;
    Position commit;
  };

  Context& context_;
  Revision& revision_;
  const Ledger& ledger_;
  MemberId id_ = kNobody;
  uint32_t run_ = 0;
  Term term_ = 0;
  bool is_self_ = false;
  Time able_at_ = kLongAgo;
  Time current_at_ = kLongAgo;
  Time minority_since_ = kNever;
  std::vector<Word> ahead_;  // the host's reports that were ahead of the ledger, oldest first
  MemberId root_ = kNobody;
  MemberList succession_;
  Absences absences_;
};

}  // namespace lanternhall::control
