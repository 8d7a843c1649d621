#pragma once

#include <map>

#include "core/link/courier.h"
#include "core/link/listener.h"
#include "core/link/word.h"

namespace lanternhall::link {

// Decides what a peer that holds another invite to the call is told. The rendezvous shows neither
// the other's address, so a stranger can be refused without learning any.
class Letters {
 public:
  // How a word came, and so how to answer it.
  struct Envelope {
    const InviteKey& invite;
    Address server;
    uint64_t token = 0;
    uint64_t cookie = 0;
    rendezvous::Origin origin;
  };

  Letters(Context& context, Identity& identity, const Directory& directory, Courier& courier,
          LinkListener& listener)
      : context_(context),
        identity_(identity),
        directory_(directory),
        courier_(courier),
        listener_(listener) {}

  Bytes veil(const InviteKey& invite, uint64_t token);
  Bytes last_veil(uint64_t token, Bytes last_word);
  // Nothing if it is forged, or meant for someone else.
  std::optional<Word> open(const Envelope& envelope, ByteView sealed) const;
  // Under this peer's own invite. True if the word has a card, and its sender is to be called.
  bool on_word(const Envelope& envelope, const Word& word);
  // Shows this peer's address, unless the sender of that veil has been kicked.
  void offer(const Envelope& envelope, const Word& veil);
  void answer_twin(const Envelope& envelope, const Word& word, Bytes postscript);
  bool is_kicked(const PublicKey& key) const;

 private:
  MemberId sender_of(const Word& word) const { return context_.config.suite->member_id(word.key); }
  uint64_t pass_for(const PublicKey& key) const;
  Bytes write(const InviteKey& invite, uint64_t token, Word word);
  void send(const Envelope& envelope, Word::Kind kind, Bytes postscript = {});
  bool is_up_to_date() const;
  bool is_welcome(const Word& word) const;
  void on_veil(const Envelope& envelope, const Word& veil);

  Context& context_;
  Identity& identity_;
  const Directory& directory_;
  Courier& courier_;
  LinkListener& listener_;
  std::map<uint64_t, Time> calling_since_;  // strangers, by their handles
};

}  // namespace lanternhall::link
