#include "core/keeper/server/usage_check.h"

#include "core/keeper/server/partner.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kAskAgainAfter = 250ms;

}  // namespace

void UsageCheck::ask(const std::shared_ptr<Inquiry>& inquiry) {
  LANTERNHALL_REQUIRE(inquiry->records.size() <= Inquiry::kMostRecords);
  inquiry->awaited[link_.partner()] = true;
  questions_[++last_number_] = {inquiry};
}

void UsageCheck::on(const AskUsage& question) {
  // Until its members have had time to come back, a server would take every call for unused.
  if (!link_.posture.serves || context_.now < context_.started + kHostsReturnWithin) return;
  Usage usage{question.number};
  for (const RecordId& id : question.records) {
    const std::optional<Duration> quiet =
        context_.records.head_of(id).time_since_quiet_meeting(context_.journal.meta().calendar);
    if (context_.has_visitors(id) || (quiet && *quiet < question.idle)) usage.used.push_back(id);
  }
  link_.send(std::move(usage));
}

void UsageCheck::on(const Usage& usage) {
  const auto question = questions_.extract(usage.number);
  const std::shared_ptr<Inquiry> inquiry = question ? question.mapped().inquiry.lock() : nullptr;
  if (!inquiry) return;
  for (const RecordId& id : usage.used) std::erase(inquiry->records, id);
  inquiry->awaited[link_.partner()] = false;
}

void UsageCheck::poll(Alarm& alarm) {
  std::erase_if(questions_, [](const auto& one) { return one.second.inquiry.expired(); });
  for (auto& [number, question] : questions_) {
    const std::shared_ptr<Inquiry> inquiry = question.inquiry.lock();
    if (inquiry && question.due <= context_.now) {
      link_.send(AskUsage{number, inquiry->idle, inquiry->records});
      question.due = context_.now + kAskAgainAfter;
    }
    alarm.no_later_than(question.due);
  }
}

}  // namespace lanternhall::keeper
