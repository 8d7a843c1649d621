#include "swarm/swarm.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "runtime/os/files.h"
#include "session/text.h"
#include "swarm/calls_file.h"
#include "swarm/lane.h"
#include "swarm/servers/addressing.h"
#include "swarm/servers/server_processes.h"

namespace lanternhall::swarm {
namespace {

using WallClock = std::chrono::system_clock;

// A database with its lock and journal; and some for newcomers.
constexpr double kDescriptorsPerPeer = 4.5;
constexpr size_t kSpareDescriptors = 256;
// Syncs that wait together share a commit of the file system, which can take tens of ms.
constexpr unsigned kDiskWorkers = 32;
constexpr Duration kLatestStart = 24h;
// Beyond these, the machine's own delays would show in the gaps.
constexpr Duration kTolerableLagP99 = 20ms;
constexpr Duration kTolerableLag = 200ms;

MachineIndex count_players(const scenario::Scenario& scenario, const Options& options) {
  if (!options.dedicated_servers) return std::max<size_t>(options.machines.size(), 1);
  if (options.machines.size() > scenario.servers) return options.machines.size() - scenario.servers;
  throw std::runtime_error(fmt::format(
      "--dedicated-servers takes {} machines, which leaves none for peers", scenario.servers));
}

// This machine's calls, by thread. A call has the same thread on each of its machines.
std::vector<std::vector<PlacedCall>> share_out(const scenario::Scenario& scenario, Machine& machine,
                                               const Options& options) {
  std::vector<std::vector<PlacedCall>> shares(options.threads);
  if (!machine.plays_peers()) return shares;
  const Cell cell(scenario, machine.players, machine.index, options.shard, options.crossing);
  machine.cell_number = cell.number();
  for (MachineIndex other = 0; other < machine.players; ++other) {
    if (cell.holds(other)) machine.cell.push_back(other);
  }
  std::vector<size_t> loads(options.threads);
  for (PlacedCall& call : cell.place_calls()) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += call.plan.founders();
    if (!call.placement.uses(machine.index)) continue;
    shares[lightest - loads.begin()].push_back(std::move(call));
  }
  return shares;
}

void claim_descriptors(const std::vector<std::vector<PlacedCall>>& shares, MachineIndex index) {
  size_t peers = 0;
  for (const auto& share : shares) {
    for (const PlacedCall& call : share)
      peers += std::ranges::count(call.placement.founders(), index);
  }
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const size_t needed = static_cast<size_t>(peers * kDescriptorsPerPeer) + kSpareDescriptors;
  if (needed <= limit.rlim_max) return;
  throw std::runtime_error(fmt::format(
      "this machine's {} peers need {} open files, and it allows {}: lower --scale or add machines",
      peers, needed, limit.rlim_max));
}

uint64_t micros_of(WallClock::time_point time) {
  return std::chrono::duration_cast<Duration>(time.time_since_epoch()).count();
}

uint64_t fingerprint_of(const check::RunPlan& plan, const scenario::Scenario& scenario,
                        const Options& options) {
  uint64_t print = scenario::derive(
      plan.seed,
      {plan.shares, options.threads, std::bit_cast<uint64_t>(plan.duration_s), plan.inputs,
       count_players(scenario, options), options.start ? micros_of(*options.start) : getpid()});
  const Crossing crossing = options.crossing.value_or(Crossing{});
  print = scenario::derive(
      print, {options.shard.index, std::bit_cast<uint64_t>(crossing.share), crossing.machines});
  for (const scenario::CallGroup& group : scenario.groups)
    print = scenario::derive(print, {group.count});
  return scenario::digest_with(print, plan.scenario + plan.release);
}

// The peers' state lasts as long as the run. Only a crash leaves it, for the restart to find.
class RunFolder {
 public:
  explicit RunFolder(std::filesystem::path path) : path_(std::move(path)) {
    make_private_folder(path_);
  }
  RunFolder(const RunFolder&) = delete;
  ~RunFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

