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
  // The call's earlier secrets, oldest first. A restored keeper may know only one of those.
  std::vector<Secret> earlier_secrets;
  // The key of the call's keeper, once the call's log names one. Until then, the client uses the
  // first keeper that holds the record, or the one that it asks to create it.
  std::optional<PublicKey> keeper;
  Bytes receipt;                 // Client::receipt() of an earlier run, or empty
  bool reads_whole_log = false;  // a reader with no log starts from the first entry, if it can
  uint64_t permit = 0;           // see permit_for()
  // A page's sockets keep its paths open and tell it of restarts, so it needs few keepalives.
  bool is_page = false;
  // Datagrams reach the servers by streams, which lose none until they break. See on_reconnected().
  bool has_streams = false;
};

struct Entry {
  Term term = 0;
  Bytes body;                   // at most kMaxEntryBytes, and half of that with changes
  std::vector<Change> changes;  // at most five. Readers are not given them
  // This many bytes at the end of `body` are the text of a line of chat. A reader gets the body
  // without them if they are from before its first meeting, were deleted or have expired.
  size_t text_bytes = 0;
  uint32_t written = 0;  // in an opening: the minute of Unix time from which that text's days count
};

struct Snapshot {
  LogEnd covers;
  Bytes bytes;
  bool follows_gap = false;  // it follows a gap in the keeper's log, and all before it is committed
};

// Entries that follow a gap, and a snapshot that ends where they begin, or among them.
struct Sequel {
  Position after = 0;
  Snapshot snapshot;
  std::vector<Entry> entries;
};

// How a history begins. The keeper takes all of it or nothing.
struct Opening {
  // The whole access list, built from nothing, so no change needs an endorsement. It has a kLink
  // for each secret that members may still hold, with the present one last, then the members, and
  // then any kCode.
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

// What the servers last said. All but the first five fields need `status` >= kForgotten.
struct View {
  AccessStatus status = AccessStatus::kUnknown;
  bool link_was_replaced = false;  // see Report
  bool demands_grants = false;     // see Report. A quorum says so
  std::optional<PublicKey> keeper;
  size_t servers = 0;         // of that keeper: 1 or 3, or 0 until one answers
  bool other_keeper = false;  // a server answers with another key
  uint8_t other_version = 0;  // or in that version of the protocol
  bool any_ban = false;       // some server has banned this member, though perhaps not a quorum
  Reign newest;          // the newest that any server has voted in; a candidate takes the next term
  Reign certified;       // the newest that had a host
  Holder host;           // of that reign, if known
  uint64_t history = 0;  // of the newest log
  LogEnd end;            // of that log
  Position kept = 0;     // that log is committed at least so far
  Duration host_silence{};     // since a server heard the host, or a day if none has timed it
  Duration meeting_silence{};  // see Report
  bool full = false;           // the host should refuse chat. Joins and orders have a reserve
  // The longest uptime of any server. Silence beyond that may only mean that the servers were down.
  Duration uptime{};
  uint32_t chat_days = 0;       // after which a server erases chat, or 0
  uint32_t minutes_behind = 0;  // how far this member's date is behind the servers'
  // When Unix time began, by the median of the servers' clocks. It is unknown until a quorum has
  // said its date.
  std::optional<Time> epoch;
  // Whoever reopened the record had no right to, so this member may replace it.
  bool may_take_back = false;
  bool wants_recalls = false;  // the keeper lacks recalls that this member could give: see kRecall
  MemberId founder = kNobody;  // who reopened the record, or else who created it
  MemberId kicker = kNobody;   // who kicked this member, if it is banned
  ShortList<Address, kMaxServers> addresses;  // by which three servers know each other
  bool is_dormant = false;                    // see Report. A quorum says so
  bool is_long_vacant = false;                // see Report. It is of the log that has `end`
  bool is_closed = false;                     // see Report
  Withheld withheld;                          // the entries whose text this member is not given
  Release finalised;                          // see Commons
  std::optional<LastHost> last_host;          // if the servers have lost the call
};

enum class Office : uint8_t {
  kNone,
  kStanding,  // it asks until it is elected or refused, or resigns
  kRefused,   // see refusal()
  kElected,   // it has a certificate, and the listener has all entries up to base()
  kHosting,
  kDeposed,  // a later reign has a certificate, or status() is no longer kAdmitted
};

// A member's client for the keeper. It hides the connections, retransmission, sealing, certificates
// and the rule of two servers out of three.
//
// A member can watch the record through view(), read its log, stand for election, and write while
// it is the host. The client has no socket or clock, and its commands send nothing by themselves.
// Call poll() after any command, after handle_datagram(), and at deadline().
class Client {
 public:
  // Its methods must not call the client's non-const ones.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void send(const Address& to, ByteView datagram) = 0;
    // Comes before the entries if the reader has no log or the keeper's begins after it, and again
    // after each gap.
    virtual void on_snapshot(const Snapshot& snapshot) = 0;
    // Entries come in order, as from a Raft leader. One may be uncommitted, and a read that starts
    // again may replace it. If a body cannot be unsealed, it is empty.
    virtual void on_entry(Position position, Term term, ByteView body) = 0;
    // Whether this host objects to the candidate. It is asked only while a quorum backs it. `hears`
    // is the number of supporters that the candidate gave to stand().
    virtual bool objects_to(const Holder& candidate, uint32_t hears) = 0;
    virtual Duration date() const = 0;  // Unix time
  };

