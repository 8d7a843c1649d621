#include "core/keeper/server/server.h"

#include <bitset>
#include <deque>
#include <utility>

#include "core/keeper/server/activity.h"
#include "core/keeper/server/earlier_store.h"
#include "core/keeper/server/elections.h"
#include "core/keeper/server/trust.h"

namespace lanternhall::keeper {
namespace {

// The calendar is saved this often. Otherwise the time that an idle server ran before a crash would
// count as a stop.
constexpr Duration kSaveCalendarEvery = 1h;
constexpr RowId kRowsUnderWay = 512;
// While the disk is this far behind, requests are dropped. Clients send them again.
constexpr size_t kMostUnwrittenBytes = 64'000'000 / kShards;

// Nobody answers in a group whose first server has yet to meet both partners, so that server may
// still go back to being alone.
bool has_joined_a_group(const Meta& meta) {
  const auto is_met = [](const Meta::Partner& partner) { return partner.seen.run != 0; };
  return meta.servers == kMaxServers &&
         (!meta.began_alone || std::ranges::count_if(meta.partners, is_met) == kMaxServers - 1);
}

// Why this server must not use that disk, if it must not.
std::optional<Condition> refusal_of(const Meta& meta, const ServerContext& context) {
  const ServerConfig& config = context.config;
  if (!has_joined_a_group(meta)) return std::nullopt;
  if (!config.restore && (context.is_lone() || meta.server != config.server))
    return Condition::kMisplaced;
  if (context.is_lone() && !config.has_new_key) return Condition::kNeedsNewKey;
  return std::nullopt;
}

bool has_outgrown_this_release(const Partner& partner) {
  return partner.releases() && partner.releases()->finalised > this_release();
}

// The minutes since an opening's lines were first written. A server that has lost them has only
// dates to go by. `date` is the earlier of its own and the host's, so one fast clock erases
// nothing.
std::vector<uint32_t> ages_of(const Append& append, Duration date) {
  const auto now = static_cast<uint32_t>(date / 1min);
  std::vector<uint32_t> ages = append.written;
  for (uint32_t& age : ages) age = age == 0 ? 0 : now - std::min(age, now);
  return ages;
}

}  // namespace

class Server::Parts {
 public:
  Parts(const ServerConfig& config, Storage& storage, Output& output, Time now)
      : context(config, storage, output, now), refusal_(refusal_of(journal.meta(), context)) {
    if (refusal_) return;
    context.send_to_host = std::bind_front(&Parts::send_to_host, this);
    context.has_visitors = std::bind_front(&Connections::has_any, &connections);
    const Duration date = std::max(config.wall_clock, {});
    journal.chat_days = config.limits.chat_days;
    const RowId last_row = journal.meta().last;
    journal.begin_run(date, config.run_step);
    if (journal.meta().is_of_store_2) migrate_store_2(journal, context.records, now);
    journal.edit_meta().calendar.start(date + (now - config.wall_clock_read_at.value_or(now)),
                                       now.time_since_epoch(), last_row, config.stop_id());
    set_time(now);
    context.records.save_the_idle();
    context.runs.of[config.server] = journal.run();
    take_place();
    for (size_t index = 0; index < context.servers(); ++index) {
      if (index != config.server) partners_.emplace_back(context, index, partners_);
    }
    trust.start();
    share_with_other_shards();
  }

  void set_time(Time now) {
    Meta& meta = journal.edit_meta();
    const Time before = std::exchange(context.now, now);
    meta.calendar.advance(now - before);
    meta.minute = meta.calendar.now() / 1min;
  }

  bool on_date(Duration date) {
    const bool was_set = journal.edit_meta().calendar.set_date(date);
    if (!was_set && context.now < save_calendar_at_) return false;
    save_calendar_at_ = context.now + kSaveCalendarEvery;
    journal.hurry();
    return was_set;
  }

  uint64_t placement() const { return journal.meta().placements.of[context.config.server]; }

