#include "swarm/call/member.h"

#include <fmt/format.h>

#include "runtime/os/entropy.h"
#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {
namespace {

constexpr Duration kUptime = 1h;
// So that a deadline which stays in the past cannot hold up the other peers.
constexpr Duration kShortestWait = 50us;
constexpr Duration kLongestWait = 1s;

bool has_old_disks(const scenario::Scenario& scenario) {
  return std::ranges::any_of(scenario.incidents, [](const scenario::Incident& incident) {
    return incident.disk == scenario::DiskFate::kOld;
  });
}

}  // namespace

Member::Member(HostedCall& call, NodeId node, Facilities& facilities)
    : call_(call),
      now_(call.time()),
      node_(node),
      facilities_(facilities),
      disk_(facilities, now_,
            facilities.machine.state_folder / fmt::format("{}-{}", call.number(), node),
            has_old_disks(call.plan().scenario()), [this](WriteId write, Time done) {
              answers_.push_back({write, done});
              wake_by(done);
            }) {}

void Member::start(PeerConfig config, double drift_ppm) {
  config.suite = &wiretap_;
  config.entropy = random_secret();
  config_ = std::move(config);
  clock_ = {kUptime * (1 + node_), drift_ppm};
  disk_.open([this](const StoredState& stored) {
    config_->creates_call &= stored.header.empty();  // as after its machine's restart
    stored_ = stored;
    wake_by(now_);
  });
}

void Member::stop(scenario::DiskFate fate) {
  peer_.reset();
  config_.reset();
  stored_.reset();
  paused_ = false;
  armed_for_ = wakes_at_ = kNever;
  answers_.clear();
  read_.clear();
  for (sim::Datagram* datagram : std::exchange(unread_, {})) facilities_.pool.release(datagram);
  disk_.close(fate);
}

void Member::set_paused(bool paused) {
  paused_ = paused;
  paused_since_ = now_;
  if (paused) return;
  for (sim::Datagram* datagram : std::exchange(unread_, {})) receive(datagram);
  wake_by(now_);
}

void Member::receive(sim::Datagram* datagram) {
  if (paused_ && now_ - paused_since_ < scenario::kLidCloses) {
    return unread_.push_back(datagram);
  }
  feed([&](Peer& peer, Time local) {
    if (datagram->cargo == Cargo::kControl) call_.on_control(node_, datagram->route.sender);
    peer.handle_datagram(local, datagram->route.source(), datagram->bytes());
    wiretap_.on_handled();
  });
  facilities_.pool.release(datagram);
}

void Member::wake(Time due) {
  if (due < wakes_at_) return;
  armed_for_ = wakes_at_ = kNever;
  if (paused_) return;
  if (stored_ && config_) {
    Driver& driver = *this;
    peer_.emplace(*config_, *stored_, driver, clock_.read(now_));
    if (!peer_->failure().empty()) throw std::runtime_error(peer_->failure());
    stored_.reset();
    peer_->watch(clock_.read(now_), call_.plan().watching(node_));
  }
  feed([&](Peer& peer, Time local) {
    for (; !answers_.empty() && answers_.front().done <= now_; answers_.erase(answers_.begin()))
      peer.handle_write_done(local, answers_.front().write, true);
    if (!answers_.empty()) wake_by(answers_.front().done);
    for (Records& records : std::exchange(read_, {}))
      peer.handle_read_done(local, std::move(records));
    if (peer.next_deadline() <= local) peer.handle_timeout(local);
  });
}

void Member::outline() {
  footprint_.clear();
  if (!peer_) return;
  call_.outline(node_, footprint_);
  peer_->outline(footprint_);
}

void Member::arm() {
  const Time deadline = peer_->next_deadline();
  if (deadline >= armed_for_) return;
  armed_for_ = deadline;
  const Time soonest = now_ + kShortestWait;
  wake_by(deadline <= clock_.read(soonest) ? soonest : clock_.reaches(deadline));
}

void Member::wake_by(Time time) {
  time = std::clamp(time, now_, now_ + kLongestWait);
  if (time >= wakes_at_) return;
  wakes_at_ = time;
  call_.wake_at(time, node_);
}

void Member::send(const Address& to, ByteView datagram, Cargo cargo) {
  call_.send(node_, to, datagram, cargo);
}

void Member::read(const DiskRead& read) {
  disk_.read(read, [this](Records records) {
    read_.push_back(std::move(records));
    wake_by(now_);
  });
}

void Member::deliver(MemberId speaker, const MediaPacket& packet) {
  call_.record(node_, check::read_delivery(speaker, packet, wiretap_.handling()));
}

void Member::overhear(const check::LinkEnd& fact) { call_.on_link(node_, fact); }

void Member::overhear(const check::Opened& fact) { call_.record(node_, fact); }

void Member::overhear(const check::Sealed& fact) { call_.record(node_, fact); }

void Member::notify(const Event& event) { call_.on_event(node_, event); }

void Member::trace(const Trace& step) { call_.on_trace(node_, step); }

}  // namespace lanternhall::swarm
