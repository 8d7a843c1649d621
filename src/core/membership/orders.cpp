// The part of Ledger that decides whose order counts, and when. See JudgedOrders.

#include "core/membership/ledger.h"

namespace lanternhall::control {
namespace {

struct TrustingVerifier final : Verifier {
  MemberId id_of(const PublicKey& /*key*/) const override { return kNobody; }
  bool verify(const PublicKey& /*key*/, ByteView /*bytes*/,
              const Signature& /*signature*/) const override {
    return true;
  }
};

}  // namespace

const Device* Ledger::moderator(MemberId member) const {
  const Device* found = device(member);
  return found && found->member.moderator && found->presence != Presence::kKicked ? found : nullptr;
}

const Device* Ledger::author_of(const Entry& request) const {
  const Device* run = present(request.author);
  const bool outlives_its_run =
      rules_ >= Rules::kThird && is_order(request.kind) && request.is_carried;
  return !run && outlives_its_run ? moderator(request.author.member) : run;
}

Verdict Ledger::judge_rank(const Entry& order, const Member& author) const {
  const Maker needed = traits_of(order.kind).maker;
  // Any other order would outlast a stand-in's turn, and could shut a moderator out or undo its
  // kick.
  if (author.stand_in && needed > Maker::kStandIn) return Verdict::kBeyondStandIn;
  // The keeper cannot read a grant, so it would not carry these out. See AccessList::apply().
  const bool needs_appointment =
      needed == Maker::kAppointed || (needed == Maker::kDoorkeeper && !demands_grants_);
  if (author.by_grant && needs_appointment) return Verdict::kBeyondGrant;
  if (needed != Maker::kOwner) return Verdict::kAccepted;
  return !call_                ? Verdict::kNoOwner
         : author.id == owner_ ? Verdict::kAccepted
                               : Verdict::kOnlyOwner;
}

// A member that has slept may bring an order long after it was given. Only orders about people
// outlive their meeting, and none counts once its author has come back in a later run and gone on
// without it.
bool Ledger::is_too_late_for(const Entry& order) const {
  using enum EntryKind;
  const bool outlives_meeting = traits_of(order.kind).expires == Expires::kWithLimits;
  if (judged_orders_.has_lapsed(order) || (!outlives_meeting && order.seen < meeting_ended_))
    return true;
  const Device* author = device(order.author.member);
  if (!author || author->boot == order.author.boot || author->incarnation <= order.seen)
    return false;
  const auto has_ordered = [&](EntryKind like) {
    return has_judged({.kind = like, .author = {author->member.id, author->boot}, .number = 1});
  };
  // A limit on chat waits for earlier lines, which may be the later run's own.
  if (order.kind == kWhoMayChat) return has_ordered(kWhoMayChat);
  return author->last_request > 0 || has_ordered(kMute) || has_ordered(kWhoMayChat);
}

bool Ledger::is_superseded(const Entry& order) const {
  if (!order.is_carried) return false;
  // A kick shuts the door, and nothing but its opening undoes that.
  const bool undoes_nothing = order.kind == EntryKind::kDoor &&
                              (DoorState{order.setting} != DoorState::kOpen || !invite_code_);
  if (!undoes_nothing && recent_orders_.yields_to_another(order)) return true;
  // A member of release 0.6.0 would go on obeying a mute or a kick that no host stores.
  const Meanwhile effect = traits_of(order.kind).meanwhile;
  if (rules_ < Rules::kFourth && (effect == Meanwhile::kSilences || effect == Meanwhile::kShuns))
    return false;
  const Device* author = device(order.author.member);
  return author && author->boot != order.author.boot && author->incarnation > order.seen &&
         recent_orders_.yields_to_its_author(order);
}

Outcome Ledger::apply_order(const Entry& order) {
  const Device* author = author_of(order);
  if (!author || !in_session() || !awaits(order)) return {Verdict::kOutOfTurn};
  const Verdict verdict = judge(order);
  // A forged order must not use up the number of a real one.
  if (verdict != Verdict::kAccepted &&
      !verifier_->verify(author->key, signed_part(order), order.signature)) {
    return {Verdict::kBadSignature};
  }
  judged_orders_.note(order, verdict == Verdict::kAccepted, applied_);
  recent_orders_.note(order, verdict == Verdict::kAccepted, applied_);
  last_answer_ = applied_;
  if (verdict != Verdict::kAccepted) return {verdict};
  // The waiting orders of a moderator who is kicked or demoted must not count again after a new
  // promotion.
  if (const Device* kicked = order.kind == EntryKind::kKick || order.kind == EntryKind::kDemote
                                 ? target_of(order)
                                 : nullptr;
      kicked && kicked->member.moderator)
    judged_orders_.cut_off({kicked->member.id, kicked->boot}, applied_);
  return carry_out(order);
}

Outcome Ledger::foresee(Entry order) {
  static const TrustingVerifier kTrusting;
  verifier_ = &kTrusting;
  sitting_ = Sitting::kInSession;
  order.is_carried = true;
  return apply_order(order);
}

// The rest of a snapshot has only the keys of those who are present.
Bytes Ledger::keys_of_absent_moderators() const {
  Bytes bytes;
  for (const auto& [id, device] : devices_) {
    if (device.member.moderator && device.presence != Presence::kPresent)
      bytes.insert(bytes.end(), device.key.begin(), device.key.end());
  }
  return bytes;
}

bool Ledger::restore_keys_of_absent_moderators(ByteView bytes) {
  Reader in(bytes);
  for (auto& [id, device] : devices_) {
    if (device.member.moderator && device.presence != Presence::kPresent) Decoder{in}(device.key);
  }
  return in.ok() && in.remaining() == 0;
}

// An earlier snapshot has no cutoff and no keys of the absent, so a peer that has replayed the
// whole log must not know more than one that started from there.
void Ledger::begin_judging_orders() {
  judged_orders_.cut_off(applied_);
  for (auto& [id, device] : devices_) {
    if (device.presence != Presence::kPresent) device.key = {};
  }
}

}  // namespace lanternhall::control
