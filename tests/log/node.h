#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "core/log/control_log.h"

namespace lanternhall::log_test {

class Call;
class Judge;

// One machine of a Call: a disk, and at most one run of a ControlLog over a plain transport.
class Node final : private Driver, private Transport {
 public:
  Node(Call& call, uint16_t number, std::string name, const Profile& profile);

  void start(bool creates_call = false);
  void kill();
  // Ends the run, and puts back a copy of its folder.
  void restore_folder(StoredState copy);
  // Runs one input with the clock set, and arms the next timer. A paused node takes it on waking.
  void input(const std::function<void(ControlLog&)>& action);
  void set_away(bool away);
  void pause_for(Duration duration);
  void receive(const control::RunId& from, BootId addressee, const Bytes& message);

  // What the tree does when it moves the root from this host, which is forgotten after `within`.
  void hand_over_to(const Node& successor, Duration within = 1s);
  RequestId request(RequestKind kind, std::string target, std::string text = {});
  RequestId chat(std::string text) { return request(RequestKind::kChat, {}, std::move(text)); }
  bool acked(RequestId id) const;
  // Empty unless it was refused.
  std::string refusal(RequestId id) const;

  bool running() const { return log_ && log_->join_status() <= JoinStatus::kMember; }
  bool paused() const;
  bool knows_of_a_host_within(Duration age) const {
    return local_time() - log_->view().hosted_at < age;
  }
  // By its own account. A deposed host may not know yet.
  bool hosts() const { return running() && !paused() && log_->view().hosting; }
  bool names_lost_disk() const;
  Duration hostless_for() const { return local_time() - log_->view().hosted_at; }
  const ControlLog& log() const { return *log_; }
  const Transport& transport() const { return *this; }
  MemberId id() const { return self_.id; }
  uint16_t number() const { return number_; }
  control::RunId run() const { return {self_.id, self_.boot}; }
  const Profile& profile() const { return self_.profile; }
  const std::string& name() const { return name_; }
  // The chat messages that this run has applied.
  std::vector<std::string> chats() const;
  control::LogStore stored() const { return stored(disk); }
  control::LogStore stored(const StoredState& state) const { return {*context_, state}; }
  std::string describe() const;

  StoredState disk;
  Secret call_secret{};
  std::optional<Secret> invite_code;
  const Node* parent = nullptr;  // in the tree
  Voice voice = Voice::kUnused;
  bool disk_full = false;
  bool disk_hangs = false;
  bool reaches_keeper = true;
  bool signs_wrongly = false;
  std::set<Term> terms_led;  // by any of its runs, whatever its disk says

  // What this run has told its application and its links.
  struct Told {
    std::optional<control::HistoryId> history;
    std::vector<Applied> events;
    size_t withheld = 0;  // lines between those
    std::map<RequestId, std::variant<Acked, Refused>> answers;
    std::map<RequestId, Request> requests;
    std::string join_refusal;
    std::vector<InviteReplaced> invites;
    std::vector<MemberId> banned;
    bool may_vote = false;
    size_t malformed = 0;
  } told;

 private:
  Judge& judge() const;
  Time local_time() const;
  void meet(const Node& other);
  void arm_timer();
  void finish_write(const DiskWrite& write);

  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  void write(DiskWrite write) override;
  void read(const DiskRead& read) override;
  void deliver(MemberId, const MediaPacket&) override {}
  void notify(const Event& event) override;
  void trace(const Trace& step) override;

  bool send(MemberId to, const Message& message) override;
  void send_to_run(MemberId member, BootId boot, const Message& message) override;
  const Contact& self() const override { return self_; }
  const Contact* find(MemberId member) const override;
  std::span<const Contact> contacts() const override { return contacts_; }
  Time clear_at(MemberId, Priority) const override { return kLongAgo; }
  const Budget& budget() const override { return budget_; }
  void measure_up_to(uint32_t) override {}
  void make_way_until(Time) override {}
  void forget(MemberId) override {}
  void admit(const GuestTable& guests) override {
    told.banned.clear();
    for (const GuestTable::Row& row : guests.rows) {
      if (row.banned) told.banned.push_back(row.member);
    }
  }
  bool has_unlogged_bans() const override { return !told.banned.empty(); }
  void replace_secret(const Secret&) override {}
  Signature sign(ByteView bytes) const override;
  MemberId id_of(const PublicKey& key) const override { return cheap_suite().member_id(key); }
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override;

  Call& call_;
  uint16_t number_;
  std::string name_;
  Contact self_;
  std::vector<Contact> contacts_;
  double clock_rate_;
  std::unique_ptr<Context> context_;
  std::unique_ptr<ControlLog> log_;
  Time timer_ = kNever;
  Time paused_until_ = kLongAgo;
  Time written_by_ = kLongAgo;
  uint64_t newest_index_ = 0;  // of any run
  bool had_log_ = false;
  RequestId last_request_ = 0;
  Budget budget_;
};

}  // namespace lanternhall::log_test
