#pragma once

#include <memory>
#include <vector>

#include "core/base/release.h"
#include "core/keeper/wire/authority.h"
#include "core/keeper/wire/encoding.h"

namespace lanternhall::keeper {

struct ClientConfig {
  const CipherSuite* suite = nullptr;
  SigningKey identity;
  BootId boot{};
  Secret entropy{};              // fresh for each run
  std::vector<Address> servers;  // the rendezvous. Unknown addresses and other keepers are skipped
  RecordId record{};
  Secret secret{};  // of the invite
  std::optional<Secret> code;
  // That the call had before, oldest first. A restored keeper may know only one of those.
  std::vector<Secret> earlier_secrets;
  // The call's keeper, once its log names one. Until then it is the first that holds the record,
  // or that is asked to create it.
  std::optional<PublicKey> keeper;
  Bytes receipt;                 // Client::receipt() of an earlier run, or empty
  bool reads_whole_log = false;  // a reader with no log starts from the first entry, if it can
  uint64_t permit = 0;           // see permit_for()
  // Its sockets keep its paths open, and tell it of restarts, so it needs few keepalives.
  bool is_page = false;
};

struct Entry {
  Term term = 0;
  Bytes body;                   // at most kMaxEntryBytes, and half of that with changes
  std::vector<Change> changes;  // at most five. Readers are not given them
  // So many at the end of `body` are the text of chat. A reader gets the body without them if they
  // are from before its first meeting, were deleted or have expired.
  size_t text_bytes = 0;
  uint32_t written = 0;  // in an opening: the minute of Unix time from which that text's days count
};

struct Snapshot {
  LogEnd covers;
  Bytes bytes;
  bool follows_gap = false;  // in the keeper's log, all before which is committed
};

// Entries that follow a gap, and a snapshot that ends where they begin, or among them.
struct Sequel {
  Position after = 0;
  Snapshot snapshot;
  std::vector<Entry> entries;
};

// How a history begins. The keeper takes all of it or nothing.
struct Opening {
  // The whole list, built from nothing, with no need of endorsements: a kLink for each secret that
  // members may still hold with the present one last, then the members, then any kCode.
  std::vector<Change> access;
  // False: `entries` follow Client::base(). True: the keeper's log is set aside, and they follow
  // `snapshot`, or begin at position 1.
  bool afresh = false;
  std::optional<Snapshot> snapshot;  // as release 0.5.0 began a log, which servers still serve
  std::vector<Entry> entries;
  std::vector<Sequel> sequels;
  // Endorsed changes, oldest first, so that no later host can use their endorsements again.
  std::vector<Change> warrants;
};

// An idle host asks one of three servers this often, and a lone one every second.
inline constexpr Duration kHostsTurn = 1550ms;
inline constexpr Duration kConfirmedWithin = kHostsTurn + 300ms;

// What the servers last said. All but the first five fields need `standing` >= kForgotten.
struct View {
  Standing standing = Standing::kUnknown;
  bool link_was_replaced = false;  // see Report
  std::optional<PublicKey> keeper;
  size_t servers = 0;         // of that keeper: 1 or 3, or 0 until one answers
  bool other_keeper = false;  // a server answers with another key
  uint8_t other_version = 0;  // or in that version of the protocol
  bool any_ban = false;       // a server has banned this member, though it may be no quorum
  Reign newest;               // that any server has voted in. Stand for the term after it
  Reign certified;            // the newest that had a host
  Holder host;                // of that reign, if known
  uint64_t history = 0;       // of the newest log
  LogEnd end;                 // of that log
  Position kept = 0;          // that log is committed at least so far
  Duration host_silence{};    // since a server heard the host. A day, if none has timed it
  bool full = false;          // the host should refuse chat. Joins and orders have a reserve
  Duration uptime{};          // the longest. Beyond it, `host_silence` may be only the servers' own
  uint32_t chat_days = 0;     // after which a server erases chat, or 0
  uint32_t minutes_behind = 0;  // is this member's date, by the servers'
  uint32_t minutes_ahead = 0;
  bool may_take_back = false;  // whoever reopened the record had no right to
  bool wants_recalls = false;  // nobody has given them whose word reaches as far back
  MemberId founder = kNobody;  // who that was, or else who created it
  MemberId kicker = kNobody;   // of this member, if it is banned
  ShortList<Address, kMaxServers> addresses;  // by which three servers know each other
  bool is_dormant = false;                    // see Report. A quorum says so
  bool is_long_vacant = false;                // see Report. It is of the log that has `end`
  bool is_closed = false;                     // see Report
  Withheld withheld;                          // from this member
  Release finalised;                          // see Commons
};

enum class Office : uint8_t {
  kNone,
  kStanding,  // it asks until it is elected or refused, or resigns
  kRefused,   // see refusal()
  kElected,   // it has a certificate, and the listener has had every entry through base()
  kHosting,
  kUnseated,  // a later reign has a certificate, or standing() is no longer kAdmitted
};

// A member's side of the keeper. It hides the connections, retransmission, sealing, certificates
// and "two servers of three". It has no socket or clock. Nothing is sent from the commands: call
// poll() after any of them, after handle_datagram(), and at deadline().
class Client {
 public:
  // Its methods must not call the client's non-const ones.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void send(const Address& to, ByteView datagram) = 0;
    // Comes first, if the reader has no log or the keeper's begins after it, and after each gap.
    virtual void on_snapshot(const Snapshot& snapshot) = 0;
    // In order, as from a Raft leader: it may be uncommitted, and a read that begins again may
    // replace it. A body that cannot be unsealed is empty.
    virtual void on_entry(Position position, Term term, ByteView body) = 0;
    // Asked of a host that a quorum backs. `hears` is what the candidate gave to stand().
    virtual bool objects_to(const Holder& candidate, uint32_t hears) = 0;
    virtual Duration date() const = 0;  // Unix time
  };

