#include "browser/carrier/connection.h"

#include <algorithm>
#include <utility>

namespace lanternhall::browser {

Connection::Connection(WebRtc& web_rtc, ConnectionId id, std::string_view ice_servers)
    : End(id), web_rtc_(web_rtc), blanks_(web_rtc, id) {
  web_rtc_.open(id, tracks_, ice_servers);
}

void Connection::assign(bool leads, bool starts_jointly) {
  leads_ = leads;
  start_ = JointStart(leads, starts_jointly);
}

bool Connection::on_offer(Time now, std::string_view sdp, std::span<const RelayMapping> relays) {
  std::optional<Offer> offer = read_offer(sdp, relays);
  if (!offer) return false;
  ours_ = std::move(offer);
  tell_browser(now);
  return true;
}

std::optional<Ticket> Connection::ticket(Time now) {
  if (!ours_) return std::nullopt;
  Ticket ticket = ours_->ticket;
  ticket.tracks_known = theirs_ ? theirs_->ssrcs.size() : 0;
  ticket.start = start_.on_sending(now);
  return ticket;
}

bool Connection::pair(Time now, const Ticket& theirs) {
  if (!theirs_) theirs_.emplace(theirs).candidates.clear();
  if (theirs.ssrcs.size() > theirs_->ssrcs.size()) theirs_->ssrcs = theirs.ssrcs;
  grow_to(theirs.ssrcs.size());
  std::vector<Candidate>& known = theirs_->candidates;
  for (const Candidate& candidate : theirs.candidates) {
    const size_t alike = std::ranges::count(known, candidate.kind, &Candidate::kind);
    // A later ticket may have better addresses in place of some of an earlier one's.
    if (alike < 2 * Ticket::most_of(candidate.kind) && std::ranges::count(known, candidate) == 0) {
      known.push_back(candidate);
      untold_.push_back(candidate);
    }
  }
  // A native member opens its NAT with hop limits instead.
  if (theirs.is_native) start_ = {};
  const bool is_asked =
      start_.on_ticket(now, theirs.start) || theirs.tracks_known < blanks_.tracks();
  const Ticket::Start before = start_.step();
  tell_browser(now);
  return is_asked || start_.step() != before;
}

bool Connection::awaits_answer() const {
  return ours_ && theirs_ && !theirs_->is_native && theirs_->ssrcs.size() < ours_->mids.size();
}

bool Connection::on_timer(Time now) {
  start_.on_timer();
  tell_browser(now);
  return false;
}

// Tracks that rest cost little, so the steps are large.
void Connection::on_blank(size_t track) {
  blanks_.on_blank(track);
  if (blanks_.tracks() == tracks_ && blanks_.are_too_few()) {
    grow_to(std::clamp(2 * tracks_, 4 * kFirstTracks, Ticket::kMaxTracks));
  }
}

void Connection::grow_to(size_t tracks) {
  if (tracks > tracks_) web_rtc_.grow(id(), tracks_ = tracks);
}

void Connection::tell_browser(Time now) {
  if (!ours_ || !theirs_) return;
  const bool agree =
      ours_->mids.size() == tracks_ && (theirs_->is_native || theirs_->ssrcs.size() == tracks_);
  if (agree && blanks_.tracks() < tracks_) {
    web_rtc_.set_answer(id(), answer_to(*ours_, *theirs_, leads_ || theirs_->is_native));
    blanks_.use_tracks(tracks_);
  }
  if (blanks_.tracks() == 0) return;
  if (has_public_address(ours_->ticket) && has_public_address(*theirs_)) start_.on_ready();
  std::erase_if(untold_, [&](const Candidate& candidate) {
    const bool is_due = start_.allows(now, candidate.kind);
    if (is_due) web_rtc_.add_candidate(id(), candidate_line(candidate));
    return is_due;
  });
}

}  // namespace lanternhall::browser
