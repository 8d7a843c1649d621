// Hosts many calls at a real keeper, and then checks that it holds all that it has confirmed.
//
//   keeper_load CALLS WRITES_A_SECOND SERVER...
//
// Once every call is open, it prints a JSON line each half second with the waits of the entries
// that were stored in it, and the boot clock's time at which the newest was written. When stdin
// ends it stops writing, has a newcomer elected in each call, and prints how many stored entries
// those lack. The servers must be on loopback.

#include <fmt/format.h>
#include <unistd.h>

#include <deque>
#include <map>
#include <utility>

#include "core/base/random.h"
#include "core/keeper/client/client.h"
#include "core/keeper/wire/channel.h"
#include "runtime/net/addresses.h"
#include "runtime/net/udp_socket.h"
#include "runtime/os/entropy.h"

namespace lanternhall::keeper {
namespace {

constexpr size_t kBodyBytes = 150;
constexpr size_t kAddresses = 200;  // a server rations each
constexpr size_t kAtOnce = 64;      // that open or read
constexpr Duration kReportEvery = 500ms;

Bytes body_at(Position position) {
  Bytes body(kBodyBytes);
  Writer(body).fixed(position);
  return body;
}

class Load {
 public:
  Load(size_t calls, double rate, std::vector<Address> servers)
      : wanted_(calls), rate_(rate), servers_(std::move(servers)) {
    for (uint32_t n = 0; n < kAddresses; ++n) {
      sockets_.emplace_back(buffers_, Address::v4(0x7f0f0001 + n, 0),
                            std::bind_front(&Load::on_datagram, this));
    }
    for (size_t n = 0; n < kAtOnce; ++n) open_next();
  }

  int run() {
    loop_.run();
    fmt::print("{{\"stored\":{},\"lost\":{}}}\n", stored_, lost_);
    return lost_ == 0 ? 0 : 1;
  }

 private:
  struct Call final : Client::Listener {
    Call(Load& owner, UdpSocket& own) : load(owner), socket(own) {}

    void connect() {
      const Secret entropy = random_secret();
      client.emplace(ClientConfig{&real_suite(), real_suite().signing_key(entropy), BootId{1},
                                  entropy, load.servers_, record_of(real_suite(), secret), secret},
                     *this);
    }
    void send(const Address& to, ByteView datagram) override {
      load.by_connection_[header_of(datagram).value_or(Header{}).connection] = this;
      socket.send(to, datagram);
    }
    void on_snapshot(const Snapshot& /*snapshot*/) override {}
    void on_entry(Position position, Term /*term*/, ByteView body) override {
      if (position == read + 1 && std::ranges::equal(body, body_at(position))) read = position;
    }
    bool objects_to(const Holder& /*candidate*/, uint32_t /*hears*/) override { return true; }

    Load& load;
    UdpSocket& socket;
    Secret secret = random_secret();
    std::optional<Client> client;
    Timer timer{load.loop_, [this] { load.attend(*this); }};
    std::deque<Time> unsaved;  // when each was written
    Position stored = 0;
    Position read = 0;
    bool is_read = false;
  };

  void on_datagram(const Address& from, ByteView datagram) {
    const auto found = by_connection_.find(header_of(datagram).value_or(Header{}).connection);
    if (found == by_connection_.end()) return;
    Call& call = *found->second;
    if (call.client) call.client->handle_datagram(loop_.now(), from, datagram);
    attend(call);
  }

  void attend(Call& call) {
    if (!call.client) return;
    Client& client = *call.client;
    // A keeper that has forgotten elects nobody, but shows what it still holds.
    if (call.is_read && client.office() == Office::kRefused &&
        client.refusal() == Refusal::kMustReopen) {
      client.resign();
      client.read(0);
    }
    if (client.office() == Office::kRefused)
      throw std::runtime_error(std::string(explain(client.refusal())));
    if (!call.is_read && client.office() == Office::kElected) {
      client.open(
          {.access = {Change::link(real_suite(), call.secret)}, .entries = {{1, body_at(1)}}});
    }
    client.poll(loop_.now());
    call.timer.set(client.deadline());
    if (call.is_read && client.office() != Office::kStanding && !client.is_reading())
      return finish(call);
    if (call.stored == 0 && client.stored() > 0) {
      call.stored = 1;
      if (++open_ == wanted_) ticker_.set(next_write_ = next_report_ = loop_.now());
      open_next();
    }
    for (; call.stored < client.stored(); ++call.stored, ++stored_, call.unsaved.pop_front()) {
      waits_.push_back(loop_.now() - call.unsaved.front());
      newest_ = std::max(newest_, call.unsaved.front());
    }
  }

