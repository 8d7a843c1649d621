#pragma once

#include <string>

#include "console/operator_socket.h"
#include "console/partner_names.h"
#include "console/token_file.h"
#include "console/webhook.h"

namespace lanternhall {

struct KeeperOptions {
  std::string state_dir;
  std::string key_file;
  std::string servers;
  size_t position = 0;  // from 1; 0: found by the address
  uint64_t placement = 0;
  std::string token_file;
  std::string webhook;
  std::string webhook_secret_file;
  uint64_t max_stored_calls = keeper::Limits{}.records;
  uint64_t max_state_mb = 0;
  uint64_t new_calls_per_hour = keeper::Limits{}.new_calls_per_hour;
  uint32_t keep_chat_days = 0;
  bool restore = false;
  bool moved = false;
};

struct PageUrls {
  std::string shared;            // --page-url
  std::vector<std::string> own;  // --urls
};

// The keeper's part of the rendezvous program: its folder, its options and its metrics.
class KeeperProgram {
 public:
  // With no folder given and none to be had, it says so and keeps no logs. Otherwise it throws
  // std::runtime_error, naming the cause. `is_passing`: the address was any free port.
  KeeperProgram(EventLoop& loop, ServerThreads& threads, const KeeperOptions& options,
                bool is_passing, const PageUrls& page);
  ~KeeperProgram();

  // On the thread of the datagram's shard.
  void handle(const ServerThread::Arrival& arrival) {
    if (keeper::Service* service = opened_) service->handle(arrival);
  }
  void retire() {
    webhook_.reset();
    if (service_) service_->retire();
  }
  std::string folder() const { return path_; }
  // Among --servers, from 0.
  size_t place() const { return options_.server; }
  bool wants_token() const { return !options_.limits.tokens.empty(); }
  // Nothing while its store is not open. From any thread.
  std::optional<Release> finalised() const;
  std::string metrics() const;
  // See Service::trouble().
  std::string_view trouble() const;

 private:
  // While the disk is full, it tries again.
  void open();
  void read_tokens();

  EventLoop& loop_;
  ServerThreads& threads_;
  keeper::ServiceOptions options_;
  std::filesystem::path path_;
  std::optional<TokenFile> token_file_;
  std::optional<Webhook::Receiver> receiver_;
  std::optional<keeper::Folder> folder_;
  std::optional<keeper::Service> service_;
  std::optional<PartnerNames> partners_;
  std::optional<OperatorSocket> commands_;
  std::optional<Webhook> webhook_;
  std::atomic<keeper::Service*> opened_ = nullptr;
  bool is_passing_ = false;  // and the folder is the default one
  std::atomic<bool> waits_for_room_ = false;
  Timer retry_{loop_, [this] { open(); }};
  Timer token_reader_{loop_, [this] { read_tokens(); }};
};

// Marks the folder, so that the next start takes it for the best that is left.
void order_restore(const KeeperOptions& options, const Address& listen);
// Records the operator's word that the folder, though a copy, lacks nothing.
void accept_move(const KeeperOptions& options, const Address& listen);

}  // namespace lanternhall
