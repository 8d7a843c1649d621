#pragma once

#include <optional>

#include "core/tree/name_wait.h"
#include "core/tree/transfer.h"

namespace lanternhall::tree {

// The application's request for a change of host, carried to the host until its fate is known.
class TransferRequest {
 public:
  TransferRequest(Surroundings& around, const Upstream& upstream, Transfer& local)
      : around_(around), upstream_(upstream), local_(local) {}

  void submit(const Request& request);
  void on(MemberId from, const TransferRefusal& refusal);
  void tick();

 private:
  struct Pending {
    RequestId id;
    TransferAsk ask;
    MemberId host;
    Time resend_at;
  };

  void begin(RequestId request, MemberId to);
  void answer(RequestId request, const char* failure);

  Surroundings& around_;
  const Upstream& upstream_;
  Transfer& local_;
  NameWait name_wait_{around_};
  std::optional<Pending> pending_;
  uint64_t asked_ = 0;
};

}  // namespace lanternhall::tree