  Condition condition() const {
    if (journal.is_damaged()) return Condition::kDamaged;
    if (refusal_) return *refusal_;
    if (std::ranges::any_of(partners_, &Partner::refuses_this_disk)) return Condition::kForeign;
    if (journal.meta().is_superseded && journal.meta_is_durable()) return Condition::kSuperseded;
    if (!context.is_lone() && placement() > context.config.placement && journal.meta_is_durable())
      return Condition::kMoved;
    if (former_partners_.count() > 1) return Condition::kOutnumbered;
    if (std::ranges::any_of(partners_, has_outgrown_this_release)) return Condition::kOutdated;
    if (journal.durable_batch() == 0) return Condition::kStarting;
    return trust.is_in_service() ? Condition::kServing : Condition::kCatchingUp;
  }

  void on_datagram(const Address& from, const Address& source, ByteView datagram) {
    ++context.counters.datagrams;
    const std::optional<Header> header = header_of(datagram);
    if (!header || (context.config.shard && shard_of(header->connection) != context.shard))
      return void(++context.counters.malformed);
    learn_from_other_shards();
    if (header->type == Type::kPartner) return on_partner_datagram(from, *header, datagram);
    if (header->type == Type::kReset) return trust.on_dismissal(datagram);
    if (in_own_version(header->type) == Type::kPartner) {
      ++context.counters.of_other_versions;
      return void(++context.counters.malformed);
    }
    // What is said while the first batch is written is held back until then.
    if (condition() > Condition::kServing || !trust.may_answer()) return;
    if (auto heard = connections.on_datagram(from, source, *header, datagram)) {
      if (heard->is_new) policy_.examine_receipt(heard->visitor);
      on_request(heard->visitor, heard->request);
    }
  }

  void poll() {
    alarm.clear();
    if (condition() > Condition::kServing) return;
    context.host_watch.go_on(context.now);
    share_with_other_shards();
    learn_from_other_shards();
    for (Partner& partner : partners_) partner.poll(alarm);
    for (Partner& partner : partners_) partner.usage_check().poll(alarm);
    activity.poll();
    trust.review(alarm);
    for (Partner& partner : partners_) partner.follow(alarm);
    if (!journal.meta().distrusted) elections_.poll(alarm);
    connections.poll(alarm);
    context.records.review_hosting(context.now, alarm);
    context.records.poll(context.now, alarm, [this](const RecordId& id) {
      return connections.has_any(id) || std::ranges::any_of(partners_, [&](Partner& partner) {
               return partner.copier().is_copying(id);
             });
    });
    if (journal.chat_days > 0) context.records.expire(context.now, alarm);
    journal.poll(context.now, alarm);
  }

  bool knows_what_is_idle(Time now) {
    const auto is_followed = [&](Partner& partner) {
      const auto& [copied, seen] = journal.meta().partners[partner.index()];
      return now < partner.silent_at() && partner.serves() && copied.run == seen.run &&
             copied.row + kRowsUnderWay >= seen.row;
    };
    return now - context.started >= kHostsReturnWithin &&
           std::ranges::all_of(partners_, is_followed);
  }

  bool hears(size_t index) const {
    return std::ranges::any_of(partners_, [&](const Partner& partner) {
      return partner.index() == index && partner.is_heard();
    });
  }

  std::optional<Releases> releases_of(size_t index) const {
    const auto partner = std::ranges::find(partners_, index, &Partner::index);
    return partner != partners_.end() && partner->is_heard() ? partner->releases() : std::nullopt;
  }

  std::bitset<kMaxServers> partners_known_since(Time time) const {
    std::bitset<kMaxServers> known;
    for (const Partner& partner : partners_) known[partner.index()] = partner.known_at() >= time;
    return known;
  }

  void ask_partners(const std::shared_ptr<Inquiry>& inquiry) {
    for (Partner& partner : partners_) partner.usage_check().ask(inquiry);
    alarm.no_later_than(context.now);
  }

  ServerContext context;
  Journal& journal = context.journal;
  const RowId first_rows = journal.meta().last;
  Quotas quotas{context};
  Connections connections{context, quotas};
  Alarm alarm;
  Trust trust{context, partners_};
  ActivityReader activity{context, partners_};

