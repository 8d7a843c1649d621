#pragma once

#include <map>
#include <optional>
#include <variant>

#include "core/boundary/events.h"

namespace lanternhall {

// Gives callers' own request ids the numbers that the peer uses, and remembers the newest answers,
// so that a line that is sent again takes no second effect.
class RequestBook {
 public:
  using Answer = std::variant<Acked, Refused>;
  using Fate = std::optional<Answer>;  // nothing while the request is open

  // Of the earlier request with this id and this hash of its content, if there was one.
  const Fate* find(const std::string& id, size_t content) const;
  // A request with no id is never taken for a repeat.
  RequestId open(const std::optional<std::string>& id, size_t content);
  // The caller's id for this number, if it gave one.
  std::optional<std::string> close(RequestId number, Answer answer);

 private:
  using Entries = std::map<std::pair<std::string, size_t>, Fate>;

  RequestId last_number_ = 0;
  Entries entries_;
  std::map<RequestId, Entries::iterator> open_;
  std::map<RequestId, Entries::iterator> closed_;  // as they were read, not as they were answered
};

}  // namespace lanternhall
