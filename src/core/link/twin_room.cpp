#include "core/link/twin_room.h"

namespace lanternhall::link {

using rendezvous::Warrant;

TwinRoom::TwinRoom(Context& context, Courier& courier, Twins& twins)
    : context_(context),
      courier_(courier),
      twins_(twins),
      token_(Reader(context.config.suite->derive(context.config.entropy, "lanternhall 1 twin room"))
                 .fixed<uint64_t>()) {}

// Without a cookie nothing is stored, and the answer is no longer than the question.
void TwinRoom::look(const RendezvousClient::Errand& beside) {
  static constexpr std::array<uint8_t, InviteKey::kOverheadBytes> kBlank{};
  if (!context_.config.beacon) return;
  const InviteKey room = twins_.last_words_key();
  send(beside.server,
       {.call = room.call(),
        .token = token_,
        .note = kBlank,
        .warrant = Warrant{room.listing_key({}).key}},
       true);
}

void TwinRoom::leave_word(const RendezvousClient::Errand& beside, Leaving leaving, int copies) {
  if (!context_.config.beacon || beside.request.cookie == 0) return;
  const Bytes word = twins_.last_word(leaving);
  if (word.empty()) return;
  const InviteKey room = twins_.last_words_key();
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

void TwinRoom::send(const Address& server, const rendezvous::Request& request, bool padded) {
  std::array<uint8_t, rendezvous::kMaxBytes> buffer{};
  Writer out(buffer);
  write(out, request);
  courier_.send_raw(server, padded ? ByteView(buffer) : ByteView(out.written()),
                    Priority::kControl);
}

bool TwinRoom::on_reply(const rendezvous::Reply& reply) {
  if (reply.token != token_) return false;
  for (const auto& entry : std::span(reply.entries).first(reply.count))
    twins_.read_last_word(entry.note);
  return true;
}

}  // namespace lanternhall::link
