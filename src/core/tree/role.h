#pragma once

#include <optional>
#include <variant>

#include "core/tree/advisor.h"
#include "core/tree/departure.h"
#include "core/tree/root_failure.h"
#include "core/tree/seeker.h"

namespace lanternhall::tree {

// The life of a root, from taking over to having a parent again. docs/protocol.md draws it.
//
// Nobody votes, so two roots may live at once. The epoch fences the older at each peer that has
// followed the newer, and when two meet, the one with more members stays.
//
// Each state holds its own deadline and has one step(). Only become() changes the state.
class Role {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_became_root() = 0;
    // A transfer was called off. A successor that was crowned may have taken over unheard.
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

  // Only while reigning(). `at_once` does not wait for the successor's seat or for moves.
  void hand_over(MemberId successor, bool at_once,
                 const std::optional<control::TransferTicket>& ticket = {});
  // Ends a transfer to this member, unless it may have been crowned.
  void call_off(MemberId successor);
  // This peer is about to swap to a parent, or to end.
  void step_down();

  // A root that is neither handing over nor yielding.
  bool reigning() const { return std::holds_alternative<Reigning>(state_); }
  bool seeks_parent() const { return !upstream_.is_root() || yielding(); }
  bool may_soon_take_over() const { return root_failure_.may_soon_take_over() && eligible(); }
  // A transfer cannot wait for the best moment.
  bool hurried() const { return departing() || around_.host_role.must_hand_over(); }
  // Of a transfer that is under way, or kNobody.
  MemberId successor() const;
  // The same, once it is known to have taken over.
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
    bool crowned;  // this run of the successor, or an earlier one
    Time repeat_at = kLongAgo;
    Time summon_at = kLongAgo;
    bool linked = false;  // the successor has said so
  };
  // The successor reigns, and this root's children cross to its tree.
  struct Draining {
    MemberId successor;
    Time ends;
  };
  // It feeds whoever is left, and looks for a parent in the other tree.
  struct Yielding {
    MemberId successor;  // kNobody unless it has crowned one
    Time ends;
  };
  using State = std::variant<Following, CallingRoll, Reigning, HandingOver, Draining, Yielding>;

  // What belongs to one epoch of this peer's own.
  struct Reign {
    Epoch overrules;
    Time began;
    Time proclaim_at = began;
    std::optional<Proclaim> challenge;  // the latest from a root of a higher epoch
    Time challenged_at = kNever;        // the first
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
  RootFailure root_failure_{around_, upstream_, survey_};

  State state_;
  Reign reign_;
  Time unable_at_ = kLongAgo;
  Epoch highest_;                    // that this peer has heard of, without following it
  Time overheard_since_ = kLongAgo;  // a member has heard another root than its own
  std::optional<control::TransferTicket> ticket_;  // of the last transfer that it began
};

}  // namespace lanternhall::tree
