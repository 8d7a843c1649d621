#pragma once

#include <optional>

#include "core/tree/surroundings.h"

namespace lanternhall::tree {

inline constexpr const char* kNoLongerInCall = "this peer is no longer in the call";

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
    refuse(kNoSuchName);
    request_ = request;
    held_at_ = around_.now();
  }

  // Returns the request, once, when its member is known. Refuses it if its time is up.
  std::optional<Named> take() {
    if (!request_) return std::nullopt;
    const Member* member = around_.call.roster().find(request_->target);
    if (member == nullptr && !request_->target.empty()) {
      const bool knows_nobody = around_.call.roster().members().empty();
      const Duration wait = knows_nobody || newcomer_is_heard() ? kWaitForANewcomer : kWait;
      if (around_.now() >= held_at_ + wait)
        refuse(knows_nobody ? "this peer has not joined the call yet" : kNoSuchName);
      return std::nullopt;
    }
    const Named named{request_->id, member != nullptr ? member->id : kNobody};
    request_.reset();
    return named;
  }

  void refuse(const char* why) {
    if (request_) around_.answer(request_->id, why);
    request_.reset();
  }

 private:
  static constexpr Duration kWait = 500ms;
  static constexpr Duration kWaitForANewcomer = 3s;
  static constexpr const char* kNoSuchName = "no member has that name";

  bool newcomer_is_heard() const {
    return std::ranges::any_of(around_.transport.contacts(), [this](const Contact& contact) {
      return around_.call.roster().find(contact.id) == nullptr &&
             around_.now() - contact.last_heard < kWaitForANewcomer;
    });
  }

  Surroundings& around_;
  std::optional<Request> request_;
  Time held_at_;
};

}  // namespace lanternhall::tree
