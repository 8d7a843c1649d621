#include "core/keeper/client/quorum.h"

#include <functional>

namespace lanternhall::keeper {
namespace {

// A keeper that has no record of the call is believed only once any other keeper has had this long
// to answer.
constexpr Duration kOthersWithin = 2s;

constexpr size_t kMostConnections = 32;

AccessStatus status_at(const Connection& connection) {
  return connection.report() ? connection.report()->status : AccessStatus::kUnknown;
}

}  // namespace

Quorum::Quorum(ClientContext& context) : context_(context) { set_servers(context.config.servers); }

void Quorum::set_servers(const std::vector<Address>& addresses) {
  const auto is_named = [&](const Connection& connection) {
    return std::ranges::find(addresses, connection.address()) != addresses.end();
  };
  former_.clear();
  for (const Connection* member : members_) {
    if (!is_named(*member) && !member->is_silent()) former_.push_back(member->address());
  }
  const auto is_gone = [&](const Connection& one) { return !is_named(one) && !is_former(one); };
  std::erase_if(members_, [&](const Connection* member) { return is_gone(*member); });
  connections_.remove_if(is_gone);
  for (const Address& address : addresses) {
    if (is_known(address) &&
        std::ranges::find(connections_, address, &Connection::address) == connections_.end()) {
      connections_.emplace_back(context_, address);
    }
  }
}

bool Quorum::is_former(const Connection& connection) const {
  return std::ranges::count(former_, connection.address()) > 0;
}

// A name that leads to another keeper, or to none yet, is no reason to leave one that works.
void Quorum::drop_servers_that_moved() {
  for (const Connection& named : connections_) {
    const std::optional<Welcome>& found = named.welcome();
    if (!found || is_former(named)) continue;
    connections_.remove_if([&](const Connection& one) {
      const std::optional<Welcome>& left = one.welcome();
      return is_former(one) && left && left->keeper == found->keeper &&
             left->server == found->server;
    });
  }
}

void Quorum::follow_keeper() {
  const std::optional<PublicKey>& keeper = context_.config.keeper;
  for (Connection& connection : connections_) {
    const std::optional<Welcome>& welcome = connection.welcome();
    if (keeper && welcome && welcome->keeper != keeper) connection.close();
  }
}

void Quorum::forget() {
  for (Connection& connection : connections_) connection.close();
  first_denial_ = kNever;
}

void Quorum::choose_keeper(bool settles, Alarm& alarm) {
  view_.keeper = context_.config.keeper;
  if (view_.keeper) return;
  const Connection* best = nullptr;
  for (const Connection& connection : connections_) {
    if (connection.can_send() && (!best || status_at(connection) > status_at(*best))) {
      best = &connection;
    }
  }
  if (!best) return;
  const PublicKey keeper = best->welcome()->keeper;
  if (settles || status_at(*best) >= AccessStatus::kForgotten) {
    view_.keeper = context_.config.keeper = keeper;
    return follow_keeper();
  }
  if (status_at(*best) == AccessStatus::kUnknown) return;
  first_denial_ = std::min(first_denial_, context_.now);
  const bool awaits_other = std::ranges::any_of(connections_, [&](const Connection& connection) {
    return !connection.report() &&
           (!connection.welcome() || connection.welcome()->keeper != keeper);
  });
  if (awaits_other && context_.now < first_denial_ + kOthersWithin) {
    return alarm.no_later_than(first_denial_ + kOthersWithin);
  }
  view_.keeper = keeper;
}

AccessStatus Quorum::status() const {
  std::vector<AccessStatus> said;
  for (const Connection* member : members_) {
    if (member->report()) said.push_back(member->report()->status);
  }
  std::ranges::sort(said);
  if (said.size() == view_.servers && !said.empty()) return said[said.size() / 2];
  return said.size() == 2 && said[0] == said[1] ? said[0] : AccessStatus::kUnknown;
}

bool Quorum::is_full() const {
  const auto says_so = [](const Connection* one) { return one->report() && one->report()->full; };
  const auto has_room = [&](const Connection* one) { return !says_so(one) && !one->is_silent(); };
  return std::ranges::any_of(members_, says_so) &&
         static_cast<size_t>(std::ranges::count_if(members_, has_room)) < needed();
}

bool Quorum::awaits_a_server() const {
  const auto has_reported = [](const Connection* one) { return one->report().has_value(); };
  return static_cast<size_t>(std::ranges::count_if(members_, has_reported)) < view_.servers &&
         std::ranges::none_of(connections_, &Connection::is_silent);
}

Duration Quorum::longest_possible_silence() const {
  Duration longest = Duration::max();
  for (const Connection* member : members_) {
    if (status_at(*member) < AccessStatus::kForgotten) continue;
    const Duration age = context_.now - member->reported_at();
    longest = std::min(longest, member->report().value_or(Report{}).meeting_silence() + age);
  }
  return longest;
}

// Whoever has had anything confirmed was noted by a quorum, so it is enough that a quorum has kept
// watch.
std::optional<LastHost> Quorum::last_host() const {
  std::vector<LastHost> told;
  for (const Connection* member : members_) {
    if (member->report() && member->report()->last_host)
      told.push_back(*member->report()->last_host);
  }
  if (told.empty()) return std::nullopt;
  LastHost last = std::ranges::max(told, {}, &LastHost::term);
  std::ranges::sort(told, std::greater{}, &LastHost::watched_for);
  last.watched_for = told.size() < needed() ? Duration{} : told[needed() - 1].watched_for;
  return last;
}

// No single wrong clock decides the date. If only two servers answer, this member's own clock
// chooses between them.
std::optional<Time> Quorum::epoch() const {
  std::vector<Time> told;
  for (const Connection* member : members_) {
    if (const std::optional<Time> epoch = member->epoch()) told.push_back(*epoch);
  }
  if (told.empty() || told.size() < needed()) return std::nullopt;
  if (told.size() % 2 == 0) told.push_back(context_.now - context_.listener.date());
  std::ranges::sort(told);
  return told[told.size() / 2];
}

void Quorum::review_log() {
  const Report* newest = nullptr;
  view_.newest = view_.certified = {};
  view_.host = {};
  view_.host_silence = view_.meeting_silence = 24h;
  view_.uptime = {};
  view_.last_host = last_host();
  view_.epoch = epoch();
  size_t dormant = 0;
  for (const Connection* member : members_) {
    if (!member->report()) continue;
    const Report& report = *member->report();
    view_.newest = {std::max(view_.newest.history, report.promised.history),
                    std::max(view_.newest.term, report.promised.term)};
    if (report.certified > view_.certified) view_.host = {};
    view_.certified = std::max(view_.certified, report.certified);
    // A server that has only copied a reign's entries does not know its host, but counts as well.
    if (report.certified == view_.certified &&
        (report.host != Holder{} || report.status == AccessStatus::kBanned ||
         report.status >= AccessStatus::kForgotten)) {
      if (report.host != Holder{}) view_.host = report.host;
      if (!member->is_silent() || !in_touch()) {
        view_.host_silence = std::min(view_.host_silence, report.host_silence);
        view_.meeting_silence = std::min(view_.meeting_silence, report.meeting_silence());
      }
    }
    dormant += report.is_dormant;
    view_.uptime = std::max(view_.uptime, report.uptime);
    view_.minutes_behind = std::max(newest ? view_.minutes_behind : 0, report.minutes_behind);
    view_.finalised = std::max(newest ? view_.finalised : Release{}, report.finalised);
    view_.chat_days = std::max(view_.chat_days, report.chat_days);
    if (!newest || report.tip > newest->tip) newest = &report;
  }
  // An idle host contacts the servers in turn, and may have been heard last by the one that has yet
  // to answer.
  for (Duration* silence : {&view_.host_silence, &view_.meeting_silence}) {
    if (*silence < 24h && awaits_a_server()) *silence = std::max(*silence - kHostsTurn, {});
  }
  view_.is_dormant = dormant > 0 && dormant >= needed();
  if (!newest) return;
  if (view_.history != newest->tip.reign.history) view_.kept = 0;
  view_.history = newest->tip.reign.history;
  view_.end = newest->end;
  view_.is_closed = newest->is_closed;
  view_.is_long_vacant = newest->is_long_vacant;
  view_.full = is_full();
  view_.may_take_back = newest->may_take_back;
  view_.wants_recalls = newest->wants_recalls;
  view_.withheld = newest->withheld;
  view_.founder = newest->founder;
  view_.kicker = newest->kicker;
  // A server that has promised a later reign may have copied the log too late for it to count.
  const auto runs_of = [&](const Connection& member) {
    const std::optional<Report>& report = member.report();
    const bool counts = report && report->tip.reign == newest->tip.reign &&
                        (needed() == 1 || report->promised == report->tip.reign);
    return counts ? &report->runs : nullptr;
  };
  const auto position_of = [](const Connection& member) {
    return member.report() ? member.report()->end.position : 0;
  };
  view_.kept = std::min(reached(view_.kept, runs_of, position_of), view_.end.position);
}

// An operator may turn one server into three, or three into one. Those that answer know best.
size_t Quorum::count_servers() const {
  std::pair<bool, size_t> best{false, 0};
  for (const Connection& connection : connections_) {
    const std::optional<Welcome>& welcome = connection.welcome();
    if (!welcome || welcome->keeper != view_.keeper) continue;
    best = std::max(best, {!connection.is_silent(), welcome->servers});
  }
  return best.second;
}

// The servers may know each other by private addresses, so those given to the client come first.
void Quorum::add_unlisted_servers(Alarm& alarm) {
  const auto is_awaited = [](const Connection& one) { return !one.welcome() && !one.is_silent(); };
  if (members_.empty() || members_.size() >= view_.servers ||
      std::ranges::any_of(connections_, is_awaited))
    return;
  const auto& addresses = view_.addresses;
  for (size_t server = 0; server < addresses.size() && connections_.size() < kMostConnections;
       ++server) {
    const auto is_it = [&](const Connection& one) {
      return one.address() == addresses[server] ||
             (one.welcome() && one.welcome()->keeper == view_.keeper &&
              one.welcome()->server == server);
    };
    if (!is_known(addresses[server]) || std::ranges::any_of(connections_, is_it)) continue;
    connections_.emplace_back(context_, addresses[server]);
    alarm.no_later_than(context_.now);
  }
}

void Quorum::review(bool settles, Alarm& alarm) {
  choose_keeper(settles, alarm);
  view_.servers = count_servers();
  members_.clear();
  if (!former_.empty()) drop_servers_that_moved();
  view_.other_keeper = false;
  view_.other_version = 0;
  for (Connection& connection : connections_) {
    if (connection.version() != kProtocolVersion) view_.other_version = connection.version();
    const std::optional<Welcome>& welcome = connection.welcome();
    if (!welcome || !view_.keeper) continue;
    if (welcome->keeper != view_.keeper) {
      view_.other_keeper = true;
      continue;
    }
    if (welcome->servers != view_.servers) continue;
    const auto same = std::ranges::find_if(members_, [&](const Connection* other) {
      return other->welcome()->server == welcome->server;
    });
    if (same == members_.end()) {
      members_.push_back(&connection);
    } else if ((*same)->is_silent() && connection.report() && !connection.is_silent()) {
      *same = &connection;
    }
  }
  if (!members_.empty())
    view_.addresses = members_.front()->welcome().value_or(Welcome{}).addresses;
  add_unlisted_servers(alarm);
  view_.status = status();
  view_.any_ban = std::ranges::any_of(members_, [](const Connection* member) {
    return status_at(*member) == AccessStatus::kBanned;
  });
  view_.link_was_replaced = std::ranges::any_of(members_, [](const Connection* member) {
    return member->report() && member->report()->link_was_replaced;
  });
  view_.demands_grants = std::cmp_greater_equal(
      std::ranges::count_if(members_,
                            [](const Connection* member) {
                              return member->report() && member->report()->demands_grants;
                            }),
      needed());
  review_log();
}

bool Quorum::in_touch() const {
  const auto answers = [](const Connection* member) {
    return member->report() && !member->is_silent();
  };
  return static_cast<size_t>(std::ranges::count_if(members_, answers)) >= needed();
}

bool Quorum::is_silent() const {
  const auto heard = std::ranges::count_if(connections_, std::not_fn(&Connection::is_silent));
  return static_cast<size_t>(heard) < std::min(needed(), connections_.size());
}

Duration Quorum::slowest(Duration (Connection::*time)() const) const {
  std::vector<Duration> times;
  for (const Connection* member : members_) {
    if (!member->is_silent()) times.push_back((member->*time)());
  }
  std::ranges::sort(times);
  return times.empty() ? 100ms : times[std::min(needed(), times.size()) - 1];
}

}  // namespace lanternhall::keeper
