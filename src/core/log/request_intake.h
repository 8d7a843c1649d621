#pragma once

#include "core/log/knocks.h"

namespace lanternhall::control {

// Takes what is meant for the host. The application's requests are checked here and queued in the
// Outbox. Those of other members go to the Leader if this peer leads. Otherwise they are passed on
// towards the host, or held as unsaved while there is none.
class RequestIntake {
 public:
  RequestIntake(Replica& replica, const Role& role, Outbox& outbox, EventPush& event_push,
                Farewells& farewells, ReopenRequests& reopen_requests, Knocks& knocks, Alarm& alarm)
      : replica_(replica),
        role_(role),
        outbox_(outbox),
        event_push_(event_push),
        farewells_(farewells),
        reopen_requests_(reopen_requests),
        knocks_(knocks),
        alarm_(alarm) {}

  // Returns false if the request has been answered at once.
  bool submit(Request request);
  void on_visitor(const RunId& run, std::string_view name);

  bool handle(const Contact& from, const Submit& submit);
  bool handle(const Contact& from, const Deferral& deferral);
  bool handle(const Contact& from, const Errand& errand);
  bool handle(const Contact& from, const SignedOrders& orders);
  bool handle(const Contact& from, const OrdersHeld& held);
  bool handle(const Contact& from, const SignedLine& line);
  bool handle(const Contact& from, const LinesHeld& held);

 private:
  Reason objection_to(const Request& request) const;
  bool handle(const Contact& from, const Visit& visit);
  bool handle(const Contact& from, const Knock& knock) { return knocks_.handle(from, knock); }

  Replica& replica_;
  const Role& role_;
  Outbox& outbox_;
  EventPush& event_push_;
  Farewells& farewells_;
  ReopenRequests& reopen_requests_;
  Knocks& knocks_;
  Alarm& alarm_;
};

}  // namespace lanternhall::control
