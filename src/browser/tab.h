#pragma once

#include "browser/carrier/processor_gauge.h"
#include "browser/earlier_visits.h"
#include "browser/page_carrier.h"
#include "browser/statistics.h"
#include "room/page_member.h"

namespace lanternhall::browser {

// The page that shows the meeting, and the browser's locks and storage on its behalf.
class Page {
 public:
  virtual ~Page() = default;

  // Gives Tab::on_listed() the entries under each key with this prefix, without taking a lock. Then
  // it calls Tab::on_all_listed().
  virtual void list(std::string_view prefix) = 0;
  // Takes the lock of that name, reads the entries under it, and answers with Tab::on_loaded().
  virtual void load(std::string_view key) = 0;
  // Called once. A `failure` is one sentence for the user, and is empty if the member now runs.
  virtual void on_started(std::string_view failure) = 0;
  // A message of the room's, or before that one of "visits", "kept_minutes", "removed" and
  // "wants_grant".
  virtual void post(std::string_view message) = 0;
  // Posts a message about sound or pictures, for the page's endpoint::Endpoint.
  virtual void post_media(ByteView message) = 0;
  // An event as `lanternhall --json` prints it. Requests are numbered from 1 in each run.
  virtual void report(std::string_view line) = 0;
  // As in Driver.
  virtual std::optional<Duration> date() const { return std::nullopt; }
};

struct Browser {
  WebRtc& web_rtc;
  WebSocket& socket;
  Database& database;
  Page& page;
};

struct Visit {
  std::string host_name;  // of the page's server
  Secret entropy{};       // random, and fresh for each run
  Duration wall_clock{};  // Unix time
  // What that server lists at kGroupsPath, or nothing if it did not answer.
  std::optional<std::string> groups = "";
};

// A browser tab as a member of a call: all that its Worker decides. Like the session within it, it
// has no clock or I/O. After any input, call handle_timeout() when next_deadline() comes.
class Tab final : private Platform, private PageStore::Listener {
 public:
  enum class Loading : uint8_t { kRead, kNoStorage, kLocked };

  // Connects to the servers while the user looks at the preview. They learn of no meeting yet.
  Tab(const Browser& browser, Visit visit, Time now);
  // For the preview. Posts what is wrong with the link, or what this browser keeps of its call.
  void look(Time now, std::string_view link, bool awaits_grant = false);
  // Posts the files of one of the meetings that look() has told of.
  void save_kept_minutes(size_t number, int utc_offset_minutes);
  // Called once. An empty link starts a meeting, which may need the operator's token. In a browser
  // whose member was removed, a new name joins only if its user says that they are someone else.
  void join(Time now, std::string_view given_name, std::string_view link,
            std::string_view token = {}, bool is_someone_else = false, bool awaits_grant = false);
  // Answers "wants_grant", which is posted with the call's id and the device's key. If an account
  // has used this browser, the first is asked for a new device, only to learn who the user is. In
  // the preview, an empty grant says that there is none.
  void on_grant(Time now, std::string_view grant);

  void on_listed(std::string_view key, std::span<const Bytes> entries);
  void on_all_listed();
  void on_loaded(Time now, Loading outcome, std::span<const Bytes> entries);
  void on_stored(Time now, const std::string& failure);
  void on_storage_lost(Time now);
  void on_page_message(Time now, std::string_view message);
  // The next view waits for this, so a slow page skips views and never falls behind.
  void on_view_taken(Time now);
  void on_media_message(Time now, ByteView message);
  void on_device(Time now, bool is_phone, bool is_hidden);
  void on_network_changed(Time now);
  // The Worker has only milliseconds left.
  void on_closing(Time now);

  void on_socket_open(size_t server) { servers_.on_open(server); }
  void on_socket_closed(Time now, size_t server);
  void on_socket_message(Time now, size_t server, ByteView bytes);

  void on_offer(Time now, ConnectionId id, std::string_view sdp);
  void on_connected(Time now, ConnectionId id);
  void on_direct(Time now, ConnectionId id);
  void on_failed(Time now, ConnectionId id);
  void on_blank(ConnectionId id, size_t track);
  void on_model(Time now, ConnectionId id);
  void on_frame(Time now, ConnectionId id, std::span<uint8_t> payload);

  void handle_timeout(Time now);
  // Call this after each input, which took from `began` until now. It gives next_deadline().
  Time end_turn(Time began, Time now);
  Time next_deadline() const;

 private:
  enum class Stage : uint8_t {
    kPreview,
    kAwaitingServer,
    kListing,
    kAwaitingAccount,
    kLoading,
    kAwaitingGrant,
    kFounding,
    kRunning,
    kFailed
  };

  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  std::optional<Duration> date() const override { return browser_.page.date(); }
  link::MakeCarrier make_carrier() override;
  void write(DiskWrite write) override { store_->write(std::move(write)); }
  void read(const DiskRead& read) override { store_->read(read); }
  void save(ProfilePart part, const StoredProfile& profile) override {
    store_->save(part, profile);
  }
  void on_write_done(WriteId write, const std::string& failure) override;
  void on_read_done(Records records) override;
  void on_save_done(ProfilePart part, const std::string& failure) override;

  Secret secret_for(std::string_view purpose) const;
  void turn_to_group_of(Time now, const Invite& invite);
  void leave_dead_group(Time now);
  void on_welcome(Time now, const gateway::Welcome& welcome, bool was_missed);
  void warn_of_upgrade(uint8_t version);
  void warn_of_guess(PeerState state);
  void load_once_welcomed();
  void post_visits(std::string_view account);
  Secret new_identity() const;
  void ask_for_grant(const Secret& identity);
  void choose_member();
  void enter(Time now, Loading outcome, KeptMember kept);
  void start(Time now, KeptMember kept);
  void run(Time now);
  void report(const Event& event);
  void report_candidates(ConnectionId id, const Ticket& ticket);
  void fail(std::string_view why);
  void in_carrier(Time now, const std::function<void(Connections&)>& input);
  void review_last_resort(Time now);
  void settle(Time now);
  CallSession& session() { return member_->session(); }

  Browser browser_;
  Visit visit_;
  Time began_;
  Time joined_at_;
  Stage stage_ = Stage::kPreview;
  std::optional<uint8_t> servers_version_;
  std::string name_;
  std::string token_;
  std::string grant_;
  bool awaits_grant_ = false;
  bool has_asked_for_grant_ = false;                      // and has no answer yet
  std::optional<std::pair<Loading, KeptMember>> loaded_;  // meanwhile
  bool creates_call_ = false;
  bool is_someone_else_ = false;
  EarlierVisits visits_;        // until it joins
  std::string moderator_here_;  // whom a new name leaves behind
  Time last_resort_from_ = kNever;
  bool is_phone_or_hidden_ = false;
  ProcessorGauge processor_;
  bool page_is_ready_ = true;
  bool warned_of_audio_ = false;
  bool has_judged_servers_ = false;
  Invite invite_;
  std::optional<Secret> linked_identity_;  // of a moderator's link
  Result<std::vector<Group>> groups_;
  std::optional<uint64_t> draw_;  // of a group, unless a link names one
  Servers servers_;
  Statistics statistics_;
  std::optional<PageStore> store_;
  PageCarrier* carrier_ = nullptr;  // the member's peer owns it
  std::optional<room::PageMember> member_;
};

}  // namespace lanternhall::browser
