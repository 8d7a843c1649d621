#include <gtest/gtest.h>

#include <utility>

#include "core/keeper/server/commons.h"
#include "core/keeper/server/pledge.h"
#include "keeper/bed.h"
#include "support/seeds.h"

// An operator grows, replaces, restores and moves three servers at random while calls are written.
// Each bed plays one shard of the same servers.
namespace lanternhall::keeper::testing {
namespace {

constexpr uint8_t kPlayedShards = 3;

class Operator {
 public:
  // A careful one waits for all three servers before it touches a disk.
  Operator(uint64_t seed, bool is_careful) : random_(seed), is_careful_(is_careful) {
    for (uint8_t shard = 0; shard < kPlayedShards; ++shard) {
      Bed& bed = beds_.emplace_back(3, random_.next());
      bed.jitter = random_.between({}, 30ms);
      bed.loss = random_.chance(0.3) ? 0.1 : 0;
      for (const size_t server : {0, 1, 2}) {
        bed.server(server).config().shard = shard;
        bed.server(server).lose_power();
        bed.server(server).roll_back_to(kLongAgo);
      }
    }
  }

  void play() {
    if (random_.chance(0.5)) begin_alone();
    for (const size_t server : {0, 1, 2}) start(server);
    for (int step = 0; step < 40 && !::testing::Test::HasFailure(); ++step) {
      act(random_.below(3));
      run_for(random_.between({}, random_.chance(0.5) ? 300ms : 3s));
    }
    await_all();
    if (random_.chance(0.5)) stop(random_.below(3));
    for (Call& call : calls_) EXPECT_TRUE(take_over(call) || may_need_reopening_);
  }

 private:
  struct Call {
    Bed& bed;
    RecordId record;
    Member* host = nullptr;
    Texts acknowledged;
  };
  using Backup = std::array<Batch, kPlayedShards>;

  void begin_alone() {
    std::vector<Address> all;
    for (Bed& bed : beds_) all = std::exchange(bed.server(0).config().servers, {});
    start(0);
    for (uint8_t shard = 0; shard < kPlayedShards; ++shard) create(shard);
    write(60);
    run_for(1s);
    for (Bed& bed : beds_) bed.server(0).config().servers = all;
  }

  void act(size_t server) {
    switch (random_.below(16)) {
      case 0:
        return stop(server);
      case 1:
        for (Bed& bed : beds_) bed.server(server).lose_power();
        return start(server);
      case 2:
      case 3:
        return start(server);
      case 4:
        for (Bed& bed : beds_)
          bed.set_cut(Bed::address_of(server), Bed::address_of((server + 1) % 3));
        return;
      case 5:
        for (Bed& bed : beds_) bed.heal();
        return follow_advice();
      case 6:
        return back_up(server);
      case 7:
      case 8:
        return change_disk(server);
      case 9:
        return create(static_cast<uint8_t>(random_.below(kPlayedShards)));
      case 10:
        if (!calls_.empty()) take_over(calls_[random_.below(calls_.size())]);
        return;
      case 11:
        return isolate(server);
      case 12:
        return strike_beside(server);
      default:
        return write(random_.chance(0.2) ? 40 : 2);
    }
  }

  // It falls behind the others, since the hosts cannot reach it either.
  void isolate(size_t server) {
    for (Bed& bed : beds_) {
      for (const size_t other : {1, 2})
        bed.set_cut(Bed::address_of(server), Bed::address_of((server + other) % 3));
    }
    for (Call& call : calls_) call.bed.set_cut(call.host->address, Bed::address_of(server));
  }

  // The other two lose what only they have, and no host is left to write it again.
  void strike_beside(size_t server) {
    await_all();
    create(static_cast<uint8_t>(random_.below(kPlayedShards)));
    run_for(1s);
    back_up(server);
    isolate(server);
    write(2);
    run_for(1s);
    for (Call& call : calls_) call.host->is_up = false;
    for (const size_t other : {1, 2}) change_disk((server + other) % 3);
    if (random_.chance(0.5)) change_disk(server);
    await_all();
    if (random_.chance(0.5)) change_disk(server);
    await_all();
    for (Call& call : calls_) take_over(call);
  }

  // An empty machine or a backup of any age, which may be a move.
  void change_disk(size_t server) {
    if (is_careful_) await_all();
    may_need_reopening_ = !is_careful_;
    if (!is_careful_ && random_.chance(0.1)) {
      for (const size_t each : {0, 1, 2}) put(each, nullptr);
      for (const size_t each : {0, 1, 2}) start(each);
      return;
    }
    const bool moves = random_.chance(0.3);
    if (moves) back_up(server);
    for (Bed& bed : beds_) bed.server(server).config().placement += moves ? 1 : 0;
    const std::vector<Backup>& backups = backups_[server];
    const bool is_empty = backups.empty() || random_.chance(0.4);
    put(server, is_empty ? nullptr : &backups[random_.below(backups.size())]);
    start(server);
  }

  void put(size_t server, const Backup* backup) {
    is_copy_[server] = backup != nullptr;
    for (size_t shard = 0; shard < kPlayedShards; ++shard) {
      beds_[shard].server(server).lose_power();
      beds_[shard].server(server).replace_disk(backup ? (*backup)[shard] : Batch{});
    }
  }

