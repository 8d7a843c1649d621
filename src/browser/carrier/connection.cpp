#include "browser/carrier/connection.h"

#include <algorithm>
#include <utility>

namespace lanternhall::browser {

Connection::Connection(WebRtc& web_rtc, ConnectionId id, uint16_t stun_port, bool starts_dtls)
    : web_rtc_(web_rtc), id_(id), starts_dtls_(starts_dtls), blanks_(web_rtc, id) {
  web_rtc_.open(id_, tracks_, stun_port);
}

bool Connection::on_offer(std::string_view sdp) {
  std::optional<Offer> offer = read_offer(sdp);
  if (!offer) return false;
  ours_ = std::move(offer);
  tell_browser();
  return true;
}

std::optional<Ticket> Connection::ticket() const {
  if (!ours_) return std::nullopt;
  Ticket ticket = ours_->ticket;
  ticket.number = id_;
  ticket.answers = paired_with();
  ticket.tracks_known = theirs_ ? theirs_->ssrcs.size() : 0;
  return ticket;
}

void Connection::pair(const Ticket& theirs) {
  if (!theirs_) theirs_ = theirs;
  if (theirs.ssrcs.size() > theirs_->ssrcs.size()) theirs_->ssrcs = theirs.ssrcs;
  grow_to(theirs.ssrcs.size());
  std::vector<Candidate>& known = theirs_->candidates;
  for (const Candidate& candidate : theirs.candidates) {
    const size_t alike = std::ranges::count(known, candidate.kind, &Candidate::kind);
    if (alike < Ticket::kMaxCandidatesOfAKind && std::ranges::count(known, candidate) == 0) {
      known.push_back(candidate);
    }
  }
  tell_browser();
}

// Tracks that rest cost little, so the steps are large.
void Connection::on_blank(size_t track) {
  blanks_.on_blank(track);
  if (blanks_.tracks() == tracks_ && blanks_.are_too_few()) {
    grow_to(std::clamp(2 * tracks_, 4 * kFirstTracks, Ticket::kMaxTracks));
  }
}

void Connection::grow_to(size_t tracks) {
  if (tracks > tracks_) web_rtc_.grow(id_, tracks_ = tracks);
}

void Connection::tell_browser() {
  if (!ours_ || !theirs_) return;
  const bool agree = ours_->mids.size() == tracks_ && theirs_->ssrcs.size() == tracks_;
  if (agree && blanks_.tracks() < tracks_) {
    web_rtc_.set_answer(id_, answer_to(*ours_, *theirs_, starts_dtls_));
    blanks_.use_tracks(tracks_);
  }
  if (blanks_.tracks() == 0) return;
  while (candidates_told_ < theirs_->candidates.size()) {
    web_rtc_.add_candidate(id_, candidate_line(theirs_->candidates[candidates_told_++]));
  }
}

}  // namespace lanternhall::browser
