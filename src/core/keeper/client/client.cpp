#include "core/keeper/client/client.h"

#include <utility>

#include "core/keeper/client/appender.h"
#include "core/keeper/client/log_reader.h"

namespace lanternhall::keeper {
namespace {

// Short enough to keep a NAT's mapping open. It also tells a deputy when a server has restarted.
constexpr Duration kKeepAlive = 5s;
constexpr Duration kKeepAliveOfThree = 12s;   // of which it needs only two
constexpr Duration kKeepAliveIfBehind = 20s;  // which makes room for the hosts' repeats
constexpr Duration kKeepAliveOfPage = 38s;    // in place of its socket's ping
constexpr Duration kAskAgainAfter = 250ms;    // while the servers disagree
constexpr Duration kLinger = 2s;
constexpr Duration kBetweenStances = 2ms;  // at first
// A ballot that has one refusal and one vote waits this long for the third server.
constexpr Duration kThirdWithin = 300ms;
// A ballot is usually urgent, since its call has just lost its host. So it is sent several times
// within a round trip, and each server probes the host for little more than one. But a ballot can
// wait if the host has just objected, or if the servers have just been silent, since the host is
// then likely to be alive. A whole region sends such ballots when a partition ends.
constexpr Duration kBallotsCanWaitFor = 2s;
// For a ballot that can wait, the servers spread their probes over this many round trips, and stop
// at the first answer.
constexpr int kPatientTrips = 8;
// A host that was cut off with this member calls the servers about once a second. If it is back
// before the first ballot, there is no need of one.
constexpr Duration kHostReturnsWithin = 1s;

const Verdict* verdict_of(const Connection& server) {
  return server.verdict ? std::get_if<Verdict>(&server.verdict->answer) : nullptr;
}

}  // namespace

class Client::Parts {
 public:
  Parts(ClientConfig config, Listener& listener) : context(std::move(config), listener) {}

  void on_datagram(const Address& from, ByteView datagram) {
    const std::optional<Header> header = header_of(datagram);
    const auto server = std::ranges::find(quorum.all(), from, &Connection::address);
    if (!header || server == quorum.all().end() || context.now - kLinger >= needed_at_) return;
    if (header->type == Type::kPartner) return relay(*server, datagram);
    note_silence();
    std::optional<Reply> reply = server->on_datagram(*header, datagram);
    quorum.review(settles(), alarm);
    const Quorum::Members& members = quorum.members();
    if (reply && std::holds_alternative<Probe>(*reply)) on_probe(*server, std::get<Probe>(*reply));
    if (reply && std::ranges::find(members, &*server) != members.end()) {
      if (const auto* report = std::get_if<Report>(&*reply)) on_report(*server, *report);
      if (auto* page = std::get_if<Page>(&*reply); page && reader) {
        reader->on_page(*server, std::move(*page));
      }
    }
    review_office();
  }

  void poll() {
    alarm.clear();
    const bool is_needed = stays_connected || wants_view || reader || appender || is_candidate();
    if (!is_needed) return linger();
    needed_at_ = kNever;
    context.leisure = appender || is_candidate() || reader ? 3 * kHostsTurn : kKeepAliveOfThree;
    note_silence();
    for (Connection& server : quorum.all()) {
      const bool is_denied = server.report() && server.report()->status < AccessStatus::kForgotten;
      if (is_denied && !server.shows_present_invite()) server.close();
      server.poll(quorum.in_touch(), alarm);
    }
    quorum.review(settles(), alarm);
    review_office();
    if (office == Office::kStanding && !certificate) ask_for_votes();
    if (reader) reader->poll(alarm);
    if (appender) appender->poll(alarm);
    keep_alive();
  }

  void stand(const Candidacy& candidacy) {
    if (appender) appender->drop_unsaved();
    candidacy_ = candidacy;
    if (candidacy.has_news) ballots_can_wait_until_ = kLongAgo;
    office = Office::kStanding;
    refusal = Refusal::kNone;
    certificate.reset();
    refused_at_ = kNever;
    for (Connection& server : quorum.all()) {
      server.verdict.reset();
      server.ballot = {};
    }
    reader.reset();
    if (candidacy.purpose != Purpose::kCreate) reader.emplace(context, quorum, candidacy.after);
  }

  void take_office(bool opening) {
    LANTERNHALL_REQUIRE(office == Office::kElected && certificate &&
                        opens(certificate->purpose) == opening);
    appender.emplace(context, quorum, *certificate, base, base_key_);
    office = Office::kHosting;
  }

  void leave_office(Office next) {
    if (is_candidate()) reader.reset();
    appender.reset();
    certificate.reset();
    office = next;
  }

  void refresh() {
    wants_view = true;
    for (Connection& server : quorum.all()) server.ping = {kLongAgo, 1};
  }

