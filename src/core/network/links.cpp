#include "core/network/links.h"

#include <utility>

#include "core/gateway/protocol.h"
#include "core/link/udp/udp_carrier.h"

namespace lanternhall {

using link::Kind;
using link::Stage;

namespace {

// How long all members must be silent at once before each of these steps.
constexpr Duration kSoundOutAfter = 400ms;
constexpr Duration kAloneAfter = 1200ms;
constexpr Duration kAloneAfterMove = 150ms;
constexpr Duration kTroubleAfter = 2500ms;

constexpr Duration kSoundOutEvery = 200ms;
constexpr Duration kSettledAfter = 1s;
constexpr Duration kKeepIdleKeysFor = 5min;
constexpr Duration kProofOfLifeHolds = 2s;
// A run that was heard this recently may still be running. The second time applies to a rival that
// has lost to it before, and is longer than the interval between probes of a quiet link.
constexpr Duration kIncumbentHoldsFor = 250ms;
constexpr Duration kWinnerHoldsFor = 3s;

std::unique_ptr<link::Carrier> carrier_from(const link::MakeCarrier& make,
                                            const link::CarrierParts& parts) {
  if (make) return make(parts);
  return std::make_unique<link::UdpCarrier>(parts);
}

}  // namespace

Links::Links(Context& context, LinkListener& listener, const link::MakeCarrier& make_carrier)
    : context_(context),
      listener_(listener),
      identity_(context.config),
      directory_(context, identity_),
      carrier_(carrier_from(make_carrier, {context, identity_, directory_, sender_, paths_})),
      sender_(context, identity_, directory_, *carrier_),
      paths_(context, identity_, directory_, sender_, *carrier_, listener),
      neighbours_(context, identity_, directory_, *carrier_, paths_),
      bans_(context, directory_, sender_),
      letters_(context, identity_, directory_, sender_, listener),
      finder_(context, identity_, directory_, sender_, paths_, letters_),
      other_invites_(context, identity_, directory_, sender_, paths_, letters_, finder_),
      gossip_(context, directory_, sender_, paths_, other_invites_),
      card_changes_(context, directory_, sender_, other_invites_),
      congestion_(context, identity_, directory_, sender_),
      uplink_trains_(context, identity_, directory_, sender_),
      downlink_trains_(context, identity_, directory_, sender_),
      uplink_kbps_(context.config.uplink_kbps),
      spread_uplink_kbps_(uplink_kbps_),
      review_due_(context.now) {
  revise_details();
}

void Links::on_datagram(const Address& from, std::span<uint8_t> datagram) {
  directory_.sweep();
  sender_.workload().charge(context_.now);
  ++context_.counters.datagrams_received;
  context_.counters.bytes_received += datagram.size();
  if (datagram.empty() || datagram.size() > kMaxDatagramBytes || !is_known(from)) {
    ++context_.counters.malformed_dropped;
  } else if (carrier_->receive(from, datagram)) {
    return;
  } else if (rendezvous::is_reply(datagram)) {
    if (other_invites_.on_reply(datagram)) return;
    if (const auto sighting = finder_.on_reply(datagram)) on_sighting(*sighting);
    review_carrier();
  } else if (DatagramKind{datagram[0]} == DatagramKind::kIntroduction) {
    finder_.on_introduction(datagram);
    review_carrier();
  } else if (DatagramKind{datagram[0]} == DatagramKind::kDelivery) {
    const auto delivery = rendezvous::read_delivery(datagram);
    if (!delivery) ++context_.counters.malformed_dropped;
    if (delivery && !other_invites_.on_delivery(from, *delivery)) finder_.on_delivery(*delivery);
    review_carrier();
  } else {
    on_member_datagram({from}, datagram);
  }
}

void Links::on_member_datagram(const Route& route, std::span<uint8_t> datagram) {
  const bool long_enough = datagram.size() >= Session::kOverheadBytes;
  if (directory_.guests().reception == Reception::kWaiting) [[unlikely]] {
    ++context_.counters.foreign_dropped;
  } else if (long_enough && DatagramKind{datagram[0]} == DatagramKind::kSealed) {
    on_sealed(route, datagram);
  } else if (long_enough && DatagramKind{datagram[0]} == DatagramKind::kHello) {
    on_hello(route, datagram);
  } else {
    ++context_.counters.malformed_dropped;
  }
}

void Links::on_hello(const Route& route, std::span<uint8_t> datagram) {
  Reader in(datagram.subspan(1));
  const ByteView note = in.blob();
  if (in.remaining() < Session::kOverheadBytes) {
    ++context_.counters.malformed_dropped;
    return;
  }
  // A member that has missed a change of invite is still known by its keys.
  const auto read = identity_.read_note(note);
  Link* link = read && read->version == kWireVersion ? directory_.enter(read->card) : nullptr;
  if (read && link != nullptr) directory_.update(*link, read->card.details);
  if (const auto stale = read ? std::nullopt : identity_.read_retired_note(note);
      stale && stale->version == kWireVersion &&
      directory_.guests()
          .of(context_.config.suite->member_id(stale->card.credentials.key))
          .may_be_back) {
    link = directory_.enter(stale->card);
  }
  const bool opened = on_sealed(route, datagram.last(in.remaining()));
  if (opened && link != nullptr && link->stage == Stage::kCurrent) paths_.on_sought(*link);
  // The sender was calling this member's previous run.
  if (!opened && link != nullptr && link->stage == Stage::kStranger) paths_.greet(*link, route);
}

bool Links::on_sealed(const Route& route, std::span<uint8_t> datagram) {
  const RunTag tag = Session::sender_of(datagram);
  const std::span<const RunTag> tags = directory_.tags();
  for (auto match = std::ranges::find(tags, tag); match != tags.end();) {
    Link& link = *directory_.links()[match - tags.begin()];
    match = std::find(match + 1, tags.end(), tag);
    if (match == tags.end()) [[likely]] {
      if (open(link, route, datagram)) return true;
    } else {
      // Two runs share the tag, and the wrong key would spoil the datagram for the right one.
      Bytes copy(datagram.begin(), datagram.end());
      if (open(link, route, copy)) return true;
    }
  }
  ++context_.counters.foreign_dropped;
  return false;
}

bool Links::open(Link& link, const Route& route, std::span<uint8_t> datagram) {
  const Session::Opened opened = link.session.open(datagram);
  if (opened.verdict == Session::Verdict::kForeign) return false;
  if (opened.verdict == Session::Verdict::kReplayed) {
    ++context_.counters.replayed_dropped;
  } else if (link.stage == Stage::kBanned) {
    ++context_.counters.foreign_dropped;
    Reader body(opened.text);
    const Kind kind = body.fixed<Channel>() == Channel::kLink ? body.fixed<Kind>() : Kind::kProbe;
    if (kind == Kind::kUnban) {
      Reader proof(body.blob());
      listener_.on_unban(link.id, proof);
    } else if (kind != Kind::kBanned) {
      sender_.tell_banned(link, route);
    }
  } else if (link.stage != Stage::kGone && !directory_.guests().shuns(link.id)) {
    on_opened(link, route, opened, datagram.size());
  }
  return true;
}

void Links::on_opened(Link& link, const Route& route, Session::Opened opened, size_t bytes) {
  const std::optional<flow::Trailer> trailer = flow::Trailer::take_from(opened.text);
  Reader body(opened.text);
  const auto channel = body.fixed<Channel>();
  if (!trailer || !body.ok()) {
    ++context_.counters.malformed_dropped;
    return;
  }
  const auto kind = Reader(body).fixed<Kind>();
  const auto is = [&](Kind wanted) { return channel == Channel::kLink && kind == wanted; };
  const bool is_probe = is(Kind::kProbe);
  // Probes try other routes too, and go to addresses that lead nowhere.
  if (link.stage == Stage::kCurrent && (!is_probe || route == link.route)) {
    const bool outside = !directory_.contact(link).housemate;
    const bool feeds = channel == Channel::kFeed || link.id == context_.place.parent;
    // A forwarded datagram counts for the member who sealed it, and a train is soon over.
    const bool counts = !is(Kind::kForwarded) && !is(Kind::kCar) && !is(Kind::kDownlinkCar);
    measure(link, route, *trailer,
            {.sent = trailer->sent,
             .wire_bytes = bytes + link::ip_and_udp_bytes(route.address),
             .advance = opened.advance,
             .gaps_are_loss = !is_probe && !link.after_probe,
             .through_downlink_from = outside && route.direct() ? link.id : kNobody,
             .beside_feed = outside && counts && !feeds});
  }
  on_message(link, route, opened, channel, body);
  if (!body.ok()) ++context_.counters.malformed_dropped;
  if (link.stage == Stage::kCurrent) bans_.spread_to(link);
  if (congestion_.review_if_due()) {
    advertise();
    advertise_downlink();
  }
  downlink_trains_.ask_if_due();
  if (link.stage == Stage::kCurrent && !is_probe &&
      link.inflow.owes_feedback(context_.now, sender_.downlink())) {
    sender_.send(link, link.route, link::LinkMessage(Kind::kFeedback));
  }
}

void Links::measure(Link& link, const Route& route, const flow::Trailer& trailer,
                    flow::Inflow::Arrival arrival) {
  const Time now = context_.now;
  Contact& contact = directory_.contact(link);
  if (std::exchange(link.heard_by, route) != route) link.inflow.forget_delay();
  contact.lateness = link.inflow.on_datagram(now, arrival, sender_.downlink());
  contact.queue = link.inflow.queue(now).value_or(Duration{});
  contact.rise = link.inflow.rise();
  contact.loss = link.inflow.loss(sender_.downlink());
  contact.missed = link.inflow.lost();
  if (!trailer.feedback || (arrival.advance == 0 && !link.outflow.is_newest(trailer.sent))) return;
  if (trailer.feedback->surge != 0 && !link.outflow.surges()) congestion_.on_surge();
  const Duration round_trip = link.outflow.on_feedback(now, *trailer.feedback, trailer.sent);
  link.inflow.on_round_trip(round_trip);
  contact.queued_there = link.outflow.queue() >= flow::kStandingQueue;
  if (!contact.housemate) link.follow(now, trailer.feedback->statement(), round_trip);
  contact.limit_kbps = link.limit_kbps();
  link.size_limit.on_feedback(now, trailer.feedback->largest, contact.round_trip);
  contact.message_bytes = link::Sender::largest_whole_message(link);
  if (link.measured && route.direct() == link.route.direct()) {
    // Stamps are too coarse to show a smaller change.
    const bool same = abs(round_trip - contact.round_trip) <= 2 * flow::kStampUnit;
    paths_.sample_round_trip(link, same ? contact.round_trip : round_trip);
  }
}

void Links::on_message(Link& link, const Route& route, const Session::Opened& opened,
                       Channel channel, Reader& body) {
  if (channel == Channel::kLink) {
    on_link_message(link, route, opened, body);
  } else if (channel > Channel::kCourier) {
    body.fail();
  } else if (accept(link, std::nullopt)) {
    note_heard(link, route, opened.advance, false);
    listener_.on_message(directory_.contact(link), channel, body);
  } else if (link.alive_at > context_.now - kProofOfLifeHolds) {
    listener_.on_other_run({link.id, link.boot(), link.card.credentials.key}, channel, body);
  }
}

bool Links::doubts_age(MemberId sender) {
  if (!paths_.may_read_backlog()) return false;
  if (Link* link = directory_.current(sender)) paths_.probe_now(*link);
  return true;
}

void Links::on_piece(Link& link, Reader& body) {
  const auto piece = read_as<link::Piece>(body);
  if (!body.ok() || piece.channel > Channel::kCourier) return body.fail();
  const std::optional<Bytes> whole = reassembly_.add(context_.now, link.boot(), piece);
  if (!whole) return;
  Reader message(*whole);
  if (piece.channel != Channel::kLink) {
    listener_.on_message(directory_.contact(link), piece.channel, message);
  } else if (const auto kind = message.fixed<Kind>(); kind == Kind::kCards) {
    gossip_.on_cards(link, message);
    accept_listed();
  } else if (kind == Kind::kTicket) {
    on_ticket(link, message.rest());
  } else {
    message.fail();
  }
  if (!message.ok()) body.fail();
}

void Links::on_ticket(Link& link, ByteView ticket) {
  if (paths_.dials().admit_ticket(link)) carrier_->on_ticket(link, ticket);
}

void Links::on_bundle(Link& link, const Route& route, const Session::Opened& opened, Reader& body) {
  while (body.remaining() > 0 && link.stage == Stage::kCurrent) {
    const size_t size = body.blob().size();
    Session::Opened part = opened;
    part.text = opened.text.last(size + body.remaining()).first(size);
    Reader message(part.text);
    const auto channel = message.fixed<Channel>();
    const auto kind = Reader(message).fixed<Kind>();
    if (!message.ok() || (channel == Channel::kLink && kind == Kind::kBundle)) return body.fail();
    on_message(link, route, part, channel, message);
    if (!message.ok()) ++context_.counters.malformed_dropped;
  }
}

void Links::on_link_message(Link& link, const Route& route, const Session::Opened& opened,
                            Reader& body) {
  const auto kind = body.fixed<Kind>();
  if (kind == Kind::kProbe) return on_probe(link, route, opened, body);
  if (kind == Kind::kUnban) return;
  if (kind == Kind::kBanned) {
    const control::Position join = body.varint();
    // A notice from a member whom this peer knows to be kicked is ignored. A keeper that lost that
    // kick may have let it kick back.
    if (body.ok() && directory_.guests().of(link.id).acquaintance != Acquaintance::kKicked)
      listener_.on_rejected({Rejection::Why::kKicked, join});
    return;
  }
  if (!accept(link, std::nullopt)) return;
  note_heard(link, route, opened.advance, false);
  if (kind == Kind::kAsk) {
    gossip_.on_ask(link, body);
  } else if (kind == Kind::kCards) {
    gossip_.on_cards(link, body);
    accept_listed();
  } else if (kind == Kind::kIntroduction) {
    gossip_.on_introduction(link, body);
  } else if (kind == Kind::kAskByName) {
    gossip_.on_ask_by_name(link, body);
  } else if (kind == Kind::kChanges) {
    card_changes_.on_changes(link, body);
  } else if (kind == Kind::kChangesWanted) {
    card_changes_.on_wanted(link, body);
  } else if (kind == Kind::kStranded) {
    finder_.usher().on_stranded();
  } else if (kind == Kind::kClose) {
    if (link.route.direct()) paths_.on_closed(link);
  } else if (kind == Kind::kBans) {
    bans_.on_bans(link, body);
  } else if (kind == Kind::kBansConfirmed) {
    bans_.on_confirmed(link, body);
  } else if (kind == Kind::kTicket) {
    on_ticket(link, body.rest());
  } else if (kind == Kind::kPiece) {
    on_piece(link, body);
  } else if (kind == Kind::kBundle) {
    on_bundle(link, route, opened, body);
  } else if (kind == Kind::kFeedbackAsk) {
    link.inflow.hurry_feedback();
    sender_.send(link, link.route, link::LinkMessage(Kind::kFeedback));
  } else if (kind == Kind::kCar) {
    uplink_trains_.on_car(link, body);
  } else if (kind == Kind::kDownlinkTrainAsk) {
    downlink_trains_.on_ask(link, body);
  } else if (kind == Kind::kDownlinkCar) {
    downlink_trains_.on_car(link, body);
  } else if (kind == Kind::kTrainResult) {
    uplink_trains_.on_result(link, body);
  } else if (kind == Kind::kForward && route.direct()) {
    if (directory_.trust_in(link.id) == Trust::kFull) sender_.on_forward(link.id, body);
  } else if (kind == Kind::kForwarded && route.direct()) {
    on_member_datagram({.relay = link.id}, opened.text.last(body.remaining()));
  } else if (kind != Kind::kFeedback) {
    body.fail();
  }
}

void Links::on_probe(Link& link, const Route& route, const Session::Opened& opened, Reader& body) {
  const auto probe = read_as<link::Probe>(body);
  const auto note = body.remaining() > 0 ? read_as<link::DemandNote>(body) : link::DemandNote{};
  if (!body.ok()) return;
  if (opened.advance > 0) link.demand.there = note.needs_direct;
  directory_.on_members_told(note.members);
  const bool had_queue = directory_.has_queue();
  directory_.on_crowd_told(note.crowd);
  if (directory_.has_queue() && !had_queue) review_due_ = context_.now;
  if (probe.details) directory_.update(link, *probe.details);
  const bool current = accept(link, paths_.asked_at(probe));
  if (current) note_heard(link, route, opened.advance, true);
  paths_.on_probe(link, route, probe);
  if (!link.profile().partners.empty()) review_carrier();
  if (!current || probe.echo == 0) return;
  was_answered_ = true;
  gossip_.compare_contacts(link, probe.contacts_digest);
  if (opened.advance == 0 || !route.direct() || !is_known(probe.seen_at)) return;
  const Address before = std::exchange(link.sees_us, probe.seen_at);
  // A member that sees a local address may be on this peer's own network, so that shows nothing.
  if (std::ranges::count(context_.config.local_addresses, probe.seen_at) == 0)
    on_sighting({route.address, probe.seen_at, before});
}

bool Links::accept(Link& link, std::optional<Time> alive_since) {
  if (link.stage == Stage::kCurrent) [[likely]] {
    return true;
  }
  if (alive_since && *alive_since >= link.since) {
    link.alive_at = std::max(link.alive_at, *alive_since);
    if (std::exchange(link.needs_proof, false)) link.session.refuse_earlier_datagrams();
  }
  Link* rival = directory_.incumbent(link.id);
  if (rival == &link) rival = nullptr;
  if (link.needs_proof ||
      directory_.guests().status_of(link.id, link.boot()) == RunStatus::kReplaced ||
      (rival != nullptr && !displaces(link, *rival))) {
    paths_.watch(link);
    return false;
  }
  const bool first_relay = link.profile().nat == Nat::kOpen && !directory_.knows_open_member();
  if (first_relay) paths_.retry_unanswered();
  const bool rival_may_run = rival != nullptr && rival->stage == Stage::kCurrent;
  directory_.make_current(link);
  if (rival_may_run) paths_.ask_after(*rival);
  if (rival != nullptr) listener_.on_restart(link.id);
  return true;
}

// In a sparse call, being on the roster takes the place of a greeting. Otherwise everyone would
// have to greet everyone.
void Links::accept_listed() {
  for (const auto& link : directory_.links()) {
    const bool is_idle = link->probe_due == kNever &&
                         (link->stage == Stage::kStranger || link->stage == Stage::kDormant);
    if (is_idle && directory_.is_on_demand(*link) && directory_.is_listed(*link) &&
        accept(*link, std::nullopt)) {
      link->forgotten_at = kLongAgo;
      paths_.rest(*link);
    }
  }
  card_changes_.apply_early_changes();
}

// A restart cannot wait for the log, so a live run takes the place of a silent one. Where both are
// alive, as on two devices, the log decides.
bool Links::displaces(const Link& link, Link& incumbent) {
  if (directory_.guests().status_of(incumbent.id, incumbent.boot()) == RunStatus::kReplaced)
    return true;
  if (link.alive_at < std::max(link.since, incumbent.since)) return false;
  if (incumbent.stage != Stage::kCurrent ||
      directory_.guests().status_of(link.id, link.boot()) == RunStatus::kNewest) {
    return true;
  }
  paths_.check_on(incumbent);
  const Duration silence = context_.now - directory_.contact(incumbent).last_heard;
  return silence >= (link.stage == Stage::kDisplaced ? kWinnerHoldsFor : kIncumbentHoldsFor);
}

void Links::note_heard(Link& link, const Route& route, uint64_t advance, bool is_probe) {
  const Time now = context_.now;
  Contact& contact = directory_.contact(link);
  contact.last_heard = now;
  if (advance > 0 || contact.path == Path::kNone) {
    link.after_probe = is_probe;
    paths_.on_heard(link, route);
  }
  if (now - std::exchange(last_heard_, now) >= kAloneAfter || alone_) [[unlikely]] {
    alone_ = false;
    paths_.set_alone(false);
    in_touch_since_ = review_due_ = now;
    gossip_.catch_up(link);
    paths_.retry_unanswered();
  }
}

void Links::on_sighting(const link::Sighting& sighting) {
  const bool moved = carrier_->on_sighting(sighting);
  revise_details();
  if (moved) on_moved();
}

void Links::on_moved() {
  moved_at_ = context_.now;
  review_due_ = std::min(review_due_, moved_at_ + kAloneAfterMove);
  paths_.search_all();
  finder_.on_moved();
}

link::Details Links::details() const {
  const PeerConfig& config = context_.config;
  link::Details details{.profile = {.uplink_kbps = uplink_kbps_,
                                    .max_children = static_cast<uint8_t>(
                                        std::min<uint32_t>(config.max_children, UINT8_MAX)),
                                    .lag_ms = lag_ms_,
                                    .away = context_.gate.is_away(),
                                    .downlink_kbps = downlink_kbps_,
                                    .guessed = !sender_.uplink().ascent.measured(),
                                    .last_resort = context_.last_resort || context_.saves_data(),
                                    .saves_data = context_.saves_data()},
                        .devices = {context_.gate.live().microphone, context_.gate.live().camera}};
  carrier_->describe(details);
  details.profile.page = gateway::is_page(details.outside);
  if (!config.region.empty())
    details.profile.region = Reader(config.suite->derive({}, config.region)).fixed<uint32_t>();
  return details;
}

void Links::revise_details() {
  if (identity_.revise(details())) paths_.spread_details();
}

void Links::on_timer() {
  directory_.sweep();
  const Time now = context_.now;
  if (review_due_ <= now) review();
  if (finder_.deadline() <= now) finder_.on_timer();
  if (gossip_.deadline() <= now) gossip_.on_timer();
  if (card_changes_.deadline() <= now) card_changes_.on_timer();
  if (paths_.deadline() <= now) paths_.on_timer();
  if (carrier_->deadline() <= now) carrier_->on_timer();
  if (uplink_trains_.deadline() <= now) uplink_trains_.on_timer();
  if (downlink_trains_.deadline() <= now) downlink_trains_.on_timer();
  if (sender_.deadline() <= now) sender_.on_timer();
}

void Links::review() {
  const Time now = context_.now;
  const Duration silence = now - last_heard_;
  const bool unheard_since_move = last_heard_ < moved_at_;
  alone_ = silence >= kAloneAfter || (unheard_since_move && now - moved_at_ >= kAloneAfterMove);
  paths_.set_alone(alone_);
  if (silence >= kSoundOutAfter) paths_.sound_out();
  review_carrier();
  const bool cut_off = alone_ || paths_.is_heard_by_none();
  finder_.review_role(cut_off, !cut_off && now - in_touch_since_ >= kSettledAfter);
  other_invites_.review(finder_.speaks_for_the_call());
  letters_.review();
  bans_.review();
  if (directory_.is_sparse()) accept_listed();
  neighbours_.review();
  gossip_.look_for_missing();
  card_changes_.review();
  for (const auto& link : directory_.links()) {
    const bool idle = link->stage != Stage::kCurrent && link->probe_due == kNever;
    // A visitor in the lobby keeps no links. Another who came with it may be let in, and would then
    // pass on what it learns.
    const bool waits = directory_.guests().reception == Reception::kWaiting;
    if (waits || (idle && now - link->since >= kKeepIdleKeysFor)) directory_.drop(*link);
  }
  review_due_ = silence < kSoundOutAfter ? last_heard_ + kSoundOutAfter
                                         : now + (alone_ ? kSoundOutAfter : kSoundOutEvery);
  if (unheard_since_move && !alone_)
    review_due_ = std::min(review_due_, moved_at_ + kAloneAfterMove);
  if (directory_.is_crowded()) review_due_ = std::min(review_due_, now + kSoundOutEvery);
}

void Links::review_carrier() {
  const Place& place = context_.place;
  const std::array needed{place.root, place.backup, place.parent, finder_.host()};
  const link::Carrier::News news = carrier_->review({needed, finder_.is_anchor()});
  if (news.card_changed) revise_details();
  if (news.for_rendezvous) finder_.on_moved();
}

Time Links::deadline() const {
  return std::min({review_due_, finder_.deadline(), gossip_.deadline(), card_changes_.deadline(),
                   paths_.deadline(), carrier_->deadline(), uplink_trains_.deadline(),
                   downlink_trains_.deadline(), sender_.deadline()});
}

void Links::on_refused(const Address& address) { carrier_->on_refused(address); }

void Links::move_rendezvous(size_t server, const Address& address) {
  context_.config.rendezvous.at(server) = address;
  finder_.on_server_moved(server);
}

void Links::on_network_changed() {
  revise_details();
  on_moved();
}

Reason Links::trouble() const {
  if (context_.now - last_heard_ < kTroubleAfter) return {};
  return finder_.why_alone(was_answered_ && last_heard_ > moved_at_, carrier_->trouble());
}

bool Links::send(MemberId to, const Message& message) {
  if (Link* link = directory_.current(to)) [[likely]] {
    paths_.on_used(*link);
    bans_.spread_to(*link);
    const bool media = message.channel() == Channel::kFeed || message.channel() == Channel::kMedia;
    if (media && !bans_.may_have_media(*link)) return directory_.in_touch(*link);
    // A lost member is still sent to, since it may be back before a probe shows that.
    return sender_.send(*link, link->route, message) && directory_.in_touch(*link);
  }
  bool known = to == kNobody || to == self().id;
  for (const auto& link : directory_.links()) {
    if (link->id != to) continue;
    known = true;
    paths_.on_wanted(*link);
  }
  if (!known) gossip_.look_for(to);
  return false;
}

void Links::need_direct(MemberId member) {
  if (Link* link = directory_.current(member)) paths_.need_direct(*link);
}

// An anchor passes on what newcomers have for the host. A crowd leaves the hubs alone, and its
// members then link to them one after another. Each link costs a saver a megabyte an hour.
bool Links::must_link_to_hub(MemberId hub) const {
  const bool waits = directory_.is_sparse() && directory_.waits_for_crowd();
  if (context_.saves_data() && !finder_.is_anchor()) return false;
  if ((!directory_.routes_along_tree() && !waits) || finder_.is_anchor()) return true;
  const Contact* contact = find(hub);
  return contact != nullptr && !contact->profile.page && !self().profile.page;
}

void Links::send_to_run(MemberId member, BootId boot, const Message& message) {
  for (const auto& link : directory_.links()) {
    if (link->id == member && link->boot() == boot && link->stage < Stage::kBanned) {
      sender_.send(*link, link->route, message);
    }
  }
}

Time Links::clear_at(MemberId to, Priority priority) const {
  return sender_.clear_at(to == kNobody ? nullptr : directory_.current(to), priority);
}

const Contact& Links::self() const { return identity_.contact(); }

const Contact* Links::find(MemberId member) const { return directory_.contact_of(member); }

std::span<const Contact> Links::contacts() const { return directory_.contacts(); }

void Links::advertise() {
  const uint32_t kbps = congestion_.budget().room_kbps;
  const auto lag_ms = static_cast<uint16_t>(congestion_.lag() / 1ms);
  const bool is_news = std::exchange(lag_ms_, lag_ms) != lag_ms ||
                       self().profile.guessed == sender_.uplink().ascent.measured();
  if (std::exchange(uplink_kbps_, kbps) == kbps && !is_news) return;
  identity_.revise(details());
  const auto [low, high] = std::minmax(kbps, spread_uplink_kbps_);
  if (high <= low * link::kRateChangeWorthTelling && !is_news) return;
  spread_uplink_kbps_ = kbps;
  paths_.spread_details();
}

void Links::advertise_downlink() {
  sender_.downlink().gauge.share_among(congestion_.sharers());
  const uint32_t stated_kbps = sender_.downlink().gauge.kbps();
  const uint32_t kbps = stated_kbps == kNoLimit ? 0 : stated_kbps;
  const auto [low, high] = std::minmax(kbps, downlink_kbps_);
  if (high <= low * link::kRateChangeWorthTelling) return;
  downlink_kbps_ = kbps;
  revise_details();
}

void Links::forget(MemberId member) {
  directory_.forget(member);
  paths_.do_without(member);
}

void Links::admit(const GuestTable& guests) {
  directory_.follow(guests);
  for (Link* freed : directory_.lift_dropped_bans()) paths_.watch(*freed);
  // The rendezvous should hear of a new code at once, and so should those who are admitted.
  if (bans_.follow_table() || finder_.is_misplaced() || letters_.has_callers())
    review_due_ = context_.now;
}

void Links::replace_secret(const Secret& call_secret) {
  identity_.replace_secret(call_secret);
  revise_details();
  finder_.on_secret_replaced();
  for (const auto& link : directory_.links()) {
    if (link->stage == Stage::kStranger) directory_.drop(*link);
  }
}

Signature Links::sign(ByteView bytes) const { return identity_.sign(bytes); }

bool Links::verify(const PublicKey& key, ByteView bytes, const Signature& signature) const {
  return context_.config.suite->verify(key, bytes, signature);
}

}  // namespace lanternhall
