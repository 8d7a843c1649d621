#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <utility>

#include "core/keeper/client/client.h"
#include "core/link/transport.h"
#include "core/log/replica/messages.h"
#include "core/log/store/log_store.h"

namespace lanternhall::control {

// The id under which the keeper stores the call. A log that release 0.3 set aside has its own id.
keeper::RecordId record_of(const PeerConfig& config);
// That id is a hash of this value and the call's deed.
keeper::RecordId salt_of(const PeerConfig& config);

inline bool may_be_reopened(const keeper::View& view) {
  return view.status == keeper::AccessStatus::kForgotten ||
         view.status == keeper::AccessStatus::kNoRecord || view.may_take_back;
}

inline bool hears_only_others(const keeper::View& view) {
  return view.other_keeper && view.status == keeper::AccessStatus::kUnknown;
}

// This peer's connection to the keeper. It exists only while the peer hosts, may have to, or reads
// there, so most members of a call never talk to the keeper.
class KeeperLink final : private keeper::Client::Listener {
 public:
  // What has been read of the keeper's log. Any of it may be uncommitted.
  struct Reading {
    std::optional<keeper::Snapshot> snapshot;
    Position after = 0;
    std::vector<keeper::Entry> entries;

    Position last() const { return after + entries.size(); }
  };

  using RetiredSecrets = std::function<std::vector<Secret>()>;

  KeeperLink(Context& context, Transport& transport, const LogStore& store,
             RetiredSecrets retired_secrets)
      : context_(context),
        transport_(transport),
        store_(store),
        retired_secrets_(std::move(retired_secrets)) {}

  keeper::Client& open();
  void close();
  // Null while it is closed.
  keeper::Client* client() { return client_.get(); }
  const keeper::Client* client() const { return client_.get(); }

  // Accepts a keeper with any key, until the link is closed or the log names another key.
  void accept_any_keeper();

  // When the first of the servers that answer began its present run.
  Time started_at() const { return client_ ? heard_at_ - client_->view().uptime : kNever; }
  // Since when the call has had no host but View::last_host and those before it, if it is lost.
  Time watched_since() const {
    const auto last = client_ ? client_->view().last_host : std::nullopt;
    return last ? heard_at_ - last->watched_for : kLongAgo;
  }
  // The Unix time by the servers' clocks, if this run has ever been told it.
  std::optional<Duration> servers_date() const {
    return epoch_ ? std::optional(context_.now - *epoch_) : std::nullopt;
  }
  // A lone server may give no votes just after it starts. This is true during that time.
  bool is_about_to_vote() const;

  // The permit with which this peer can create a record. It is known once the link has been opened.
  std::optional<Permit> permit() const {
    return told_.permit != 0 ? std::optional(Permit{told_.permit}) : std::nullopt;
  }

  void on_datagram(const Address& from, ByteView datagram);
  void poll(Alarm& alarm);
  const Reading& reading() const { return reading_; }
  Reading take_reading();
  // The keeper's log has rules that only a later release knows, so this one cannot follow it.
  bool has_read_later_rules() const { return has_read_later_rules_; }
  // The stretches of the log that were read before reading(), each ending in a gap. All of their
  // entries are committed.
  std::deque<Reading>& before_gaps() { return before_gaps_; }

  // Servers of the keeper that the invite does not name. The host tells every member of them, so
  // that the call survives the death of the server that the invite does name.
  const UnnamedServers& unnamed_servers() const { return unnamed_; }
  void set_unnamed_servers(const UnnamedServers& servers) { unnamed_ = servers; }

  // Whether this peer, as the host, objects to a candidate that so many members support.
  std::function<bool(const RunId& candidate, uint32_t supporters)> objects;
  std::function<Duration()> wall_clock;

 private:
  std::optional<PublicKey> own_keeper() const;
  std::vector<Address> servers() const;
  void send(const Address& to, ByteView datagram) override;
  void on_snapshot(const keeper::Snapshot& snapshot) override;
  void on_entry(Position position, Term term, ByteView body) override;
  bool objects_to(const keeper::Holder& candidate, uint32_t hears) override;
  Duration date() const override { return wall_clock(); }

  Context& context_;
  Transport& transport_;
  const LogStore& store_;
  RetiredSecrets retired_secrets_;
  UnnamedServers unnamed_;
  std::unique_ptr<keeper::Client> client_;
  keeper::ClientConfig told_;  // what the client was last told, of the settings that can change
  uint64_t opened_ = 0;
  Time heard_at_ = kLongAgo;
  std::optional<Time> epoch_;  // see View
  Reading reading_;
  std::deque<Reading> before_gaps_;
  bool has_read_later_rules_ = false;
};

}  // namespace lanternhall::control
