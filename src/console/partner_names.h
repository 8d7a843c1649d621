#pragma once

#include "runtime/keeper/service.h"
#include "runtime/session/rendezvous_watch.h"

namespace lanternhall {

// Where the three --servers are. A name may be gone with its machine, and may have addresses that
// lead nowhere, so that of a silent partner is looked up again and again.
class PartnerNames {
 public:
  // `position` is from 1, or 0 to find it. Throws std::runtime_error, naming the cause.
  PartnerNames(EventLoop& loop, std::string_view list, size_t position, const Address& bound);

  const std::vector<Address>& addresses() const { return addresses_; }
  size_t own_place() const { return place_; }
  // Of the first lookups.
  const std::vector<std::string>& failures() const { return failures_; }
  // It must outlive this.
  void keep_informed(keeper::Service& service);

 private:
  void on_moved(size_t place, const Address& address);
  void review();

  EventLoop& loop_;
  RendezvousWatch watch_;
  std::vector<Address> addresses_;
  std::vector<std::string> failures_;
  size_t place_ = 0;
  keeper::Service* service_ = nullptr;
  Timer timer_{loop_, [this] { review(); }};
};

}  // namespace lanternhall