  struct Candidacy {
    Purpose purpose = Purpose::kElect;
    Reign reign;              // to reopen, both parts must be above those of View::newest
    Position after = 0;       // the entries after this are read; starting one early reveals a fork
    uint32_t hears = 0;       // how many members support the candidate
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

  // Keeps the connections up and view() fresh, which a member that may have to stand needs. A
  // client that stands, hosts or reads is connected anyway.
  void stay_connected(bool wanted);
  // For a host that is a service: how long it has heard none of the meeting's people. The servers
  // take that for the meeting's silence.
  void set_unattended(Duration length);
  // Asks the servers for a new view() now.
  void refresh();
  // A page's socket to that server was lost and is open again, so the server may have restarted.
  void on_reconnected(const Address& server);
  // For names that resolve or move later. Connections to addresses that stay are kept.
  void set_servers(const std::vector<Address>& servers);
  void set_invite(const Secret& secret, const std::optional<Secret>& code);
  void set_earlier_secrets(const std::vector<Secret>& secrets);
  // With no key, the client accepts whichever keeper answers. That is for reopening a call at a
  // server that has another key.
  void set_keeper(const std::optional<PublicKey>& keeper);

  const View& view() const;
  // A quorum has answered every request without a long delay. A host's appends wait while this is
  // false.
  bool in_touch() const;
  // The latest time at which a quorum still had this host in office. While the servers answer, that
  // is at most kConfirmedWithin ago.
  Time confirmed_at() const;
  // Asks all servers now, for a host that needs a later confirmed_at().
  void confirm(Time now);
  Duration round_trip() const;       // to a quorum
  Duration path_round_trip() const;  // without the wait for its disks
  // The keeper's latest receipt, which should be stored now and then. It can prove that a server's
  // disk has been set back, and lets its holder reopen the call.
  const Bytes& receipt() const;

  // Reads the log up to view().end, or for a host exactly up to base(). A bid for election ends a
  // read.
  void read(Position after);
  // Unlike read(), this needs no quorum.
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
  // While the office is kElected: the meeting's silence at the servers that voted. The figure in
  // view() may be older.
  Duration vacancy() const;
  // Makes base() empty, for a reopener that takes the record back from someone else.
  void disown_base();
  // Takes office after kElect or kOverrule.
  void lead();
  // Like lead(), but also writes an empty item. Once no bytes are unsaved, a base that only one
  // server held is durable, and anything that another server held beyond it is gone for good.
  void claim();
  // Takes office after kCreate or kReopen.
  void open(Opening opening);
  // A server has voted in a later term, or cannot follow this one. The host should stand again.
  bool is_outbid() const;

  // Writes the next entry. Its term may be earlier than the reign's.
  void append(Entry entry);
  // Writes changes of the kind kRecall, which need no entry. This must not be a reign's first
  // write.
  void recall(std::span<const Change> guests);
  // Writes a snapshot of entries that have already been appended, so that newcomers can skip them.
  void offer(Snapshot snapshot);
  // The entries up to this position are synced at a quorum, so every later reign builds on them. It
  // is 0 until something from this reign has been stored.
  Position stored() const;
  size_t unsaved_bytes() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lanternhall::keeper