 private:
  // Notes on the disk whether it is now alone or one of three, and what that start means for it.
  void take_place() {
    const ServerConfig& config = context.config;
    const bool is_lone = context.is_lone();
    Meta& meta = journal.commit_meta();
    const bool is_empty = meta.servers == 0;
    meta.left_three = is_lone && (meta.left_three || has_joined_a_group(meta));
    meta.went_on_alone = meta.went_on_alone && meta.left_three;
    meta.is_superseded = meta.is_superseded && !config.restore;
    meta.began_alone =
        !config.restore && (meta.began_alone || meta.servers == 1 || (is_empty && is_lone));
    // Three servers that grow from this one begin afresh.
    if (is_lone || meta.servers == 1) meta.partners = {};
    if (is_lone) {
      meta.placements = {};
      meta.placed = 0;
    }
    if (meta.servers != context.servers()) meta.custodies = {};
    meta.server = context.runs.server;
    meta.servers = static_cast<uint8_t>(context.servers());
    if (config.restore || (is_empty && is_lone)) meta.era = journal.run();
    meta.distrusted = !is_lone && !config.restore && (meta.distrusted || is_empty);
    meta.is_restored = !is_lone && (config.restore || meta.is_restored);
  }

  // Others read these with each datagram, so they are written only if they differ.
  void share_with_other_shards() {
    Commons& commons = *context.commons;
    const Meta& meta = journal.meta();
    if (auto& era = commons.eras[context.shard]; era != meta.era) {
      if (journal.lists_run(meta.era)) commons.own_era = meta.era;
      era = meta.era;
    }
    if (auto& era = commons.outlived[context.shard]; era != meta.outlived) era = meta.outlived;
    if (auto& records = commons.records[context.shard]; records != meta.records)
      records = meta.records;
  }

  void learn_from_other_shards() {
    for (const Run era : context.commons->eras) {
      if (era > context.era()) context.take_era(era);
    }
    for (const Run era : context.commons->outlived) {
      if (era > journal.meta().outlived) journal.commit_meta().outlived = era;
    }
    if (context.commons->found_old && !context.was_found_old) context.distrust_disk();
  }

  // Under overload, requests to create a call or to read one from its start wait. A call that is
  // under way needs neither.
  bool must_wait(const Visitor& visitor, const Request& request) {
    if (journal.unwritten_bytes() > kMostUnwrittenBytes) return true;
    if (const auto* read = std::get_if<Read>(&request.body)) {
      return (context.is_behind && read->after == 0 && !read->from) ||
             !quotas.take_read(visitor.source);
    }
    const auto* ballot = std::get_if<Ballot>(&request.body);
    return context.is_behind && ballot && ballot->purpose == Purpose::kCreate;
  }

  void on_partner_datagram(const Address& from, const Header& header, ByteView datagram) {
    const size_t sender = PartnerLink::sender_of(datagram);
    for (Partner& partner : partners_) {
      if (partner.index() != sender) continue;
      partner.on_datagram(from, header, datagram);
      return trust.review(alarm);
    }
    ++context.counters.malformed;
    if (!journal.meta().left_three || sender >= kMaxServers) return;
    const Secret theirs = context.config.former_secret.value_or(context.config.secret);
    if (!journal.meta().went_on_alone) {
      if (const auto posture = PartnerLink::overhear(context.suite, theirs, header, datagram);
          posture && posture->serves && !posture->misses_third)
        former_partners_[sender] = true;
      return;
    }
    if (!journal.meta_is_durable()) return;
    const Bytes dismissal = Notary(context.suite, theirs).dismissal_of(header.connection);
    if (dismissal.size() <= datagram.size()) context.send(from, dismissal);
  }

  void send_to_host(const RecordId& id, ByteView datagram) {
    const Record* record = context.records.find(id, context.now);
    for (const Visitor* visitor : connections.of(id)) {
      if (record && visitor->holder == record->promises().host.holder)
        return context.send(visitor->address, datagram);
    }
  }

  Record* record_of(Visitor& visitor) {
    if (!visitor.record) visitor.record = context.records.find(visitor.shown.record, context.now);
    return visitor.record;
  }

