#pragma once

#include "core/discovery/finder.h"
#include "core/discovery/letters.h"
#include "core/link/paths.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall::discovery {

// Looks at the rendezvous under the call's other secrets, for members who hold one of those. This
// peer is never listed there, so a replaced invite shows nobody, until a member is calling with it.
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

  // Call a few times a second. Two members `look` for the call, and so does one who hears nobody.
  void review(bool look);
  // Both are false if it answers nothing from here.
  bool on_reply(ByteView datagram);
  bool on_delivery(const Address& server, const rendezvous::Delivery& delivery);
  // A card is for holders of its owner's invite. Only a log that has that invite can tell who else
  // is owed it, and this peer's may be from before a replacement.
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
  // The letter, unless it is of another run of this identity, with which there is no link to make.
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
