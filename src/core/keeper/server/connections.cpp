#include "core/keeper/server/connections.h"

#include "core/gateway/protocol.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kCookiePeriod = 10s;
constexpr Duration kIdleLifetime = 30s;
constexpr Duration kIdleLifetimeOfPage = 60s;  // see ClientConfig::is_page
constexpr Duration kWelcomesSavedFor = 20ms;
constexpr Duration kSupersededAfter = 1s;
constexpr size_t kMostHeldReplies = 131'072 / kShards;
constexpr size_t kMostOutsiders = 16'384;
// Every member of the largest call may be connected, and from two addresses.
constexpr size_t kMostPerRecord = 1024;

SigningKey signing_key_of(const CipherSuite& suite, const Secret& keeper_secret) {
  return suite.signing_key(suite.derive(keeper_secret, "lanternhall 1 keeper key"));
}

}  // namespace

PublicKey key_of(const CipherSuite& suite, const Secret& keeper_secret) {
  return signing_key_of(suite, keeper_secret).key;
}

Connections::Connections(ServerContext& context, Quotas& quotas)
    : context_(context),
      quotas_(quotas),
      exchange_secret_(context.suite.derive(context.config.entropy, "keeper exchange")),
      cookie_secret_(context.suite.derive(context.config.entropy, "keeper cookies")) {
  renew_welcome();
}

void Connections::renew_welcome() {
  const SigningKey key = signing_key_of(context_.suite, context_.config.secret);
  welcome_ = {key.key, context_.suite.exchange_key(exchange_secret_), context_.runs.server,
              static_cast<uint8_t>(context_.servers())};
  for (const Address& server : context_.addresses) welcome_.addresses.push_back(server);
  welcome_.signature = context_.suite.sign(key, welcome_.signed_part());
}

Connections::Kind Connections::kind_of(const Connection& connection) {
  if (!connection.admitted) return kOutsider;
  return gateway::is_page(connection.visitor.address) ? kPage : kProgram;
}

Time Connections::end_of(const Connection& connection) {
  return connection.heard + (kind_of(connection) == kPage ? kIdleLifetimeOfPage : kIdleLifetime);
}

uint64_t Connections::cookie_for(const Address& from, const PublicKey& exchange, Time at) const {
  const auto period = static_cast<uint64_t>(at.time_since_epoch() / kCookiePeriod);
  return context_.suite.short_hash(cookie_secret_, encode(from, exchange, period));
}

std::optional<Connections::Heard> Connections::on_datagram(const Address& from,
                                                           const Address& source,
                                                           const Header& header,
                                                           ByteView datagram) {
  if (header.type == Type::kRequest) return on_request(from, header, datagram);
  if (header.type == Type::kEnter) return on_enter(from, source, header, datagram);
  on_hello(from, header, datagram);
  return std::nullopt;
}

void Connections::on_hello(const Address& from, const Header& header, ByteView datagram) {
  const std::optional<Hello> hello = decode<Hello>(datagram.subspan(Header::kBytes));
  if (header.type != Type::kHello || !hello) {
    ++context_.counters.malformed;
    return;
  }
  // A Welcome is cheap, but the Enter that follows it is not. So an overloaded server sheds the
  // Hello.
  if (context_.is_behind ||
      (hello->can_wait &&
       !welcomes_.take(context_.now, context_.config.limits.between_welcomes, kWelcomesSavedFor))) {
    ++context_.counters.shed;
    return;
  }
  welcome_.cookie = cookie_for(from, hello->exchange, context_.now);
  context_.send(from, encode(Header{Type::kWelcome, header.connection}, welcome_));
}

