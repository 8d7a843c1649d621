#pragma once

#include <optional>

#include "core/tree/name_wait.h"
#include "core/tree/transfer.h"

namespace lanternhall::tree {

// Carries the application's request for a change of host to whoever is the host, until its outcome
// is known. The request is acknowledged only when the log records it, and never because of who
// hosts afterwards.
class TransferRequest {
 public:
  TransferRequest(Surroundings& around, Transfer& local) : around_(around), local_(local) {}

  void submit(const Request& request);
  // Takes another member's request, which this peer either considers or passes on toward the host.
  void on_ask(control::RunId from, TransferAsk ask);
  void on(MemberId from, const TransferRefusal& refusal);
  void tick();
  // Answers the pending request with whatever is known by now.
  void shut_down();

 private:
  struct Pending {
    RequestId id;
    TransferAsk ask;
    Time resend_at;
    Time detour_at;
    MemberId refused_by = kNobody;
    TransferRefusal refusal;
  };

  void begin(RequestId request, MemberId to);
  control::RunId own_run() const { return {around_.self(), around_.transport.self().boot}; }
  void send_ask(TransferAsk ask);
  void pass_down(const TransferRefusal& refusal);
  void answer(RequestId request, const char* failure);

  Surroundings& around_;
  Transfer& local_;
  NameWait name_wait_{around_};
  std::optional<Pending> pending_;
  uint64_t asked_ = 0;
};

}  // namespace lanternhall::tree
