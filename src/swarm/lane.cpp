#include "swarm/lane.h"

#include <fmt/format.h>

namespace lanternhall::swarm {
namespace {

// No step is dated back further than this, so peers feel any longer lag as a stall.
constexpr Duration kMostBackdating = 2 * kTurn;
// A turn reads its sockets after so much work, or their buffers would have to hold all of it.
constexpr Duration kBetweenReads = 1ms;
// After its calls end: how long a thread waits for a silent neighbour, and for one that talks, and
// how long it stays to acknowledge their last notes.
constexpr Duration kLastSilence = 3s;
constexpr Duration kLongestWait = 20s;
constexpr Duration kLinger = 6 * Neighbour::kBeat;

// Begins a heartbeat, where an envelope has its mark. The last byte is the version.
constexpr std::array<uint8_t, 8> kHeartbeatTag = {'L', 'N', 'H', 'L', 'S', 'W', 'M', 2};

Duration cpu_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return std::chrono::seconds{used.tv_sec} + Duration{used.tv_nsec / 1000};
}

}  // namespace

Lane::Lane(Machine& machine, uint16_t thread)
    : facilities_(machine), timer_(facilities_.loop, [this] { take_turn(); }) {
  facilities_.thread = thread;
  facilities_.socket = std::make_unique<UdpSocket>(
      facilities_.buffers, listening_address(facilities_.address_of(machine.index)),
      std::bind_front(&Lane::on_datagram, this));
  for (const Address& front : machine.fronts)
    facilities_.trunks.push_back(open_trunk(machine, *facilities_.socket, front));
}

void Lane::open_notebook() {
  facilities_.notebook.emplace(facilities_.machine.state_folder /
                               fmt::format("notebook-{}", facilities_.thread));
}

void Lane::add_call(const scenario::CallPlan& plan, Placement placement) {
  peers_ += std::ranges::count(placement.founders(), facilities_.machine.index);
  machines_.insert(machines_.end(), placement.machines().begin(), placement.machines().end());
  calls_.push_back(std::make_unique<HostedCall>(plan, std::move(placement), facilities_));
  by_mark_[HostedCall::mark_of(calls_.back()->number(), facilities_.machine)] = calls_.back().get();
}

void Lane::run(const scenario::Scenario& scenario) {
  const Machine& machine = facilities_.machine;
  measured_from_ = scenario.measured_from();
  measured_until_ = scenario.end();
  now_ = machine.clock.now();
  Neighbour::Listener& listener = *this;
  for (const MachineIndex other : machines_) {
    if (other == machine.index) continue;
    const auto entry =
        facilities_.neighbours.try_emplace(other, other, machine.process, now_, listener);
    by_address_[facilities_.address_of(other)] = &entry.first->second;
  }
  for (const auto& call : calls_) call->begin(now_);
  played_until_ = turn_ends_ = now_;
  timer_.set(boot_time());
  facilities_.loop.run();
  if (machine.interrupted) return;
  for (auto& [index, neighbour] : facilities_.neighbours) neighbour.give_up();
  for (const auto& call : calls_) call->finish();
}

void Lane::read_clock() {
  const Time before = now_;
  const Time now = now_ = facilities_.machine.clock.now();
  if (now - before <= Neighbour::kSuspectAfter) [[likely]]
    return;
  for (auto& [index, neighbour] : facilities_.neighbours) neighbour.forgive(std::max(now, Time{}));
  if (now - before <= Neighbour::kSilentAfter || now < Time{}) return;
  for (const auto& call : calls_) call->on_stall(played_until_, now);
}

void Lane::take_turn() {
  read_clock();
  if (next_call_ == 0) {
    turn_ends_ = turn_before(now_);
    // Only now, when the neighbours' last turn has added to them.
    for (Bundler& trunk : facilities_.trunks) trunk.flush();
  }
  for (const Time pause = now_ + kBetweenReads; next_call_ < calls_.size() && now_ < pause;) {
    HostedCall& call = *calls_[next_call_++];
    call.prefetch();
    note_lag(now_ - played_until_ - kTurn);
    call.run(turn_ends_ - kMostBackdating, turn_ends_);
    read_clock();
  }
  if (next_call_ < calls_.size()) return timer_.set(facilities_.loop.now() + 1us);
  end_turn();
  if (is_done()) return facilities_.loop.stop();
  // Less a margin, since a blow is noted a moment early.
  exchange_notes(ended_at_ == kNever ? played_until_ - 1ms : kNever);
  timer_.set(boot_time() + std::max(played_until_ + kTurn - facilities_.machine.clock.now(), 0us) +
             1us);
}