  bool is_candidate() const { return office == Office::kStanding || office == Office::kElected; }

  ClientContext context;
  Quorum quorum{context};
  Alarm alarm;
  std::optional<LogReader> reader;
  std::optional<Appender> appender;
  std::optional<Certificate> certificate;
  Office office = Office::kNone;
  Refusal refusal = Refusal::kNone;
  LogEnd base;
  Duration vacancy{};
  bool stays_connected = false;
  bool wants_view = false;

 private:
  // The connection stays open for a moment without sending, so that a host that has resigned can
  // still consent to its successor.
  void linger() {
    needed_at_ = std::min(needed_at_, context.now);
    if (context.now < needed_at_ + kLinger) return alarm.no_later_than(needed_at_ + kLinger);
    quorum.forget();
  }

  // Passes on a datagram for a server that lacks some of this call's log, and cannot reach a server
  // that has it.
  void relay(const Connection& from, ByteView datagram) {
    if (!appender || !appender->has_laggard()) return;
    for (const Connection* server : quorum.members()) {
      if (server != &from && !server->is_silent())
        context.listener.send(server->address(), datagram);
    }
  }

  bool settles() const { return office == Office::kStanding && opens(candidacy_.purpose); }

  void on_probe(Connection& server, const Probe& probe) {
    // The other servers may be heard again before the probing ends.
    if (appender && !appender->is_backed()) return;
    // A slow host finds a dozen copies waiting, and one answer does for them all.
    if (std::exchange(server.probe, probe.number) != probe.number) server.stance = {};
    if (context.now < server.stance.due) return;
    server.stance.due = context.now + kBetweenStances * ++server.stance.tries;
    const bool objects = appender && context.listener.objects_to(probe.candidate, probe.hears);
    server.send(Stance{probe.number, objects});
  }

  void on_report(Connection& server, const Report& report) {
    keep_receipt(report);
    if (const auto* progress = std::get_if<Progress>(&report.answer); progress && appender) {
      appender->on_progress(server, report, *progress);
    }
    if (const auto* end = std::get_if<ReadEnd>(&report.answer); end && reader) {
      reader->on_end(report, *end);
    }
    const auto* verdict = std::get_if<Verdict>(&report.answer);
    if (verdict && office == Office::kStanding && verdict->reign == candidacy_.reign &&
        verdict->purpose == candidacy_.purpose) {
      if (verdict->vote || verdict->refusal != Refusal::kNone) server.verdict = report;
    }
  }

  // A receipt that could take the record back from whoever reopened it is not replaced by a newer
  // one, unless this client is the host of the reopened record.
  void keep_receipt(const Report& report) {
    const std::optional<Receipt>& given = report.receipt;
    std::optional<Receipt>& kept = context.receipt;
    if (!given) return;
    const bool is_newer = !kept || (!report.may_take_back && given->tip >= kept->tip) ||
                          (appender && appender->reign() == given->tip.reign);
    if (!is_newer) return;
    kept = given;
    context.config.receipt = encode(*given);
  }

  void note_silence() {
    if (!quorum.is_silent()) return;
    // After a longer silence a newcomer may find the meeting over, so its members must not wait.
    const auto closed_lately = [](const Connection& server) {
      return !server.can_send() && server.silence() < kMeetingEndsAfter / 2;
    };
    if (std::ranges::all_of(quorum.all(), closed_lately))
      ballots_held_until_ = context.now + context.random.jittered(kHostReturnsWithin);
    ballots_can_wait_until_ = std::max(context.now, ballots_held_until_) + kBallotsCanWaitFor;
  }

  void ask_for_votes() {
    if (context.now < ballots_held_until_) return alarm.no_later_than(ballots_held_until_);
    const bool can_wait = context.now < ballots_can_wait_until_;
    const Duration patience =
        std::max(candidacy_.patience, can_wait ? kPatientTrips * quorum.path_round_trip() : 0s);
    const bool has_a_vote = std::ranges::any_of(quorum.members(), [](const Connection* server) {
      const Verdict* verdict = verdict_of(*server);
      return verdict && verdict->vote;
    });
    for (Connection* server : quorum.members()) {
      const Verdict* verdict = verdict_of(*server);
      if (!server->can_send() || (verdict && !verdict->vote)) continue;
      // A vote is asked for again in case it names a run that has ended.
      if (server->due(server->ballot) <= context.now) {
        server->send(Ballot{candidacy_.purpose, candidacy_.reign, candidacy_.hears,
                            context.config.permit, candidacy_.is_meeting, patience, has_a_vote,
                            candidacy_.follows, candidacy_.authority});
        can_wait ? server->back_off_at_once(server->ballot)
                 : server->back_off(server->ballot, true);
      }
      alarm.no_later_than(server->due(server->ballot));
    }
  }

