#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// What the first entry of a new host's term ends. Each value includes those before it.
enum class Boundary : uint8_t {
  kNone,
  kBacklog,  // newcomers from here on are given no earlier chat
  kMeeting,  // everyone is signed off, and the next join begins a meeting
  kOrders,   // mutes and limits end
};

// Decides what the winner of an election ends. A winner ends nothing if it, or one of its backers,
// has been with the meeting throughout. Any other cannot know who is still there, so it closes the
// backlog. If the keeper has not heard a host in the last 30 s it also begins a new meeting, which
// is a label for the minutes and lifts no order. Orders end here only if a quorum of servers has
// run for six hours with no host, or with none but services, or if the winner left last and heard
// all others say goodbye. A service leaves it to its RollCall to end a meeting that may still be
// going on. No date is ever read. See journal/meeting-boundary.md.
class MeetingBoundary {
 public:
  explicit MeetingBoundary(Replica& replica) : replica_(replica) {}

  // Tracks what the keeper says, and whether it answers. Call it only while this peer does not
  // lead.
  void review();
  void on_woken();

  // May be called only once this peer has won, and has the complete log. `holds_orders`
  // says that it has unsaved ones which would lapse with the meeting.
  Boundary decide(bool backer_has_stayed, bool holds_orders);

  // Members who are meeting out of the keeper's reach look to it like members who have gone. So a
  // peer that is about to end something first gives them time to reach the keeper. The next two
  // functions say until when, or give a time in the past if there is nobody to wait for. This one
  // is for a peer that is about to stand.
  Time last_host_awaited_until();
  // This one is for a peer that has won and has read the keeper's log, but has not yet adopted it.
  Time members_awaited_until();

  // The keeper gives no text to someone whom no host has admitted, so a log that such a peer has
  // read must not be stored, unless it is about to host.
  bool has_read_as_stranger();
  // A newcomer who hosts needs the roster that the log adds up to, but neither shows nor stores
  // the events before its own term.
  void skip_earlier_events(Position committed);

 private:
  bool has_stayed(const Ledger& ledger) const;
  bool is_vacant() const { return meeting_silence_ >= keeper::kMeetingEndsAfter; }
  bool vouches_for_backlog(const Ledger& ledger) const;
  Boundary decide_unsure(const Ledger& ledger, bool holds_orders) const;
  bool have_all_left(const Ledger& ledger) const;
  bool has_restarted_in_time(const Ledger& ledger) const;

  Replica& replica_;
  // What the keeper has said since its log last grew or a host was last heard. A later report does
  // not disprove it, because the keeper also counts a ballot, or a rival that stored nothing, as a
  // host.
  keeper::LogEnd keepers_end_;
  bool has_answer_ = false;
  Duration meeting_silence_{};
  bool is_dormant_ = false;
  Time unanswered_since_ = kNever;  // since when the keeper has not answered
  Time first_answered_at_ = kNever;
  Time outage_ended_at_ = kLongAgo;
};

}  // namespace lanternhall::control
