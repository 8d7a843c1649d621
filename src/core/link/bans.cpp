#include "core/link/bans.h"

namespace lanternhall::link {
namespace {

// A link has this long to confirm a ban, so that a kick costs no media on a path that works.
constexpr Duration kConfirmWithin = 1s;
// A margin on the age of the host's last news, which is only an estimate.
constexpr Duration kClockMargin = 1s;
constexpr Duration kRepeatEvery = 50ms;
constexpr size_t kMostInAMessage = 48;
constexpr size_t kMostOnHearsay = 4096;

struct Notice {
  MemberId member = kNobody;
  control::Position join = 0;
  Duration age{};

  static void fields(auto& self, auto& codec) { codec(self.member, self.join, self.age); }
};

// A stretch of the sender's list.
struct Page {
  uint32_t through = 0;
  ShortList<Notice, kMostInAMessage> notices;

  static void fields(auto& self, auto& codec) { codec(self.through, self.notices); }
};

}  // namespace

void Bans::add(const GuestTable::Row& row) {
  std::vector<Link*> in_touch;
  for (const auto& link : directory_.links()) {
    const bool linked = link->stage == Stage::kCurrent || link->stage == Stage::kBanned;
    if (link->id == row.member && linked && link->route.direct()) in_touch.push_back(link.get());
  }
  directory_.ban(row.member, row.last_join, context_.now, Ban::Ground::kLog);
  for (Link* link : in_touch) sender_.tell_banned(*link, link->route);
}

bool Bans::follow_table() {
  bool added = false;
  for (const GuestTable::Row& row : directory_.guests().rows) {
    if (!row.banned) continue;
    const Ban* ban = directory_.ban_of(row.member);
    if (ban != nullptr && ban->ground == Ban::Ground::kLog) continue;
    add(row);
    added = true;
  }
  return added;
}

void Bans::review() {
  const GuestTable& guests = directory_.guests();
  if (!directory_.bans().empty())
    directory_.lift_hearsay(guests.doubts_hearsay ? kNever : guests.kicks_known_at - kClockMargin);
}

bool Bans::may_have_media(const Link& link) const {
  if (directory_.guests().shuns(link.id) || directory_.trust_in(link.id) == Trust::kStranger)
    return false;
  if (directory_.bans().empty()) [[likely]] {
    return true;
  }
  const auto overdue = [this](const Ban& ban) {
    return ban.ground != Ban::Ground::kNone && context_.now - ban.since >= kConfirmWithin;
  };
  return std::ranges::none_of(directory_.bans().subspan(link.bans_confirmed), overdue);
}

void Bans::tell(Link& link) {
  const Time now = context_.now;
  if (now - link.bans_told_at < kRepeatEvery || directory_.trust_in(link.id) == Trust::kStranger)
    return;
  link.bans_told_at = now;
  const std::span<const Ban> bans = directory_.bans();
  Page page{.through = link.bans_confirmed};
  for (; page.through < bans.size() && page.notices.size() < kMostInAMessage; ++page.through) {
    const Ban& ban = bans[page.through];
    if (ban.ground != Ban::Ground::kNone)
      page.notices.push_back({ban.member, ban.join, now - ban.since});
  }
  LinkMessage message(Kind::kBans);
  Encoder{message}(page);
  sender_.send(link, link.route, message);
}

void Bans::on_bans(Link& link, Reader& body) {
  const auto page = read_as<Page>(body);
  if (!body.ok() || directory_.trust_in(link.id) == Trust::kStranger) return;
  if (directory_.guests().of(link.id).acquaintance == Acquaintance::kKicked) return;
  for (const Notice& notice : page.notices) {
    if (notice.member != link.id && directory_.bans().size() < kMostOnHearsay) {
      directory_.ban(notice.member, notice.join,
                     context_.now - std::min(notice.age, kConfirmWithin), Ban::Ground::kHearsay);
    }
  }
  const std::span<const Ban> bans = directory_.bans();
  while (link.bans_confirmed < bans.size() &&
         std::ranges::count(page.notices, bans[link.bans_confirmed].member, &Notice::member) > 0) {
    ++link.bans_confirmed;
  }
  LinkMessage answer(Kind::kBansConfirmed);
  answer.varint(page.through);
  sender_.send(link, link.route, answer);
}

void Bans::on_confirmed(Link& link, Reader& body) {
  const uint64_t through = body.varint_up_to(directory_.bans().size());
  if (!body.ok() || through <= link.bans_confirmed) return;
  link.bans_confirmed = static_cast<uint32_t>(through);
  link.bans_told_at = kLongAgo;
}

}  // namespace lanternhall::link
