#pragma once

#include "core/keeper/wire/channel.h"
#include "core/keeper/wire/messages.h"

namespace lanternhall::keeper {

// Makes and checks the tags of votes and receipts, under the secret that the servers share.
class Notary {
 public:
  Notary(const CipherSuite& suite, const Secret& keeper_secret)
      : suite_(suite),
        votes_(suite.derive(keeper_secret, "lanternhall 1 votes")),
        receipts_(suite.derive(keeper_secret, "lanternhall 1 receipts")),
        dismissals_(suite.derive(keeper_secret, "lanternhall 1 dismissals")) {}

  Digest tag_of(Vote vote, const RecordId& record, const Holder& candidate, Purpose purpose,
                const Reign& reign) const {
    vote.tag = {};
    return tag(votes_, encode(vote, record, candidate, purpose, reign));
  }
  Digest tag_of(Receipt receipt, const RecordId& record, MemberId holder) const {
    receipt.tag = {};
    return tag(receipts_, encode(receipt, record, holder));
  }

  bool accepts(const Receipt& receipt, const RecordId& record, MemberId holder) const {
    return same(receipt.tag, tag_of(receipt, record, holder));
  }
  bool accepts(const Certificate& certificate, const RecordId& record, const Holder& holder,
               size_t servers) const {
    const auto& votes = certificate.votes;
    const auto is_true = [&](const Vote& vote) {
      return same(vote.tag, tag_of(vote, record, holder, certificate.purpose, certificate.reign));
    };
    return votes.size() == quorum_of(servers) && std::ranges::all_of(votes, is_true) &&
           (votes.size() == 1 || votes[0].runs.agree_with(votes[1].runs)) &&
           certificate.base().reign < certificate.reign;
  }

  // Tells one run of a former partner that this server goes on alone.
  Bytes dismissal_of(ConnectionId salt) const {
    return encode(Header{Type::kReset, salt}, tag(dismissals_, encode(salt)));
  }
  bool accepts_dismissal(ConnectionId salt, ByteView datagram) const {
    const std::optional<Digest> shown = decode<Digest>(datagram.subspan(Header::kBytes));
    return shown && same(*shown, tag(dismissals_, encode(salt)));
  }

 private:
  Digest tag(const Secret& key, ByteView bytes) const {
    return Reader(suite_.hash(key, bytes)).fixed<Digest>();
  }
  // In constant time.
  static bool same(const Digest& a, const Digest& b) {
    using Words = std::array<uint64_t, 2>;
    const auto x = std::bit_cast<Words>(a);
    const auto y = std::bit_cast<Words>(b);
    return ((x[0] ^ y[0]) | (x[1] ^ y[1])) == 0;
  }

  const CipherSuite& suite_;
  Secret votes_;
  Secret receipts_;
  Secret dismissals_;
};

}  // namespace lanternhall::keeper
