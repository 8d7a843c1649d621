#pragma once

#include "core/discovery/duplicates/duplicate_runs.h"
#include "core/link/sender.h"
#include "core/rendezvous/client.h"

namespace lanternhall::discovery {

// A room at the rendezvous that only the runs of one identity in one call can find, whichever
// invites they hold. They leave their final log positions there, where no restart takes their
// place. It is a visitor's room, so a full server has none. A call without a beacon has none
// either.
class DuplicateRoom {
 public:
  DuplicateRoom(Context& context, link::Sender& sender, DuplicateRuns& duplicates);

  // These two go to the server of a request about the call. A word borrows its cookie.
  void look(const RendezvousClient::Outgoing& beside);
  void leave_position(const RendezvousClient::Outgoing& beside, Leaving leaving, int copies = 1);
  // False if it answers nothing from here.
  bool on_reply(const rendezvous::Reply& reply);

 private:
  void send(const Address& server, const rendezvous::Request& request, bool padded);

  Context& context_;
  link::Sender& sender_;
  DuplicateRuns& duplicates_;
  uint64_t token_;
};

}  // namespace lanternhall::discovery