void Lane::end_turn() {
  next_call_ = 0;
  played_until_ = turn_ends_;
  for (auto& [receiver, bundler] : facilities_.bundlers) bundler.flush();
  facilities_.buffers.flush();
  if (now_ >= next_sync_) {
    next_sync_ = now_ + Neighbour::kBeat;
    facilities_.notebook->sync();
  }
  if (now_ >= measured_from_) measure(at_start_);
  if (now_ >= measured_until_) measure(at_end_);
  if (now_ < next_probe_) return;
  next_probe_ = now_ + ServerPaths::kProbeInterval;
  if (!facilities_.servers.review(std::bind_front(&Lane::probe, this))) return;
  for (const auto& call : calls_) call->on_servers_changed();
}

void Lane::probe(size_t server) {
  const std::array<uint8_t, 1> request{};
  facilities_.bundler_toward(server).add(
      {.arrival_us = Envelope::stamp(now_),
       .from_ip = facilities_.machine.index,
       .from_port = facilities_.thread,
       .sender = kNoNode,
       .receiver = static_cast<scenario::Station>(scenario::kFirstRendezvous + server),
       .machine = static_cast<uint16_t>(facilities_.machine.index),
       .thread = facilities_.thread,
       .bytes = static_cast<uint16_t>(request.size())},
      request);
}

// Peers set their timers by what they go through while warming up, so a stall then matters too.
void Lane::note_lag(Duration lag) {
  const uint64_t lag_us = std::max(std::min(lag, now_.time_since_epoch()), 0us).count();
  if (now_ < measured_from_) {
    lag_us_.max = std::max(lag_us_.max, lag_us);
  } else if (played_until_ < measured_until_) {
    lag_us_.add(lag_us);
  }
}

void Lane::measure(std::optional<Reading>& reading) const {
  if (reading) return;
  reading = {cpu_time(CLOCK_THREAD_CPUTIME_ID), cpu_time(CLOCK_PROCESS_CPUTIME_ID),
             facilities_.sent};
}

void Lane::exchange_notes(Time complete_until) {
  for (auto& entry : facilities_.neighbours) {
    entry.second.poll(now_, complete_until, [&](const Heartbeat& head, ByteView notes) {
      send_heartbeat(entry.first, head, notes);
    });
  }
}

void Lane::send_heartbeat(MachineIndex to, Heartbeat head, ByteView notes) {
  head.fingerprint = facilities_.machine.fingerprint;
  head.began_late = facilities_.machine.began_late ? 1 : 0;
  std::array<uint8_t, kMaxDatagramBytes> buffer;
  Writer out(buffer);
  out.fixed(kHeartbeatTag);
  out.fixed(head);
  out.raw(notes);
  facilities_.socket->send(facilities_.address_of(to), out.written());
}

bool Lane::is_done() {
  const Time now = now_;
  if (facilities_.machine.interrupted) return true;
  if (ended_at_ == kNever) {
    if (now < measured_until_ || !std::ranges::all_of(calls_, &HostedCall::has_ended)) return false;
    ended_at_ = now;
  }
  const bool waits = std::ranges::any_of(facilities_.neighbours, [&](const auto& entry) {
    const Neighbour& neighbour = entry.second;
    const bool finished = neighbour.complete_until() == kNever && neighbour.has_all_notes();
    return !finished && neighbour.silence(now) < kLastSilence;
  });
  if (!waits)
    leaves_at_ = std::min(leaves_at_, facilities_.neighbours.empty() ? now : now + kLinger);
  return now >= std::min(leaves_at_, ended_at_ + kLongestWait);
}

void Lane::on_datagram(const Address& from, ByteView bytes) {
  Reader in(bytes);
  if (in.fixed<std::array<uint8_t, kHeartbeatTag.size()>>() == kHeartbeatTag)
    return on_heartbeat(from, in);
  unbundle(read_trunk(facilities_.machine, bytes).value_or(bytes),
           std::bind_front(&Lane::route, this));
}

