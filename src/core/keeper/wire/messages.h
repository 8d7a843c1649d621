#pragma once

#include "core/base/release.h"
#include "core/keeper/wire/item.h"

// What a client and a server say inside a connection.
namespace lanternhall::keeper {

// A server's own run, and those of the others as it knows them.
struct Runs {
  uint8_t server = 0;
  std::array<Run, kMaxServers> of{};

  // Two replies count together only if they agree on each other's runs. Otherwise one of the
  // servers has restarted between the replies, and may have lost what it said before the other
  // could tell it.
  bool agree_with(const Runs& other) const {
    return server != other.server && of[server] == other.of[server] &&
           of[other.server] == other.of[other.server];
  }
  static void fields(auto& self, auto& codec) {
    codec(self.server, self.of[0], self.of[1], self.of[2]);
    codec.require(self.server < kMaxServers);
  }
};

// The servers share a secret, so they alone can make and check the tags of votes and receipts.
struct Vote {
  Runs runs;
  Run era = 0;
  Tip tip;                     // the voter's
  std::optional<Tip> proof;    // see Founding
  std::optional<Title> title;  // likewise
  bool is_stranger = false;    // that log has never admitted the candidate
  Digest tag{};                // also covers the record, the candidate and its ballot

  static void fields(auto& self, auto& codec) {
    codec(self.runs, self.era, self.tip, self.proof, self.title, self.is_stranger, self.tag);
  }
};

struct Certificate {
  Purpose purpose = Purpose::kElect;
  Reign reign;
  ShortList<Vote, quorum_of(kMaxServers)> votes;

  // The newest of the voters' logs, which holds all that any earlier host has acknowledged.
  Tip base() const;
  Founding founding(MemberId holder) const;
  // The holder is a stranger to that log, so it must first close the chat so far to all newcomers.
  bool closes_backlog() const;

  static void fields(auto& self, auto& codec) {
    codec(self.purpose, self.reign, self.votes);
    codec.require(self.purpose <= Purpose::kReopen && !self.votes.empty());
  }
};

// A Bloom filter of those whom a record has banned.
struct BanFilter {
  Digest bits{};

  void add(MemberId member);
  bool may_hold(MemberId member) const;
  static void fields(auto& self, auto& codec) { codec(self.bits); }
};

// A server's signed statement of how much it had synced, and of the holder's role at that time.
struct Receipt {
  Run run = 0;
  uint64_t row = 0;  // of that server's journal
  Run era = 0;       // of the history's founding
  Tip tip;
  bool moderator = false;
  bool host = false;
  BanFilter bans;
  Digest tag{};  // also covers the record and the holder

  static void fields(auto& self, auto& codec) {
    codec(self.run, self.row, self.era, self.tip, self.moderator, self.host, self.bans, self.tag);
  }
};

// Shows that the owner of one identity holds a secret or code.
struct Pass {
  PublicKey key{};
  Signature signature{};

  static void fields(auto& self, auto& codec) { codec.fixed(self.key, self.signature); }
};
Bytes passed_part(const RecordId& record, const PublicKey& identity);

// The first thing that a client says.
struct Credentials {
  enum class Tag : uint64_t {};
  PublicKey identity{};
  BootId boot{};
  RecordId record{};
  static constexpr size_t kMostSecrets = 16;
  ShortList<Tag, kMostSecrets> secret_tags;  // newest first. See WrappedKey
  Pass secret;
  std::optional<Pass> code;
  std::optional<Receipt> receipt;
  Signature signature{};
  uint32_t date = 0;  // see Request

  Bytes signed_part(const PublicKey& client_exchange, const PublicKey& server_exchange) const;
  static void fields(auto& self, auto& codec) {
    codec.fixed(self.identity, self.boot, self.record);
    codec(self.secret_tags, self.secret, self.code, self.receipt, self.signature, self.date);
  }
};

struct Ping {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

struct Ballot {
  Purpose purpose = Purpose::kElect;
  Reign reign;
  uint32_t hears = 0;
  uint64_t permit = 0;      // see permit_for()
  bool is_meeting = false;  // the candidate has kept meeting with others, and so goes first
  Duration patience{};      // for how long the call's bursts of loss may hide a living host
  bool has_a_vote = false;  // another server has already voted for it
  // To reopen: the newest history that the candidate has looked at, and so may follow.
  uint64_t follows = UINT64_MAX;
  std::optional<Authority> authority;  // to create or reopen a call that has an owner

