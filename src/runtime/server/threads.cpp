#include "runtime/server/threads.h"

#include <sched.h>

#include <future>

#include "core/gateway/protocol.h"

namespace lanternhall {
namespace {

// A thread is behind once a queue has not been empty for this long. A stall of the whole machine
// does not count by itself, as it would if datagrams were judged by their age.
constexpr Duration kBehindAfter = 50ms;
constexpr size_t kLiveBatchesInATurn = 8;
constexpr size_t kMostPostedOfLive = 16'384;
constexpr size_t kMostPostedOfNewcomers = 2048;
constexpr size_t kBehindAtPosted = 256;

}  // namespace

ServerThread::ServerThread(ServerThreads& all, ServerSockets& sockets, size_t index)
    : all_(all),
      sockets_(sockets),
      live_{sockets.socket_of(index, true)},
      newcomers_{sockets.socket_of(index, false)} {}

ServerThread::~ServerThread() {
  loop_.post([this] { loop_.stop(); });
}

void ServerThread::set_handlers(Handlers handlers) {
  handlers_ = std::move(handlers);
  live_.watch.reset();
  newcomers_.watch.reset();
  if (!handlers_.on_datagram) return;
  live_.watch.emplace(loop_, live_.socket, [this] { read_live(); });
  newcomers_.watch.emplace(loop_, newcomers_.socket, [this] { read_newcomers(); });
}

void ServerThread::read_batch(Queue& queue, Pace least) {
  const Time now = boot_time();
  const Pace pace = now - kBehindAfter > queue.backed_up_since ? Pace::kBehind : least;
  size_t count = 0;
  Address called;
  inbox_.receive(queue.socket, called, [&](const Address& sender, ByteView datagram) {
    ++count;
    if (gateway::is_page(sender)) return;
    const Address from{sender.ip, sender.port, sockets_.number_of(called)};
    // The kernel may have merged datagrams for several shards, or be unable to sort them.
    if (ServerThread& owner = all_.of(datagram); &owner != this)
      return void(owner.post(from, from, datagram));
    handlers_.on_datagram(*this, {from, from, datagram, pace});
  });
  outbox_.flush();
  const bool is_drained = count < Inbox::kBatch || recv(queue.socket, nullptr, 0, MSG_PEEK) < 0;
  queue.backed_up_since = is_drained ? kNever : std::min(queue.backed_up_since, now);
}

void ServerThread::end_turn() {
  outbox_.flush();
  if (live_.backed_up_since == kNever && newcomers_.backed_up_since == kNever) pacer_.nap();
}

void ServerThread::read_live() {
  for (size_t batch = 0; batch < kLiveBatchesInATurn; ++batch) {
    read_batch(live_, Pace::kKeepingUp);
    if (live_.backed_up_since == kNever) return;
  }
}

void ServerThread::read_newcomers() {
  read_batch(newcomers_, live_.backed_up_since == kNever ? Pace::kKeepingUp : Pace::kBehind);
}

bool ServerThread::post(const Address& from, const Address& source, ByteView datagram) {
  if (posted_ >= (sorting_of(datagram).is_live ? kMostPostedOfLive : kMostPostedOfNewcomers))
    return false;
  ++posted_;
  loop_.post([this, from, source, bytes = Bytes(datagram.begin(), datagram.end())] {
    const bool is_behind = --posted_ > kBehindAtPosted || live_.backed_up_since != kNever;
    if (handlers_.on_datagram)
      handlers_.on_datagram(*this,
                            {from, source, bytes, is_behind ? Pace::kBehind : Pace::kKeepingUp});
  });
  return true;
}

bool ServerThread::post_to_send(const Address& to, ByteView datagram) {
  if (posted_ >= kMostPostedOfNewcomers) return false;
  ++posted_;
  loop_.post([this, to, bytes = Bytes(datagram.begin(), datagram.end())] {
    --posted_;
    send(to, bytes);
  });
  return true;
}

void ServerThread::send(const Address& to, ByteView datagram) {
  if (!gateway::is_page(to)) {
    outbox_.add(live_.socket, sockets_.family(), sockets_.source_for(to), {to.ip, to.port},
                datagram, 0);
  } else if (handlers_.send_to_page) {
    handlers_.send_to_page(to, datagram);
  }
}

size_t ServerThreads::default_count() {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return kShards;  // there are too many
  return std::min<size_t>(CPU_COUNT(&cores), kShards);
}

ServerThreads::ServerThreads(const Address& local, size_t count) : sockets_(local, count) {
  for (size_t index = 0; index < count; ++index) threads_.emplace_back(*this, sockets_, index);
}

void ServerThreads::for_each_shard(const std::function<void(size_t)>& task) {
  std::vector<std::future<void>> results;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const auto one = std::make_shared<std::packaged_task<void(size_t)>>(task);
    results.push_back(one->get_future());
    of_shard(shard).loop().post([one, shard] { (*one)(shard); });
  }
  for (const std::future<void>& result : results) result.wait();
  for (std::future<void>& result : results) result.get();
}

void ServerThreads::set_handlers(const ServerThread::Handlers& handlers) {
  for_each_shard([&](size_t shard) {
    if (shard < size()) threads_[shard].set_handlers(handlers);
  });
}

}  // namespace lanternhall
