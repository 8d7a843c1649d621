#include "core/log/raft/waking.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAlikeWithin = 3s;
constexpr Duration kMembersAnswerEvery = 3s;
// One laptop may run the server and all who are left, and be shut until the next meeting.
constexpr Duration kLongestSharedLeap = 2h;

}  // namespace

bool Waking::awaits_host(Alarm& alarm) {
  const Time now = replica_.now();
  if (told_.at <= now - Currency::kServersAnswerWithin) return false;
  if (now >= tell_at_) {
    replica_.post.send(replica_.leader.id(), Woken{static_cast<uint32_t>(told_.length / 1s)});
    tell_at_ = now + kHeartbeatInterval;
  }
  alarm.no_later_than(tell_at_);
  return true;
}

void Waking::ask(Duration leap) {
  own_ = {leap, replica_.now()};
  replica_.keeper.open().doubt_meeting(true);
  awaited_.clear();
  has_company_ = false;
  for (const Contact& contact : replica_.transport.contacts()) {
    if (replica_.ledger().present({contact.id, contact.boot}) &&
        contact.last_heard > replica_.now() - leap - kMembersAnswerEvery)
      awaited_.insert(contact.id);
  }
}

void Waking::on_members_leap(MemberId member, Duration leap) {
  if (own_ && std::chrono::abs(leap - own_->length) < kAlikeWithin)
    has_company_ |= awaited_.erase(member) > 0;
}

void Waking::cancel() {
  own_.reset();
  replica_.keeper.open().doubt_meeting(false);
}

Waking::Finding Waking::poll(Alarm& alarm) {
  using enum Finding;
  const Leap own = own_.value_or(Leap{});
  replica_.keeper.poll(alarm);
  const keeper::View& view = replica_.keeper.open().view();
  if (view.standing != keeper::Standing::kUnknown) {
    if (view.host != keeper::Holder{replica_.id(), replica_.seat().boot}) return kWasAway;
    if (view.host_silence < keeper::kMeetingEndsAfter) return kWentOn;
    if (view.has_missed_host || own.length > kLongestSharedLeap) return kWasAway;
    if (has_company_ && awaited_.empty()) return kWentOn;
  }
  const Time patience = own.at + Currency::kServersAnswerWithin;
  if (replica_.now() >= patience) return kWasAway;
  alarm.no_later_than(patience);
  return kNoneYet;
}

}  // namespace lanternhall::control