  static void fields(auto& self, auto& codec) {
    codec(self.purpose, self.reign, self.hears, self.patience);
    codec.flags(self.is_meeting, self.has_a_vote);
    if (opens(self.purpose)) codec.fixed(self.permit);
    if (self.purpose == Purpose::kReopen) codec.fixed(self.follows);
    if (opens(self.purpose)) codec(self.authority);
    codec.require(self.purpose <= Purpose::kReopen);
  }
};

// With no items, it is the host's heartbeat.
struct Append {
  Reign reign;
  std::optional<Certificate> certificate;  // until the server has it
  Link previous;
  std::vector<Stamped> items;
  std::vector<uint32_t> written;  // for the first items: see Entry::written

  static void fields(auto& self, auto& codec) {
    codec(self.reign, self.certificate, self.previous);
    list(codec, self.items, kMaxItemsPerMessage);
    if (!self.items.empty()) list(codec, self.written, kMaxItemsPerMessage);
  }
};

struct Read {
  static constexpr uint8_t kMostPages = 64;

  uint32_t attempt = 0;
  Position after = 0;
  std::optional<Link> from;     // once a page has come, in place of `after`
  std::optional<Link> through;  // in place of the server's tip
  bool whole = false;           // an empty reader wants every entry that there is, not the snapshot
  uint8_t pages = 16;

  static void fields(auto& self, auto& codec) {
    codec(self.attempt, self.after, self.from, self.through, self.whole, self.pages);
    codec.require(self.pages > 0 && self.pages <= kMostPages);
  }
};

// A host's answer to a probe.
struct Stance {
  uint64_t probe = 0;
  bool objects = false;

  static void fields(auto& self, auto& codec) { codec(self.probe, self.objects); }
};

struct Request {
  uint64_t serial = 0;
  Duration round_trip{};  // as the client measures it, without the wait for the disk
  std::variant<Ping, Ballot, Append, Read, Stance> body;
  uint32_t date = 0;  // the client's, in seconds
  // The server's uptime at the moment of sending, as the client reckons it. A request may wait for
  // long in the socket of a frozen server, so one without this does not prove that a host is alive.
  std::optional<Duration> sent;
  uint8_t unattended_s = 0;  // with an Append: see Client::set_unattended()

  static void fields(auto& self, auto& codec) {
    codec(self.serial, self.round_trip, self.date, self.sent, self.body);
    codec.trailing_extensions(extension<130>(self.unattended_s));
  }
};

// With neither a vote nor a refusal, the server has yet to decide.
struct Verdict {
  Purpose purpose = Purpose::kElect;
  Reign reign;
  Refusal refusal = Refusal::kNone;
  std::optional<Vote> vote;

  static void fields(auto& self, auto& codec) {
    codec(self.purpose, self.reign, self.refusal, self.vote);
    codec.require(self.refusal <= Refusal::kRecordFull);
  }
};

struct Progress {
  enum class State : uint8_t {
    kUnclaimed,  // it needs the certificate
    kBehind,     // it is fetching the base from the other servers, or has no room
    kFollows,
    kOutbid,
    kDeposed,
  };

  Reign reign;
  State state = State::kUnclaimed;
  Link reached;  // perhaps in a draft. Only Report::tip counts as stored
  // This long ago, another server had promised no later reign either. That server and the sender
  // are a quorum.
  std::optional<Duration> seconded;

  static void fields(auto& self, auto& codec) {
    codec(self.reign, self.state, self.reached, self.seconded);
    codec.require(self.state <= State::kDeposed);
  }
};

// It follows the pages that answer a read.
struct ReadEnd {
  uint32_t attempt = 0;
  bool lacks_it = false;  // the server's log has no such `from` or `through`

