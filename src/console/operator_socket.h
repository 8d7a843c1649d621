#pragma once

#include <thread>

#include "runtime/keeper/service.h"

// The operator's commands ask the running server through a socket in its state folder, so they are
// for whoever may write there. The caller sends one command. The server answers with packets that
// are JSON lines or pieces of a backup, and last with "done" or what went wrong. While it has
// nothing else to say, it says that it is still at work, so that the caller can give up on one that
// hangs. A caller cancels its command by going away.
namespace lanternhall {

struct RecordsQuery {
  uint32_t idle_days = 0;
  bool removes = false;

  static void fields(auto& self, auto& codec) { codec(self.idle_days, self.removes); }
};

struct StopsQuery {
  uint32_t stop = 0;  // whose length is stated, or 0
  Duration lasted{};

  static void fields(auto& self, auto& codec) { codec(self.stop, self.lasted); }
};

struct SuspendQuery {
  keeper::RecordId record{};
  bool lifts = false;

  static void fields(auto& self, auto& codec) { codec(self.record, self.lifts); }
};

// The server's end. It answers each caller from a thread of its own, so none waits for another.
class OperatorSocket {
 public:
  // Throws std::system_error.
  OperatorSocket(const std::filesystem::path& folder, keeper::Service& service);
  ~OperatorSocket();

 private:
  class Answer;

  void serve(const std::stop_token& stop);

  std::filesystem::path folder_;
  keeper::Service& service_;
  Descriptor socket_;
  std::jthread thread_;
};

// These throw std::runtime_error, naming the cause.

// Prints a JSON line for each record.
void print_records(const std::filesystem::path& folder, const RecordsQuery& query);
// Prints a JSON line for each stop.
void print_stops(const std::filesystem::path& folder, const StopsQuery& query);
// Prints a JSON line once a quorum has stored it.
void suspend(const std::filesystem::path& folder, const SuspendQuery& query);
// Likewise, once all servers have. They must run this program's release.
void finalise(const std::filesystem::path& folder);
// The server may be running or stopped. Only a stopped one needs `key_file`, and only if its key is
// outside its folder.
void back_up(const std::filesystem::path& folder, const std::filesystem::path& key_file,
             const std::filesystem::path& to);

}  // namespace lanternhall
