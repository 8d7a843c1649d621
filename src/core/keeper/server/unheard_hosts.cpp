#include "core/keeper/server/unheard_hosts.h"

namespace lanternhall::keeper {
namespace {

constexpr size_t kHeadsAtOnce = 512;  // so that live calls hardly wait

}  // namespace

void UnheardHosts::advance() {
  if (!hosts_back_by_) hosts_back_by_ = context_.now + Record::kSilentAfter;
  if (context_.now < *hosts_back_by_) return;
  search();
  const auto is_awaited = [this](const Partner& partner) {
    return inquiry_->awaited[partner.index()] && partner.is_heard();
  };
  if (inquiry_ && std::ranges::any_of(partners_, is_awaited)) return;
  if (inquiry_ && (context_.is_lone() || inquiry_->awaited != asked_)) {
    for (const RecordId& id : inquiry_->records) {
      if (is_unheard(id)) context_.records.find_or_make(id, context_.now).end_earlier_hosting();
    }
  }
  ask();
}

bool UnheardHosts::is_unheard(const RecordId& id) {
  const Hosting hosting = context_.records.head_of(id).hosting;
  return hosting.goes_on && context_.journal.meta().calendar.end_of_run_at(hosting.heard);
}

void UnheardHosts::search() {
  for (size_t n = 0; n < kHeadsAtOnce && searched_; ++n) {
    searched_ = context_.records.after(*searched_);
    if (searched_ && is_unheard(*searched_)) unheard_.push_back(*searched_);
  }
}

// A call stays in the queue until its host is heard here, or its silence has been noted.
void UnheardHosts::ask() {
  inquiry_.reset();
  const auto is_too_old = [](const Partner& partner) {
    return partner.is_heard() &&
           !UsageCheck::is_known_to(partner.releases().value_or(Releases{}).running);
  };
  if (unheard_.empty() || std::ranges::any_of(partners_, is_too_old)) return;
  inquiry_ = std::make_shared<Inquiry>();
  for (size_t n = std::min(unheard_.size(), Inquiry::kMostRecords); n > 0; --n) {
    const RecordId id = unheard_.front();
    unheard_.pop_front();
    if (!is_unheard(id)) continue;
    inquiry_->records.push_back(id);
    unheard_.push_back(id);
  }
  for (Partner& partner : partners_) {
    if (partner.is_heard()) partner.usage_check().ask(inquiry_);
  }
  asked_ = inquiry_->awaited;
}

}  // namespace lanternhall::keeper