  struct Candidacy {
    Purpose purpose = Purpose::kElect;
    Reign reign;              // to reopen, both parts must be above those of View::newest
    Position after = 0;       // entries after this are read. One short of the commit shows a fork
    uint32_t hears = 0;       // members
    bool is_meeting = false;  // see Ballot
    Duration patience{};      // likewise
    uint64_t follows = UINT64_MAX;       // likewise
    std::optional<Authority> authority;  // likewise
    bool has_news = false;  // of the host's death, so its earlier objections count for nothing
  };

  Client(ClientConfig config, Listener& listener);
  ~Client();

  void handle_datagram(Time now, const Address& from, ByteView datagram);
  void poll(Time now);
  Time deadline() const;

  // Keeps connections up and view() fresh, as whoever may have to stand should. A client that
  // stands, hosts or reads is connected anyway.
  void stay_connected(bool wanted);
  // Asks the servers for a new view() now.
  void refresh();
  // A page's socket to that server was lost and is open again, so the server may have restarted.
  void on_reconnected(const Address& server);
  // For names that resolve or move later. Connections to addresses that stay are kept.
  void set_servers(const std::vector<Address>& servers);
  void set_invite(const Secret& secret, const std::optional<Secret>& code);
  void set_earlier_secrets(const std::vector<Secret>& secrets);
  // Nothing: whichever keeper answers, as when a call is reopened at a server with another key.
  void set_keeper(const std::optional<PublicKey>& keeper);

  const View& view() const;
  // A quorum has left no request unanswered for long. A host's appends wait while this is false.
  bool in_touch() const;
  // A quorum still had this host in office then. While the servers answer, that is at most
  // kConfirmedWithin ago.
  Time confirmed_at() const;
  // Asks them all now, for a host that needs a later time.
  void confirm(Time now);
  Duration round_trip() const;       // to a quorum
  Duration path_round_trip() const;  // without the wait for its disks
  // Worth storing now and then: it exposes a server's old disk, and lets its holder reopen.
  const Bytes& receipt() const;

  // Reads as far as view().end, or for a host exactly to base(). Standing ends a read.
  void read(Position after);
  // Unlike that, it needs no quorum.
  void read_without_text(Position after);
  bool is_reading() const;
  void read_whole_log();  // from now on: see ClientConfig

  // A host may stand again. It goes on objecting meanwhile, and its unsaved entries are dropped.
  void stand(const Candidacy& candidacy);
  void resign();
  Office office() const;
  Refusal refusal() const;
  // From kElected on: the log that this reign must build on.
  LogEnd base() const;
  // While kElected: how long the servers that voted had heard no host. view() may be older.
  Duration vacancy() const;
  // For a reopener that takes the record back: base() is then empty.
  void disown_base();
  // Takes office after kElect or kOverrule.
  void lead();
  // The same, with a first write that says nothing. A base that only one server held is lasting
  // once no bytes are unsaved, and whatever another server held beyond it is gone for good.
  void claim();
  // Takes office after kCreate or kReopen.
  void open(Opening opening);
  // A server has voted in a later term, or cannot follow this one. The host should stand again.
  bool is_outbid() const;

  // The next entry. Its term may be an earlier one than the reign's.
  void append(Entry entry);
  // Changes of the kind kRecall, which need no entry. Not as a reign's first write.
  void recall(std::span<const Change> guests);
  // Of entries that were appended. It is sent behind them, and lets newcomers skip them.
  void offer(Snapshot snapshot);
  // Entries this far are synced at a quorum, and every later reign builds on them. It is 0 until
  // that is so of something from this reign.
  Position stored() const;
  size_t unsaved_bytes() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lanternhall::keeper
