#include "core/media/gallery/notices.h"

#include <utility>

#include "core/media/wire/messages.h"

namespace lanternhall::media {
namespace {

constexpr Duration kAnswerTime = 20ms;
constexpr uint8_t kQuickTries = 4;
// 32 kbit/s for each receiver and topic.
constexpr Duration kTimeForAByte = 250us;
constexpr Duration kLongestBurst = 500ms;
// No datagram is overtaken by more than this. So after this long any version counts as new, even a
// lower one from a new run.
constexpr Duration kLongestReordering = 1s;
// Other notices are lost only when their receiver starts afresh, and the sender nearly always knows
// of that. So they are refreshed less often.
constexpr Duration kSlowRefresh = 3 * Notices::kRefresh;

}  // namespace

void Notices::post_bytes(MemberId to, Topic topic, ByteView body) {
  auto posted = std::ranges::find_if(
      posted_, [&](const Posted& old) { return old.to == to && old.header.topic == topic; });
  if (posted == posted_.end()) posted = posted_.insert(posted, {to, {topic}});
  posted->current = true;
  if (std::ranges::equal(posted->body, body)) return;
  posted->body.assign(body.begin(), body.end());
  posted->header.version = ++last_version_;
  posted->tries = 0;
  send(*posted);
}

void Notices::send(Posted& posted) {
  if (const Time turn = posted.paid_until - kLongestBurst; context_.now < turn) {
    posted.next_send = turn;
    deadline_ = std::min(deadline_, turn);
    return;
  }
  posted.paid_until =
      std::max(posted.paid_until, context_.now) + kTimeForAByte * std::ssize(posted.body);

  Message message(Channel::kMedia, Priority::kRoutine);
  Encoder{message}(MessageType::kNotice, posted.header);
  message.raw(posted.body);
  transport_.send(posted.to, message);

  const Contact* contact = transport_.find(posted.to);
  const Duration wait = contact == nullptr
                            ? kRefresh
                            : contact->round_trip + 2 * contact->round_trip_spread + kAnswerTime;
  const int doublings = std::max(posted.tries - kQuickTries, 0);
  posted.tries = std::min<uint8_t>(posted.tries + 1, 2 * kQuickTries);
  posted.next_send = context_.now + std::min(wait * (1 << doublings), kRefresh);
  deadline_ = std::min(deadline_, posted.next_send);
}

void Notices::sweep() {
  std::erase_if(posted_, [](const Posted& posted) { return !posted.current; });
  for (Posted& posted : posted_) posted.current = false;
  std::erase_if(heard_,
                [this](const Heard& old) { return context_.now - old.at > kLongestReordering; });
}

void Notices::forget(MemberId to, Topic topic) {
  std::erase_if(posted_,
                [&](const Posted& old) { return old.to == to && old.header.topic == topic; });
}

bool Notices::accept(MemberId from, const Header& header) {
  auto heard = std::ranges::find_if(heard_, [&](const Heard& old) {
    return old.from == from && old.header.topic == header.topic;
  });
  if (heard == heard_.end()) heard = heard_.insert(heard, {from, header});
  if (static_cast<int16_t>(header.version - heard->header.version) < 0) return false;
  *heard = {from, header, context_.now};

  Message message(Channel::kMedia);
  Encoder{message}(MessageType::kNoticeAck, header);
  transport_.send(from, message);
  return true;
}

void Notices::on_ack(MemberId from, Reader& body) {
  const auto header = read_as<Header>(body);
  if (!body.ok()) return;
  deadline_ = kNever;
  for (Posted& posted : posted_) {
    if (posted.to == from && posted.header.topic == header.topic &&
        posted.header.version == header.version) {
      posted.tries = 0;
      posted.next_send = context_.now + (header.topic == Topic::kOffer ? kRefresh : kSlowRefresh);
    }
    deadline_ = std::min(deadline_, posted.next_send);
  }
}

void Notices::on_timer() {
  if (context_.now < deadline_) return;
  deadline_ = kNever;
  for (Posted& posted : posted_) {
    if (context_.now >= posted.next_send) send(posted);
    deadline_ = std::min(deadline_, posted.next_send);
  }
}

}  // namespace lanternhall::media
