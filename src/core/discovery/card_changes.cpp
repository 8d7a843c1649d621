#include "core/discovery/card_changes.h"

#include <algorithm>

namespace lanternhall::discovery {
namespace {

constexpr Duration kSendEvery = 200ms;
// A child asks for changes again at this interval, since a parent forgets a child that it has
// dropped even for a moment.
constexpr Duration kAskEvery = 4s;
// A change may reach one parent this much sooner than another.
constexpr Duration kSpreadsWithin = 4s;
constexpr size_t kMostChangeBytes =
    sizeof(MemberId) + sizeof(BootId) + link::kMaxCardBytes - sizeof(link::Credentials);

struct Wanted {
  uint32_t confirmed = 0;
  std::optional<Duration> missed_for;  // asks for an answer, and for the changes of so long

  static void fields(auto& self, auto& codec) { codec(self.confirmed, self.missed_for); }
};

void send_wanted(link::Sender& sender, link::Link& parent, const Wanted& wanted) {
  link::LinkMessage message(link::Kind::kChangesWanted, Priority::kRoutine);
  Encoder{message}(wanted);
  sender.send(parent, parent.route, message);
}

}  // namespace

void CardChanges::review() {
  const Time now = context_.now;
  const Place& place = context_.place;
  std::erase_if(followers_, [&](const auto& follower) {
    return std::ranges::count(place.children, follower.first) == 0;
  });
  if (place.is_root) current_at_ = now;
  link::Link* parent = directory_.is_sparse() ? directory_.current(place.parent) : nullptr;
  if (parent == nullptr || (source_ == parent->id && now - asked_at_ < kAskEvery)) return;
  source_ = kNobody;
  asked_at_ = now;
  send_wanted(sender_, *parent, {.missed_for = now - current_at_ + kSpreadsWithin});
}

void CardChanges::on_wanted(const link::Link& child, Reader& body) {
  const auto wanted = read_as<Wanted>(body);
  if (!body.ok() || std::ranges::count(context_.place.children, child.id) == 0 ||
      directory_.trust_in(child.id) != Trust::kFull) {
    return;
  }
  if (wanted.missed_for && !followers_.contains(child.id)) {
    uint32_t& confirmed = followers_[child.id].confirmed = directory_.changes();
    for (const auto& link : directory_.links()) {
      if (link->change.number > 0 && context_.now - link->change.at <= *wanted.missed_for)
        confirmed = std::min(confirmed, link->change.number - 1);
    }
  }
  const auto found = followers_.find(child.id);
  if (found == followers_.end()) return;
  Follower& follower = found->second;
  follower.confirmed = std::clamp(wanted.confirmed, follower.confirmed, directory_.changes());
  if (wanted.missed_for) send(*directory_.current(child.id), follower);
}

Time CardChanges::deadline() const {
  Time due = kNever;
  for (const auto& [member, follower] : followers_) {
    if (follower.confirmed < directory_.changes())
      due = std::min(due, follower.sent_at + kSendEvery);
  }
  return due;
}

void CardChanges::on_timer() {
  std::erase_if(followers_, [&](const auto& each) { return !directory_.current(each.first); });
  for (auto& [member, follower] : followers_) {
    if (follower.confirmed < directory_.changes() && context_.now >= follower.sent_at + kSendEvery)
      send(*directory_.current(member), follower);
  }
}

// The changes come first, and then the number of the last and whether any are left.
void CardChanges::send(link::Link& child, Follower& follower) {
  std::vector<const link::Link*> changed;
  for (const auto& link : directory_.links()) {
    if (link->change.number > follower.confirmed) changed.push_back(link.get());
  }
  std::ranges::sort(changed, {}, [](const link::Link* link) { return link->change.number; });
  link::LinkMessage message(link::Kind::kChanges, Priority::kRoutine);
  uint32_t through = directory_.changes();
  for (const link::Link* link : changed) {
    if (message.size() + 2 * kMostChangeBytes > kMessageBudget) {
      through = link->change.number - 1;
      break;
    }
    if (link != &child && directory_.trust_in(link->id) == Trust::kFull &&
        invites_.may_pass_on(link->card, child))
      Encoder{message}(link->id, link->boot(), link->card.details);
  }
  Encoder{message}(kNobody, through, through == directory_.changes());
  follower.sent_at = context_.now;
  sender_.send(child, child.route, message);
}

void CardChanges::on_changes(link::Link& parent, Reader& body) {
  if (parent.id != context_.place.parent) return;
  for (auto member = body.fixed<MemberId>(); member != kNobody; member = body.fixed<MemberId>()) {
    const auto boot = body.fixed<BootId>();
    const auto details = read_as<link::Details>(body);
    if (!body.ok()) return;
    if (apply(member, boot, details)) continue;
    if (early_.size() == kMaxMembers) early_.erase(early_.begin());
    link::Details& early = early_[{member, boot}];
    if (details.version > early.version) early = details;
  }
  const auto through = read_as<uint32_t>(body);
  const bool is_all = body.flag();
  if (!body.ok()) return;
  source_ = parent.id;
  if (is_all && context_.place.source != kNobody) current_at_ = context_.now;
  send_wanted(sender_, parent, {through});
}

bool CardChanges::apply(MemberId member, BootId boot, const link::Details& details) {
  link::Link* link = directory_.current(member);
  if (link == nullptr || link->boot() != boot) return false;
  directory_.update(*link, details);
  return true;
}

void CardChanges::apply_early_changes() {
  std::erase_if(early_, [&](const auto& early) {
    return apply(early.first.first, early.first.second, early.second);
  });
}

}  // namespace lanternhall::discovery
