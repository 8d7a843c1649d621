#include "core/discovery/gossip.h"

#include <utility>

namespace lanternhall::discovery {
namespace {

constexpr int kTries = 8;
constexpr Duration kRetryMargin = 40ms;
constexpr Duration kCompareEvery = 500ms;
constexpr Duration kSameSearchEvery = 250ms;
constexpr Duration kSearchCost = 500ms;
constexpr Duration kSearchBurst = 2s;
constexpr int kDatagramsPerAnswer = 2;
// At most about 400 kbit/s of cards.
constexpr Duration kAnswerCost = 50ms;
constexpr Duration kAnswerBurst = 200ms;
// A newcomer is told of this many members whatever it costs, so that it never depends on only one.
// Those members then tell it of the rest.
constexpr size_t kFewestKnown = 3;
// About as many as one answer has room for.
constexpr size_t kMostNames = 12;
constexpr size_t kMaxTags =
    (kMessageBudget - sizeof(link::Kind) - sizeof(MemberId)) / sizeof(RunTag);

}  // namespace

void Gossip::catch_up(link::Link& link) {
  tries_left_ = kTries;
  ask(link);
}

void Gossip::look_for(MemberId member) {
  const Time now = context_.now;
  if (member == wanted_ && now - wanted_at_ < kSameSearchEvery) return;
  if (!searches_.take(now, kSearchCost, kSearchBurst)) return;
  wanted_ = member;
  wanted_at_ = ask_due_ = now;
  tries_left_ = std::max(tries_left_, 2);
}

void Gossip::compare_contacts(const link::Link& link, uint16_t theirs) {
  if (directory_.is_sparse() || theirs == directory_.contacts_digest()) return;
  differing_ = link.id;
  ask_due_ = std::min(ask_due_, std::max(context_.now, last_asked_ + kCompareEvery));
}

std::vector<MemberId> Gossip::missing() const {
  std::vector<MemberId> members;
  for (const GuestTable::Row& row : directory_.guests().rows) {
    if (row.is_present && !directory_.knows(row.member, row.newest_run))
      members.push_back(row.member);
  }
  return members;
}

void Gossip::look_for_missing() {
  if (ask_due_ == kNever && directory_.is_sparse() && !missing().empty()) ask_due_ = context_.now;
}

void Gossip::on_timer() {
  ask_due_ = kNever;
  if (link::Link* informant = pick_informant()) ask(*informant);
}

link::Link* Gossip::pick_informant() {
  link::Link* chosen = directory_.current(std::exchange(differing_, kNobody));
  if (chosen != nullptr && tries_left_ == 0) return chosen;
  // In a large call, cards spread down the tree. Everyone has a link to the hubs, so they come
  // last.
  const Place& place = context_.place;
  const bool spares_hubs = directory_.is_large() && place.source != kNobody;
  link::Link* parent = spares_hubs ? directory_.current(place.parent) : nullptr;
  if (parent != nullptr && context_.random.chance(0.5)) return parent;
  uint64_t seen = 0;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || !link->route.direct() || link->unanswered > 1) continue;
    if (parent != nullptr && place.is_hub(link->id)) continue;
    if (context_.random.below(++seen) == 0) chosen = link.get();
  }
  return chosen;
}

void Gossip::ask(link::Link& link) {
  const bool by_name = directory_.is_sparse() && directory_.links().size() >= kMostNames;
  link::LinkMessage message(by_name ? link::Kind::kAskByName : link::Kind::kAsk);
  message.fixed(wanted_);
  by_name ? write_missing(message) : write_known(message);
  sender_.send(link, link.route, message);
  last_asked_ = context_.now;
  tries_left_ = std::max(tries_left_ - 1, 0);
  const Duration wait = scaled(directory_.contact(link).round_trip, 1.25) + kRetryMargin;
  ask_due_ = tries_left_ > 0 ? context_.now + wait : kNever;
}

void Gossip::write_missing(Writer& message) {
  std::vector<MemberId> members = missing();
  for (size_t count = 0; count < kMostNames && !members.empty(); ++count) {
    std::swap(members.back(), members[context_.random.below(members.size())]);
    message.fixed(members.back());
    members.pop_back();
  }
}

void Gossip::write_known(Writer& message) const {
  size_t count = 0;
  for (const auto& known : directory_.links()) {
    // A member that seems lost may have a newer card.
    const bool content = known->stage == link::Stage::kStranger ||
                         known->stage == link::Stage::kBanned ||
                         known->stage == link::Stage::kDisplaced || directory_.in_touch(*known);
    if (content && count++ < kMaxTags) message.fixed(tag_of(known->boot()));
  }
}

