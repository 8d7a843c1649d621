#pragma once

#include "core/link/listener.h"
#include "core/log/exit.h"

namespace lanternhall::control {

// Decides what this peer makes of the answers that it gets at the call's door. Members and the
// keeper may each tell it to wait in the lobby or to go away, and any of them may be behind. So an
// answer is final only if nothing newer contradicts it.
class Doorstep {
 public:
  Doorstep(Replica& replica, const Role& role, GuestList& guests, ForkCheck& forks,
           ViewPublisher& view, Exit& exit, Alarm& alarm)
      : replica_(replica),
        role_(role),
        guests_(guests),
        forks_(forks),
        view_(view),
        exit_(exit),
        alarm_(alarm) {}

  void on_rejected(const Rejection& rejection);
  void on_told_to_wait();
  void on_welcomed();
  // May be called only while this peer does not lead.
  void follow_keepers_door();

 private:
  Replica& replica_;
  const Role& role_;
  GuestList& guests_;
  ForkCheck& forks_;
  ViewPublisher& view_;
  Exit& exit_;
  Alarm& alarm_;
};

}  // namespace lanternhall::control
