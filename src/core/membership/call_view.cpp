#include "core/membership/call_view.h"

#include <algorithm>

#include "core/membership/ledger.h"

namespace lanternhall {

const Roster& CallView::roster() const {
  static const Roster kNobodyYet;
  return shows_roster ? ledger->roster() : kNobodyYet;
}

control::Position CallView::last_answer() const { return ledger ? ledger->last_answer() : 0; }

bool CallView::joined_before(const control::RunId& run, MemberId member) const {
  const control::Device* first = ledger->present(run);
  const control::Device* second = ledger->device(member);
  return first && second && first->incarnation < second->incarnation;
}

std::vector<std::string> CallView::banned() const {
  std::vector<std::string> names;
  if (!shows_roster) return names;
  for (const auto& [id, device] : ledger->devices()) {
    if (device.presence == control::Presence::kKicked) names.push_back(device.member.name);
  }
  std::ranges::sort(names);
  return names;
}

const Member* CallView::moderator(MemberId member) const {
  const control::Device* device = shows_roster ? ledger->moderator(member) : nullptr;
  return device ? &device->member : nullptr;
}

bool CallView::may_share(MemberId member) const {
  return !shows_roster || sharing_ahead.allows(member, ledger->may_share(member));
}

bool CallView::is_in_audience(MemberId member) const {
  return shows_roster && !speech_ahead.allows(member, ledger->may_speak(member));
}

MemberId CallView::speech_limited_by() const {
  return speech_limited_ahead_by != kNobody ? speech_limited_ahead_by : ledger->speech_limited_by();
}

bool CallView::awaits_join(const control::RunId& run) const {
  const control::Device* device = ledger->device(run.member);
  return device && device->boot != run.boot;
}

bool CallView::silences(MemberId member) const {
  return ledger->roster().silenced(member) || std::ranges::count(silenced_ahead, member) > 0;
}

bool CallView::is_of_earlier_meeting(MemberId speaker, MemberId listener) const {
  const control::Position ended = ledger->meeting_ended();
  const control::Device* theirs = ended != 0 ? ledger->device(speaker) : nullptr;
  if (!theirs || !theirs->may_be_running() || theirs->incarnation > ended) return false;
  const control::Device* own = ledger->device(listener);
  return !own || own->incarnation > ended;
}

Succession CallView::succession_of(MemberId member, uint32_t run) const {
  return ledger->succession_of(member, run);
}

control::Position CallView::last_mute(MemberId member, uint32_t run, bool of_sound) const {
  const control::Device* device = ledger->device(member);
  if (!device || static_cast<uint32_t>(device->boot) != run) return 0;
  return std::max(ledger->last_mute(member), of_sound ? device->microphone_muted : 0);
}

}  // namespace lanternhall