void Gossip::on_ask(link::Link& link, Reader& body) {
  const auto wanted = body.fixed<MemberId>();
  std::vector<RunTag> known;
  while (body.remaining() > 0) known.push_back(body.fixed<RunTag>());
  if (!body.ok() || directory_.trust_in(link.id) != Trust::kFull) return;
  std::vector<const link::Link*> news;
  for (const auto& other : directory_.links()) {
    if (std::ranges::count(known, tag_of(other->boot())) == 0 && may_pass_on(*other, link)) {
      news.push_back(other.get());
    }
  }
  size_t affordable = news.size();
  if (!news.empty() && !answers_.take(context_.now, kAnswerCost, kAnswerBurst)) {
    if (known.size() >= kFewestKnown) return;
    affordable = std::min(affordable, kFewestKnown - known.size());
  }
  // The members that this peer talks to are the host and the relays, which a newcomer needs first.
  std::ranges::stable_sort(news, std::greater(), [&](const link::Link* other) {
    return std::pair(other->id == wanted, other->last_used);
  });
  news.resize(affordable);
  send_cards(link, news);
}

void Gossip::on_ask_by_name(link::Link& link, Reader& body) {
  std::vector<const link::Link*> news;
  while (body.ok() && body.remaining() > 0) {
    const link::Link* other = directory_.current(body.fixed<MemberId>());
    if (other != nullptr && may_pass_on(*other, link)) news.push_back(other);
  }
  if (!body.ok() || directory_.trust_in(link.id) != Trust::kFull) return;
  const Duration cost =
      kAnswerCost * static_cast<int>(std::min(news.size(), kMostNames)) / int{kMostNames};
  if (answers_.take(context_.now, cost, kAnswerBurst)) send_cards(link, news);
}

void Gossip::introduce(MemberId member, MemberId to) {
  const link::Link* other = directory_.current(member);
  link::Link* link = directory_.current(to);
  if (!directory_.is_sparse() || other == nullptr || link == nullptr ||
      directory_.trust_in(to) != Trust::kFull || !may_pass_on(*other, *link)) {
    return;
  }
  link::LinkMessage message(link::Kind::kIntroduction);
  Encoder{message}(other->card);
  sender_.send(*link, link->route, message);
}

void Gossip::on_introduction(const link::Link& link, Reader& body) {
  const auto card = read_as<link::Card>(body);
  link::Link* other = body.ok() ? directory_.enter_passed_on(card) : nullptr;
  if (other == nullptr || directory_.in_touch(*other)) return;
  directory_.update(*other, card.details);
  other->introducer = link.id;
  other->last_used = context_.now;
  paths_.need_direct(*other);
}

bool Gossip::may_pass_on(const link::Link& other, const link::Link& to) const {
  return &other != &to && directory_.in_touch(other) &&
         directory_.trust_in(other.id) == Trust::kFull && invites_.may_pass_on(other.card, to);
}

void Gossip::send_cards(link::Link& link, std::span<const link::Link* const> news) {
  auto next = news.begin();
  for (int sent = 0; sent < kDatagramsPerAnswer && (sent == 0 || next != news.end()); ++sent) {
    link::LinkMessage message(link::Kind::kCards);
    for (; next != news.end() && message.size() + link::kMaxCardBytes <= kMessageBudget; ++next) {
      Encoder{message}((*next)->card);
    }
    sender_.send(link, link.route, message);
  }
}

void Gossip::on_cards(const link::Link& link, Reader& body) {
  bool learned = false;
  while (body.remaining() > 0) {
    const auto card = read_as<link::Card>(body);
    link::Link* other = body.ok() ? directory_.enter_passed_on(card) : nullptr;
    if (other == nullptr || directory_.in_touch(*other)) continue;
    directory_.update(*other, card.details);
    learned |= other->stage == link::Stage::kStranger && other->probe_due == kNever &&
               (other->introducer == kNobody || !directory_.is_on_demand(*other));
    other->introducer = link.id;
    if (other->id == wanted_) other->last_used = context_.now;
    if (other->id == wanted_ || directory_.is_in_demand(*other)) paths_.search(*other);
  }
  // Only an answer with no news shows that nothing was left out or lost.
  tries_left_ = learned ? kTries : 0;
  ask_due_ = differing_ != kNobody ? last_asked_ + kCompareEvery : kNever;
  if (learned) ask_due_ = context_.now + kRetryMargin / 4;
}

}  // namespace lanternhall::discovery
