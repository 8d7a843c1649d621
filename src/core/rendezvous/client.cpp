#include "core/rendezvous/client.h"

#include <functional>
#include <utility>

namespace lanternhall {
namespace {

using Wish = rendezvous::Warrant::Wish;

// Servers that hold each call, so that losing one delays no join.
constexpr size_t kHolders = 2;
constexpr uint32_t kFailingAfterRequests = 3;
constexpr size_t kMostMovesTold = 8;

constexpr Duration kFirstRetry = 250ms;
constexpr Duration kSoonestRetry = 30ms;
constexpr uint32_t kQuickRetries = 3;
constexpr uint32_t kTriesAfterLoss = 12;
constexpr Duration kEagerSeekerRetry = 800ms;
constexpr Duration kSlowestRetry = 3s;
// A visitor is `disconnected` after 5 s without an answer. It retries this often, so that an outage
// of 2 s does not cause that.
constexpr Duration kVisitorsRetry = 2s;
// A seeker asks every server after the first of these, and slows down after the second.
constexpr Duration kSeekWidelyAfter = 2s;
constexpr Duration kSeekEagerlyFor = 30s;

}  // namespace

bool RendezvousClient::Server::silent() const { return asked - answered >= kFailingAfterRequests; }

RendezvousClient::RendezvousClient(Context& context, const CallId& call, const SigningKey& key)
    : context_(&context), call_(call), key_(key), servers_(context.config.rendezvous.size()) {
  make_tokens();
}

void RendezvousClient::make_tokens() {
  const CipherSuite& suite = *context_->config.suite;
  Secret chain = suite.hash(suite.derive(context_->config.entropy, "lanternhall 1 tokens"), call_);
  for (Server& server : servers_) {
    server.token = suite.short_hash(chain, {});
    chain = suite.derive(chain, "next");
  }
}

void RendezvousClient::set_role(Role role) {
  if (role == role_) return;
  const bool starts_seeking = role.seeking && !role_.seeking;
  const bool gains_duty = starts_seeking || (role.anchor && !role_.anchor) ||
                          (role_.hides && !role.hides && (role.anchor || role.seeking));
  const bool moves_up = role.anchor && role.rank != role_.rank;
  if (starts_seeking) seeking_since_ = context_->now;
  role_ = role;
  if (gains_duty) return hurry();
  // New anchors are coming, and each evicts the oldest entry. A living anchor refreshes its own, so
  // that a dead one's goes.
  for (Server& server : servers_) {
    const bool fresh = server.holds_identity && server.answered == server.asked &&
                       context_->now - server.asked_at < rendezvous::kQuickRefresh;
    if (moves_up && !fresh) server.due = context_->now;
  }
  plan();
}

void RendezvousClient::hurry() {
  wants_address_ = true;
  for (Server& server : servers_) {
    server.due = context_->now;
    server.retries = 0;
  }
  plan();
}

void RendezvousClient::on_reconnected(const Address& server) {
  for (size_t position = 0; position < servers_.size(); ++position) {
    if (context_->config.rendezvous[position] == server) servers_[position].due = context_->now;
  }
  plan();
}

std::vector<RendezvousClient::Outgoing> RendezvousClient::move_to(const CallId& call,
                                                                  const SigningKey& key) {
  std::vector<std::optional<Outgoing>> last(servers_.size());
  for (size_t position = 0; position < servers_.size(); ++position) {
    last[position] = withdrawal(position);
    Server& server = servers_[position];
    if (call != call_) server = {.moves = std::move(server.moves)};
    server.signature.reset();
  }
  if (call != call_) seeking_since_ = context_->now;
  call_ = call;
  key_ = key;
  moved_at_ = context_->now;
  make_tokens();
  std::vector<Outgoing> batch;
  for (size_t position = 0; position < servers_.size(); ++position) {
    std::optional<Outgoing>& outgoing = last[position];
    if (!outgoing || !outgoing->request.warrant) continue;
    Server& server = servers_[position];
    outgoing->request.warrant->destination = {call_, key_.key, server.token};
    if (server.moves.size() == kMostMovesTold) server.moves.erase(server.moves.begin());
    server.moves.push_back(*outgoing);
    batch.push_back(*outgoing);
  }
  on_identity_changed();
  hurry();
  return batch;
}

void RendezvousClient::on_identity_changed() {
  for (Server& server : servers_) {
    server.holds_identity = false;
    server.identity_sent_after = server.asked;
  }
}

// The call's id picks where in the list its holders start. The next server replaces one that
// fails, which is still tried so that it refills when it is back.
void RendezvousClient::plan() {
  deadline_ = kNever;
  if (!role_.anchor && !role_.seeking && !wants_address_) return;
  const bool widely = role_.seeking && context_->now - seeking_since_ >= kSeekWidelyAfter;
  const size_t first = Reader(call_).fixed<uint32_t>();
  const size_t named = servers_.size() - context_->config.spare_rendezvous;
  const size_t first_working =
      std::find_if_not(servers_.begin(), servers_.end(), std::mem_fn(&Server::failing)) -
      servers_.begin();
  size_t holders = 0;
  std::array<bool, 2> family_held{};  // a newcomer may have only one
  for (size_t i = 0; i < servers_.size(); ++i) {
    const size_t position = i < named ? (first + i) % named : i;
    if (i >= named && !(widely && is_known(context_->config.rendezvous[position]))) continue;
    Server& server = servers_[position];
    bool& held = family_held[is_ipv4(context_->config.rendezvous[position]) ? 0 : 1];
    // Members' lists differ once servers have been added, and every invite has the same head.
    const bool has_holders = holders >= kHolders && held;
    if (!widely && has_holders && position > first_working) continue;
    held |= !server.failing();
    holders += !server.failing();
    // The first anchor refreshes quickly at the first server of the list, and the second at the
    // others, so that they agree even if their lists differ. While a server fails, its anchor may
    // be dead or its one request lost, so both try it.
    const bool own = server.failing() ? i < kHolders && role_.rank < kHolders
                                      : role_.rank == (position == first_working ? 0 : 1);
    const bool quick = wants_address_ || own;
    const Time due = std::max(
        std::min({server.due, server.lost_at, quick ? server.quick_due : kNever}), context_->now);
    if (due < deadline_) {
      deadline_ = due;
      next_ = position;
    }
  }
}

void RendezvousClient::await_refresh(Server& server) {
  server.due = context_->now + context_->random.jittered(rendezvous::kSlowRefresh);
  server.quick_due = context_->now + context_->random.jittered(rendezvous::kQuickRefresh);
  if (context_->config.is_tab && server.holds_identity && server.answered == server.asked) {
    server.due = server.quick_due =
        context_->now + rendezvous::kPagesRefresh - context_->random.between({}, 1s);
  }
}

Duration RendezvousClient::retry_wait(const Server& server) {
  const uint32_t doublings = std::min(std::max(server.retries, kQuickRetries) - kQuickRetries, 8U);
  const bool eager = role_.seeking && context_->now - seeking_since_ < kSeekEagerlyFor;
  const Duration slowest = eager          ? kEagerSeekerRetry
                           : is_visiting_ ? kVisitorsRetry
                                          : kSlowestRetry;
  return context_->random.jittered(std::min(kFirstRetry * (1 << doublings), slowest));
}

std::optional<RendezvousClient::Outgoing> RendezvousClient::poll() {
  if (context_->now < deadline_) return std::nullopt;
  Server& server = servers_[next_];
  // This peer may have been cut off with part of the call, so it asks to be introduced to the rest.
  const bool seeking = role_.seeking || (server.failing() && !any_server_answers());
  Outgoing outgoing{context_->config.rendezvous[next_],
                    {call_, server.token, ++server.asked, server.cookie, role_.anchor, seeking}};
  rendezvous::Warrant warrant{key_.key};
  // A spare address may be the same server's, where a second place would push another seeker out.
  if (is_spare(next_) || role_.hides || (!role_.anchor && context_->now < server.passing_until)) {
    warrant.wish = Wish::kIntroductionOnly;
    server.identity_sent_after = server.asked;
  }
  outgoing.needs_identity =
      seeking || !server.holds_identity || server.listed_until <= context_->now;
  if (outgoing.needs_identity && server.answered > 0) {
    if (!server.signature)
      server.signature = context_->config.suite->sign(key_, signed_part(outgoing.request));
    warrant.signature = server.signature;
  }
  outgoing.request.warrant = warrant;
  ++server.retries;
  server.asked_at = context_->now;
  const Duration kept = role_.anchor ? rendezvous::kAnchorLifetime : rendezvous::kSeekerLifetime;
  server.listed_until = std::max(server.listed_until, context_->now + kept);
  await_refresh(server);
  // Only seekers retry a failing server quickly. The anchors of all calls together would overwhelm
  // it as it comes back.
  if (role_.seeking || !server.failing()) server.due = context_->now + retry_wait(server);
  // However seldom a visitor asks, a lost request must not pass for seconds without a server.
  const bool was_heard =
      is_visiting_ && server.answered > 0 && server.asked - server.answered < kTriesAfterLoss;
  server.lost_at = role_.seeking && was_heard ? context_->now + kFirstRetry : kNever;
  if (const Duration wait = std::exchange(server.repeat_after, {}); wait > 0s && role_.seeking)
    server.due = std::min(server.due, context_->now + wait);
  // A place in the last room shows this peer to those who are to be kept out.
  if (context_->now - moved_at_ >= rendezvous::kAnchorLifetime) server.moves.clear();
  if (!server.moves.empty()) server.due = std::min(server.due, context_->now + kFirstRetry);
  plan();
  return outgoing;
}

// A server of an earlier release cannot delete an entry, so the withdrawal replaces it with a note
// that nobody can open.
std::optional<RendezvousClient::Outgoing> RendezvousClient::withdrawal(size_t position) {
  static constexpr std::array<uint8_t, InviteKey::kOverheadBytes> kBlank{};
  Server& server = servers_[position];
  const bool listed = server.answered > 0 && server.listed_until > context_->now;
  if (!listed && server.moves.empty()) return std::nullopt;
  const rendezvous::Warrant warrant{key_.key, server.signature, {}, Wish::kWithdrawal};
  return Outgoing{
      context_->config.rendezvous[position],
      {call_, server.token, ++server.asked, server.cookie, false, false, kBlank, warrant}};
}

std::vector<RendezvousClient::Outgoing> RendezvousClient::withdrawals() {
  std::vector<Outgoing> batch;
  for (size_t position = 0; position < servers_.size(); ++position) {
    if (const std::optional<Outgoing> outgoing = withdrawal(position)) batch.push_back(*outgoing);
  }
  return batch;
}

std::optional<size_t> RendezvousClient::server_of(uint64_t token) const {
  const auto server = std::ranges::find(servers_, token, &Server::token);
  if (server == servers_.end()) return std::nullopt;
  return server - servers_.begin();
}

bool RendezvousClient::on_reply(size_t position, const rendezvous::Reply& reply) {
  Server& server = servers_[position];
  if (reply.serial <= server.answered || reply.serial > server.asked) return false;
  answered_since_ = std::min(answered_since(), context_->now);
  heard_at_ = context_->now;
  server.answered = reply.serial;
  server.lost_at = kNever;
  wants_address_ = false;
  if (std::exchange(server.full, reply.full) != reply.full && reply.full) {
    context_->driver.warn(
        {Cause::kServerFull,
         "a rendezvous is full, so nobody can join through it until it has room"});
  }
  const bool new_cookie = std::exchange(server.cookie, reply.cookie) != reply.cookie;
  if (new_cookie) server.signature.reset();
  const bool holds_identity = reply.proven && reply.serial > server.identity_sent_after;
  if ((holds_identity && !reply.full) || context_->now - moved_at_ >= rendezvous::kAnchorLifetime)
    server.moves.clear();
  const bool lost_place = std::exchange(server.holds_identity, holds_identity) && !reply.proven;
  if (holds_identity && !role_.seeking) {
    server.retries = 0;
    await_refresh(server);
  } else if (!reply.proven && (new_cookie || lost_place) &&
             (role_.anchor || role_.seeking || reply.count == 0)) {
    server.due = context_->now;  // nothing was stored, and nobody was told of this peer
    // A join depends on that request, and by now it is known how long an answer takes.
    server.repeat_after = std::max(2 * (context_->now - server.asked_at), kSoonestRetry);
    // A newcomer that has been shown an anchor does not list itself at once. Otherwise every
    // newcomer would leave an entry behind, which others would call in vain.
    if (reply.count > 0 && is_known(reply.entries[0].address))
      server.passing_until = server.asked_at + kFirstRetry;
  }
  plan();
  return true;
}

Time RendezvousClient::answered_since() const {
  const bool goes_on = any_server_answers() && heard_at_ >= context_->thawed_at &&
                       context_->now - heard_at_ < rendezvous::kAnchorLifetime;
  return goes_on ? answered_since_ : kNever;
}

bool RendezvousClient::is_spare(size_t server) const {
  return server + context_->config.spare_rendezvous >= servers_.size();
}

bool RendezvousClient::any_server_answers() const {
  return std::ranges::any_of(servers_, &Server::answers);
}

bool RendezvousClient::any_server_is_full() const {
  return std::ranges::any_of(servers_,
                             [](const Server& server) { return server.full && !server.silent(); });
}

}  // namespace lanternhall