void Lane::route(const Envelope& envelope, ByteView datagram) {
  const Machine& machine = facilities_.machine;
  if (scenario::is_rendezvous(envelope.sender) && envelope.sender != kNoNode) [[unlikely]] {
    const size_t server = envelope.sender - scenario::kFirstRendezvous;
    if (server >= machine.servers.size() || envelope.machine >= machine.players ||
        envelope.thread >= machine.threads)
      return;
    if (envelope.machine != machine.index || envelope.thread != facilities_.thread)
      return facilities_.bundler_for(envelope.machine, envelope.thread).add(envelope, datagram);
    facilities_.servers.hear(server);
  } else if (const size_t server = envelope.receiver - scenario::kFirstRendezvous;
             server < machine.servers.size()) {
    return facilities_.trunks[server].add(envelope, datagram);
  }
  if (envelope.sender == kNoNode) return;
  if (HostedCall* call = call_marked(envelope.mark)) call->on_datagram(envelope, datagram);
}

void Lane::on_heartbeat(const Address& from, Reader& in) {
  const auto head = in.fixed<Heartbeat>();
  const auto sender = by_address_.find(from);
  if (!in.ok() || sender == by_address_.end()) return;
  if (head.fingerprint != facilities_.machine.fingerprint) {
    // Once the run is under way, a machine that is started wrongly must not end it for the others.
    if (now_ >= Time{}) return;
    send_heartbeat(sender->second->machine(), {}, {});
    facilities_.buffers.flush();
    throw std::runtime_error(fmt::format(
        "machine {} was given another scenario, --scale, --seed, --threads, --start or list",
        sender->second->machine()));
  }
  facilities_.machine.clock.hear(Time{Duration{head.clock_us}});
  read_clock();
  sender->second->receive(now_, head, in.rest());
}

HostedCall* Lane::call_marked(uint32_t mark) const {
  const auto found = by_mark_.find(mark);
  return found == by_mark_.end() ? nullptr : found->second;
}

void Lane::on_note(MachineIndex machine, uint64_t call, Note note) {
  HostedCall* const hosted = call_marked(HostedCall::mark_of(call, facilities_.machine));
  if (hosted != nullptr) hosted->on_note(machine, std::move(note));
}

void Lane::on_suspicion(MachineIndex machine, bool suspected) {
  for (const auto& call : calls_) call->on_suspicion(machine, suspected);
}

void Lane::on_silence(MachineIndex machine, Time from, Time until) {
  unheard_.insert(machine);
  for (const auto& call : calls_) call->on_silence(machine, from, until);
}

check::MachineHealth Lane::health() const {
  const Reading start = at_start_.value_or(Reading{});
  const Reading end = at_end_.value_or(start);
  check::MachineHealth health{
      .index = facilities_.machine.index,
      .peers = peers_,
      .busy_us = static_cast<uint64_t>((end.cpu - start.cpu).count()),
      .cpu_us = static_cast<uint64_t>((end.process_cpu - start.process_cpu).count()) *
                (facilities_.thread == 0 ? 1 : 0),
      .lag_p99_us = lag_us_.quantile(0.99),
      .lag_max_us = lag_us_.max,
      .disk_wait_max_us = static_cast<uint64_t>(facilities_.longest_disk_wait.count()),
      .overdue_p99_us = facilities_.overdue_us.quantile(0.99),
      .socket_drops = facilities_.buffers.send_failures(),
      .bytes_sent = end.sent.bytes - start.sent.bytes,
      .datagrams_sent = end.sent.datagrams - start.sent.datagrams,
      .packets_sent = end.sent.packets - start.sent.packets,
      .unheard = unheard_};
  for (const auto& [index, neighbour] : facilities_.neighbours) {
    if (neighbour.beats_heard() == 0) continue;
    health.clock_error_us =
        std::max<uint64_t>(health.clock_error_us, neighbour.clock_error().count());
    health.beats_heard += neighbour.beats_heard();
    health.beats_missed += neighbour.beats_missed();
  }
  return health;
}

}  // namespace lanternhall::swarm
