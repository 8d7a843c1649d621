#pragma once

#include <optional>

#include "core/tree/surroundings.h"

namespace lanternhall::tree {

// Holds a request until the roster has the member that it names. A newcomer can be connected, and
// known to the application, before its join has reached this peer.
class NameWait {
 public:
  struct Named {
    RequestId id;
    MemberId member;  // kNobody if the request names none
  };

  explicit NameWait(Surroundings& around) : around_(around) {}

  // An earlier request stops waiting, so that a mistyped name does not hold up its correction.
  void hold(const Request& request) {
    refuse();
    request_ = request;
    give_up_at_ = around_.now() + kLongestWait;
  }

  // Gives the request once. Refuses it if its time is up.
  std::optional<Named> take() {
    if (!request_) return std::nullopt;
    const Member* member = around_.log.roster().find(request_->target);
    if (member == nullptr && !request_->target.empty()) {
      if (around_.now() >= give_up_at_) refuse();
      return std::nullopt;
    }
    const Named named{request_->id, member != nullptr ? member->id : kNobody};
    request_.reset();
    return named;
  }

 private:
  static constexpr Duration kLongestWait = 500ms;

  void refuse() {
    if (request_) around_.answer(request_->id, "no member has that name");
    request_.reset();
  }

  Surroundings& around_;
  std::optional<Request> request_;
  Time give_up_at_;
};

}  // namespace lanternhall::tree