 private:
  std::filesystem::path path_;
};

// Runs `work(thread)` on that many threads, and `meanwhile` on this one. The first failure
// interrupts the rest, and is thrown.
void on_each_thread(
    Machine& machine, unsigned threads, const std::function<void(unsigned)>& work,
    const std::function<void()>& meanwhile = [] {}) {
  const auto or_interrupt = [&](const std::function<void()>& job) {
    try {
      job();
    } catch (...) {
      machine.interrupted = true;
      throw;
    }
  };
  std::vector<std::future<void>> outcomes;
  for (unsigned thread = 0; thread < threads; ++thread) {
    outcomes.push_back(std::async(std::launch::async, or_interrupt, [&, thread] { work(thread); }));
  }
  or_interrupt(meanwhile);
  for (std::future<void>& outcome : outcomes) outcome.get();
}

void play(const scenario::Scenario& scenario, Machine& machine,
          const std::vector<std::unique_ptr<Lane>>& lanes, std::deque<Front>& fronts,
          ServerProcesses& servers) {
  std::atomic<size_t> playing = lanes.size();
  const Time others_end =
      machine.addresses.size() > 1 ? scenario.end() + check::CallObserver::kLongestRunOut : Time{};
  const auto is_over = [&] {
    return machine.interrupted || (playing == 0 && machine.clock.now() >= others_end);
  };
  on_each_thread(
      machine, lanes.size() + fronts.size(),
      [&](unsigned thread) {
        if (thread >= lanes.size()) return fronts[thread - lanes.size()].run_until(is_over);
        lanes[thread]->run(scenario);
        --playing;
      },
      [&] { servers.run_until(is_over); });
}

// Machines are numbered across all shards, and this one's shard begins at `first`.
check::MachineHealth health_of(const Machine& machine, uint32_t first,
                               const std::vector<std::unique_ptr<Lane>>& lanes,
                               const std::deque<Front>& fronts) {
  check::MachineHealth health{.index = first + machine.index, .began_late = machine.began_late};
  for (const auto& lane : lanes) health.merge(lane->health());
  for (const uint32_t other : std::exchange(health.unheard, {}))
    health.unheard.insert(first + other);
  for (const Front& front : fronts) {
    health.merge({.lag_p99_us = front.lag_us().quantile(0.99),
                  .lag_max_us = front.lag_us().max,
                  .overdue_p99_us = front.overdue_us().quantile(0.99)});
  }
  health.fell_behind =
      Duration(health.lag_p99_us) > kTolerableLagP99 ||
      Duration(std::max(health.lag_max_us, health.disk_wait_max_us)) > kTolerableLag;
  return health;
}

Duration wait_for_start(const scenario::Scenario& scenario, const Options& options) {
  if (!options.start) return 50ms;
  const auto wait = std::chrono::duration_cast<Duration>(*options.start - WallClock::now());
  if (Time{-wait} >= scenario.end() || wait > kLatestStart) {
    throw std::runtime_error(
        fmt::format("--start is {:.0f} s {}", std::abs(to_seconds(wait)),
                    wait > 0s ? "away, which is over a day" : "ago, so the run is already over"));
  }
  return wait;
}

uint64_t count_calls(const scenario::Scenario& scenario) {
  uint64_t calls = 0;
  for (const scenario::CallGroup& group : scenario.groups) calls += group.count;
  return calls;
}

// `first` is the number of the shard's first machine.
std::string describe_shard(const scenario::Scenario& scenario, const Options& options,
                           uint32_t first) {
  std::string lines;
  MachineIndex index = 0;
  for (const Cell& cell :
       Cell::all(scenario, count_players(scenario, options), options.shard, options.crossing)) {
    std::map<MachineIndex, size_t> peers;
    std::map<MachineIndex, double> kbps;
    for (const auto& [plan, placement] : cell.place_calls()) {
      const scenario::CallGroup& group = plan.group();
      for (const MachineIndex machine : placement.founders()) {
        ++peers[machine];
        kbps[machine] += group.speakers * (group.audio_kbps + group.video_kbps);
      }
    }
    for (; cell.holds(index); ++index) {
      std::vector<std::string_view> regions;
      for (size_t region = 0; region < scenario.regions.size(); ++region) {
        if (std::ranges::binary_search(cell.machines_in(region), index)) {
          regions.push_back(scenario.regions[region].name);
        }
      }
      lines += printable(fmt::format("{} {} {} {} {:.1f}", first + index,
                                     to_string(options.machines[index]), fmt::join(regions, ","),
                                     peers[index], kbps[index] / 1000)) +
               "\n";
    }
  }
  return lines;
}

}  // namespace

