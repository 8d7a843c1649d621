#include "core/keeper/client/appender.h"

#include <utility>

#include "core/keeper/wire/sealing.h"

namespace lanternhall::keeper {
namespace {

using enum Progress::State;

constexpr Duration kHeartbeat = 1s;
constexpr Duration kBetweenConfirmations = 250ms;  // that the host asks for
constexpr size_t kWindow = 8;                      // datagrams
// A burst of entries is gathered for this long. Otherwise each would be sent together with all
// before it, ahead of the host's audio.
constexpr Duration kBurstGathersFor = 10ms;
constexpr size_t kKeptForLaggards = 32;
constexpr size_t kSnapshotPartBytes = 940;
constexpr size_t kLongestListedChange = 80 + sizeof(Endorsement);
constexpr size_t kCertificateBytes = 300;
// If no quorum of servers can fetch the certificate's base in this time, the host stands again to
// get another base.
constexpr Duration kBaseWithin = 2s;
// A rival that has won shows its certificate within this and a few round trips.
constexpr Duration kRivalWithin = 600ms;

}  // namespace

Appender::Appender(ClientContext& context, Quorum& quorum, const Certificate& certificate,
                   const LogEnd& end, const std::optional<Secret>& key)
    : context_(context),
      quorum_(quorum),
      certificate_(certificate),
      key_(key.value_or(Secret{})),
      end_(end),
      before_(certificate.base().link),
      stored_index_(before_.index) {
  for (Connection& connection : quorum.all()) connection.following = {};
}

const Link& Appender::link_at(uint64_t index) const {
  return index == before_.index ? before_ : queue_[index - before_.index - 1].link;
}

void Appender::push(const Item& item, ByteView text) {
  Stamped stamped{reign(), encode(item), seal_text(context_.suite, key_, text, item)};
  LANTERNHALL_REQUIRE(stamped.item.size() + stamped.text.size() <= kMaxItemBytes);
  const Link link = next_link(context_.suite, link_at(last_index()), stamped);
  unsaved_bytes_ += stamped.item.size();
  queue_.push_back({std::move(stamped), link, end_.position});
}

void Appender::wrap_keys(std::vector<Change>& changes) const {
  for (Change& change : changes) {
    if (change.kind != Change::Kind::kLink) continue;
    change.wrapped = {tag_of_secret(context_.suite, change.secret),
                      masked(context_.suite, change.secret, key_)};
  }
}

void Appender::list(std::span<const Change> changes) {
  Item listing{Item::Kind::kListing};
  for (const Change& change : changes) {
    listing.changes.push_back(change);
    const bool is_full = encode(listing).size() + kLongestListedChange > kMaxItemBytes ||
                         listing.changes.size() == kMaxChangesPerListing;
    if (is_full || &change == &changes.back()) {
      push(listing);
      listing.changes.clear();
    }
  }
}

void Appender::open(Opening opening) {
  if (opening.afresh || before_.index == 0) {
    before_ = {};
    stored_index_ = 0;
    end_ = opening.snapshot ? opening.snapshot->covers : LogEnd{};
    key_ = context_.fresh_secret();
  }
  const MemberId self = context_.suite.member_id(context_.config.identity.key);
  push({.kind = Item::Kind::kBegin, .end = end_, .founding = certificate_.founding(self)});
  wrap_keys(opening.access);
  for (Change& change : opening.access) change.endorsement.reset();
  opening.access.insert(opening.access.end(), opening.warrants.begin(), opening.warrants.end());
  list(opening.access);
  if (opening.snapshot && before_.index == 0) offer(std::move(*opening.snapshot));
  while (snapshot_) push_snapshot_part();
  const auto append_all = [this](std::vector<Entry>& entries) {
    for (Entry& entry : entries) {
      std::erase_if(entry.changes,
                    [](const Change& change) { return change.kind != Change::Kind::kPresence; });
      append(std::move(entry));
    }
  };
  append_all(opening.entries);
  for (Sequel& sequel : opening.sequels) {
    end_.position = sequel.after;
    push({.kind = Item::Kind::kGap, .end = end_});
    append_all(sequel.entries);
    offer(std::move(sequel.snapshot));
    while (snapshot_) push_snapshot_part();
  }
  push({Item::Kind::kOpened});
}

void Appender::append(Entry entry) {
  LANTERNHALL_REQUIRE(!is_mute_ && entry.term <= reign().term &&
                      entry.changes.size() < kMaxChangesPerEntry);
  const uint64_t written = last_index() - certificate_.base().link.index;
  const bool follows_claim =
      written == 1 && !queue_.empty() &&
      Reader(queue_.back().stamped.item).fixed<Item::Kind>() == Item::Kind::kClaim;
  if (certificate_.closes_backlog() && (written == 0 || follows_claim))
    entry.changes.insert(entry.changes.begin(), Change::meeting());
  end_ = {entry.term, end_.position + 1};
  wrap_keys(entry.changes);
  Item item{.end = end_, .changes = std::move(entry.changes)};
  const ByteView body = entry.body;
  seal(context_.suite, key_, context_.fresh_number(), body.first(body.size() - entry.text_bytes),
       item);
  push(item, body.last(entry.text_bytes));
  queue_.back().written = entry.written;
}

void Appender::offer(Snapshot snapshot) {
  if (is_mute_ || snapshot.bytes.size() > kMaxSnapshotBytes) return;
  LANTERNHALL_REQUIRE(snapshot.covers.position <= end_.position);
  snapshot_ = std::move(snapshot);
  next_part_ = 0;
}

void Appender::push_snapshot_part() {
  if (!snapshot_) return;
  const ByteView bytes = snapshot_->bytes;
  Item item{Item::Kind::kSnapshotPart, snapshot_->covers, next_part_++,
            static_cast<uint32_t>(bytes.size() / kSnapshotPartBytes + 1)};
  const ByteView rest = bytes.subspan(item.part * kSnapshotPartBytes);
  seal(context_.suite, key_, context_.fresh_number(),
       rest.first(std::min(rest.size(), kSnapshotPartBytes)), item);
  push(item);
  if (next_part_ == item.parts) snapshot_.reset();
}

void Appender::drop_unsaved() {
  is_mute_ = true;
  snapshot_.reset();
  queue_.resize(stored_index_ - before_.index);
  unsaved_bytes_ = 0;
  stored_position_ = 0;
}

Time Appender::confirmed_at() const {
  return quorum_.reached(
      seconded_at_, [](const Connection& server) { return &server.following.runs; },
      [](const Connection& server) { return server.following.confirmed_at; });
}

bool Appender::is_late(const Connection& server) const {
  const Retry& retry = server.following.retry;
  return server.awaits_answer() && (retry.tries > 1 || retry.due <= context_.now);
}

// To excuse one server puts off the question to the third, so that one's lateness then counts as
// silence would. Servers that are behind are often late.
bool Appender::is_backed() const {
  const auto is_excused = [this](const Connection* server) {
    return server->was_excused() && !server->is_silent() && !context_.servers_are_behind();
  };
  const bool has_excused = std::ranges::any_of(quorum_.members(), is_excused);
  const auto backs = [&](const Connection* server) {
    return !server->is_silent() && server->following.state != kDeposed && !is_excused(server) &&
           !(has_excused && is_late(*server));
  };
  for (const Connection* a : quorum_.members()) {
    for (const Connection* b : quorum_.members()) {
      const std::optional<Report>& first = a->report();
      const std::optional<Report>& second = b->report();
      const bool may_agree = a != b && (!first || !second || first->runs.agree_with(second->runs));
      if (backs(a) && backs(b) && (quorum_.needed() == 1 || may_agree)) return true;
    }
  }
  return false;
}

// One server can show that a later reign has a certificate. Any other reason takes a quorum's word.
bool Appender::is_deposed() const {
  size_t opinions = 0;
  for (const Connection* server : quorum_.members()) {
    if (server->following.state != kDeposed) continue;
    if (quorum_.view().certified > reign() || ++opinions == quorum_.needed()) return true;
  }
  return false;
}

bool Appender::has_laggard() const {
  return std::ranges::any_of(quorum_.members(), [this](const Connection* server) {
    return !server->is_silent() && !held_by(server->following);
  });
}

bool Appender::others_suffice_without(const Connection& server) const {
  const auto is_prompt = [&](const Connection* other) {
    const Following& following = other->following;
    return other != &server && following.state == kFollows && following.stored == last_index() &&
           other->can_send() && !is_late(*other);
  };
  return stored_index_ == last_index() && static_cast<size_t>(std::ranges::count_if(
                                              quorum_.members(), is_prompt)) >= quorum_.needed();
}

// An outvoted host waits before it gives up its term. Standing at once with a higher one would undo
// a rival's election, and the rival would then do the same.
bool Appender::is_outbid() const {
  return context_.now - kBaseWithin >= stuck_since_ ||
         context_.now - kRivalWithin - 4 * quorum_.round_trip() >= outvoted_since_;
}

bool Appender::is_outvoted() const {
  // A server that has voted to reopen the call cannot be won back by any term of this history, so
  // the host does without one such server.
  size_t lost = 0;
  for (const Connection* server : quorum_.members()) {
    const std::optional<Report>& report = server->report();
    if (server->following.state != kOutbid || !report) continue;
    if (report->promised.history <= reign().history || ++lost == quorum_.needed()) return true;
  }
  return false;
}

void Appender::on_progress(Connection& from, const Report& report, const Progress& progress) {
  if (progress.reign != reign()) return;
  Following& server = from.following;
  const Following before = server;
  server.state = progress.state;
  server.runs = report.runs;
  server.reached = progress.reached;
  const bool follows = progress.state == kFollows;
  const bool is_new_run = report.runs.of != before.runs.of;
  if (follows && report.tip.reign == reign()) {
    server.stored = report.tip.link.index;
  } else if (follows || is_new_run) {
    server.stored = 0;
  }
  if (const Time asked_at = from.sent_at(report.serial); follows && asked_at != kLongAgo) {
    server.confirmed_at = std::max(server.confirmed_at, asked_at);
    if (progress.seconded) on_seconded(from, asked_at - *progress.seconded);
  }
  if (server.reached.index > before.reached.index && before.state == kFollows) {
    server.retry = {};
    if (server.sent > server.reached.index) from.back_off(server.retry, false);
  } else if (before.state && server.state != before.state) {
    server.sent = 0;
    server.retry = {};
  }
  advance_stored();
}

// A host that reaches only this server is still in office, but could store nothing. So it counts as
// confirmed only while a second server follows it, and no answer is newly missing.
void Appender::on_seconded(const Connection& from, Time confirmed_at) {
  bool has_second = false;
  bool is_in_doubt = false;
  for (Connection* other : quorum_.members()) {
    const Following& following = other->following;
    if (other == &from || !other->can_send() || other->is_silent()) continue;
    if (following.state != kFollows || held_by(following) != last_index()) continue;
    if (context_.servers_are_behind() ||
        (!context_.has_poor_line() && others_suffice_without(*other)))
      other->excuse();
    has_second = true;
    is_in_doubt |= other->awaits_answer();
  }
  if (has_second && !is_in_doubt) seconded_at_ = std::max(seconded_at_, confirmed_at);
}

void Appender::advance_stored() {
  const uint64_t index = quorum_.reached(
      stored_index_, [](const Connection& server) { return &server.following.runs; },
      [](const Connection& server) { return server.following.stored; });
  for (; !is_mute_ && stored_index_ < std::min(index, last_index()); ++stored_index_) {
    const Queued& queued = queue_[stored_index_ - before_.index];
    unsaved_bytes_ -= queued.stamped.item.size();
    stored_position_ = queued.position;
  }
  for (; stored_index_ - before_.index > kKeptForLaggards; queue_.pop_front()) {
    before_ = queue_.front().link;
  }
}

uint64_t Appender::send_items(Connection& server, uint64_t after) {
  // A server that is behind may not have accepted the certificate yet, so it is sent again.
  const Progress::State state = server.following.state.value_or(kUnclaimed);
  const bool claims = state == kUnclaimed || state == kBehind;
  Append append{reign(), claims ? std::optional(certificate_) : std::nullopt, link_at(after)};
  size_t cost = claims ? kCertificateBytes : 0;
  for (; after < last_index(); ++after) {
    const Queued& next = queue_[after - before_.index];
    const size_t skipped = append.items.size() - append.written.size();
    const bool is_dated = next.written != 0 && !next.stamped.text.empty();
    cost += cost_of(next.stamped);
    // A message has room for its first item's date beyond the budget.
    if (is_dated && !append.items.empty()) cost += skipped + sizeof next.written;
    if (cost > kItemsBudget) break;
    if (is_dated) {
      append.written.resize(append.items.size());
      append.written.push_back(next.written);
    }
    append.items.push_back(next.stamped);
  }
  server.send(std::move(append));
  return after;
}

std::optional<uint64_t> Appender::held_by(const Following& server) const {
  const bool follows = server.state == kFollows;
  const uint64_t index = server.reached.index;
  if (is_mute_) return std::nullopt;
  if (follows && index >= before_.index && index <= last_index() &&
      link_at(index) == server.reached)
    return index;
  // Until a server has answered, and in an opening that sets its log aside, it lacks everything.
  const bool has_all_items = before_.index == 0 || before_ == certificate_.base().link;
  const bool takes_them = follows || server.state.value_or(kUnclaimed) == kUnclaimed;
  return has_all_items && takes_them && server.stored == 0 ? std::optional(before_.index)
                                                           : std::nullopt;
}

// One server's seconded answer is enough to confirm the host, so the three servers are asked in
// turn. If an answer is late or not seconded, the next server is asked. Asking them all at that
// point would treble the heartbeats of every call just as the servers fell behind.
Time Appender::heartbeat_due(const Connection& server) const {
  const Time soonest = server.last_sent() + kHeartbeat;
  if (server.last_sent() < wanted_since_)
    return std::max(wanted_since_, server.last_sent() + kBetweenConfirmations);
  if (quorum_.needed() == 1) return soonest;
  // After a write all servers were last asked at the same time. The record's id then decides, so
  // that different calls begin with different servers.
  const auto place = [this](const Connection& one) {
    const size_t number = one.welcome() ? one.welcome()->server : 0;
    return std::pair(one.last_sent(), (number + context_.config.record.back()) % kMaxServers);
  };
  const Time latest = server.last_sent() + 3 * kConfirmedWithin;
  Time asked_at = server.last_sent();
  // This leaves time to ask a second server before the confirmation runs out.
  Time late_at = confirmed_at() + kConfirmedWithin - 2 * server.round_trip();
  // Without the third, the one that is late must answer before anything can be stored.
  const bool has_spare = std::ranges::none_of(quorum_.members(), &Connection::is_silent);
  for (const Connection* other : quorum_.members()) {
    const Following& following = other->following;
    if (!has_spare && other->awaits_answer() && !other->is_silent()) return latest;
    if (!other->can_send() || following.state != kFollows) continue;
    if (!other->awaits_answer() && place(*other) < place(server)) return latest;
    if (!other->is_silent()) asked_at = std::max(asked_at, other->last_sent());
    if (other->awaits_answer() && following.retry.tries <= 1)
      late_at = std::max(late_at, following.retry.due);
  }
  return std::clamp(std::min(asked_at + kHostsTurn, late_at), soonest, latest);
}

void Appender::serve(Connection& server, Alarm& alarm) {
  if (!server.can_send()) return;
  Following& following = server.following;
  const bool follows = following.state == kFollows;
  const std::optional<uint64_t> served_from = held_by(following);
  const uint64_t held = served_from.value_or(last_index());
  following.sent = std::clamp(following.sent, held, last_index());

  // A server that is ahead of the quorum may be naming a run that has ended.
  const bool is_ahead = following.stored > stored_index_ && !is_mute_;
  const bool is_idle = follows && served_from == last_index() && !server.awaits_answer();
  const Time due = !is_idle                  ? server.due(following.retry)
                   : server.owes_heartbeat() ? kLongAgo
                   : is_ahead                ? server.last_sent() + 2 * server.round_trip() + 50ms
                                             : heartbeat_due(server);
  const Time gathered = following.sent > held ? server.last_sent() + kBurstGathersFor : kLongAgo;
  const bool has_news =
      held < last_index() && following.told_of < last_index() && last_index() - held <= kWindow;
  if (has_news && gathered > context_.now) return alarm.no_later_than(gathered);
  const bool is_drained = follows && held < last_index() && following.sent == held;
  const bool is_fresh = (has_news || is_drained) && !server.is_silent();
  if (!is_fresh && due > context_.now) return alarm.no_later_than(due);
  const Time at_leisure = server.at_leisure();
  const bool seems_dead = server.is_silent() && quorum_.in_touch() && !context_.has_poor_line();
  if (!is_fresh && !is_idle && follows && at_leisure > context_.now &&
      (seems_dead || others_suffice_without(server)))
    return alarm.no_later_than(at_leisure);

  // What is unanswered goes again with what is new, if they fit together.
  uint64_t after = send_items(server, held);
  // A reign's first write is sent twice, since the whole call waits for it.
  if (!following.state && following.told_of == 0 && !opens(certificate_.purpose) &&
      !context_.config.has_streams)
    send_items(server, held);
  if (is_fresh) after = std::max(after, following.sent);
  for (size_t n = 1; follows && n < kWindow && after < last_index(); ++n)
    after = send_items(server, after);
  following.sent = after;
  following.told_of = last_index();
  if (is_idle || is_fresh) following.retry = {};
  if (follows && served_from == last_index() && !is_ahead) {
    server.await_answer(following.retry);
  } else {
    server.back_off(following.retry, !following.state);
  }
  alarm.no_later_than(following.retry.due);
}

void Appender::poll(Alarm& alarm) {
  // One part at a time, so that no entry waits behind more.
  if (stored_index_ == last_index()) push_snapshot_part();
  size_t behind = 0;
  size_t following = 0;
  for (Connection* server : quorum_.members()) {
    serve(*server, alarm);
    if (server->is_silent()) continue;
    behind += server->following.state == kBehind ? 1 : 0;
    following += server->following.state == kFollows ? 1 : 0;
  }
  const bool is_stuck = behind > 0 && following < quorum_.needed() && quorum_.in_touch();
  if (is_outvoted()) outvoted_since_ = std::min(outvoted_since_, context_.now);
  stuck_since_ = is_stuck ? std::min(stuck_since_, context_.now) : kNever;
}

}  // namespace lanternhall::keeper