  void count_votes() {
    for (const Connection* a : quorum.members()) {
      for (const Connection* b : quorum.members()) {
        const Verdict* first = verdict_of(*a);
        const Verdict* second = verdict_of(*b);
        if (!first || !first->vote || !second || !second->vote || !a->verdict || !b->verdict ||
            first->vote->tip < second->vote->tip || !a->report()) {
          continue;
        }
        const bool is_lone = quorum.needed() == 1;
        if (!is_lone && !first->vote->runs.agree_with(second->vote->runs)) continue;
        Certificate won{candidacy_.purpose, candidacy_.reign};
        won.votes.push_back(*first->vote);
        if (!is_lone) won.votes.push_back(*second->vote);
        certificate = won;
        base = a->verdict->end;
        vacancy = std::min({a->verdict->meeting_silence(), b->verdict->meeting_silence(),
                            quorum.longest_possible_silence()});
        base_key_ = a->log_key();
        if (a->verdict->may_take_back && !base_key_) reader.reset();
        if (reader) reader->aim_at(first->vote->tip.link);
        return;
      }
    }
  }

  void count_refusals() {
    size_t refusals = 0;
    size_t answers = 0;
    Refusal worst = Refusal::kNone;
    for (const Connection* server : quorum.members()) {
      const Verdict* verdict = verdict_of(*server);
      if (!verdict) continue;
      ++answers;
      if (verdict->vote) continue;
      ++refusals;
      if (worst == Refusal::kNone || verdict->refusal < worst) worst = verdict->refusal;
    }
    if (refusals == 0 || answers < quorum.needed()) return;
    refused_at_ = std::min(refused_at_, context.now);
    const Time patience = refused_at_ + kThirdWithin + 3 * quorum.round_trip();
    const bool awaits_third = std::ranges::any_of(quorum.members(), [](const Connection* server) {
      return !server->verdict && !server->is_silent();
    });
    if (refusals < quorum.needed() && awaits_third && context.now < patience) {
      return alarm.no_later_than(patience);
    }
    refusal = worst;
    if (refusal == Refusal::kHostObjects)
      ballots_can_wait_until_ = context.now + kBallotsCanWaitFor;
    reader.reset();
    office = Office::kRefused;
  }

  void review_office() {
    const View& view = quorum.view();
    if (appender && appender->is_deposed()) {
      appender.reset();
      if (office == Office::kHosting) leave_office(Office::kDeposed);
    }
    if (office == Office::kStanding && !certificate) count_votes();
    if (office == Office::kStanding && !certificate) count_refusals();
    if (is_candidate() && certificate && view.certified > certificate->reign) {
      leave_office(Office::kDeposed);
    }
    if (office == Office::kStanding && certificate) await_base();
    const bool is_denied =
        view.status != AccessStatus::kUnknown && view.status < AccessStatus::kForgotten;
    if (!is_candidate() && reader && (reader->is_done() || is_denied)) reader.reset();
  }

  void await_base() {
    if (reader && !reader->is_done() && !reader->is_stuck()) return;
    if (reader && (!reader->is_done() || reader->reached() < base.position)) {
      refusal = Refusal::kTermTaken;
      reader.reset();
      certificate.reset();
      office = Office::kRefused;
      return;
    }
    reader.reset();
    office = Office::kElected;
  }

  void keep_alive() {
    const bool is_unknown = quorum.view().status == AccessStatus::kUnknown;
    const Duration of_three = context.config.is_page         ? kKeepAliveOfPage
                              : context.servers_are_behind() ? kKeepAliveIfBehind
                                                             : kKeepAliveOfThree;
    const Duration rest = quorum.needed() > 1 ? of_three : kKeepAlive;
    const bool is_wanted = is_unknown || wants_view || reader;
    const auto answered =
        static_cast<size_t>(std::ranges::count_if(quorum.members(), [&](const Connection* one) {
          const bool is_late = one->ping.tries != 1 || one->ping.due <= context.now;
          return one->report() && !(one->awaits_answer() && is_late);
        }));
    size_t fresh = 0;
    for (Connection& server : quorum.all()) {
      if (!server.report()) continue;
      const bool is_asking = server.ping.tries > 0;
      fresh += is_asking ? 0 : 1;
      // A host's heartbeats keep it connected, and an early keepalive would put the next one off.
      Time due = is_asking    ? server.due(server.ping)
                 : is_unknown ? server.last_sent() + kAskAgainAfter
                 : appender   ? server.last_sent() + rest
                              : server.keepalive_due(rest);
      if (is_asking && !is_wanted && answered >= quorum.needed())
        due = std::max(due, server.at_leisure());
      if (due <= context.now) {
        server.send(Ping{});
        if (is_unknown || (is_asking && is_wanted)) {
          server.back_off(server.ping, false);
        } else {
          server.await_answer(server.ping);
        }
      }
      alarm.no_later_than(due <= context.now ? server.ping.due : due);
    }
    if (!is_unknown && fresh >= quorum.needed()) wants_view = false;
  }

