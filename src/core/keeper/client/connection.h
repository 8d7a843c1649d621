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
  std::optional<Progress::State> state;  // nothing until it has answered in this reign
  Runs runs;
  Link reached;
  uint64_t stored = 0;
  uint64_t sent = 0;
  uint64_t told_of = 0;  // the last item that there was when it was last sent any
  Time confirmed_at = kLongAgo;
  Retry retry;
};

// A client's connection to one address. It connects again whenever the server has forgotten it.
class Connection {
 public:
  Connection(ClientContext& context, const Address& address)
      : context_(context), address_(address) {}

  const Address& address() const { return address_; }
  // From the last handshake, even if the connection has ended since.
  const std::optional<Welcome>& welcome() const { return welcome_; }
  // Of the protocol in which the server answers, or this one's if it does not.
  uint8_t version() const;
  bool can_send() const { return session_.has_value(); }
  // The last one did not count, and another would. See Request::sent.
  bool owes_heartbeat() const { return was_undated_ && report_; }
  // Since the handshake.
  const std::optional<Report>& report() const { return report_; }
  // The server wrote that report no earlier. It may have lain long in a sleeper's socket since.
  Time reported_at() const { return reported_at_; }
  // The key of the log that the report tells of.
  std::optional<Secret> log_key() const;
  // It showed the invite that the client has now.
  bool shows_present_invite() const;

  Duration round_trip() const { return round_trip_; }
  // Without the wait for the server's disk.
  Duration path_round_trip() const { return round_trip_ - held_; }
  // Since the first request that has had no answer.
  Duration silence() const { return context_.now - std::min(unanswered_since_, context_.now); }
  bool is_silent() const;
  Time sent_at(uint64_t serial) const;
  Time last_sent() const { return last_sent_; }
  bool awaits_answer() const { return unanswered_since_ != kNever; }

  // While servers drop requests, for a heartbeat that another's answer has made needless. It is not
  // done twice in a row.
  void excuse();
  void close();
  // Does the handshake, if it is needed. `can_wait`: the other servers answer. See Hello.
  void poll(bool can_wait, Alarm& alarm);
  std::optional<Reply> on_datagram(const Header& header, ByteView datagram);
  void send(decltype(Request::body) body);
  // Sets when to try again. An urgent request is repeated before its answer is due, and so is any
  // on a path that has lost some lately.
  void back_off(Retry& retry, bool urgent);
  // The same for a request that can wait. Unless the path loses datagrams, each wait is twice the
  // last, with jitter, so that clients who came back together do not go on asking together.
  void back_off_at_once(Retry& retry);
  // The same for a heartbeat or a keepalive. They are most of a server's load, which would
  // multiply just as it began to lose or delay some.
  void await_answer(Retry& retry);
  // When a request may be repeated that no quorum waits for. A whole fleet has one for a server
  // that has died, and would otherwise crowd out its own writes. So that one is asked no more often
  // than one that answers.
  Time at_leisure() const { return last_sent_ + context_.leisure; }

  // The first comes at a random time, so that a crowd which came together does not stay in step.
  Time keepalive_due(Duration rest) const;

  Retry ping;
  Retry ballot;
  uint64_t probe = 0;  // the last that was answered
  Retry stance;
  std::optional<Report> verdict;  // the last with a vote or a refusal, in this candidacy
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
  bool is_lossy() const { return context_.now < lossy_until_ && context_.now >= behind_until_; }
  void on_report(const Report& report);
  void transmit(ByteView datagram);

  ClientContext& context_;
  Address address_;
  std::optional<Secret> secret_;  // of the exchange, from the first Hello on
  PublicKey exchange_{};
  uint8_t version_ = kProtocolVersion;
  Time version_told_at_ = kLongAgo;
  std::optional<Welcome> welcome_;
  std::optional<Session> session_;
  std::optional<Report> report_;
  Retry handshake_;
  Time began_;
  Time server_started_;  // by its last report
  Time reported_at_ = kLongAgo;
  Time last_sent_ = kLongAgo;
  Time unanswered_since_ = kNever;
  Time lossy_until_ = kLongAgo;
  Time behind_until_ = kLongAgo;  // so it is the server that drops requests, and not the path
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