Options in_its_shard(Options options, uint32_t shards) {
  if (shards == 1) return options;
  const size_t each = options.machines.size() / shards;
  if (each * shards != options.machines.size()) {
    throw std::runtime_error(fmt::format("{} machines cannot be cut into {} equal shards",
                                         options.machines.size(), shards));
  }
  options.shard = {static_cast<uint32_t>(options.index / each), shards};
  const std::span own = std::span(options.machines).subspan(options.shard.index * each, each);
  options.machines = std::vector(own.begin(), own.end());
  options.index %= each;
  return options;
}

check::Run run_swarm(scenario::Scenario scenario, const Options& options,
                     std::atomic<bool>& interrupted) {
  const Time began = boot_time();
  scenario.shares_servers = true;
  wait_for_start(scenario, options);
  Machine machine{.addresses = options.machines,
                  .players = count_players(scenario, options),
                  .threads = options.threads,
                  .index = options.index,
                  .interrupted = interrupted};
  if (machine.addresses.empty()) machine.addresses = {Address::v4(INADDR_LOOPBACK, 0)};
  const uint32_t first = options.shard.index * machine.addresses.size();
  const uint32_t share = first + options.index;
  check::Run run{.plan = scenario::run_plan(scenario, "swarm", options.scale), .shares = {share}};
  run.plan.release = options.release;
  run.plan.shares = machine.addresses.size() * options.shard.count;
  if (machine.addresses.size() > 1) run.plan.events.emplace_back(kOutsideLabel);

  machine.fingerprint = fingerprint_of(run.plan, scenario, options);
  machine.process = micros_of(WallClock::now());
  if (machine.addresses[machine.index].port + options.threads > UINT16_MAX)
    throw std::runtime_error("each thread needs a port, from the listed one up");
  auto shares = share_out(scenario, machine, options);
  std::deque<Front> fronts = place_servers(machine, scenario.servers, options.threads);
  claim_descriptors(shares, machine.index);
  machine.state_folder =
      options.state_dir / fmt::format("lanternhall-swarm-{:016x}-{}", machine.fingerprint, share);
  const bool restarts = std::filesystem::exists(machine.state_folder);
  std::optional<RunFolder> folder;
  std::vector<std::unique_ptr<Lane>> lanes;
  for (unsigned thread = 0; machine.plays_peers() && thread < options.threads; ++thread) {
    lanes.push_back(std::make_unique<Lane>(machine, thread));
  }
  // Only now, since a second process with this index has failed to bind and leaves it alone.
  folder.emplace(machine.state_folder);
  ServerProcesses servers(scenario, machine);
  if (!options.start) servers.await_listening();
  {
    Workers openers(kDiskWorkers);
    machine.disk_workers = &openers;
    on_each_thread(machine, lanes.size(), [&](unsigned thread) {
      lanes[thread]->open_notebook();
      for (PlacedCall& call : shares[thread]) {
        if (!machine.interrupted) lanes[thread]->add_call(call.plan, std::move(call.placement));
      }
    });
  }
  {
    Workers disk_workers(kDiskWorkers);
    machine.disk_workers = &disk_workers;
    const Duration wait = wait_for_start(scenario, options);
    machine.began_late = wait < 0s;
    if (machine.began_late && !restarts) {
      throw std::runtime_error(
          fmt::format("--start passed {:.1f} s before this machine was ready, and it has no state "
                      "from an earlier start",
                      -to_seconds(wait)));
    }
    machine.clock.start_in(wait);
    play(scenario, machine, lanes, fronts, servers);
  }

  if (interrupted) throw std::runtime_error("interrupted, so there is no result");

  std::vector<const CallRecord*> calls;
  for (const auto& lane : lanes) {
    for (const auto& call : lane->calls()) calls.push_back(&call->outcome());
  }
  for (const CallRecord* call : calls) run.results.merge(call->results);
  run.results.machines = {health_of(machine, first, lanes, fronts)};
  run.cost = check::measure_cost(to_seconds(boot_time() - began));
  if (!options.calls_file.empty()) {
    const auto start = WallClock::now() - machine.clock.now().time_since_epoch();
    write_calls_file(options.calls_file, run, first, start, count_calls(scenario), calls);
  }
  return run;
}

std::string describe_machines(const scenario::Scenario& scenario, Options options,
                              uint32_t shards) {
  std::string lines;
  for (uint32_t shard = 0; shard < shards; ++shard) {
    options.index = shard * (options.machines.size() / shards);
    lines += describe_shard(scenario, in_its_shard(options, shards), options.index);
  }
  return lines;
}

}  // namespace lanternhall::swarm
