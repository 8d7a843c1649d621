// The part of Ledger that opens, counts and closes a vote.

#include "core/membership/ledger.h"

namespace lanternhall::control {

bool Ledger::may_vote(const Member& member) const {
  return vote_ && vote_->is_open && (!member.is_service || rules_ < Rules::kFourth) &&
         vote_->yet_to_vote.contains(voting::Vote::voter(member.id, member.account));
}

Verdict Ledger::judge_voting(const Entry& request, const Device& author) const {
  const bool is_open = vote_ && vote_->is_open;
  if (request.kind == EntryKind::kOpenVote) {
    if (!call_) return Verdict::kNoOwner;
    if (!voting::read_motion(request.payload)) return Verdict::kMalformed;
    return is_open ? Verdict::kVoteIsOpen : Verdict::kAccepted;
  }
  if (!is_open) return Verdict::kNoVote;
  // It may have waited while another moderator closed that vote, and opened the next.
  if (request.kind == EntryKind::kCloseVote)
    return request.seen >= vote_->opened_at ? Verdict::kAccepted : Verdict::kNoVote;
  const std::optional<voting::Ballot> ballot = voting::decode_ballot(request.payload);
  if (!ballot) return Verdict::kMalformed;
  if (ballot->vote != vote_->count.vote()) return Verdict::kNoVote;
  if (!may_vote(author.member)) return Verdict::kMayNotVote;
  const std::optional<Bytes> signed_part = vote_->count.signed_part(*ballot);
  const std::optional<Grant> grant = grant_in(ballot->grant, ballot->key, ballot->name);
  const bool is_the_authors = ballot->key == author.key && ballot->name == author.member.name &&
                              (grant ? grant->account == author.member.account
                                     : ballot->grant.empty() && author.member.account.empty());
  return is_the_authors && signed_part &&
                 verifier_->verify(ballot->key, *signed_part, ballot->signature)
             ? Verdict::kAccepted
             : Verdict::kMalformed;
}

Applied Ledger::apply_voting(const Entry& request, const Device& author) {
  if (request.kind == EntryKind::kOpenVote) {
    Applied opening = next_event(EventKind::kVoteOpened, author);
    vote_ = {voting::Count(*call_, opening.index, request.payload), applied_};
    for (const Member& member : roster_.members()) {
      if (!member.is_service)
        vote_->yet_to_vote.insert(voting::Vote::voter(member.id, member.account));
    }
    opening.text = request.payload;
    return opening;
  }
  const bool closes = request.kind == EntryKind::kCloseVote;
  Applied event = next_event(closes ? EventKind::kVoteClosed : EventKind::kBallot, author);
  if (closes) {
    vote_->is_open = false;
    vote_->fingerprints_electorate = rules_ >= Rules::kFourth;
    event.result = vote_state();
    return event;
  }
  const voting::Ballot ballot = *voting::decode_ballot(request.payload);
  vote_->count.add(ballot);
  vote_->yet_to_vote.erase(voting::Vote::voter(author.member.id, author.member.account));
  event.text = vote_->count.motion().choices[ballot.choice];
  event.proof = request.payload;
  return event;
}

std::optional<VoteState> Ledger::vote_state() const {
  if (!vote_) return std::nullopt;
  const voting::Count& count = vote_->count;
  voting::Motion motion = count.motion();
  VoteState state{.index = count.vote(),
                  .question = std::move(motion.question),
                  .choices = std::move(motion.choices),
                  .totals = count.totals(),
                  .electorate = static_cast<uint32_t>(count.ballots() + vote_->yet_to_vote.size()),
                  .is_open = vote_->is_open,
                  .fingerprint = count.fingerprint()};
  if (vote_->fingerprints_electorate) state.fingerprint = count.fingerprint(state.electorate);
  for (const Member& member : roster_.members()) {
    if (may_vote(member)) state.yet_to_vote.push_back(member.name);
  }
  return state;
}

}  // namespace lanternhall::control
