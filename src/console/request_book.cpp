#include "console/request_book.h"

namespace lanternhall {

const RequestBook::Fate* RequestBook::find(const std::string& id, size_t content) const {
  const auto found = entries_.find({id, content});
  return found == entries_.end() ? nullptr : &found->second;
}

RequestId RequestBook::open(const std::optional<std::string>& id, size_t content) {
  ++last_number_;
  if (id) open_[last_number_] = entries_.try_emplace({*id, content}).first;
  return last_number_;
}

std::optional<std::string> RequestBook::close(RequestId number, Answer answer) {
  const auto request = open_.extract(number);
  if (request.empty()) return std::nullopt;
  request.mapped()->second = std::move(answer);
  std::string id = request.mapped()->first.first;
  closed_.emplace(number, request.mapped());
  if (closed_.size() > kRequestsRemembered)
    entries_.erase(closed_.extract(closed_.begin()).mapped());
  return id;
}

}  // namespace lanternhall
