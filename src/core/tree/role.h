#pragma once

#include <optional>
#include <variant>

#include "core/tree/advisor.h"
#include "core/tree/departure.h"
#include "core/tree/root_failure.h"
#include "core/tree/seeker.h"

namespace lanternhall::tree {

// The state machine of the root's role, from taking over until this peer has a parent again.
// docs/protocol.md has a diagram.
//
// Nobody votes for a root, so two roots may exist at once. At each peer that has followed the newer
// one, the epoch fences off the older. When two roots meet, the one with more members stays.
//
// Each state holds its own deadline and has one step(). Only become() changes the state.
class Role {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_became_root() = 0;
    // A transfer was called off. If the successor had been crowned, it may have taken over without
    // this peer hearing of it.
    virtual void on_transfer_failed(MemberId successor, bool crowned) = 0;
  };

  Role(Surroundings& around, Upstream& upstream, Handoff& handoff, Seeker& seeker,
       const Slots& slots, Survey& survey, const Advisor& advisor, Departure& departure,
       Listener& listener)
      : around_(around),
        upstream_(upstream),
        handoff_(handoff),
        seeker_(seeker),
        slots_(slots),
        survey_(survey),
        advisor_(advisor),
        departure_(departure),
        listener_(listener) {}

  void on(MemberId from, const Accuse& accusation) { root_failure_.on(from, accusation); }
  void on(MemberId from, const Hail& hail);
  void on(MemberId from, const HailReply& reply);
  void on(MemberId from, const Proclaim& proclaim);
  void on(MemberId from, const Summons& summons);
  void on(MemberId from, const Linked& linked);
  void on(MemberId from, const Crown& crown);
  void on(MemberId from, const CrownRefusal& refusal);
  void on(MemberId from, const Stranded& stranded);
  void on_restart(MemberId member);
  void tick();

  // May be called only while reigning(). With `at_once`, it waits neither for the successor's seat
  // in the council nor for moves.
  void hand_over(MemberId successor, bool at_once,
                 const std::optional<control::TransferTicket>& ticket = {});
  // Cancels a transfer to this member, unless it may already have been crowned.
  void call_off(MemberId successor);
  // This peer is about to swap to a parent, or to end.
  void step_down();

  // A root that is neither handing over nor yielding.
  bool reigning() const { return std::holds_alternative<Reigning>(state_); }
  bool seeks_parent() const { return !upstream_.is_root() || yielding(); }
  bool may_soon_take_over() const { return root_failure_.may_soon_take_over() && eligible(); }
  // This root must hand over now, and cannot wait for the best moment.
  bool hurried() const { return departing() || around_.host_role.must_hand_over(); }
  // The successor in a transfer that is under way, or kNobody.
  MemberId successor() const;
  // The successor, but only once it is known to have taken over.
  MemberId reigning_successor() const;

 private:
  struct Following {};
  struct CallingRoll {
    RollCall roll;
  };
  struct Reigning {};
  struct HandingOver {
    MemberId successor;
    TransferPhase phase;  // up to kCommit, in which the successor is crowned
    Time ends;
    bool crowned;  // this or an earlier run of the successor has been crowned
    Time repeat_at = kLongAgo;
    Time summon_at = kLongAgo;
    bool linked = false;  // the successor has reported that its links are open
  };
  // The successor reigns, and this root's children cross to its tree.
  struct Draining {
    MemberId successor;
    Time ends;
  };
  // This former root still feeds its remaining children, and looks for a parent in the other tree.
  struct Yielding {
    MemberId successor;  // kNobody unless it has crowned one
    Time ends;
  };
  using State = std::variant<Following, CallingRoll, Reigning, HandingOver, Draining, Yielding>;

  // The state that belongs to one of this peer's own epochs as the root.
  struct Reign {
    Epoch overrules;
    Time began;
    Time proclaim_at = began;
    std::optional<Proclaim> challenge;  // the latest message from a root with a higher epoch
    Time challenged_at = kNever;        // when the first such message came
  };

  void become(State next, const Epoch& overrules = {});
  void take_epoch(const Epoch& overrules = {});
  void announce(const HandingOver& transfer);
  HandingOver phase(MemberId successor, TransferPhase phase) const;

  void step(const Following& following);
  void step(CallingRoll& calling);
  void step(const Reigning& reigning);
  void step(HandingOver& transfer);
  void step(const Draining& draining);
  void step(const Yielding& yielding);

  void prepare(HandingOver& transfer);
  bool has_its_links(HandingOver& transfer);
  bool clears_the_way(HandingOver& transfer);
  void tell_of(HandingOver& transfer);
  bool loses_meeting();
  void introduce(MemberId other, Proclaim proclaim);
  void invite(MemberId other, const Proclaim& proclaim, uint32_t own);
  bool winner_lives();
  Audience audience() const;
  void originate();
  void keep_most_concerned(std::vector<MemberId>& members);
  void proclaim_to(MemberId member);
  bool departing() const { return around_.intent() != Intent::kStaying; }
  bool takes_children() const { return around_.context.config.max_children > 0; }
  bool is_alone() const;
  bool cannot_serve() const;
  bool is_all_that_is_left() const;
  bool eligible() const;
  bool yielding() const { return std::holds_alternative<Yielding>(state_); }
  bool has_lost() const { return yielding() || std::holds_alternative<Draining>(state_); }
  uint32_t members() const;

  Surroundings& around_;
  Upstream& upstream_;
  Handoff& handoff_;
  Seeker& seeker_;
  const Slots& slots_;
  Survey& survey_;
  const Advisor& advisor_;
  Departure& departure_;
  Listener& listener_;
  RootFailure root_failure_{around_, upstream_, slots_, survey_};

  State state_;
  Reign reign_;
  Time unable_at_ = kLongAgo;
  Epoch highest_;                    // the highest that this peer has heard of without following it
  Time overheard_since_ = kLongAgo;  // since when a member has heard another root than its own
  std::optional<control::TransferTicket> ticket_;  // of the last transfer that it began
};

}  // namespace lanternhall::tree
