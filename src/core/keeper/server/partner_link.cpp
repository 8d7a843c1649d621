#include "core/keeper/server/partner_link.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kSilentAfter = 2s;
constexpr size_t kClearBytes = Header::kBytes + 1;

Secret secret_for(const CipherSuite& suite, const Secret& keeper_secret, size_t from, size_t to,
                  ConnectionId salt) {
  return suite.hash(keeper_secret,
                    encode(std::string_view("lanternhall 1 partners"), static_cast<uint8_t>(from),
                           static_cast<uint8_t>(to), salt));
}

}  // namespace

PartnerLink::PartnerLink(ServerContext& context, size_t partner)
    : context_(context),
      partner_(partner),
      salt_(id_of(context.suite.derive(context.config.entropy, "keeper partner salt"),
                  context.shard)),
      sealer_(
          context.suite,
          secret_for(context.suite, context.config.secret, context.config.server, partner, salt_),
          0),
      challenge_(partner),
      heard_at_(context.now) {
  renew_challenge();
  if (context.journal.meta().custodies.bound[partner]) note_pledge();
}

size_t PartnerLink::sender_of(ByteView datagram) {
  return datagram.size() < kClearBytes ? kMaxServers : datagram[Header::kBytes];
}

std::optional<Posture> PartnerLink::overhear(const CipherSuite& suite, const Secret& keeper_secret,
                                             const Header& header, ByteView datagram) {
  for (size_t to = 0; to < kMaxServers; ++to) {
    Opener opener(suite,
                  secret_for(suite, keeper_secret, sender_of(datagram), to, header.connection));
    const auto opened = opener.open(datagram, kClearBytes);
    if (const auto message = opened ? decode_message<PartnerMessage>(opened->text) : std::nullopt)
      return message->posture;
  }
  return std::nullopt;
}

void PartnerLink::note_pledge() {
  context_.pledged_until[partner_] = opened_at_ + Pledge::kSurelyEnded;
}

bool PartnerLink::may_move(size_t server) const {
  return context_.now >= context_.pledged_until[server];
}

void PartnerLink::store_placement(size_t server, uint64_t placement) {
  if (placement > context_.journal.meta().placements.of[server] && may_move(server))
    context_.journal.commit_meta().placements.of[server] = placement;
}

void PartnerLink::renew_challenge() {
  challenge_ = context_.suite.short_hash(context_.config.entropy, encode(challenge_));
}

Time PartnerLink::silent_at() const { return heard_at_ + kSilentAfter; }

Time PartnerLink::written_after(const PartnerMessage& message) const {
  const uint64_t number = message.received;
  const uint64_t next = sealer_.next_number();
  const bool is_recent = number > 0 && number < next && next - number <= sent_at_.size();
  return is_recent && message.your_run == context_.journal.run()
             ? sent_at_[number % sent_at_.size()]
             : kLongAgo;
}

void PartnerLink::close() {
  renew_challenge();
  opener_.reset();
  their_salt_ = {};
  knows_our_placement_ = false;
  their_run_ = their_pledge_ = newest_ = received_ = 0;
}

std::optional<PartnerMessage> PartnerLink::open(const Address& from, const Header& header,
                                                ByteView datagram) {
  const bool is_known = opener_ && header.connection == their_salt_;
  Opener fresh(context_.suite, is_known
                                   ? Secret{}
                                   : secret_for(context_.suite, context_.config.secret, partner_,
                                                context_.config.server, header.connection));
  const auto opened = (is_known ? *opener_ : fresh).open(datagram, kClearBytes);
  std::optional<PartnerMessage> message =
      opened ? decode_message<PartnerMessage>(opened->text) : std::nullopt;
  if (!message) return ++context_.counters.malformed, std::nullopt;
  const bool is_greeting = std::holds_alternative<Greeting>(message->body);
  if (!is_known && !message->has_placements()) return std::nullopt;
  // Placements only rise, so even a message that was replayed tells the truth about them.
  for (size_t server = 0; server < kMaxServers; ++server)
    store_placement(server, message->placements.of[server]);
  if (message->has_placements() && message->placement < stored_placement()) {
    if (!is_greeting && !message->is_relayed && context_.journal.meta_is_durable())
      context_.send(from, seal(Greeting{}, 0, false));
    return std::nullopt;
  }
  if (message->placement > stored_placement() && !may_move(partner_)) return std::nullopt;
  if (!is_known) {
    if (message->is_relayed) return std::nullopt;
    if (message->echo != challenge_) {
      if (!is_greeting) send(Greeting{}, message->challenge);
      return std::nullopt;
    }
    close();
    their_salt_ = header.connection;
    opener_ = fresh;
    their_run_ = message->run;
    store_placement(partner_, their_placement_ = message->placement);
  }
  knows_our_placement_ |=
      message->placements.of[context_.config.server] == context_.config.placement;
  if (opened->number >= newest_ && !message->is_relayed) {
    newest_ = opened->number;
    their_pledge_ = message->pledge;
    their_posture_ = message->posture;
  }
  their_challenge_ = message->challenge;
  const bool is_for_this_run = message->your_run == context_.journal.run();
  const bool hears = is_for_this_run && !message->is_relayed && message->received > received_;
  opened_at_ = context_.now;
  if (pledge.is_given()) {
    note_pledge();
  } else if (is_for_this_run && message->your_pledge == pledge.number() &&
             !message->holds_your_pledge) {
    context_.pledged_until[partner_] = kLongAgo;
  }
  if (hears) received_ = message->received;
  if (hears || !is_known) heard_at_ = context_.now;
  if (!is_for_this_run && !is_greeting) {
    send(Greeting{});
    message->body = Greeting{};
  }
  return message;
}

void PartnerLink::send(PartnerMessage::Body body, uint64_t echo, const RecordId* through) {
  // Nothing is sent before the disk holds this run. Otherwise a partner could learn of a run that a
  // crash erases, or discard its evidence that this disk is old.
  if (!context_.journal.meta_is_durable()) return;
  const Bytes datagram = seal(std::move(body), echo, through != nullptr);
  if (through) return context_.send_to_host(*through, datagram);
  context_.send(context_.addresses[partner_], datagram);
}

Bytes PartnerLink::seal(PartnerMessage::Body body, uint64_t echo, bool is_relayed) {
  const PartnerMessage message{context_.journal.run(),
                               their_run_,
                               challenge_,
                               echo,
                               newest_,
                               context_.era(),
                               posture,
                               pledge.number(),
                               their_pledge_,
                               context_.journal.meta().pledges[partner_],
                               is_relayed,
                               std::move(body),
                               context_.config.placement,
                               context_.journal.meta().placements};
  if (pledge.is_given()) note_pledge();
  sent_at_[sealer_.next_number() % sent_at_.size()] = context_.now;
  return sealer_.seal(encode(Header{Type::kPartner, salt_}, context_.runs.server), encode(message));
}

}  // namespace lanternhall::keeper
