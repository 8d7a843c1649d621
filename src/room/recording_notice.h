#pragma once

#include "room/participant.h"

namespace lanternhall::room {

// Keeps the call's word on whether this member records in step with what its page does. The call
// withdraws that word from a member whom it drops, and the page may be recording still.
class RecordingNotice {
 public:
  explicit RecordingNotice(Participant& participant) : participant_(participant) {}

  void want(bool records) {
    wanted_ = records;
    refused_ = false;
  }
  // False again if the call has refused it.
  bool is_wanted() const { return wanted_ && !refused_; }

  void on_event(const CallEvent& event);
  // Asks for a change if the call's word is wrong. Nothing records while no page is there.
  void review(bool announced, bool has_page);

 private:
  Participant& participant_;
  bool wanted_ = false;
  bool refused_ = false;
  uint64_t request_ = 0;  // that has no answer yet
  uint64_t acked_at_ = 0;
  uint64_t applied_ = 0;
};

}  // namespace lanternhall::room
