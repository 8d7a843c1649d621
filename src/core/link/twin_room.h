#pragma once

#include "core/link/courier.h"
#include "core/link/twins.h"
#include "core/rendezvous/client.h"

namespace lanternhall::link {

// A room at the rendezvous that only the runs of one identity in one call can find, whichever
// invites they hold. They leave their last words there, where no restart takes their place. It is a
// visitor's room, so a full server has none. A call without a beacon has none either.
class TwinRoom {
 public:
  TwinRoom(Context& context, Courier& courier, Twins& twins);

  // These two go to the server of a request about the call. A word borrows its cookie.
  void look(const RendezvousClient::Errand& beside);
  void leave_word(const RendezvousClient::Errand& beside, Leaving leaving, int copies = 1);
  // False if it answers nothing from here.
  bool on_reply(const rendezvous::Reply& reply);

 private:
  void send(const Address& server, const rendezvous::Request& request, bool padded);

  Context& context_;
  Courier& courier_;
  Twins& twins_;
  uint64_t token_;
};

}  // namespace lanternhall::link
