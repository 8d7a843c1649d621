#include "core/keeper/client/connection.h"

#include <utility>

#include "core/keeper/wire/sealing.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kLeastWait = 15ms;
constexpr Duration kLongestWait = 1s;
constexpr Duration kHeartbeatMayLag = 150ms;
constexpr int kQuickTries = 3;
constexpr int kTriesBeforeBackingOff = 6;
constexpr Duration kLossyFor = 10s;
constexpr Duration kBehindFor = 15s;  // beyond the next keepalive
constexpr Duration kSilentAfter = 1s;
constexpr Duration kGiveUpAfter = 5s;  // within a cookie's life

}  // namespace

std::optional<Secret> Connection::log_key() const {
  if (!session_ || !report_ || !report_->key) return std::nullopt;
  for (const Secret& secret : session_->secrets) {
    if (tag_of_secret(context_.suite, secret) == report_->key->tag)
      return masked(context_.suite, secret, report_->key->masked);
  }
  return std::nullopt;
}

uint8_t Connection::version() const {
  return context_.now - version_told_at_ <= kGiveUpAfter ? version_ : kProtocolVersion;
}

bool Connection::shows_present_invite() const {
  return !session_ ||
         (session_->secrets == context_.secrets() && session_->code == context_.config.code);
}

bool Connection::is_silent() const { return silence() > kSilentAfter + 2 * round_trip_; }

Time Connection::sent_at(uint64_t serial) const {
  const bool is_recent = serial > 0 && serial <= serial_ && serial_ - serial < sent_at_.size();
  return is_recent ? sent_at_[serial % sent_at_.size()] : kLongAgo;
}

void Connection::excuse() {
  if (awaits_answer() && !std::exchange(was_excused_, true)) unanswered_since_ = kNever;
}

void Connection::close() {
  secret_.reset();
  session_.reset();
  report_.reset();
  handshake_ = {};
}

void Connection::on_reconnected() {
  has_reconnected_ = true;
  ping = {kLongAgo, 1};
}

Time Connection::due(const Retry& retry) const {
  const bool is_under_way = awaits_answer() || (session_ && answered_ < serial_);
  if (!context_.config.has_streams || retry.tries == 0 || !is_under_way || has_reconnected_)
    return retry.due;
  const Duration waited = last_sent_ - std::min(unanswered_since_, last_sent_);
  return std::max(retry.due, last_sent_ + std::clamp(waited, kLongestWait / 2, kLongestWait));
}

Duration Connection::wait_after(int tries) {
  const Duration wait = round_trip_ + std::max(round_trip_ / 4, kLeastWait);
  if (tries < kTriesBeforeBackingOff) return wait;
  const int doublings = std::min(tries - kTriesBeforeBackingOff + 1, 6);
  return context_.random.jittered(std::min(wait * (1 << doublings), std::max(wait, kLongestWait)));
}

void Connection::back_off(Retry& retry, bool urgent) {
  const int tries = retry.tries++;
  const bool is_quick = tries < kQuickTries && (urgent || is_lossy());
  retry.due = context_.now + (is_quick ? std::max(round_trip_ / 3, kLeastWait) : wait_after(tries));
}

void Connection::back_off_at_once(Retry& retry) {
  retry.due = context_.now + wait_after(retry.tries++ + (is_lossy() ? 0 : kTriesBeforeBackingOff));
}

void Connection::await_answer(Retry& retry) {
  const int tries = retry.tries++;
  const Duration first = round_trip_ + kHeartbeatMayLag;
  Duration wait = tries == 0 ? first : wait_after(tries);
  if (tries > 0 && !context_.has_poor_line())
    wait = std::max(wait, context_.random.jittered(first));
  if (context_.servers_are_behind())
    wait = std::max(wait, context_.random.jittered(kSilentAfter / 2));
  retry.due = context_.now + wait;
}

Time Connection::keepalive_due(Duration rest) const {
  const Time first = began_ + rest * (exchange_[3] + 1) / 256;
  return last_sent_ < first ? first : last_sent_ + rest;
}

void Connection::transmit(ByteView datagram) {
  last_sent_ = context_.now;
  has_reconnected_ = false;
  unanswered_since_ = std::min(unanswered_since_, context_.now);
  context_.listener.send(address_, datagram);
}

void Connection::poll(bool can_wait, Alarm& alarm) {
  const Time now = context_.now;
  // A server that is overloaded gets more time, since it would put off a new handshake anyway.
  const Duration patience = unanswered_since_ < context_.behind_until ? kBehindFor : kGiveUpAfter;
  if (session_ && silence() > patience + (can_wait && report_ ? context_.leisure : 0s)) close();
  if (report_) return;
  if (!secret_) {
    secret_ = context_.fresh_secret();
    exchange_ = context_.suite.exchange_key(*secret_);
    began_ = now;
  }
  // The members of every call are retrying a server that has died, so they spread their tries out
  // and do not overwhelm it as it comes back.
  if (can_wait && !session_ && (is_silent() || (handshake_.tries > 0 && welcome_))) {
    const Time turn = last_sent_ + context_.leisure * (128 + exchange_[1]) / 256;
    if (now < turn) return alarm.no_later_than(turn);
  }
  if (due(handshake_) <= now) {
    transmit(session_ ? session_->enter
                      : encode(Header{Type::kHello, id()}, Hello{exchange_, can_wait}));
    back_off(handshake_, false);
  }
  alarm.no_later_than(due(handshake_));
}

