#include "core/keeper/client/log_reader.h"

#include <utility>

#include "core/keeper/wire/sealing.h"

namespace lanternhall::keeper {
namespace {

constexpr size_t kMostEarlyPages = 64;
// The end of an answer may overtake its pages, and to ask at once would bring those again.
constexpr Duration kReordering = 10ms;
constexpr Duration kLongestBurst = 50ms;

}  // namespace

void LogReader::start_again() {
  cursor_.reset();
  reached_ = after_;
  doubted_.reset();
  early_.clear();
  waiting_.clear();
  snapshot_at_ = 0;
  is_past_gap_ = false;
  first_attempt_ = attempt_ + 1;
}

void LogReader::aim_at(const Link& target) {
  target_ = target;
  done_ = target.index == 0 || (cursor_ == target && snapshot_at_ == 0);
  if (done_) return;
  if (!cursor_ || cursor_->index >= target.index || snapshot_at_ != 0) start_again();
  retry_ = {};
}

Connection* LogReader::choose_source() const {
  Quorum::Members able;
  for (Connection* member : quorum_.members()) {
    const std::optional<Report>& report = member->report();
    if (member->can_send() && (!report || report->status >= AccessStatus::kForgotten)) {
      able.push_back(member);
    }
  }
  if (able.empty()) return nullptr;
  std::ranges::stable_sort(able, std::greater{}, [this](const Connection* member) {
    const Tip tip = member->report() ? member->report()->tip : Tip{};
    return std::tuple(!member->is_silent(), target_ == tip.link, tip, -member->round_trip());
  });
  return able[failures_ % able.size()];
}

// Pages arrive in one burst, which delays this member's audio or causes it to be dropped. So the
// burst is kept short.
void LogReader::fit_pages_to_downlink() {
  const Burst burst = std::exchange(burst_, {});
  if (burst.pages == 0) return;
  const int64_t in_time = burst.pages * kLongestBurst / (burst.last - burst.first + 1ms);
  const int64_t whole = burst.pages >= pages_       ? 2 * int64_t{pages_}
                        : 2 * burst.pages <= pages_ ? burst.pages
                                                    : pages_;
  pages_ = static_cast<uint8_t>(std::clamp<int64_t>(std::min(in_time, whole), 2, Read::kMostPages));
}

void LogReader::note_reports() {
  for (const Connection* member : quorum_.members()) {
    const std::optional<Report>& report = member->report();
    if (!report || member->reported_at() < began_ || first_tips_[report->runs.server]) continue;
    if (report->status >= AccessStatus::kForgotten || report->status == AccessStatus::kNoRecord)
      first_tips_[report->runs.server] = report->tip;
  }
}

std::optional<bool> LogReader::is_current(const Report& report) const {
  if (quorum_.needed() == 1) return true;
  std::optional<bool> verdict;
  for (size_t server = 0; server < kMaxServers; ++server) {
    if (server != report.runs.server && first_tips_[server] && verdict != true)
      verdict = first_tips_[server] <= report.tip;
  }
  return verdict;
}

void LogReader::judge_doubted() {
  note_reports();
  if (!doubted_) return;
  const std::optional<bool> verdict = is_current(doubted_->report);
  const auto* end = std::get_if<ReadEnd>(&doubted_->report.answer);
  const bool is_whole = end && end->attempt == attempt_;
  if (!verdict || !(*verdict || is_whole)) return;
  Doubted answer = std::move(*doubted_);
  doubted_.reset();
  if (!*verdict) {
    failures_ = 0;
    retry_ = {};
    return;
  }
  for (Page& page : answer.pages) take_page(answer.key, std::move(page), quorum_.round_trip());
  if (is_whole) on_end(answer.report, std::get<ReadEnd>(answer.report.answer));
}

void LogReader::poll(Alarm& alarm) {
  judge_doubted();
  if (done_) return;
  if (retry_.due <= context_.now) {
    if (awaits_answer_ && retry_.tries > 1) ++failures_;
    Connection* source = choose_source();
    if (!source) return;
    fit_pages_to_downlink();
    source->send(
        Read{++attempt_, after_, cursor_, target_, context_.config.reads_whole_log, pages_});
    awaits_answer_ = true;
    doubted_.reset();
    for (Connection* other : quorum_.members()) {
      if (other->report() && !first_tips_[other->report()->runs.server] && !other->awaits_answer())
        other->ping = {kLongAgo, 1};
    }
    // A repeat may bring many pages again, so none is sent early.
    retry_.tries = std::max(retry_.tries, 1);
    source->back_off(retry_, false);
    retry_.due = std::max(retry_.due, context_.now + scaled(source->round_trip(), 1.25));
  }
  alarm.no_later_than(retry_.due);
}

void LogReader::on_page(const Connection& from, Page page) {
  const std::optional<Secret> key = from.log_key();
  if (done_ || !key || page.attempt < first_attempt_ || page.attempt > attempt_) return;
  burst_ = {burst_.pages + 1, std::min(burst_.first, context_.now), context_.now};
  for (Stamped& item : page.items) {
    if (!takes_text_) item.text.clear();
  }
  note_reports();
  const std::optional<Report>& report = from.report();
  const auto has_text = [](const Stamped& item) { return !item.text.empty(); };
  if (!report || is_current(*report) == true || std::ranges::none_of(page.items, has_text)) {
    take_page(*key, std::move(page), from.round_trip());
    // The end has overtaken this page. To ask again would find more for as long as the host writes.
    const auto* end = report ? std::get_if<ReadEnd>(&report->answer) : nullptr;
    if (end && !end->lacks_it && cursor_ == report->tip.link) on_end(*report, *end);
    return;
  }
  if (page.attempt != attempt_) return;
  if (!doubted_) doubted_ = {*key, *report};
  if (doubted_->pages.size() < Read::kMostPages) doubted_->pages.push_back(std::move(page));
}

void LogReader::take_page(const Secret& key, Page page, Duration round_trip) {
  if (done_ || page.attempt < first_attempt_) return;
  if (!cursor_) {
    cursor_ = page.start;
    snapshot_at_ = page.snapshot_at;
    next_part_ = 0;
  }
  if (page.previous.index >= cursor_->index && early_.size() < kMostEarlyPages + 1 &&
      (page.previous == cursor_ || early_.size() < kMostEarlyPages)) {
    early_[page.previous] = std::move(page.items);
  }
  for (auto next = early_.find(*cursor_); next != early_.end(); next = early_.find(*cursor_)) {
    const std::vector<Stamped> items = std::move(next->second);
    early_.erase(next);
    for (const Stamped& stamped : items) {
      if (cursor_ != target_) take(key, stamped);
      if (!cursor_) return;
    }
    retry_ = {context_.now + 2 * round_trip + 15ms};
  }
  if (!awaits_answer_) retry_ = {burst_.pages >= pages_ ? kLongAgo : context_.now + kReordering};
  std::erase_if(early_, [this](const auto& early) { return early.first.index < cursor_->index; });
  done_ = cursor_ == target_ && snapshot_at_ == 0;
  if (!done_ && target_ && cursor_->index >= target_->index) start_again();
}

void LogReader::take(const Secret& key, const Stamped& stamped) {
  cursor_ = next_link(context_.suite, cursor_.value_or(Link{}), stamped);
  const std::optional<Item> item = decode<Item>(stamped.item);
  if (item && item->kind == Item::Kind::kGap && item->end.position > reached_ &&
      snapshot_at_ == 0) {
    snapshot_at_ = cursor_->index;
    next_part_ = 0;
    is_past_gap_ = true;
  }
  if (item && item->kind == Item::Kind::kSpent && snapshot_at_ != 0 &&
      cursor_->index >= snapshot_at_)
    return start_again();
  if (!item || item->kind > Item::Kind::kSnapshotPart) return;
  if (item->kind == Item::Kind::kSnapshotPart) {
    if (snapshot_at_ == 0 || cursor_->index < snapshot_at_) return;
    return take_part(*item, unseal(context_.suite, key, *item).value_or(Bytes{}));
  }
  Bytes body = unseal(context_.suite, key, *item).value_or(Bytes{});
  const Bytes text = unseal_text(context_.suite, key, stamped.text, *item);
  body.insert(body.end(), text.begin(), text.end());
  if (snapshot_at_ != 0) return waiting_.push_back({item->end, std::move(body)});
  give(item->end, body);
}

void LogReader::give(const LogEnd& end, ByteView body) {
  if (end.position != reached_ + 1) return;
  context_.listener.on_entry(++reached_, end.term, body);
}

void LogReader::take_part(const Item& item, const Bytes& text) {
  if (next_part_ == 0) snapshot_ = {.covers = item.end, .follows_gap = is_past_gap_};
  if (item.part != next_part_ || item.end != snapshot_.covers) return;
  if (snapshot_.bytes.size() + text.size() <= kMaxSnapshotBytes) {
    snapshot_.bytes.insert(snapshot_.bytes.end(), text.begin(), text.end());
  }
  if (++next_part_ < item.parts) return;
  snapshot_at_ = 0;
  after_ = reached_ = snapshot_.covers.position;
  context_.listener.on_snapshot(snapshot_);
  snapshot_ = {};
  for (const Waiting& entry : waiting_) give(entry.end, entry.body);
  waiting_.clear();
}

void LogReader::on_end(const Report& report, const ReadEnd& end) {
  if (done_ || end.attempt != attempt_) return;
  if (doubted_) {
    doubted_->report = report;
    return judge_doubted();
  }
  awaits_answer_ = false;
  if (end.lacks_it) {
    ++failures_;
    if (target_) ++denials_;
    if (report.status >= AccessStatus::kForgotten && cursor_) start_again();
    return;
  }
  const bool is_at_its_end = !target_ && cursor_ == report.tip.link && snapshot_at_ == 0;
  const auto is_ahead = [&](const Connection* other) {
    const std::optional<Report>& said = other->report();
    return said && said->tip > report.tip;
  };
  note_reports();
  const auto may_yet_answer = [](const Connection& other) {
    return other.awaits_answer() && !other.is_silent();
  };
  const bool awaits_second =
      !is_current(report).has_value() && std::ranges::any_of(quorum_.all(), may_yet_answer);
  // The read is not finished yet, since the caller assumes that it gets the whole log that View
  // describes.
  if (is_at_its_end && (awaits_second || std::ranges::any_of(quorum_.members(), is_ahead))) {
    failures_ = 0;
    return;
  }
  done_ = is_at_its_end;
  retry_ = {burst_.pages >= pages_ ? kLongAgo : context_.now + kReordering};
}

}  // namespace lanternhall::keeper
