#pragma once

#include <map>

#include "core/discovery/letter_body.h"
#include "core/link/listener.h"
#include "core/link/sender.h"

namespace lanternhall::discovery {

// Decides what to tell a peer that holds another invite to the call. The rendezvous shows neither
// side the other's address, so a stranger can be kept waiting or refused without learning any
// address.
class Letters {
 public:
  // How a letter came, and so how to answer it.
  struct Envelope {
    const InviteKey& invite;
    Address server;
    uint64_t token = 0;
    uint64_t cookie = 0;
    rendezvous::Origin origin;
  };

  Letters(Context& context, link::Identity& identity, const link::Directory& directory,
          link::Sender& sender, LinkListener& listener)
      : context_(context),
        identity_(identity),
        directory_(directory),
        sender_(sender),
        listener_(listener) {}

  Bytes sealed_identity(const InviteKey& invite, uint64_t token);
  // Nothing if it is forged, or meant for someone else.
  std::optional<LetterBody> open(const Envelope& envelope, ByteView sealed) const;
  // Asks a member to let this peer in, without being listed at the rendezvous.
  void knock(const Envelope& envelope);
  void say_goodbye(const Envelope& envelope);
  // Tells the strangers who have recently knocked of any new answer, so that none has to ask again.
  void review();
  bool has_callers() const { return !callers_.empty(); }
  // The code that this peer is listed under.
  std::optional<Secret> code_of_room() const;
  bool holds_own_code(const LetterBody& letter) const {
    return letter.pass == pass_for(letter.key);
  }
  bool is_from_member(const LetterBody& letter) const;
  // Handles a letter under this peer's own invite. Returns true if it has a card, and its sender
  // should be contacted.
  bool on_letter(const Envelope& envelope, const LetterBody& letter);
  // Shows this peer's address, unless the sender of that sealed identity has been kicked.
  void offer(const Envelope& envelope, const LetterBody& sealed_identity);
  bool is_kicked(const PublicKey& key) const;

 private:
  // A stranger who has knocked, kept for as long as the rendezvous would pass it a letter.
  struct Caller {
    Envelope envelope;
    LetterBody letter;
    Time at;
    std::optional<LetterBody::Kind> told;
  };

  MemberId sender_of(const LetterBody& letter) const {
    return context_.config.suite->member_id(letter.key);
  }
  uint64_t pass_for(const PublicKey& key) const;
  Bytes write(const InviteKey& invite, uint64_t token, LetterBody letter);
  void send(const Envelope& envelope, LetterBody letter);
  bool is_up_to_date() const;
  bool is_welcome(const LetterBody& letter) const;
  Time calling_since(const Envelope& envelope);
  LetterBody::Kind answer_for(const control::RunId& run, std::string_view name) const;
  void attend_to(Caller& caller);
  void on_identity(const Envelope& envelope, const LetterBody& sealed_identity);

  Context& context_;
  link::Identity& identity_;
  const link::Directory& directory_;
  link::Sender& sender_;
  LinkListener& listener_;
  std::map<uint64_t, Time> calling_since_;  // strangers and the kicked, by their handles
  std::map<uint64_t, Caller> callers_;      // likewise
};

}  // namespace lanternhall::discovery
