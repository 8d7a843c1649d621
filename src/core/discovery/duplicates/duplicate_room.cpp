#include "core/discovery/duplicates/duplicate_room.h"

namespace lanternhall::discovery {

using rendezvous::Warrant;

DuplicateRoom::DuplicateRoom(Context& context, link::Sender& sender, DuplicateRuns& duplicates)
    : context_(context),
      sender_(sender),
      duplicates_(duplicates),
      token_(Reader(context.config.suite->derive(context.config.entropy, "lanternhall 1 twin room"))
                 .fixed<uint64_t>()) {}

// Without a cookie nothing is stored, and the answer is no longer than the question.
void DuplicateRoom::look(const RendezvousClient::Outgoing& beside) {
  static constexpr std::array<uint8_t, InviteKey::kOverheadBytes> kBlank{};
  if (!context_.config.beacon) return;
  const InviteKey room = duplicates_.final_positions_key();
  send(beside.server,
       {.call = room.call(),
        .token = token_,
        .note = kBlank,
        .warrant = Warrant{room.listing_key({}).key}},
       true);
}

void DuplicateRoom::leave_position(const RendezvousClient::Outgoing& beside, Leaving leaving,
                                   int copies) {
  if (!context_.config.beacon || beside.request.cookie == 0) return;
  const Bytes word = duplicates_.final_position(leaving);
  if (word.empty()) return;
  const InviteKey room = duplicates_.final_positions_key();
  const SigningKey key = room.listing_key({});
  rendezvous::Request request{.call = room.call(),
                              .token = token_,
                              .cookie = beside.request.cookie,
                              .anchor = leaving == Leaving::kNotYet,
                              .note = word};
  request.warrant = {key.key, context_.config.suite->sign(key, signed_part(request)), word,
                     Warrant::Wish::kVisit};
  for (int copy = 0; copy < copies; ++copy) send(beside.server, request, false);
}

void DuplicateRoom::send(const Address& server, const rendezvous::Request& request, bool padded) {
  std::array<uint8_t, rendezvous::kMaxBytes> buffer{};
  Writer out(buffer);
  write(out, request);
  sender_.send_raw(server, padded ? ByteView(buffer) : ByteView(out.written()), Priority::kControl);
}

bool DuplicateRoom::on_reply(const rendezvous::Reply& reply) {
  if (reply.token != token_) return false;
  for (const auto& entry : std::span(reply.entries).first(reply.count))
    duplicates_.read_final_position(entry.note);
  return true;
}

}  // namespace lanternhall::discovery
