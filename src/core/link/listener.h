#pragma once

#include "core/link/transport.h"

namespace lanternhall {

// Why a member will have nothing to do with this peer.
struct Rejection {
  enum class Why : uint8_t {
    kKicked,
    // These are for a stranger.
    kMustWait,
    kLocked,
    kLobbyFull,
    kNameWaits,
    kTurnedAway,
  };
  Why why = Why::kKicked;
  control::Position join = 0;  // the join that the kick ended
};

// What the links tell the parts above them. What they need to know is in the GuestTable.
class LinkListener {
 public:
  virtual ~LinkListener() = default;
  // If the handler leaves `body` failed, the message is counted as malformed.
  virtual void on_message(const Contact& from, Channel channel, Reader& body) = 0;
  // From a run that is alive, but not its member's current one.
  virtual void on_other_run(const Contact& /*from*/, Channel /*channel*/, Reader& /*body*/) {}
  // Another run of the member is the current one from now on.
  virtual void on_restart(MemberId member) = 0;
  virtual void on_rejected(const Rejection& rejection) = 0;
  // A member that holds another code has offered a link.
  virtual void on_welcomed() {}
  // A stranger is waiting in the lobby under that name. An empty name means that it has given up.
  virtual void on_visitor(const control::RunId& /*run*/, std::string_view /*name*/) {}
  // Lets a message on the log's channel go out together with a greeting, so that it need not wait
  // for the greeting's answer. `is_listed` says that the stranger is known from the rendezvous or
  // from its own call, and not from a member.
  virtual bool write_early_message(MemberId /*stranger*/, bool /*is_listed*/,
                                   Message& /*message*/) {
    return false;
  }
  // From a member that is banned here. See GuestTable::own_unban.
  virtual void on_unban(MemberId /*member*/, Reader& /*proof*/) {}
};

}  // namespace lanternhall