  void on_request(Visitor& visitor, const Request& request) {
    if (const auto* stance = std::get_if<Stance>(&request.body)) {
      return elections_.on_stance(visitor, *stance);
    }
    if (const Record* record = record_of(visitor); record && record->awaits_removal()) return;
    if (must_wait(visitor, request)) {
      if (std::holds_alternative<Append>(request.body)) ++context.counters.shed_writes;
      return void(++context.counters.shed);
    }
    Report::Answer answer;
    if (const auto* ballot = std::get_if<Ballot>(&request.body)) {
      answer = elections_.on_ballot(visitor, *ballot);
    } else if (const auto* append = std::get_if<Append>(&request.body)) {
      answer = on_append(visitor, *append, request);
    }
    Record* record = record_of(visitor);
    if (const auto* read = std::get_if<Read>(&request.body)) {
      return policy_.answer_read(visitor, record, request.serial, *read);
    }
    policy_.report(visitor, record, request.serial, answer);
  }

  // An opening depends on no earlier item, so its certificate would also be accepted by three
  // servers that have since lost all that followed it, and their era cannot show that. So a server
  // that does not remember the vote waits for a partner.
  bool may_be_outlived(const Certificate& certificate, const Record* record) const {
    const auto is_remembered = [this](const Vote& vote) {
      return journal.lists_run(vote.runs.of[context.config.server]);
    };
    return !context.is_lone() && opens(certificate.purpose) && !(record && record->has_log()) &&
           std::ranges::none_of(certificate.votes, is_remembered);
  }

  // False if the certificate is none of this keeper's.
  bool take_certificate(const Visitor& visitor, const Certificate& certificate) {
    const RecordId& id = visitor.shown.record;
    if (!context.notary.accepts(certificate, id, visitor.holder, context.servers())) return false;
    Record& record = context.records.find_or_make(id, context.now);
    Promises promises = record.promises();
    if (certificate.reign <= promises.host.reign || certificate.reign < record.certified()) {
      return true;
    }
    promises.host = {certificate.reign,
                     visitor.holder,
                     certificate.base(),
                     opens(certificate.purpose),
                     certificate.founding(visitor.holder.member),
                     certificate.closes_backlog()};
    promises.raise_to(certificate.reign);
    record.set_promises(promises);
    if (promises.host.founding.era == context.era())
      context.host_watch.note(id, visitor.holder.member, certificate.reign.term,
                              promises.host.opens, context.now);
    if (journal.meta().left_three) journal.edit_meta().went_on_alone = true;
    ++context.counters.certificates;
    return true;
  }

  // See Progress::seconded. The servers follow each other's journals anyway, for all calls at once.
  std::optional<Duration> seconding_of(const Record& record, const Reign& reign) const {
    Time latest = kLongAgo;
    for (const Partner& partner : partners_) {
      const bool counts = context.runs.of[partner.index()] != 0 && partner.posture().counts_you;
      if (counts && partner.is_heard() && partner.serves())
        latest = std::max(latest, partner.known_at());
    }
    if (latest == kLongAgo || record.promises().heard > reign) return std::nullopt;
    return context.now - latest;
  }

  // The host keeps only the latest items, so a gap before them is filled from the partners. If none
  // can tell this server what it lacks, it asks for that through the host.
  void fetch_for_host(const RecordId& id, const Tip& target) {
    const bool is_cut_off = std::ranges::all_of(partners_, &Partner::is_silent);
    for (Partner& partner : partners_)
      is_cut_off ? partner.copier().want_now(id, target) : partner.copier().hurry(id);
  }

