#pragma once

#include "core/discovery/finder.h"
#include "core/discovery/letters.h"
#include "core/link/paths.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall::discovery {

// Looks at the rendezvous under the call's other secrets, to find members who hold one of those.
// This peer is never listed there. So a replaced invite reveals nobody, unless a member is
// searching with it.
class OtherInvites {
 public:
  OtherInvites(Context& context, link::Identity& identity, link::Directory& directory,
               link::Sender& sender, link::Paths& paths, Letters& letters, Finder& finder)
      : context_(context),
        identity_(identity),
        directory_(directory),
        sender_(sender),
        paths_(paths),
        letters_(letters),
        finder_(finder) {}

  // Call this a few times a second. `look` is set for two members of the call, and for any that
  // hears nobody.
  void review(bool look);
  // Both return false if the message answers no request of this class.
  bool on_reply(ByteView datagram);
  bool on_delivery(const Address& server, const rendezvous::Delivery& delivery);
  // A card may be given only to holders of its owner's invite. Only a log that has that invite can
  // say who else is entitled to it, and this peer's log may be from before the invite was replaced.
  bool may_pass_on(const link::Card& card, const link::Link& to) const;

 private:
  struct Lookup {
    InviteKey invite;
    uint64_t token = 0;
    bool members_only = true;
  };

  void take(OtherSecrets secrets);
  void begin_round();
  void ask(const Lookup& lookup, size_t server, bool introduce);
  bool is_sought(const Lookup& lookup, const PublicKey& key) const;
  // Returns nothing if the letter is from another run of this peer's own identity, with which there
  // is no link to make.
  std::optional<LetterBody> open(const Letters::Envelope& envelope, ByteView sealed);
  void write_to(const Lookup& lookup, const Letters::Envelope& envelope, ByteView sealed_identity);
  bool meet(const Lookup& lookup, const link::Card& card, const Address& address);

  Context& context_;
  link::Identity& identity_;
  link::Directory& directory_;
  link::Sender& sender_;
  link::Paths& paths_;
  Letters& letters_;
  Finder& finder_;
  OtherSecrets secrets_;
  std::vector<Lookup> lookups_;
  uint32_t round_ = 0;
  std::vector<std::pair<uint64_t, size_t>> introduced_;  // in this round: a token and a server
  Time since_;
  Time due_ = kLongAgo;
};

}  // namespace lanternhall::discovery
