#pragma once

#include "core/boundary/config.h"
#include "core/crypto/invite_key.h"
#include "core/crypto/session.h"
#include "core/link/card.h"

namespace lanternhall::link {

inline bool is_under(const InviteKey& invite, const Card& card) {
  return card.details.pass == invite.pass_for(card.credentials.key);
}

// This run's keys and card, and the invite that it holds.
class Identity {
 public:
  static constexpr size_t kMaxNoteBytes =
      sizeof(uint32_t) + kMaxCardBytes + sizeof(Standing) + InviteKey::kOverheadBytes;

  struct Note {
    uint8_t version = kWireVersion;
    Card card;  // from an earlier version only the key is read, and from a later one nothing
    Standing standing;
  };

  explicit Identity(const PeerConfig& config);

  const Contact& contact() const { return contact_; }
  const Details& details() const { return card_.details; }
  // Returns false if nothing changed. This function sets the version and the pass itself.
  bool revise(Details details);

  const InviteKey& invite() const { return invite_; }
  const CallId& call() const { return invite_.call(); }
  // A log that was set aside has keys of its own, so it meets only others like it.
  InviteKey key_for(const Secret& call_secret) const;
  void replace_secret(const Secret& call_secret) { invite_ = key_for(call_secret); }
  // Cards and notes under that secret count as well.
  void also_accept(const std::optional<Secret>& call_secret);
  // Members who have missed a change of invite still hold one of these.
  void set_retired(std::span<const Secret> call_secrets);
  const InviteKey& invite_of(const Card& card) const;
  std::optional<Note> read_retired_note(ByteView note) const;
  bool is_invited(const Card& card) const;
  // A note is a card that only holders of the invite can write or read.
  void write_note(Writer& out, Standing standing = {});
  std::optional<Note> read_note(ByteView note) const;
  // The same, as if this peer held that invite.
  void write_note(Writer& out, const InviteKey& invite);
  static std::optional<Note> read_note(ByteView note, const InviteKey& invite);
  // Under a retired invite the card keeps its present pass, which tells the reader whom not to pass
  // it on to.
  Card card_under(const InviteKey& invite) const;

  // Whatever is sealed under an invite starts with its version.
  void seal(Writer& out, const InviteKey& invite, ByteView text);
  struct Opened {
    uint8_t version = kWireVersion;
    ByteView text;  // inside `scratch`

    // Whose note it is, if that is of an earlier version. Otherwise empty.
    PublicKey older_key() const;
  };
  static std::optional<Opened> open(ByteView sealed, const InviteKey& invite,
                                    std::span<uint8_t> scratch);

  // Nothing if the credentials are forged or their key is weak.
  std::optional<Session> session_with(const Credentials& other, uint64_t first_number) const;
  Signature sign(ByteView bytes) const { return suite_.sign(signing_, bytes); }

 private:
  void seal_card(Writer& out, const InviteKey& invite, const Card& card, Standing standing);

  const CipherSuite& suite_;
  SigningKey signing_;
  Secret exchange_secret_;
  bool is_set_aside_;
  InviteKey invite_;
  std::optional<InviteKey> also_accepted_;
  std::vector<InviteKey> retired_;
  uint64_t notes_written_ = 0;
  Card card_;
  Contact contact_;
};

}  // namespace lanternhall::link