  Progress on_append(Visitor& visitor, const Append& append, const Request& request) {
    using enum Progress::State;
    const Reign& reign = append.reign;
    if (const Record* known = record_of(visitor);
        known && (known->is_removed() || known->is_suspended()))
      return {reign, kUnclaimed};
    if (append.certificate && may_be_outlived(*append.certificate, record_of(visitor)))
      return {reign, kBehind};
    if (append.certificate && !take_certificate(visitor, *append.certificate)) {
      return {reign, kOutbid};
    }
    Record* record = record_of(visitor);
    if (!record || record->certified() < reign) return {reign, kUnclaimed};
    if (record->certified() > reign) return {reign, kDeposed};
    const Promises::Host& host = record->promises().host;
    if (host.reign != reign || host.holder != visitor.holder) return {reign, kUnclaimed};
    const bool is_banned = record->tip().reign == reign &&
                           record->access().role_of(visitor.holder.member) == Role::kBanned;
    if (is_banned || host.founding.era != context.era()) return {reign, kDeposed};
    const bool is_outbid = record->promises().promised > reign;
    // An outbid host cannot mark a new meeting, so its heartbeat must not make the last one seem to
    // go on.
    if (request.sent && (!is_outbid || record->host_silence() < kMeetingEndsAfter))
      record->hear_host(std::max(context.now - context.started - *request.sent, {}),
                        request.unattended_s * 1s);
    if (is_outbid) return {reign, kOutbid};
    // A host that is out of quota gives way when a quorum tells it so. Otherwise no moderator could
    // get in to make room.
    const bool has_room = quotas.has_room(*record, visitor.holder.member);
    const auto could_host = [&](const Visitor* one) {
      return quotas.has_room(*record, one->holder.member);
    };
    if (!has_room && std::ranges::any_of(connections.of(record->id()), could_host))
      return {reign, kBehind};

    size_t bytes = 0;
    for (const Stamped& item : append.items) bytes += cost_of(item) + sizeof(Node);
    if (bytes > 0 && has_room && quotas.take_bytes(visitor.source, bytes)) {
      record->write(append.previous, append.items,
                    ages_of(append, std::min(visitor.date, journal.meta().calendar.date())));
      context.records.tidy(*record);
    } else if (bytes > 0) {
      ++context.counters.shed;
      ++context.counters.shed_writes;
    }
    if (append.previous.index > std::max(record->tip().link.index, host.base.link.index))
      fetch_for_host(record->id(), {reign, append.previous});
    if (const std::optional<Link> reached = record->reached())
      return {reign, kFollows, *reached, seconding_of(*record, reign)};
    for (Partner& partner : partners_) partner.copier().want_now(record->id(), host.base);
    return {reign, kBehind};
  }