Credentials Connection::credentials(const PublicKey& server_exchange) const {
  const ClientConfig& config = context_.config;
  const CipherSuite& suite = context_.suite;
  const auto pass_for = [&](const Secret& secret) {
    const SigningKey key = pass_key(suite, secret);
    return Pass{key.key, suite.sign(key, passed_part(config.record, config.identity.key))};
  };
  Credentials shown{
      config.identity.key,     config.boot,
      config.record,           {},
      pass_for(config.secret), config.code ? std::optional(pass_for(*config.code)) : std::nullopt,
      context_.receipt};
  for (const Secret& secret : context_.secrets())
    shown.secret_tags.push_back(Credentials::Tag{tag_of_secret(suite, secret)});
  shown.date = context_.date();
  shown.signature = suite.sign(config.identity, shown.signed_part(exchange_, server_exchange));
  return shown;
}

void Connection::on_welcome(const Welcome& welcome) {
  const CipherSuite& suite = context_.suite;
  if (session_ || !secret_) return;
  const std::optional<Secret> agreed = suite.agree(*secret_, welcome.exchange);
  if (!agreed || !suite.verify(welcome.keeper, welcome.signed_part(), welcome.signature)) return;
  welcome_ = welcome;
  if (context_.config.keeper && context_.config.keeper != welcome.keeper) {
    handshake_.due = context_.now + kGiveUpAfter;
    return;
  }
  // With repeats it may be an overestimate, which the first report replaces.
  if (!has_timed_ && handshake_.tries <= kTriesBeforeBackingOff)
    round_trip_ = context_.now - began_;
  const Secrets secrets = secrets_of(suite, *agreed, exchange_, welcome.exchange);
  Session& session = session_.emplace(Session{{suite, secrets.to_server, 0},
                                              {suite, secrets.to_client},
                                              {},
                                              context_.secrets(),
                                              context_.config.code});
  session.enter =
      session.sealer.seal(encode(Header{Type::kEnter, id()}, Enter{exchange_, welcome.cookie}),
                          encode(credentials(welcome.exchange)));
  began_ = context_.now;
  unanswered_since_ = kNever;
  answered_ = serial_;
  ping = ballot = stance = following.retry = handshake_ = {};
  transmit(session.enter);
  back_off(handshake_, false);
}

void Connection::note_date(const Report& report) {
  if (report.date_ms != 0) {
    epoch_ = context_.now - std::chrono::milliseconds(static_cast<int64_t>(report.date_ms));
  } else if (report.status >= AccessStatus::kForgotten) {
    epoch_ = context_.now - context_.listener.date() - 1min * report.minutes_behind +
             1min * report.minutes_ahead;
  }
}

void Connection::on_report(const Report& report) {
  report_ = report;
  unanswered_since_ = kNever;
  was_excused_ = false;
  ping = {};
  const Time sent = sent_at(report.serial);
  reported_at_ = std::max({reported_at_, began_, sent});
  server_started_ = (sent == kLongAgo ? context_.now : sent) - report.uptime;
  if (!epoch_) note_date(report);
  if (sent == kLongAgo) return;
  if (report.is_behind) context_.behind_until = context_.now + kBehindFor;
  if (report.serial > answered_ + 1) context_.lossy_until = lossy_until_ = context_.now + kLossyFor;
  answered_ = std::max(answered_, report.serial);
  const Duration took = context_.now - sent;
  if (took > kBehindFor) return;  // the answer has lain in the socket through a sleep
  note_date(report);
  round_trip_ = has_timed_ ? (7 * round_trip_ + took) / 8 : took;
  const Duration held = std::min<Duration>(report.held_ms * 1ms, took);
  held_ = has_timed_ ? (7 * held_ + held) / 8 : held;
  has_timed_ = true;
}

std::optional<Reply> Connection::on_datagram(const Header& header, ByteView datagram) {
  if (!secret_ || header.connection != id()) return std::nullopt;
  if (!session_) {
    version_ = version_of(header.type);
    version_told_at_ = context_.now;
  }
  if (header.type == Type::kWelcome) {
    if (const auto welcome = decode_message<Welcome>(datagram.subspan(Header::kBytes)))
      on_welcome(*welcome);
    return std::nullopt;
  }
  if (!session_) return std::nullopt;
  if (header.type == Type::kReset) {
    // A request may have overtaken the Enter and caused this reset, which may in turn arrive after
    // the answer to the Enter. So an early reset is ignored.
    if (context_.now - began_ > 4 * round_trip_ + 10 * kLeastWait) close();
    return std::nullopt;
  }
  const auto opened = header.type == Type::kReply ? session_->opener.open(datagram) : std::nullopt;
  std::optional<Reply> reply = opened ? decode_message<Reply>(opened->text) : std::nullopt;
  if (const Report* report = reply ? std::get_if<Report>(&*reply) : nullptr) {
    if (opened->number < session_->newest_report) return std::nullopt;
    if (report->runs.server != welcome_->server) return std::nullopt;
    session_->newest_report = opened->number;
    on_report(*report);
  }
  return reply;
}

void Connection::send(decltype(Request::body) body) {
  if (!session_) return;
  const bool is_answer = std::holds_alternative<Stance>(body);
  Request request{is_answer ? 0 : ++serial_, path_round_trip(), std::move(body), context_.date()};
  if (std::holds_alternative<Append>(request.body)) {
    was_undated_ = !report_;
    request.unattended_s = context_.unattended_s;
    if (report_) request.sent = context_.now - server_started_;
  }
  const Bytes datagram =
      session_->sealer.seal(encode(Header{Type::kRequest, id()}), encode(request));
  if (is_answer) return context_.listener.send(address_, datagram);
  sent_at_[serial_ % sent_at_.size()] = context_.now;
  transmit(datagram);
}

}  // namespace lanternhall::keeper
