#include "core/tree/leads.h"

#include <algorithm>

namespace lanternhall::tree {
namespace {

constexpr ptrdiff_t kHailsInARound = 6;

}  // namespace

Leads::Lead Leads::of(MemberId member) const {
  const auto lead = std::ranges::find(leads_, member, &Lead::member);
  return lead != leads_.end() ? *lead : Lead{member};
}

Leads::Lead& Leads::entry(MemberId member) {
  const auto lead = std::ranges::find(leads_, member, &Lead::member);
  if (lead != leads_.end()) return *lead;
  std::erase_if(leads_, [&](const Lead& old) { return !around_.transport.find(old.member); });
  return leads_.emplace_back(Lead{member});
}

bool Leads::is_silent(const Lead& lead) const {
  const Contact* contact = around_.transport.find(lead.member);
  return contact != nullptr && contact->last_heard < lead.first_called &&
         lead.first_called < around_.now() - around_.answer_time(lead.member);
}

std::vector<MemberId> Leads::silent() const {
  std::vector<MemberId> members;
  for (const Lead& lead : leads_) {
    if (is_silent(lead)) members.push_back(lead.member);
  }
  return members;
}

void Leads::hail(const Hail& hail, std::span<const Candidate> ranked, bool widely) {
  const Time now = around_.now();
  // A relayed feed spends a third member's uplink, but is better than none.
  const Path worst_path = widely ? Path::kRelayed : Path::kDirect;
  std::vector<MemberId> due;
  for (const Candidate& candidate : ranked) {
    // Each member is hailed twice in a row, in case of loss, and then waits while others get their
    // turn.
    const Lead lead = of(candidate.id);
    const Duration rest = (is_silent(lead) ? 4 : 1) * media::kPlayable;
    // A new page hails only members to which it already has a direct path. It has a map to go by,
    // and the relayed hails of a crowd would all pass through the root.
    if (hail.position.label.epoch == Epoch{} && around_.transport.self().profile.page &&
        around_.is_in_reach(candidate.id) && around_.path_to(candidate.id) != Path::kDirect) {
      continue;
    }
    if ((around_.path_to(candidate.id) >= worst_path || around_.is_in_reach(candidate.id)) &&
        (lead.hails < 2 || now - lead.hailed_at >= rest)) {
      due.push_back(candidate.id);
    }
  }
  const auto others = due.begin() + std::min(std::ssize(due), kHailsInARound);
  std::ranges::stable_sort(others, due.end(), {}, [&](MemberId id) { return of(id).hailed_at; });
  // If a whole round has met only silence, many members have died. Twice as many are then hailed,
  // which costs the dead nothing.
  const bool many_dead = std::ssize(silent()) >= kHailsInARound;
  due.resize(std::min(std::ssize(due), (widely || many_dead ? 2 : 1) * kHailsInARound));
  for (const MemberId member : due) {
    Lead& lead = entry(member);
    ++lead.hails;
    lead.hailed_at = now;
    lead.first_called = std::min(lead.first_called, now);
    around_.send(member, hail);
  }
}

void Leads::forget_the_living() {
  std::erase_if(leads_, [&](const Lead& lead) { return !is_silent(lead); });
}

void Leads::on_asked(MemberId member) {
  Lead& lead = entry(member);
  lead.asked_at = around_.now();
  lead.first_called = std::min(lead.first_called, lead.asked_at);
  lead.reply.ahead = false;
}

void Leads::on_failed(MemberId member, Duration rest) {
  Lead& lead = entry(member);
  lead.rests_until = around_.now() + rest;
}

}  // namespace lanternhall::tree
