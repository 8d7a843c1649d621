#include "browser/carrier/connection.h"

#include <algorithm>
#include <utility>

namespace lanternhall::browser {

Connection::Connection(WebRtc& web_rtc, ConnectionId id, uint16_t stun_port, bool starts_dtls)
    : web_rtc_(web_rtc), id_(id), starts_dtls_(starts_dtls), blanks_(web_rtc, id) {
  web_rtc_.open(id_, kTracks, stun_port);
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
  return ticket;
}

void Connection::pair(const Ticket& theirs) {
  if (!theirs_) theirs_ = theirs;
  std::vector<Candidate>& known = theirs_->candidates;
  for (const Candidate& candidate : theirs.candidates) {
    const size_t alike = std::ranges::count(known, candidate.kind, &Candidate::kind);
    if (alike < Ticket::kMaxCandidatesOfAKind && std::ranges::count(known, candidate) == 0) {
      known.push_back(candidate);
    }
  }
  tell_browser();
}

void Connection::tell_browser() {
  if (!ours_ || !theirs_) return;
  if (!std::exchange(answered_, true)) {
    web_rtc_.set_answer(id_, answer_to(*ours_, *theirs_, starts_dtls_));
    blanks_.use_tracks(std::min(ours_->mids.size(), theirs_->ssrcs.size()));
  }
  while (candidates_told_ < theirs_->candidates.size()) {
    web_rtc_.add_candidate(id_, candidate_line(theirs_->candidates[candidates_told_++]));
  }
}

}  // namespace lanternhall::browser