std::optional<Connections::Heard> Connections::on_enter(const Address& from, const Address& source,
                                                        const Header& header, ByteView datagram) {
  const CipherSuite& suite = context_.suite;
  Reader in(datagram.subspan(Header::kBytes));
  const auto enter = read_as<Enter>(in);
  const ConnectionId id = header.connection;
  if (!in.ok() || id != id_of(enter.exchange, shard_of(id)))
    return ++context_.counters.malformed, std::nullopt;
  if (enter.cookie != cookie_for(from, enter.exchange, context_.now) &&
      enter.cookie != cookie_for(from, enter.exchange, context_.now - kCookiePeriod)) {
    context_.send(from, encode(Header{Type::kReset, id}));
    return std::nullopt;
  }
  if (Visitor* known = find(id)) {
    return known->address == from ? std::optional(Heard{*known, request_ = {}}) : std::nullopt;
  }
  if (context_.is_behind ||
      size() - orders_[kOutsider].size() >= context_.config.limits.connections ||
      !quotas_.take_handshake(source)) {
    return ++context_.counters.shed, std::nullopt;
  }
  const std::optional<Secret> agreed = suite.agree(exchange_secret_, enter.exchange);
  if (!agreed) return ++context_.counters.malformed, std::nullopt;
  const Secrets secrets = secrets_of(suite, *agreed, enter.exchange, welcome_.exchange);
  Opener opener(suite, secrets.to_server);
  const auto opened = opener.open(datagram, Header::kBytes + Enter::kBytes);
  std::optional<Credentials> shown =
      opened ? decode_message<Credentials>(opened->text) : std::nullopt;
  if (!shown || shard_of(shown->record) != shard_of(id) ||
      !suite.verify(shown->identity, shown->signed_part(enter.exchange, welcome_.exchange),
                    shown->signature)) {
    return ++context_.counters.malformed, std::nullopt;
  }
  const Holder holder{suite.member_id(shown->identity), shown->boot};
  if (shown->receipt && !context_.notary.accepts(*shown->receipt, shown->record, holder.member)) {
    shown->receipt.reset();
  }

  drop_abandoned(shown->record, holder, from);
  if (orders_[kOutsider].size() >= kMostOutsiders) drop(orders_[kOutsider].front());
  if (by_record_.count(shown->record) >= kMostPerRecord) {
    const std::vector<Visitor*> present = of(shown->record);
    const auto outsider =
        std::find_if(present.rbegin(), present.rend(),
                     [this](const Visitor* one) { return !table_.at(one->id).admitted; });
    drop((outsider != present.rend() ? *outsider : present.back())->id);
  }
  ++context_.counters.handshakes;
  by_record_.emplace(shown->record, id);
  // A replayed Enter gives the same secrets again, so packet numbers continue above all that were
  // ever used.
  const Connection connection{{.id = id,
                               .address = from,
                               .source = source,
                               .shown = *shown,
                               .holder = holder,
                               .date = shown->date * 1s},
                              {suite, secrets.to_client, sealed_},
                              opener,
                              context_.now,
                              false,
                              orders_[kOutsider].insert(orders_[kOutsider].end(), id)};
  return Heard{table_.emplace(id, connection).first->second.visitor, request_ = {}, true};
}

std::optional<Connections::Heard> Connections::on_request(const Address& from, const Header& header,
                                                          ByteView datagram) {
  const auto found = table_.find(header.connection);
  // A server that was frozen reads its socket before poll() has dropped what is idle.
  if (found == table_.end() || found->second.visitor.address != from ||
      end_of(found->second) <= context_.now) {
    // An overloaded server sends no reset. The client's Enter may only have been put off, and a new
    // handshake would add to the load.
    if (!context_.is_behind) context_.send(from, encode(Header{Type::kReset, header.connection}));
    return std::nullopt;
  }
  Connection& connection = found->second;
  const auto opened = connection.opener.open(datagram);
  std::optional<Request> request = opened ? decode_message<Request>(opened->text) : std::nullopt;
  if (!request) return ++context_.counters.malformed, std::nullopt;
  const bool follows_gap = connection.serial != 0 && request->serial > connection.serial + 1;
  context_.losses.on_request(context_.now, connection.visitor.shown.record, follows_gap);
  connection.serial = std::max(connection.serial, request->serial);
  connection.heard = context_.now;
  connection.visitor.round_trip = request->round_trip;
  connection.visitor.date = request->date * 1s;
  Order& order = order_of(connection);
  order.splice(order.end(), order, connection.place);
  return Heard{connection.visitor, request_ = std::move(*request)};
}

