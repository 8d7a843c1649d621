#pragma once

#include <set>

#include "visitor.h"

namespace lanternhall::load {

// Where new visitors come from.
struct Crowd {
  PageCache cache;
  double first_visits = 0;  // their share
  Address first_home;       // unknown if the kernel is to choose
  uint32_t homes = 1;       // consecutive addresses
  uint32_t count = 0;

  std::shared_ptr<Visitor> send(World& world, Visitor::Plan plan, Visitor::OnEvent on_event);
};

// One meeting of tabs, and the check that the servers kept its log.
//
// Every event that any member applies has been acknowledged, so it is noted with its index. To read
// them back, all tabs vanish, and the founder returns with its storage as it was when the call had
// just begun. It can then get the events only from the servers, and must apply the same ones.
//
// The reader also says a line of its own. Events are applied in order, so once that line has been
// applied, whatever is still missing is lost. So it is if the servers say that the call must be
// reopened. Until one of those answers comes, it is only unread.
class Call : public Mortal<Call> {
 public:
  struct Habits {
    size_t size = 0;
    // Any further tab joins, leaves soon after, and stays open. The servers then get from it what
    // they would from an ordinary member, and it costs the load almost nothing.
    size_t most_active = 0;
    Duration gathers_in{};  // from the first guest to the last
    Duration line_every{};  // on average, in the whole call
    Duration stay{};        // on average. A newcomer takes each leaver's place
  };

  Call(World& world, Crowd& crowd, const Habits& habits)
      : world_(world), crowd_(crowd), habits_(habits) {}

  // A call that is only to be read back, from what failure() gave in an earlier run.
  Call(World& world, Crowd& crowd, const nlohmann::json& failure);

  void begin();
  // The host and a third of the others vanish. It has recovered once each survivor has had a line
  // acknowledged.
  void suffer_outage();
  // Nobody speaks, comes or goes any more.
  void fall_quiet() { is_quiet_ = true; }
  // The founder returns at any moment within that time.
  void read_back(Duration within);

  size_t tabs() const { return members_.size(); }
  size_t connected() const;
  size_t acknowledged() const { return log_.size(); }
  // Lines that were said, and that nobody has applied.
  size_t unanswered() const { return said_.size(); }
  size_t lost() const { return has_answer_ ? missing() : 0; }
  size_t unread() const { return missing() - lost(); }
  // Events that differed from another under the same index.
  size_t conflicts() const { return conflicts_; }
  // Names the call and its missing events, and says how its reader fared. Null if all is well.
  nlohmann::json failure() const;

 private:
  struct Line {
    Time said_at;
    const Visitor* speaker = nullptr;
  };

  size_t missing() const { return log_.size() - read_.size(); }
  Duration random_wait(Duration mean);
  void add_member();
  void remove(const Visitor* member);
  void on_event(Visitor& member, const nlohmann::json& event);
  void send_reader();
  void on_readers_event(Visitor& reader, const nlohmann::json& event);
  void make_room(Visitor& member);
  void on_founded(Visitor& founder);
  void on_applied(const Visitor& member, const nlohmann::json& event);
  Visitor* anyone_connected();
  void say(Visitor& member);
  void keep_talking();
  void keep_turning_over();

  World& world_;
  Crowd& crowd_;
  Habits habits_;
  std::string link_;
  std::string host_;
  std::vector<Bytes> founders_storage_;
  std::vector<std::shared_ptr<Visitor>> members_;
  std::set<const Visitor*> active_;
  std::set<const Visitor*> resting_;  // see Habits::most_active
  size_t visits_ = 0;
  size_t lines_ = 0;
  std::map<std::string, Line> said_;
  std::map<uint64_t, std::string> log_;
  std::set<uint64_t> read_;
  size_t conflicts_ = 0;
  Time outage_at_ = kNever;  // until it has recovered
  std::set<const Visitor*> unrecovered_;
  bool is_quiet_ = false;
  std::string last_line_ = "read back " + std::to_string(world_.random.next());
  bool has_said_last_line_ = false;
  bool has_answer_ = false;
  Time reading_since_ = kNever;
  std::vector<nlohmann::json> readers_events_;  // the latest, but for those that it applied
};

}  // namespace lanternhall::load