  void open_next() {
    if (calls_.size() == wanted_) return;
    Call& call = calls_.emplace_back(*this, sockets_[calls_.size() % kAddresses]);
    call.connect();
    if (call.client) call.client->stand({Purpose::kCreate, {0, 1}});
    call.timer.set(loop_.now());
  }

  void tick() {
    const Time now = loop_.now();
    // A write counts from when it was due, so that a stall here or there is not hidden.
    for (; next_write_ <= now; next_write_ += scaled(1s, 2 * random_.unit() / rate_)) {
      Call& call = calls_[random_.below(calls_.size())];
      call.unsaved.push_back(next_write_);
      if (call.client) call.client->append({1, body_at(call.stored + call.unsaved.size())});
      attend(call);
    }
    if (next_report_ <= now) {
      std::vector<double> waits_ms(waits_.size());
      std::ranges::transform(waits_, waits_ms.begin(), to_ms);
      fmt::print("{{\"newest_s\":{},\"waits_ms\":[{:.1f}]}}\n",
                 to_seconds(newest_.time_since_epoch()), fmt::join(waits_ms, ","));
      std::fflush(stdout);
      waits_.clear();
      next_report_ = now + kReportEvery;
    }
    ticker_.set(std::min(next_write_, next_report_));
  }

  void on_input() {
    if (char ignored = 0; ::read(STDIN_FILENO, &ignored, 1) > 0) return;
    loop_.post([this] {
      if (!std::exchange(is_writing_, false)) return;
      input_.reset();
      ticker_.set(kNever);
      for (Call& call : calls_) call.client.reset();
      for (size_t n = 0; n < kAtOnce; ++n) read_next();
    });
  }

  void read_next() {
    if (reading_ == calls_.size()) return;
    Call& call = calls_[reading_++];
    call.connect();
    call.is_read = true;
    // A plain read asks one server, which may lag. A winner reads the newest log of a quorum.
    if (call.client) call.client->stand({Purpose::kElect, {0, 2}});
    call.timer.set(loop_.now());
  }

  void finish(Call& call) {
    call.client.reset();
    lost_ += call.stored - std::min(call.stored, call.read);
    if (++finished_ == calls_.size()) loop_.stop();
    read_next();
  }

  size_t wanted_;
  double rate_;
  std::vector<Address> servers_;
  EventLoop loop_;
  UdpBuffers buffers_{loop_};
  std::deque<UdpSocket> sockets_;
  std::deque<Call> calls_;
  std::map<ConnectionId, Call*> by_connection_;
  Timer ticker_{loop_, [this] { tick(); }};
  std::optional<Watch> input_{std::in_place, loop_, STDIN_FILENO, [this] { on_input(); }};
  Random random_{1};
  bool is_writing_ = true;
  Time next_write_;
  Time next_report_;
  Time newest_;
  std::vector<Duration> waits_;
  size_t open_ = 0;
  size_t reading_ = 0;
  size_t finished_ = 0;
  uint64_t stored_ = 0;
  uint64_t lost_ = 0;
};

}  // namespace
}  // namespace lanternhall::keeper

int main(int count, char** words) try {
  if (count < 4) throw std::runtime_error("usage: keeper_load CALLS WRITES_A_SECOND SERVER...");
  std::vector<lanternhall::Address> servers;
  for (int n = 3; n < count; ++n) servers.push_back(lanternhall::parse_address(words[n]));
  return lanternhall::keeper::Load(std::stoul(words[1]), std::stod(words[2]), servers).run();
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