void Connections::set_admitted(const Visitor& visitor, bool admitted) {
  Connection& connection = table_.at(visitor.id);
  if (connection.admitted == admitted) return;
  Order& before = order_of(connection);
  connection.admitted = admitted;
  Order& after = order_of(connection);
  after.splice(after.end(), before, connection.place);
}

Visitor* Connections::find(ConnectionId id) {
  const auto found = table_.find(id);
  return found == table_.end() ? nullptr : &found->second.visitor;
}

std::vector<Visitor*> Connections::of(const RecordId& record) {
  std::vector<Connection*> found;
  for (auto [at, end] = by_record_.equal_range(record); at != end; ++at) {
    found.push_back(&table_.at(at->second));
  }
  std::ranges::stable_sort(found, std::greater{}, &Connection::heard);
  std::vector<Visitor*> visitors(found.size());
  std::ranges::transform(found, visitors.begin(), [](Connection* one) { return &one->visitor; });
  return visitors;
}

// A client whose answers all wait for the disk gives its connection up, and makes another.
void Connections::drop_abandoned(const RecordId& record, const Holder& holder,
                                 const Address& from) {
  if (held_.empty() || context_.now < held_.begin()->second.since + kSupersededAfter) return;
  for (const Visitor* earlier : of(record)) {
    if (earlier->holder == holder && earlier->address == from) drop(earlier->id);
  }
}

void Connections::drop(ConnectionId id) {
  const auto found = table_.find(id);
  order_of(found->second).erase(found->second.place);
  auto listed = by_record_.lower_bound(found->second.visitor.shown.record);
  while (listed->second != id) ++listed;
  by_record_.erase(listed);
  for (const Waiting::iterator held : found->second.held) held_.erase(held);
  table_.erase(found);
}

void Connections::send(ConnectionId to, const Reply& reply) {
  const auto found = table_.find(to);
  if (found == table_.end()) return;
  ++sealed_;
  context_.send(found->second.visitor.address,
                found->second.sealer.seal(encode(Header{Type::kReply, to}), encode(reply)));
}

void Connections::send_after(BatchId batch, ConnectionId to, const Reply& reply) {
  batch = std::max(batch, context_.journal.meta_batch());
  const bool overtakes = !held_.empty() && held_.begin()->first <= batch;
  if (batch <= context_.journal.durable_batch() && !overtakes) return send(to, reply);
  const auto found = table_.find(to);
  if (found == table_.end()) return;
  std::vector<Waiting::iterator>& own = found->second.held;
  std::erase_if(own, [&](Waiting::iterator held) {
    const bool is_superseded =
        held->first == batch && held->second.since + kSupersededAfter <= context_.now;
    if (is_superseded) held_.erase(held);
    return is_superseded;
  });
  if (held_.size() >= kMostHeldReplies) return void(++context_.counters.shed);
  own.push_back(held_.emplace(batch, Held{to, reply, context_.runs, context_.now}));
}

void Connections::poll(Alarm& alarm) {
  while (!held_.empty() && held_.begin()->first <= context_.journal.durable_batch()) {
    Held& held = held_.begin()->second;
    if (auto* report = std::get_if<Report>(&held.reply))
      report->held_ms = static_cast<uint32_t>((context_.now - held.since) / 1ms);
    // A reply is dropped if one of the runs that it names no longer counts, since the partners have
    // already been told all that was confirmed in that run's name.
    if (held.runs.of == context_.runs.of) send(held.to, held.reply);
    std::erase(table_.at(held.to).held, held_.begin());
    held_.erase(held_.begin());
  }
  for (const Order& order : orders_) {
    while (!order.empty() && end_of(table_.at(order.front())) <= context_.now) {
      drop(order.front());
    }
    if (!order.empty()) alarm.no_later_than(end_of(table_.at(order.front())));
  }
}

}  // namespace lanternhall::keeper