  void back_up(size_t server) {
    if (!serves(server)) return;
    Backup& backup = backups_[server].emplace_back();
    for (size_t shard = 0; shard < kPlayedShards; ++shard)
      backup[shard] = beds_[shard].server(server).disk();
  }

  void stop(size_t server) {
    for (Bed& bed : beds_) bed.server(server).stop();
  }

  void start(size_t server, bool is_restored = false) {
    stop(server);
    run_for({});
    is_copy_[server] = is_copy_[server] && !is_restored;
    const auto commons = std::make_shared<Commons>();
    for (Bed& bed : beds_) {
      ServerConfig& config = bed.server(server).config();
      config.commons = commons;
      config.is_copy = is_copy_[server];
      config.restore = is_restored;
      bed.restart(server);
    }
  }

  bool serves(size_t server) {
    return std::ranges::all_of(beds_, [server](Bed& bed) { return bed.serves(server); });
  }

  bool asks_for_restore(size_t server) {
    return std::ranges::any_of(beds_, [server](Bed& bed) {
      return bed.server(server).is_up() && bed.server(server).server()->lacks_proof();
    });
  }

  void follow_advice() {
    const size_t server = random_.below(3);
    if (!asks_for_restore(server)) return;
    run_for(5s);
    if (!asks_for_restore(server)) return;
    EXPECT_FALSE(is_careful_);
    start(server, true);
  }

  // The servers either come to serve, or ask for a restore that brings them to.
  void await_all() {
    for (Bed& bed : beds_) bed.heal();
    for (const size_t server : {0, 1, 2}) {
      if (!beds_[0].server(server).is_up()) start(server);
    }
    const Time patience = beds_[0].now + Pledge::kSurelyEnded + 2min;
    for (run_for(3s); !serves(0) || !serves(1) || !serves(2); run_for(3s)) {
      ASSERT_LT(beds_[0].now, patience);
      follow_advice();
    }
  }

  // The shards take turns, and one that was held up first catches up with the others' time.
  void run_for(Duration length) {
    const Time from = std::ranges::max_element(beds_, {}, &Bed::now)->now;
    for (Time until = from;; until = std::min(until + 50ms, from + length)) {
      for (Bed& bed : beds_) bed.run_for(until - bed.now);
      for (Call& call : calls_) note_stored(call);
      for (const size_t server : {0, 1, 2}) is_copy_[server] = is_copy_[server] && !serves(server);
      if (until == from + length) return;
    }
  }

  Member& newcomer(Bed& bed, const RecordId& record) {
    ClientConfig config = bed.config_of(1);
    config.record = record;
    return bed.add(config);
  }

  void create(uint8_t shard) {
    const RecordId record{shard, ++created_};
    Member& founder = newcomer(beds_[shard], record);
    founder.is_up = founder.create();
    if (founder.is_up) calls_.push_back({beds_[shard], record, &founder, founder.texts()});
  }

  void write(int lines) {
    for (Call& call : calls_) {
      for (int line = 0; line < lines && call.host->client.office() == Office::kHosting; ++line)
        call.host->append(std::to_string(++lines_) + std::string(300, '.'));
    }
  }

  static void note_stored(Call& call) {
    const Member& host = *call.host;
    if (host.client.office() != Office::kHosting) return;
    for (size_t next = call.acknowledged.size(); next < host.client.stored(); ++next)
      call.acknowledged.emplace_back(host.log[next].body.begin(), host.log[next].body.end());
  }

  // Whoever hosts without a reopening has every line that was acknowledged.
  bool take_over(Call& call) {
    call.host->is_up = false;
    Member& heir = newcomer(call.bed, call.record);
    heir.is_up = heir.host();
    if (!heir.is_up) return false;
    Texts inherited = heir.texts();
    inherited.resize(std::min(inherited.size(), call.acknowledged.size()));
    EXPECT_TRUE(inherited == call.acknowledged)
        << inherited.size() << " of " << call.acknowledged.size() << " lines";
    call.host = &heir;
    return true;
  }

  Random random_;
  bool is_careful_;
  bool may_need_reopening_ = false;
  std::deque<Bed> beds_;
  std::deque<Call> calls_;
  std::array<std::vector<Backup>, kMaxServers> backups_;
  std::array<bool, kMaxServers> is_copy_{};
  uint8_t created_ = 0;
  uint64_t lines_ = 0;
};

TEST(RandomOperator, WhoTouchesOneDiskAtATimeNeverHasToRestoreOrReopen) {
  for_each_seed(15, [](uint64_t seed) { Operator(seed, true).play(); });
}

TEST(RandomOperator, WhoTouchesAnyDisksLosesNothingWithoutAReopening) {
  for_each_seed(30, [](uint64_t seed) { Operator(seed, false).play(); });
}

// A first start that only one shard had stored, and a backup from the middle of growth.
TEST(RandomOperator, GetsThroughWhatOnceStoppedTheServers) {
  Operator(700313, true).play();
  Operator(700512, false).play();
}

}  // namespace
}  // namespace lanternhall::keeper::testing
