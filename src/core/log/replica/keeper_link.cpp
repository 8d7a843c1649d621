#include "core/log/replica/keeper_link.h"

#include "core/membership/ledger.h"

namespace lanternhall::control {

keeper::RecordId record_of(const PeerConfig& config) {
  return keeper::owned_record(*config.suite, config.deed, salt_of(config));
}

keeper::RecordId salt_of(const PeerConfig& config) {
  const CipherSuite& suite = *config.suite;
  const Secret beacon = config.beacon.value_or(Secret{});
  return keeper::record_of(
      suite, config.is_set_aside ? suite.derive(beacon, "lanternhall 1 set aside") : beacon);
}

std::optional<PublicKey> KeeperLink::own_keeper() const {
  const PublicKey& key = store_.seating().keeper;
  return key == kAnyKeeper ? std::nullopt : std::optional(key);
}

std::vector<Address> KeeperLink::servers() const {
  std::vector<Address> all = context_.config.rendezvous;
  all.insert(all.end(), unnamed_.begin(), unnamed_.end());
  return all;
}

keeper::Client& KeeperLink::open() {
  if (client_) return *client_;
  const PeerConfig& config = context_.config;
  const CipherSuite& suite = *config.suite;
  told_ = {.suite = &suite,
           .identity = suite.signing_key(config.identity),
           .boot = transport_.self().boot,
           .entropy = suite.derive(config.entropy, "keeper " + std::to_string(++opened_)),
           .servers = servers(),
           .record = record_of(config),
           .secret = config.call_secret,
           .code = config.invite_code,
           .earlier_secrets = retired_secrets_(),
           .keeper = own_keeper(),
           .receipt = store_.receipt(),
           .permit = keeper::permit_for(suite, config.token, record_of(config)),
           .is_page = config.is_tab,
           .has_streams = config.has_streams_to_servers};
  if (told_.permit == 0)
    told_.permit = static_cast<uint64_t>(store_.seating().permit.value_or(Permit{}));
  Listener& listener = *this;
  client_ = std::make_unique<keeper::Client>(told_, listener);
  return *client_;
}

void KeeperLink::close() {
  client_.reset();
  take_reading();
}

void KeeperLink::accept_any_keeper() {
  open().set_keeper({});
  told_.keeper = own_keeper();
}

bool KeeperLink::is_about_to_vote() const {
  return client_ && client_->in_touch() && client_->view().servers == 1 &&
         client_->view().uptime < keeper::kReceiptsWithin + 1s;
}

KeeperLink::Reading KeeperLink::take_reading() {
  before_gaps_.clear();
  return std::exchange(reading_, {});
}

void KeeperLink::on_datagram(const Address& from, ByteView datagram) {
  if (!client_) return;
  heard_at_ = context_.now;
  client_->handle_datagram(context_.now, from, datagram);
  if (client_->view().epoch) epoch_ = client_->view().epoch;
}

void KeeperLink::poll(Alarm& alarm) {
  if (!client_) return;
  const PeerConfig& config = context_.config;
  if (told_.secret != config.call_secret ||
      client_->view().status == keeper::AccessStatus::kShutOut)
    client_->set_earlier_secrets(retired_secrets_());
  if (told_.secret != config.call_secret || told_.code != config.invite_code)
    client_->set_invite(told_.secret = config.call_secret, told_.code = config.invite_code);
  if (told_.keeper != own_keeper()) client_->set_keeper(told_.keeper = own_keeper());
  const keeper::View& view = client_->view();
  const auto named =
      std::span(config.rendezvous).first(config.rendezvous.size() - config.spare_rendezvous);
  if (std::ssize(view.addresses) > std::ranges::count_if(named, is_known))
    unnamed_ = view.addresses;
  if (told_.servers != servers()) client_->set_servers(told_.servers = servers());
  client_->poll(context_.now);
  alarm.no_later_than(client_->deadline());
}

void KeeperLink::send(const Address& to, ByteView datagram) {
  transport_.count_sent(to, datagram.size());
  context_.driver.send(to, datagram, Cargo::kControl);
}

void KeeperLink::on_snapshot(const keeper::Snapshot& snapshot) {
  has_read_later_rules_ |=
      Ledger::has_later_rules({snapshot.covers.position, snapshot.bytes}, transport_);
  if (snapshot.follows_gap) before_gaps_.push_back(std::move(reading_));
  reading_ = {.snapshot = snapshot, .after = snapshot.covers.position};
}

void KeeperLink::on_entry(Position position, Term term, ByteView body) {
  has_read_later_rules_ |= names_later_rules(body);
  const bool follows =
      position > reading_.after && position <= reading_.after + reading_.entries.size() + 1;
  if (!follows) reading_ = {.after = position - 1};
  reading_.entries.resize(position - 1 - reading_.after);
  reading_.entries.push_back({term, {body.begin(), body.end()}});
}

bool KeeperLink::objects_to(const keeper::Holder& candidate, uint32_t hears) {
  return objects({candidate.member, candidate.boot}, hears);
}

}  // namespace lanternhall::control
