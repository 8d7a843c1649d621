#pragma once

#include <deque>
#include <thread>

#include "core/keeper/server/server.h"
#include "core/rendezvous/server.h"
#include "runtime/net/inbox.h"
#include "runtime/net/outbox.h"
#include "runtime/server/sockets.h"
#include "runtime/server/turn_pacer.h"

namespace lanternhall {

class ServerThreads;

// One thread of a server, with its loop and its two sockets. It serves live calls first.
class ServerThread final : public RendezvousServer::Output, public keeper::Server::Output {
 public:
  struct Arrival {
    Address from;
    Address source;  // where the sender really is, which for a page is not its address
    ByteView datagram;
    Pace pace = Pace::kKeepingUp;
  };
  struct Handlers {
    std::function<void(ServerThread&, const Arrival&)> on_datagram;
    std::function<void(const Address& page, ByteView datagram)> send_to_page;
  };

  ServerThread(ServerThreads& all, ServerSockets& sockets, size_t index);
  ~ServerThread() override;

  // Any thread may post to it.
  EventLoop& loop() { return loop_; }
  // From any thread. False if too many are waiting.
  bool post(const Address& from, const Address& source, ByteView datagram);
  bool post_to_send(const Address& to, ByteView datagram);

  // The rest is for this thread itself. Without handlers it reads nothing.
  void set_handlers(Handlers handlers);
  void send(const Address& to, ByteView datagram) override;

 private:
  struct Queue {
    int socket = -1;
    Time backed_up_since = kNever;
    std::optional<Watch> watch;
  };

  void read_batch(Queue& queue, Pace least);
  void end_turn();
  void read_live();
  void read_newcomers();

  ServerThreads& all_;
  ServerSockets& sockets_;
  EventLoop loop_;
  Inbox inbox_;
  Outbox outbox_;
  BeforeWaiting flusher_{loop_, [this] { end_turn(); }};
  TurnPacer pacer_;
  Handlers handlers_;
  Queue live_;
  Queue newcomers_;
  std::atomic<size_t> posted_ = 0;
  std::jthread thread_{[this] { loop_.run(); }};
};

// The threads among which a server's shards are divided.
class ServerThreads {
 public:
  // One for each core that this process may use, up to kShards.
  static size_t default_count();

  // Throws std::system_error, naming the address and the cause.
  ServerThreads(const Address& local, size_t count);

  const Address& address() const { return sockets_.address(); }
  size_t size() const { return threads_.size(); }
  ServerThread& of_shard(size_t shard) { return threads_[shard % threads_.size()]; }
  ServerThread& of(ByteView datagram) { return of_shard(sorting_of(datagram).shard); }

  // Runs the task on each shard's thread, waits for all, and passes on the first exception.
  void for_each_shard(const std::function<void(size_t shard)>& task);
  void set_handlers(const ServerThread::Handlers& handlers);

 private:
  ServerSockets sockets_;
  std::deque<ServerThread> threads_;
};

}  // namespace lanternhall
