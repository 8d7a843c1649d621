#include "browser/tab.h"

#include <fmt/format.h>

#include "core/keeper/wire/channel.h"
#include "core/membership/grant.h"
#include "json/signed_minutes.h"
#include "session/text.h"

namespace lanternhall::browser {
namespace {

static_assert(keeper::kProtocolVersion == 3, "raise gateway::kVersion too");

constexpr Duration kServerAnswersWithin = 20s;
// A glance at another tab should not move the call.
constexpr Duration kHiddenForLong = 20s;
constexpr std::string_view kToken = "lanternhall 1 page token";

// The session's messages are worded to follow a program's name.
std::string as_sentence(std::string_view why) {
  std::string sentence(why);
  sentence.front() = static_cast<char>(std::toupper(static_cast<unsigned char>(sentence.front())));
  return sentence.ends_with('.') ? sentence : sentence + '.';
}

// How many whole characters of that longer UTF-8 text fit into so many bytes.
size_t characters_within(std::string_view text, size_t bytes) {
  const auto begins_one = [](char byte) { return (byte & 0xc0) != 0x80; };
  return std::ranges::count_if(text.substr(1, bytes), begins_one);
}

// The host checks its signature. Whoever could forge one here could also read the storage.
std::string account_in(std::string_view token) {
  const Result<Grant> grant = read_grant(trimmed(token));
  return grant ? grant->account : "";
}

}  // namespace

Tab::Tab(const Browser& browser, Visit visit, Time now)
    : browser_(browser),
      visit_(std::move(visit)),
      began_(now),
      groups_(visit_.groups ? read_groups(*visit_.groups) : Failure{}),
      servers_(browser.socket, visit_.host_name, secret_for(kToken),
               real_suite().short_hash(visit_.entropy, {}), now) {
  // Sockets open only at the next timeout, and a link usually comes before that.
  turn_to_group_of(now, {});
}

// An invite that names no servers yet is that of a new call.
void Tab::turn_to_group_of(Time now, const Invite& invite) {
  if (!groups_ || groups_->empty()) return;
  draw_.reset();
  if (invite.rendezvous.empty())
    draw_ = Reader(secret_for("lanternhall 1 page group")).fixed<uint64_t>();
  const Group& group =
      draw_ ? draw_group(*groups_, *draw_) : group_with(*groups_, invite.rendezvous);
  if (servers_.turn_to(now, group)) servers_version_.reset();
}

// A call that has yet to begin can do so in any other.
void Tab::leave_dead_group(Time now) {
  if (draw_ && stage_ <= Stage::kAwaitingServer && !servers_.has_quorum() &&
      pass_over(*groups_, *draw_))
    turn_to_group_of(now, {});
}

void Tab::on_socket_closed(Time now, size_t server) {
  servers_.on_closed(now, server);
  leave_dead_group(now);
}

void Tab::look(Time now, std::string_view link, bool awaits_grant) {
  if (stage_ != Stage::kPreview) return;
  const Result<Invite> invite = read_invite(link);
  const Result<std::optional<Secret>> identity = identity_in(link);
  if (!invite || !identity) {
    const std::string fault = as_sentence(!invite ? invite.why() : identity.why());
    return browser_.page.post(room::to_text({{"visits", {{"fault", fault}}}}));
  }
  linked_identity_ = *identity;
  invite_ = *invite;
  awaits_grant_ = awaits_grant;
  turn_to_group_of(now, *invite);
  browser_.page.list(EarlierVisits::key_of(*invite, {}));
}

void Tab::on_listed(std::string_view key, std::span<const Bytes> entries) {
  if (stage_ <= Stage::kListing) visits_.add(key, entries);
}

void Tab::on_all_listed() {
  if (stage_ == Stage::kListing) choose_member();
  if (stage_ != Stage::kPreview) return;
  if (awaits_grant_ && visits_.has_account()) return ask_for_grant(new_identity());
  post_visits({});
}

void Tab::post_visits(std::string_view account) {
  browser_.page.post(room::to_text({{"visits",
                                     {{"members", visits_.summary(account)},
                                      {"moderators_link", linked_identity_.has_value()}}}}));
}

void Tab::save_kept_minutes(size_t number, int utc_offset_minutes) {
  if (const room::Minutes* minutes = visits_.minutes(number)) {
    const room::WallClock clock({}, 0, utc_offset_minutes);
    browser_.page.post(room::to_text({{"kept_minutes", minutes->files(clock)}}));
  }
}

void Tab::join(Time now, std::string_view given_name, std::string_view link, std::string_view token,
               bool is_someone_else, bool awaits_grant) {
  if (const std::string_view whole = trimmed(given_name); whole.size() > kMaxNameBytes) {
    return fail(fmt::format("that name is too long, and only its first {} characters would fit",
                            characters_within(whole, kMaxNameBytes)));
  }
  const Result<std::string> name = checked_label("name", given_name);
  const Result<Invite> invite = link.empty() ? Invite{} : read_invite(link);
  const Result<std::optional<Secret>> identity = identity_in(link);
  if (!name || !invite || !identity) {
    fail(!name ? name.why() : !invite ? invite.why() : identity.why());
    return;
  }
  if (awaits_grant && invite->deed == DeedId::kNone)
    return fail("a grant is for a call that its owner has created, so give that call's link");
  awaits_grant_ = awaits_grant;
  name_ = *name;
  token_ = token;
  is_someone_else_ = is_someone_else;
  linked_identity_ = *identity;
  invite_ = *invite;
  creates_call_ = link.empty();
  joined_at_ = now;
  stage_ = Stage::kAwaitingServer;
  turn_to_group_of(now, invite_);
  servers_.set_in_trouble(now, true);
  load_once_welcomed();
}

Secret Tab::secret_for(std::string_view purpose) const {
  return real_suite().derive(visit_.entropy, purpose);
}

void Tab::fail(std::string_view why) {
  stage_ = Stage::kFailed;
  browser_.page.on_started(as_sentence(why));
}

void Tab::on_welcome(Time now, const gateway::Welcome& welcome, bool was_missed) {
  if (stage_ == Stage::kRunning) {
    // The socket may have been lost with the page's address.
    if (was_missed) session().peer(now).look_for_paths(now);
    warn_of_upgrade(welcome.version);
    const std::vector<Address> addresses = servers_.addresses_for(invite_);
    for (size_t place = 0; place < addresses.size() && servers_.has_grown(); ++place)
      session().peer(now).move_rendezvous(now, place, addresses[place]);
  }
  if (welcome.wants_token) browser_.page.report(line_of({{"event", "wants_token"}}));
  if (welcome.wants_statistics) browser_.page.report(line_of({{"event", "sends_statistics"}}));
  // During an upgrade, the other servers may differ for a while.
  servers_version_ = std::max(servers_version_.value_or(0), welcome.version);
  load_once_welcomed();
}

// A server that is older than the page is only the last of three to be upgraded.
void Tab::warn_of_upgrade(uint8_t version) {
  if (version <= std::max(gateway::kVersion, servers_version_.value_or(0))) return;
  session().warn(
      plainly("the server has been upgraded, so reload this page to stay in the meeting"));
}

void Tab::load_once_welcomed() {
  if (stage_ != Stage::kAwaitingServer || !servers_version_) return;
  if (servers_version_ != gateway::kVersion) {
    return fail("the server has been upgraded, so reload this page");
  }
  if (!creates_call_ && !servers_.is_named_by(invite_)) {
    if (!groups_)
      return fail("the page could not ask which servers have this meeting, so reload it");
    // Any other link may know the first group by another name, or be from before there were groups.
    if (invite_.rendezvous.size() >= gateway::kMostServers && invite_.deed != DeedId::kNone)
      return fail(
          "this page does not know that meeting's servers. Reload it, or tell its operator");
  }
  if (creates_call_) {
    if (servers_.wants_token() && token_.empty())
      return fail("to start a meeting here, enter the token that this server's operator gave you");
    const Result<Invite> invite =
        new_invite(servers_.names(), secret_for("lanternhall 1 page call"),
                   secret_for("lanternhall 1 page secret"));
    if (!invite) return fail(invite.why());
    invite_ = *invite;
  }
  stage_ = Stage::kListing;
  browser_.page.list(EarlierVisits::key_of(invite_, {}));
}

Secret Tab::new_identity() const {
  return linked_identity_.value_or(secret_for("lanternhall 1 page identity"));
}

void Tab::ask_for_grant(const Secret& identity) {
  if (std::exchange(has_asked_for_grant_, true)) return;
  browser_.page.post(room::to_text(
      {{"wants_grant", {{"call", call_id_of(invite_)}, {"device", device_of(identity)}}}}));
}

// A moderator's link says by itself who this is. Otherwise the name does, unless an account has had
// it here. That account's device must not be named to the backend as another user's.
void Tab::choose_member() {
  if (awaits_grant_ && grant_.empty() && (has_asked_for_grant_ || visits_.has_account(name_))) {
    stage_ = Stage::kAwaitingAccount;
    return ask_for_grant(new_identity());
  }
  const EarlierVisits visits = std::exchange(visits_, {});
  const std::string account = account_in(grant_);
  const std::string known = linked_identity_ ? name_ : visits.known_as(name_, account);
  if (known.empty()) {
    if (const std::string removed = visits.removed(); !removed.empty() && !is_someone_else_) {
      browser_.page.post(room::to_text({{"removed", removed}}));
      return fail(fmt::format(
          "a moderator removed {}, who used this browser, and a new name does not undo that",
          removed));
    }
    moderator_here_ = visits.moderator();
  }
  stage_ = Stage::kLoading;
  browser_.page.load(
      EarlierVisits::key_of(invite_, known.empty() ? visits.new_label(name_, account) : known));
}

void Tab::on_loaded(Time now, Loading outcome, std::span<const Bytes> entries) {
  if (stage_ != Stage::kLoading) return;
  if (outcome == Loading::kLocked) {
    return fail("this meeting is open under that name in another tab");
  }
  Result<KeptMember> kept =
      entries.empty() ? KeptMember{.identity = new_identity()} : read_entries(entries);
  if (!kept) return fail(kept.why() + ", so join under another name");
  // Only a run that was let in gets a log. One that was refused binds the name to nobody.
  if (linked_identity_ && !kept->state.holds_log()) kept->identity = *linked_identity_;
  if (linked_identity_ && linked_identity_ != kept->identity)
    return fail(
        "this browser was a guest under that name, so use the moderator's link under another");
  if (!awaits_grant_ || (!grant_.empty() && kept->identity == new_identity()))
    return enter(now, outcome, std::move(*kept));
  stage_ = Stage::kAwaitingGrant;
  ask_for_grant(kept->identity);
  loaded_ = {outcome, std::move(*kept)};
}

void Tab::on_grant(Time now, std::string_view grant) {
  if (!std::exchange(has_asked_for_grant_, false) || stage_ == Stage::kFailed) return;
  if (stage_ == Stage::kPreview) return post_visits(account_in(grant));
  if (trimmed(grant).empty()) return fail("the grant is empty");
  grant_ = grant;
  if (stage_ == Stage::kAwaitingAccount) return choose_member();
  if (stage_ != Stage::kAwaitingGrant) return;
  auto [outcome, kept] = *std::exchange(loaded_, std::nullopt);
  enter(now, outcome, std::move(kept));
}

void Tab::enter(Time now, Loading outcome, KeptMember kept) {
  start(now, std::move(kept));
  if (stage_ == Stage::kFailed) return;
  // Its identity ends with the tab, and so does whatever it has promised to keep.
  if (outcome == Loading::kNoStorage) {
    session().warn(
        plainly("this browser stores nothing for the page, so a reload makes you a new member"));
  }
  if (!moderator_here_.empty()) {
    session().warn(plainly(fmt::format(
        "you are a guest under this name, and {} is this browser's moderator", moderator_here_)));
  }
  if (!creates_call_) return run(now);
  // A meeting whose only moderator's identity was not stored would soon have none.
  stage_ = Stage::kFounding;
  store_->run();
}

void Tab::run(Time now) {
  stage_ = Stage::kRunning;
  browser_.page.on_started({});
  settle(now);
}

void Tab::start(Time now, KeptMember kept) {
  if (kept.profile.forked) kept.set_log_aside();
  // The member itself goes through the log from its snapshot on.
  Recollection past(kept, name_, room::Room::kEarlierMeetings, kept.state.snapshot.covers);
  Result<Membership> membership = membership_of({.invite = invite_,
                                                 .creates_call = creates_call_,
                                                 .is_linked_device = linked_identity_.has_value(),
                                                 .name = name_,
                                                 .grant = grant_,
                                                 .identity = kept.identity,
                                                 .entropy = secret_for("lanternhall 1 page run"),
                                                 .wall_clock = visit_.wall_clock + (now - began_),
                                                 .stored = std::move(kept.state),
                                                 .profile = std::move(kept.profile)});
  if (!membership) return fail(membership.why());
  servers_.set_call(now, invite_.call);
  membership->config.rendezvous = servers_.addresses_for(invite_);
  membership->config.spare_rendezvous = gateway::kMostServers - servers_.size();
  membership->config.rendezvous.resize(gateway::kMostServers);
  membership->config.guesses_servers = !servers_.is_named_by(invite_);
  membership->config.token = token_;
  membership->config.is_tab = true;
  membership->config.has_streams_to_servers = true;
  // Tabs vanish, and so does their storage, so they hold no seats.
  membership->config.council = CouncilPolicy::kServers;
  store_.emplace(browser_.database, static_cast<PageStore::Listener&>(*this),
                 KeptMember{kept.identity, membership->profile, membership->stored,
                            std::move(kept.unsaved), std::move(kept.forks)});
  member_.emplace(std::move(*membership), static_cast<Platform&>(*this), now,
                  [this](const Event& event) { report(event); });
  if (!session().failure().empty()) return fail(session().failure());
  member_->sign_minutes = [this](WhichMeetings which, uint64_t index) {
    const KeptMember& stored = store_->kept();
    return sign_minutes(stored.state, stored.profile, stored.identity, which, index);
  };
  member_->recall(std::move(past.minutes));
}

// Only the keeper's client sends this way. The links have their carrier.
void Tab::send(const Address& to, ByteView datagram, Cargo /*cargo*/) {
  servers_.send(member_ ? session().now() : began_, to, datagram);
}

link::MakeCarrier Tab::make_carrier() {
  return [this](const link::CarrierParts& parts) {
    const Address own = gateway::address_of_page(real_suite(), secret_for(kToken));
    auto carrier = std::make_unique<PageCarrier>(parts, browser_.web_rtc, servers_, own);
    carrier_ = carrier.get();
    return carrier;
  };
}

void Tab::report(const Event& event) {
  const auto one = [this](const auto& what) {
    if constexpr (requires { json_of(what); }) {
      browser_.page.report(line_of(json_of(what)));
    } else if constexpr (requires { json_of(what, Json()); }) {
      browser_.page.report(line_of(json_of(what, what.request)));
    }
  };
  std::visit(one, event);
  if (std::holds_alternative<JoinRefused>(event)) statistics_.on_refused();
}

void Tab::warn_of_guess(PeerState state) {
  if (state == PeerState::kConnected) has_judged_servers_ = true;
  if (state != PeerState::kDisconnected || std::exchange(has_judged_servers_, true)) return;
  if (!servers_.is_named_by(invite_))
    session().warn(
        plainly("this page may not know that meeting's servers. Reload it, or tell its operator"));
}

void Tab::report_candidates(ConnectionId id, const Ticket& ticket) {
  const auto count = [&](Candidate::Kind kind) {
    return std::ranges::count(ticket.candidates, kind, &Candidate::kind);
  };
  browser_.page.report(line_of({{"event", "candidates"},
                                {"connection", id},
                                {"local", count(Candidate::Kind::kHost)},
                                {"public", count(Candidate::Kind::kReflexive)}}));
}

void Tab::settle(Time now) {
  store_->run();
  session().flush(now);
  const PeerState state = session().peer().state();
  servers_.set_in_trouble(now, state == PeerState::kJoining || state == PeerState::kRecovering ||
                                   state == PeerState::kDisconnected);
  statistics_.review(now, state, servers_);
  warn_of_guess(state);
  store_->add(member_->take_unsaved_lines());
  store_->run();
  if (const std::optional<std::string> view = member_->next_view(now, page_is_ready_)) {
    page_is_ready_ = false;
    browser_.page.post(*view);
  }
  if (const Bytes media = member_->next_media(now); !media.empty()) browser_.page.post_media(media);
}

void Tab::on_stored(Time now, const std::string& failure) {
  if (stage_ == Stage::kFounding) {
    if (!failure.empty())
      return fail("this browser's storage is full or failing, so it cannot keep a new meeting");
    run(now);
  }
  if (stage_ != Stage::kRunning) return;
  session().peer(now);  // so that the answers below have the time
  store_->on_stored(failure);
  settle(now);
}

void Tab::on_storage_lost(Time now) {
  if (stage_ != Stage::kRunning) return;
  // Whoever has left and clears the site's data means it.
  if (session().has_ended() && store_->is_idle()) return;
  store_->on_lost();
  settle(now);
}

void Tab::on_write_done(WriteId write, const std::string& failure) {
  session().handle_write_done(session().now(), write, failure);
}

void Tab::on_read_done(Records records) {
  session().handle_read_done(session().now(), std::move(records), {});
}

void Tab::on_save_done(ProfilePart part, const std::string& failure) {
  session().handle_save_done(session().now(), part, failure);
}

void Tab::on_page_message(Time now, std::string_view message) {
  if (stage_ != Stage::kRunning) return;
  browser_.page.post(member_->receive(now, message));
  settle(now);
}

void Tab::on_view_taken(Time now) {
  page_is_ready_ = true;
  if (stage_ == Stage::kRunning) settle(now);
}

void Tab::on_media_message(Time now, ByteView message) {
  if (stage_ != Stage::kRunning) return;
  member_->receive_media(now, message);
  settle(now);
}

void Tab::on_device(Time now, bool is_phone, bool is_hidden) {
  if (stage_ != Stage::kRunning) return;
  last_resort_from_ = is_hidden ? now + kHiddenForLong : kNever;
  is_phone_or_hidden_ = is_phone;
  review_last_resort(now);
  settle(now);
}

void Tab::review_last_resort(Time now) {
  session().peer(now).set_last_resort(now, is_phone_or_hidden_ || processor_.stalls());
}

Time Tab::end_turn(Time began, Time now) {
  const Time due = std::max(next_deadline(), now);
  if (stage_ != Stage::kRunning ||
      !processor_.on_turn({began, now, carrier_->take_datagram_count(), due}))
    return due;
  session().peer(now).set_processor(now, processor_.datagrams_per_second());
  review_last_resort(now);
  browser_.page.report(line_of({{"event", "processor"},
                                {"datagrams_per_second", processor_.datagrams_per_second()},
                                {"stalls", processor_.stalls()}}));
  settle(now);
  return std::max(next_deadline(), now);
}

void Tab::on_closing(Time now) {
  if (stage_ != Stage::kRunning) return;
  session().peer(now).announce_closing(now);
  settle(now);
}

void Tab::on_network_changed(Time now) {
  servers_.reconnect(now);
  if (stage_ != Stage::kRunning) return;
  session().network_changed(now);
  settle(now);
}

void Tab::on_socket_message(Time now, size_t server, ByteView bytes) {
  const bool was_up = servers_.is_up(server);
  const bool had_failed = servers_.is_failing(server);
  const bool was_missed = servers_.is_missed(server);
  const std::optional<gateway::Message> message = servers_.on_message(now, server, bytes);
  if (!message) return;
  const auto* welcome = std::get_if<gateway::Welcome>(&*message);
  if (welcome != nullptr) statistics_.on_welcome(server, *welcome);
  if (welcome != nullptr && !was_up) on_welcome(now, *welcome, was_missed);
  if (stage_ != Stage::kRunning) return;
  if (had_failed && servers_.is_up(server))
    session().peer(now).handle_reconnection(now, Servers::address_of(server));
  if (const auto* signal = std::get_if<gateway::Signal>(&*message)) {
    session().peer(now).handle_carrier(now, [&] { carrier_->on_signal(*signal); });
  } else if (const auto* datagram = std::get_if<gateway::Datagram>(&*message)) {
    Bytes copy(datagram->bytes.begin(), datagram->bytes.end());
    session().handle_datagram(now, Servers::address_of(server), copy);
  }
  settle(now);
}

void Tab::in_carrier(Time now, const std::function<void(Connections&)>& input) {
  if (stage_ != Stage::kRunning) return;
  session().peer(now).handle_carrier(now, [&] { input(carrier_->connections()); });
  settle(now);
}

void Tab::on_offer(Time now, ConnectionId id, std::string_view sdp) {
  if (const std::optional<Offer> offer = read_offer(sdp)) report_candidates(id, offer->ticket);
  in_carrier(now, [&](Connections& connections) { connections.on_offer(now, id, sdp); });
}

void Tab::on_connected(Time now, ConnectionId id) {
  in_carrier(now, [&](Connections& connections) { connections.on_connected(now, id); });
}

void Tab::on_direct(Time now, ConnectionId id) {
  in_carrier(now, [&](Connections& connections) { connections.on_direct(id); });
}

void Tab::on_failed(Time now, ConnectionId id) {
  in_carrier(now, [&](Connections& connections) { connections.on_failed(id); });
}

void Tab::on_blank(ConnectionId id, size_t track) {
  if (stage_ == Stage::kRunning) carrier_->connections().on_blank(id, track);
}

void Tab::on_model(Time now, ConnectionId id) {
  in_carrier(now, [&](Connections& connections) { connections.on_model(id); });
}

void Tab::on_frame(Time now, ConnectionId id, std::span<uint8_t> payload) {
  if (stage_ != Stage::kRunning) return;
  // The Worker may get a frame before the page has told it that the connection is up.
  if (carrier_->connections().is_attempt(id)) on_connected(now, id);
  const std::optional<Address> from = carrier_->connections().on_received(id);
  if (!from) return;
  carrier_->count_datagram();
  session().handle_datagram(now, *from, payload);
  settle(now);
}

void Tab::handle_timeout(Time now) {
  if (stage_ == Stage::kFailed) return;
  if (stage_ == Stage::kAwaitingServer && now >= joined_at_ + kServerAnswersWithin) {
    return fail("the meeting's server does not answer, or this network blocks WebSockets");
  }
  servers_.on_timer(now);
  leave_dead_group(now);
  if (stage_ != Stage::kRunning) return;
  if (!warned_of_audio_ && carrier_->connections().lacks_blanks(now)) {
    warned_of_audio_ = true;
    session().warn(
        plainly("this browser lets the page send nothing until you click anywhere in it"));
  }
  if (now >= last_resort_from_) {
    last_resort_from_ = kNever;
    is_phone_or_hidden_ = true;
    review_last_resort(now);
  }
  session().handle_timeout(now);
  settle(now);
}

Time Tab::next_deadline() const {
  switch (stage_) {
    case Stage::kAwaitingServer:
      return std::min(servers_.deadline(), joined_at_ + kServerAnswersWithin);
    case Stage::kPreview:
    case Stage::kListing:
    case Stage::kAwaitingAccount:
    case Stage::kLoading:
    case Stage::kAwaitingGrant:
    case Stage::kFounding:
      return servers_.deadline();
    case Stage::kRunning:
      return std::min(servers_.deadline(), member_->next_deadline());
    case Stage::kFailed:
      break;
  }
  return kNever;
}

}  // namespace lanternhall::browser