  Candidacy candidacy_;
  Time ballots_held_until_ = kLongAgo;
  Time ballots_can_wait_until_ = kLongAgo;
  Time refused_at_ = kNever;
  std::optional<Secret> base_key_;
  Time needed_at_ = kLongAgo;  // when the connection was last needed, or kNever while it is
};

Client::Client(ClientConfig config, Listener& listener)
    : parts_(std::make_unique<Parts>(std::move(config), listener)) {}

Client::~Client() = default;

void Client::handle_datagram(Time now, const Address& from, ByteView datagram) {
  parts_->context.now = now;
  parts_->on_datagram(from, datagram);
}

void Client::poll(Time now) {
  parts_->context.now = now;
  parts_->poll();
}

Time Client::deadline() const { return parts_->alarm.due(); }

void Client::stay_connected(bool wanted) { parts_->stays_connected = wanted; }

void Client::set_unattended(Duration length) {
  parts_->context.unattended_s = static_cast<uint8_t>(std::min<Duration>(length, 255s) / 1s);
}

void Client::refresh() { parts_->refresh(); }

void Client::on_reconnected(const Address& server) {
  for (Connection& connection : parts_->quorum.all()) {
    if (connection.address() == server) connection.on_reconnected();
  }
}

void Client::set_servers(const std::vector<Address>& servers) {
  parts_->quorum.set_servers(servers);
}

void Client::set_invite(const Secret& secret, const std::optional<Secret>& code) {
  parts_->context.config.secret = secret;
  parts_->context.config.code = code;
}

void Client::set_earlier_secrets(const std::vector<Secret>& secrets) {
  parts_->context.config.earlier_secrets = secrets;
}

void Client::set_keeper(const std::optional<PublicKey>& keeper) {
  if (std::exchange(parts_->context.config.keeper, keeper) == keeper) return;
  if (keeper) return parts_->quorum.follow_keeper();
  parts_->quorum.forget();
}

const View& Client::view() const { return parts_->quorum.view(); }

bool Client::in_touch() const { return parts_->quorum.in_touch(); }

Time Client::confirmed_at() const {
  return parts_->appender ? parts_->appender->confirmed_at() : kLongAgo;
}

void Client::confirm(Time now) {
  if (parts_->appender) parts_->appender->confirm(now);
}

Duration Client::round_trip() const { return parts_->quorum.round_trip(); }

Duration Client::path_round_trip() const { return parts_->quorum.path_round_trip(); }

const Bytes& Client::receipt() const { return parts_->context.config.receipt; }

void Client::read(Position after) {
  if (parts_->is_candidate()) return;
  LogReader& reader = parts_->reader.emplace(parts_->context, parts_->quorum, after);
  if (const auto& certificate = parts_->certificate) reader.aim_at(certificate->base().link);
}

void Client::read_without_text(Position after) {
  read(after);
  if (!parts_->is_candidate() && parts_->reader) parts_->reader->leave_out_text();
}

void Client::read_whole_log() { parts_->context.config.reads_whole_log = true; }

bool Client::is_reading() const { return parts_->reader.has_value(); }

void Client::stand(const Candidacy& candidacy) { parts_->stand(candidacy); }

void Client::resign() { parts_->leave_office(Office::kNone); }

Office Client::office() const { return parts_->office; }

Refusal Client::refusal() const { return parts_->refusal; }

LogEnd Client::base() const { return parts_->base; }

Duration Client::vacancy() const {
  return office() == Office::kElected ? parts_->vacancy : Duration{};
}

void Client::disown_base() { parts_->base = {}; }

void Client::lead() { parts_->take_office(false); }

void Client::claim() {
  lead();
  if (parts_->appender) parts_->appender->claim();
}

void Client::open(Opening opening) {
  parts_->take_office(true);
  if (parts_->appender) parts_->appender->open(std::move(opening));
}

bool Client::is_outbid() const {
  return office() == Office::kHosting && parts_->appender && parts_->appender->is_outbid();
}

void Client::append(Entry entry) {
  if (office() == Office::kHosting && parts_->appender) parts_->appender->append(std::move(entry));
}

void Client::recall(std::span<const Change> guests) {
  if (office() == Office::kHosting && parts_->appender) parts_->appender->list(guests);
}

void Client::offer(Snapshot snapshot) {
  if (office() == Office::kHosting && parts_->appender)
    parts_->appender->offer(std::move(snapshot));
}

Position Client::stored() const { return parts_->appender ? parts_->appender->stored() : 0; }

size_t Client::unsaved_bytes() const {
  return parts_->appender ? parts_->appender->unsaved_bytes() : 0;
}

}  // namespace lanternhall::keeper