  static void fields(auto& self, auto& codec) { codec(self.attempt, self.lacks_it); }
};

// A server's answer to any request except a Stance. It is sent only once everything that it
// describes has been synced. A client that is shut out learns nothing else from it.
struct Report {
  using Answer = std::variant<Ping, Verdict, Progress, ReadEnd>;

  uint64_t serial = 0;  // 0 if it is unasked
  Runs runs;
  AccessStatus status = AccessStatus::kNoRecord;
  Reign promised;
  Reign certified;
  Holder host;
  MemberId founder = kNobody;  // who began the history
  MemberId kicker = kNobody;   // who kicked the client, if it is banned
  Duration host_silence{};     // a day, if the server has not timed it
  Tip tip;
  LogEnd end;
  bool full = false;
  bool is_behind = false;  // see Pace and LossWatch
  std::optional<WrappedKey> key;
  std::optional<Receipt> receipt;
  Answer answer;
  Duration uptime{};
  uint32_t chat_days = 0;       // see Limits
  uint32_t minutes_behind = 0;  // how far the client's date is behind the server's
  uint32_t minutes_ahead = 0;
  uint64_t date_ms = 0;         // the server's Unix time, if those minutes do not give it
  bool may_take_back = false;   // the client may take the record back from whoever reopened it
  bool is_dormant = false;      // the server has run for kOrdersEndAfter since it last heard a host
  bool is_long_vacant = false;  // the same, since the log last ended a meeting
  bool is_closed = false;       // nobody has joined since the log ended a meeting
  bool wants_recalls = false;   // see Change::Kind::kRecall
  Withheld withheld;
  // Set for a client that is shut out if its link once was the call's, and is not merely newer than
  // this log.
  bool link_was_replaced = false;
  bool demands_grants = false;  // said only to a client that must wait at the door
  Release finalised;            // see Commons
  uint32_t held_ms = 0;         // while it waited for the disk
  std::optional<LastHost> last_host;
  uint32_t unattended_s = 0;  // how much of meeting_silence() had a service as the host

  // Like `host_silence`, but a service that hears no person does not count as a host.
  Duration meeting_silence() const { return host_silence + unattended_s * 1s; }

  static void fields(auto& self, auto& codec) {
    codec(self.serial, self.runs, self.status, self.promised, self.certified, self.host,
          self.host_silence, self.tip, self.end, self.full, self.is_behind, self.key, self.receipt,
          self.answer, self.uptime, self.chat_days, self.minutes_behind);
    codec.flags(self.may_take_back, self.is_dormant, self.is_closed, self.wants_recalls,
                self.is_long_vacant);
    codec.require(self.status > AccessStatus::kUnknown && self.status <= AccessStatus::kAdmitted);
    if (!std::holds_alternative<Progress>(self.answer)) codec(self.founder, self.withheld);
    if (self.status == AccessStatus::kBanned) codec(self.kicker);
    if (self.status == AccessStatus::kShutOut) codec(self.link_was_replaced);
    codec.trailing_extensions(extension<72>(self.last_host), extension<80>(self.finalised),
                              extension<90>(self.minutes_ahead), extension<115>(self.held_ms),
                              extension<140>(self.date_ms), extension<141>(self.demands_grants),
                              extension<142>(self.unattended_s));
    codec.require(self.date_ms < uint64_t{1} << 50);
  }
};

struct Page {
  uint32_t attempt = 0;
  Link start;                // of the first page of this answer
  uint64_t snapshot_at = 0;  // the index of the first part of the snapshot to use, if any
  Link previous;
  std::vector<Stamped> items;

  static void fields(auto& self, auto& codec) {
    codec(self.attempt, self.start, self.snapshot_at, self.previous);
    list(codec, self.items, kMaxItemsPerMessage);
  }
};

// Asks the host whether it objects to a candidate.
struct Probe {
  uint64_t number = 0;
  Holder candidate;
  uint32_t hears = 0;

  static void fields(auto& self, auto& codec) { codec(self.number, self.candidate, self.hears); }
};

using Reply = std::variant<Report, Page, Probe>;

}  // namespace lanternhall::keeper