  std::optional<Condition> refusal_;
  AccessPolicy policy_{context, connections, quotas};
  Elections elections_{context, connections, policy_, quotas, journal.meta().servers != 0};
  std::deque<Partner> partners_;
  std::bitset<kMaxServers> former_partners_;  // that still serve
  Time save_calendar_at_ = context.started + kSaveCalendarEvery;
};

Server::Server(const ServerConfig& config, Storage& storage, Output& output, Time now) {
  LANTERNHALL_REQUIRE(config.servers.empty()
                          ? config.server == 0
                          : config.servers.size() == kMaxServers && config.server < kMaxServers);
  parts_ = std::make_unique<Parts>(config, storage, output, now);
  parts_->alarm.no_later_than(now);
}

Server::~Server() = default;

void Server::handle_datagram(Time now, const Address& from, const Address& source,
                             ByteView datagram, Pace pace) {
  parts_->context.is_behind = pace == Pace::kBehind;
  parts_->set_time(now);
  parts_->on_datagram(from, source, datagram);
}

void Server::handle_write_done(Time now, bool durable) {
  parts_->journal.on_write_done(now, durable);
  ++(durable ? parts_->context.counters.commits : parts_->context.counters.failed_commits);
}

bool Server::handle_date(Time now, Duration date) {
  parts_->set_time(now);
  return parts_->on_date(std::max(date, {}));
}

void Server::poll(Time now) {
  parts_->set_time(now);
  parts_->poll();
}

Time Server::deadline() const { return parts_->alarm.due(); }

void Server::set_short_of_room(bool is_short) { parts_->quotas.set_short_of_room(is_short); }

std::bitset<kMaxServers> Server::partners_known_since(Time time) const {
  return parts_->partners_known_since(time);
}

std::shared_ptr<const Inquiry> Server::inquire(Time now, std::vector<RecordId> records,
                                               Duration idle) {
  parts_->set_time(now);
  const auto inquiry = std::make_shared<Inquiry>(Inquiry{std::move(records), idle});
  if (!inquiry->records.empty()) parts_->ask_partners(inquiry);
  return inquiry;
}

Listing Server::listing_of(Time now, const RecordId& record) {
  parts_->set_time(now);
  const Head head = parts_->context.records.head_of(record);
  return {record,
          head.log.node.end.position,
          head.bytes,
          head.idle_time(parts_->journal.meta().calendar),
          parts_->connections.has_any(record),
          head.removed.has_value(),
          head.suspension.is_on()};
}

std::optional<Listing> Server::listing_after(Time now, const RecordId& record) {
  const std::optional<RecordId> next = parts_->context.records.after(record);
  return next ? std::optional(listing_of(now, *next)) : std::nullopt;
}

void Server::remove(Time now, const RecordId& record) {
  Record* found = parts_->context.records.find(record, now);
  if (found && !found->is_removed()) found->set_fate({found->tip()});
}

bool Server::is_removed_by_quorum(Time now, const RecordId& record) {
  const Record* found = parts_->context.records.find(record, now);
  return found && found->is_removed_by_quorum();
}

bool Server::withdraw_removal(Time now, const RecordId& record) {
  Record* found = parts_->context.records.find(record, now);
  if (found && found->awaits_removal()) found->set_fate({});
  return !found || !found->is_removed();
}

bool Server::set_suspended(Time now, const RecordId& record, bool is_suspended) {
  Record* found = parts_->context.records.find(record, now);
  if (!found || !found->has_log() || found->is_removed()) return false;
  found->set_suspension(found->head().suspension.next(is_suspended));
  return true;
}

bool Server::has_quorum_for_suspension(Time now, const RecordId& record) {
  const Record* found = parts_->context.records.find(record, now);
  return found && found->has_quorum_for_suspension();
}

uint64_t Server::try_disk() {
  parts_->journal.hurry();
  return parts_->journal.open_batch();
}

bool Server::has_synced(uint64_t batch) const { return parts_->journal.durable_batch() >= batch; }

bool Server::knows_what_is_idle(Time now) const { return parts_->knows_what_is_idle(now); }

void Server::move_server(size_t server, const Address& address) {
  parts_->context.addresses.at(server) = address;
  parts_->connections.renew_welcome();
}

bool Server::hears(size_t partner) const { return parts_->hears(partner); }

std::optional<Releases> Server::releases_of(size_t partner) const {
  return parts_->releases_of(partner);
}

void Server::set_tokens(std::vector<std::string> tokens) {
  parts_->quotas.set_tokens(std::move(tokens));
}

void Server::retire(Time now) {
  parts_->set_time(now);
  parts_->journal.hurry();  // or the time since the last batch would count as part of the stop
  parts_->trust.retire();
}

bool Server::has_retired() const { return parts_->trust.has_retired(); }

std::vector<Stop> Server::stops() const { return parts_->journal.meta().calendar.stops(); }

void Server::state_stop(Time now, uint32_t id, Duration length) {
  parts_->set_time(now);
  parts_->journal.commit_meta().calendar.state_stop(id, length);
  parts_->context.records.hurry_expiry();
}

uint64_t Server::placement() const { return parts_->placement(); }

ActivityBatch Server::read_activity(Time now) {
  parts_->set_time(now);
  return condition() == Condition::kServing ? parts_->activity.read() : ActivityBatch{};
}

void Server::acknowledge_activity(RowId through) { parts_->activity.acknowledge(through); }

Condition Server::condition() const { return parts_->condition(); }

bool Server::lacks_proof() const { return parts_->trust.lacks_proof(); }

void Counters::add(const Counters& other) {
  for (const auto counter :
       {&Counters::datagrams,     &Counters::malformed,      &Counters::handshakes,
        &Counters::votes,         &Counters::objections,     &Counters::certificates,
        &Counters::rows,          &Counters::commits,        &Counters::failed_commits,
        &Counters::pages_read,    &Counters::pages_copied,   &Counters::denied,
        &Counters::refused_calls, &Counters::refused_tokens, &Counters::shed,
        &Counters::shed_writes,   &Counters::records,        &Counters::loaded_records,
        &Counters::connections,   &Counters::held_replies,   &Counters::journal_bytes}) {
    this->*counter += other.*counter;
  }
  of_other_versions += other.of_other_versions;
  times_forgotten = std::max(times_forgotten, other.times_forgotten);
}

Counters Server::counters() const {
  Counters counters = parts_->context.counters;
  const Meta& meta = parts_->journal.meta();
  counters.rows = meta.last - parts_->first_rows;
  counters.records = meta.records;
  counters.loaded_records = parts_->context.records.loaded();
  counters.connections = parts_->connections.size();
  counters.held_replies = parts_->connections.held_replies();
  counters.journal_bytes = meta.bytes;
  return counters;
}

}  // namespace lanternhall::keeper
