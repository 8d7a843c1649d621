#pragma once

#include "core/keeper/client/context.h"
#include "core/keeper/wire/channel.h"

namespace lanternhall::keeper {

// When a request that has had no answer is sent again.
struct Retry {
  Time due = kLongAgo;
  int tries = 0;
};

// How far one server has followed the host. Only Appender writes it.
struct Following {
  std::optional<Progress::State> state;  // empty until the server has answered in this reign
  Runs runs;
  Link reached;
  uint64_t stored = 0;
  uint64_t sent = 0;
  uint64_t told_of = 0;  // the newest item that existed when it was last sent any
  Time confirmed_at = kLongAgo;
  Retry retry;
};

// A client's connection to one address. It connects again whenever the server has forgotten it.
class Connection {
 public:
  Connection(ClientContext& context, const Address& address)
      : context_(context), address_(address) {}

  const Address& address() const { return address_; }
  // The server's answer in the last handshake, even if the connection has ended since.
  const std::optional<Welcome>& welcome() const { return welcome_; }
  // The version of the protocol in which the server answers, or this release's if it does not
  // answer.
  uint8_t version() const;
  bool can_send() const { return session_.has_value(); }
  // The last heartbeat did not count because it was undated, and a new one would. See
  // Request::sent.
  bool owes_heartbeat() const { return was_undated_ && report_; }
  // The server's latest report since the handshake.
  // When Unix time began by that server's clock, once it has said its date.
  std::optional<Time> epoch() const { return epoch_; }
  const std::optional<Report>& report() const { return report_; }
  // The server wrote that report no earlier than this. It may have waited in the socket for long,
  // if this peer has slept.
  Time reported_at() const { return reported_at_; }
  // The key that seals the log which the report describes.
  std::optional<Secret> log_key() const;
  // The handshake showed the invite that the client has now.
  bool shows_present_invite() const;

  Duration round_trip() const { return round_trip_; }
  // Without the wait for the server's disk.
  Duration path_round_trip() const { return round_trip_ - held_; }
  // The time since the first request that has had no answer.
  Duration silence() const { return context_.now - std::min(unanswered_since_, context_.now); }
  bool is_silent() const;
  Time sent_at(uint64_t serial) const;
  Time last_sent() const { return last_sent_; }
  bool awaits_answer() const { return unanswered_since_ != kNever; }

  // Stops waiting for the answer to a heartbeat, because another server's answer is enough. This is
  // never done twice in a row.
  void excuse();
  bool was_excused() const { return was_excused_; }
  void close();
  // Its stream had broken, so requests may have been lost, and the server may have restarted.
  void on_reconnected();
  // Does the handshake if it is needed. `can_wait` says that the other servers answer: see Hello.
  void poll(bool can_wait, Alarm& alarm);
  std::optional<Reply> on_datagram(const Header& header, ByteView datagram);
  void send(decltype(Request::body) body);
  // Sets when to try again. An urgent request is repeated even before its answer is due, and so is
  // any request on a path that has lost datagrams lately.
  void back_off(Retry& retry, bool urgent);
  // Sets when to repeat a request that can wait. Unless the path loses datagrams, each wait is
  // twice the last, with jitter, so that clients who came back together do not keep asking
  // together.
  void back_off_at_once(Retry& retry);
  // Sets when to repeat a heartbeat or a keepalive. Those are most of a server's load, and quick
  // repeats would multiply it just when the server began to drop or delay some.
  void await_answer(Retry& retry);
  // When that request is to be sent. A stream loses nothing, so an answer that is late there means
  // that the server is slow, and early repeats would only keep it so.
  Time due(const Retry& retry) const;
  // When a request that no quorum is waiting for may be repeated. When a server dies, every client
  // has such a request, and they would crowd out the clients' own writes. So a dead server is asked
  // no more often than one that answers.
  Time at_leisure() const { return last_sent_ + context_.leisure; }

  // The first keepalive comes at a random time, so that clients who came together do not stay in
  // step.
  Time keepalive_due(Duration rest) const;

  Retry ping;
  Retry ballot;
  uint64_t probe = 0;  // the last that was answered
  Retry stance;
  std::optional<Report> verdict;  // the last report in this candidacy with a vote or a refusal
  Following following;

 private:
  struct Session {
    Sealer sealer;
    Opener opener;
    Bytes enter;
    std::vector<Secret> secrets;
    std::optional<Secret> code;
    uint64_t newest_report = 0;
  };

  ConnectionId id() const { return id_of(exchange_, shard_of(context_.config.record)); }
  void on_welcome(const Welcome& welcome);
  Credentials credentials(const PublicKey& server_exchange) const;
  Duration wait_after(int tries);
  bool is_lossy() const { return context_.now < lossy_until_ && !context_.servers_are_behind(); }
  void on_report(const Report& report);
  void transmit(ByteView datagram);

  void note_date(const Report& report);

  ClientContext& context_;
  Address address_;
  std::optional<Secret> secret_;  // the secret half of the key exchange, from the first Hello on
  PublicKey exchange_{};
  uint8_t version_ = kProtocolVersion;
  Time version_told_at_ = kLongAgo;
  std::optional<Welcome> welcome_;
  std::optional<Session> session_;
  std::optional<Report> report_;
  Retry handshake_;
  Time began_;
  Time server_started_;  // according to its last report
  std::optional<Time> epoch_;
  Time reported_at_ = kLongAgo;
  Time last_sent_ = kLongAgo;
  Time unanswered_since_ = kNever;
  Time lossy_until_ = kLongAgo;
  bool has_reconnected_ = false;  // since it last sent
  Duration round_trip_ = 100ms;
  Duration held_{};
  bool has_timed_ = false;
  bool was_undated_ = false;
  bool was_excused_ = false;  // since its last report
  uint64_t serial_ = 0;
  uint64_t answered_ = 0;
  std::array<Time, 32> sent_at_{};
};

}  // namespace lanternhall::keeper
