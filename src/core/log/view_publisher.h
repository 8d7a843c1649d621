#pragma once

#include "core/log/delivery/event_push.h"
#include "core/log/outbox.h"
#include "core/log/replica/unmute_times.h"
#include "core/membership/admission/reentry.h"

namespace lanternhall::control {

// Shows the call to the rest of the peer. The tree and the media read only the CallView that this
// class writes, and the links only the GuestTable.
class ViewPublisher {
 public:
  ViewPublisher(const Replica& replica, const Role& role, GuestList& guests, const Joiner& joiner,
                const Reentry& reentry, const Outbox& outbox, const EventPush& event_push,
                const TransferRecord& transfers, const UnmuteTimes& unmutes)
      : replica_(replica),
        role_(role),
        guests_(guests),
        joiner_(joiner),
        reentry_(reentry),
        outbox_(outbox),
        event_push_(event_push),
        transfers_(transfers),
        unmutes_(unmutes) {}

  // Must be called after each input, and after anything else that changes what the view shows.
  void publish() {
    write_view(published_);
    guests_.publish();
  }
  const CallView& published() const { return published_; }
  // Computes what publish() would show now.
  void write_view(CallView& view) const;
  bool may_send() const;

 private:
  const Replica& replica_;
  const Role& role_;
  GuestList& guests_;
  const Joiner& joiner_;
  const Reentry& reentry_;
  const Outbox& outbox_;
  const EventPush& event_push_;
  const TransferRecord& transfers_;
  const UnmuteTimes& unmutes_;
  CallView published_;
};

}  // namespace lanternhall::control
