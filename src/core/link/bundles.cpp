#include "core/link/bundles.h"

namespace lanternhall::link {
namespace {

void write_part(Writer& out, const Message& message) {
  out.varint(sizeof(Channel) + message.size());
  out.fixed(message.channel());
  out.raw(message.written());
}

}  // namespace

bool Bundles::hold(MemberId member, BootId run, const Message& message, Time due, size_t limit) {
  auto waiting = std::ranges::find(waiting_, run, &Waiting::run);
  const size_t held = waiting != waiting_.end() ? waiting->parts.size() : 0;
  if (held + message.size() + kWrappingBytes > limit) return false;
  if (waiting == waiting_.end()) waiting = waiting_.insert(waiting, {member, run, due});
  Message part(Channel::kLink);
  write_part(part, message);
  waiting->parts.insert(waiting->parts.end(), part.written().begin(), part.written().end());
  return true;
}

size_t Bundles::board(BootId run, const Message& message, size_t spare, Writer& bundle) {
  const auto waiting = std::ranges::find(waiting_, run, &Waiting::run);
  if (waiting == waiting_.end() || waiting->parts.size() + kWrappingBytes > spare) return 0;
  const size_t held = waiting->parts.size();
  bundle.raw(waiting->parts);
  write_part(bundle, message);
  waiting_.erase(waiting);
  return held;
}

Time Bundles::deadline() const {
  return waiting_.empty() ? kNever : std::ranges::min_element(waiting_, {}, &Waiting::due)->due;
}

void Bundles::send_due(Time now,
                       const std::function<void(MemberId, BootId, const Message&)>& send) {
  while (deadline() <= now) {
    const auto first = std::ranges::min_element(waiting_, {}, &Waiting::due);
    const Waiting due = std::move(*first);
    waiting_.erase(first);
    LinkMessage bundle(Kind::kBundle);
    bundle.raw(due.parts);
    send(due.member, due.run, bundle);
  }
}

}  // namespace lanternhall::link
