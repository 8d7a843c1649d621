#pragma once

#include <thread>

#include "runtime/keeper/service.h"

// `lanternhall records` asks the running server through a socket in its state folder, so it is for
// whoever may write there.
namespace lanternhall {

struct RecordsQuery {
  uint32_t idle_days = 0;
  bool removes = false;

  static void fields(auto& self, auto& codec) { codec(self.idle_days, self.removes); }
};

// The server's end. It answers one caller at a time, from a thread of its own.
class RecordsSocket {
 public:
  // Throws std::system_error.
  RecordsSocket(const std::filesystem::path& folder, keeper::Service& service);
  ~RecordsSocket();

 private:
  void serve(const std::stop_token& stop);
  void answer(const Descriptor& caller, const std::stop_token& stop);

  std::filesystem::path folder_;
  keeper::Service& service_;
  Descriptor socket_;
  std::jthread thread_;
};

// Prints a JSON line for each record. Throws std::runtime_error, naming the cause.
void print_records(const std::filesystem::path& folder, const RecordsQuery& query);

}  // namespace lanternhall
