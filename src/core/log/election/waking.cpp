#include "core/log/election/waking.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAlikeWithin = 3s;
constexpr Duration kMembersAnswerEvery = 3s;
// One laptop may run the server and all who are left, and be shut until the next meeting. So this
// is enough to move or copy a virtual machine, and less than a break between two meetings.
constexpr Duration kLongestSharedLeap = 15min;

}  // namespace

bool Waking::is_shared_by_servers(Duration leap) const {
  const keeper::Client* client = replica_.keeper.client();
  return client && client->view().standing != keeper::Standing::kUnknown &&
         client->view().host_silence >= keeper::kMeetingEndsAfter &&
         !client->view().has_missed_host && leap <= kLongestSharedLeap;
}

// Those who froze together need not wake at the same moment.
Time Waking::end_of_wait(const Leap& leap) const {
  const keeper::Client* client = replica_.keeper.client();
  const bool may_be_shared = client && client->view().standing == keeper::Standing::kUnknown
                                 ? is_shared_by_members() && leap.length <= kLongestSharedLeap
                                 : is_shared_by_servers(leap.length);
  const bool waits = may_be_shared && !replica_.attendance.is_leaving();
  return leap.at + Currency::kServersAnswerWithin + (waits ? kAlikeWithin : Duration{});
}

void Waking::tell(Duration leap) {
  told_ = {leap, tell_at_ = replica_.now()};
  awaited_ = {replica_.leader.id()};
  has_company_ = false;
}

bool Waking::awaits_host(Alarm& alarm) {
  const Time now = replica_.now();
  if (now >= end_of_wait(told_)) return false;
  // Or Currency would take the servers for absent, and let this member talk.
  replica_.keeper.open().stay_connected(true);
  if (tell_at_ == told_.at) replica_.keeper.open().refresh();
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
  if (std::chrono::abs(leap - own_.value_or(told_).length) >= kAlikeWithin) return;
  has_company_ |= awaited_.erase(member) > 0;
  if (own_ && is_shared_by_members())
    replica_.post.send(member, Woken{static_cast<uint32_t>(own_->length / 1s)});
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
    if (!is_shared_by_servers(own.length)) return kWasAway;
    if (awaited_.empty()) return has_company_ ? kWentOn : kWasAway;
  }
  const Time patience = end_of_wait(own);
  if (replica_.now() >= patience) return kWasAway;
  // With no server, it may talk again as this wait ends, and need not then begin another.
  if (view.standing == keeper::Standing::kUnknown && is_shared_by_members()) {
    const Time due = patience - Currency::kServersAnswerWithin - kHeartbeatInterval;
    replica_.now() < due ? alarm.no_later_than(due) : replica_.currency.review(false, alarm);
  }
  alarm.no_later_than(patience);
  return kNoneYet;
}

}  // namespace lanternhall::control
