// Plays many calls at a real keeper, with the members' own client, and then checks that the keeper
// holds all that it has confirmed. `keeper_load --help` has the options.
//
// Once every call is open, it prints a JSON line each half second with the waits of the entries
// that were stored in it, and the boot clock's time at which the newest was written. When stdin
// ends it stops writing, has another member elected in each call, and prints how many stored
// entries those lack. The servers must be on loopback, or each have a `load_front`.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <utility>

#include "core/keeper/client/client.h"
#include "homes.h"
#include "page_sockets.h"
#include "runtime/os/entropy.h"
#include "thrifty_suite.h"

namespace lanternhall::keeper {
namespace {

constexpr size_t kBodyBytes = 150;
constexpr size_t kTextBytes = 60;
constexpr size_t kAtOnce = 384;  // calls that open or are read back
constexpr size_t kListedAtFirst = 8;
constexpr Position kEntriesForEachJoin = 4;
constexpr size_t kStoredForEachReadBack = 20;
constexpr Duration kReportEvery = 500ms;

struct Options {
  size_t calls = 0;
  double writes = 0;
  std::vector<Address> servers;
  size_t deputies = 0;
  size_t stored = 0;
  double deaths = 0;
  double loss = 0;
  int round_trip_ms = 0;
  size_t page_calls = 0;
  std::vector<Address> http;
  uint32_t block = 1;
  uint16_t front = 0;
};

class Load {
 public:
  explicit Load(Options options) : options_(std::move(options)) {
    for (size_t n = 0; n < kAtOnce; ++n) open_next();
    if (options_.page_calls > 0) poll_pages();
  }

  int run() {
    loop_.run();
    fmt::print("{{\"stored\":{},\"lost\":{}}}\n", stored_, lost_);
    return lost_ == 0 ? 0 : 1;
  }

 private:
  struct Call;

  struct Member final : Client::Listener {
    Member(Load& owner, Call& its_call, uint32_t its_home)
        : load(owner), call(its_call), home(its_home), client(load.config_for(call), *this) {
      if (!call.is_of_pages) return;
      page = std::make_unique<PageSockets>(
          load.loop_, load.homes_.address_of(home), load.options_.http,
          [this](size_t server, ByteView datagram) {
            load.on_datagram(home, load.options_.servers[server], datagram);
          });
    }
    Member(const Member&) = delete;
    ~Member() override { load.by_home_[home] = nullptr; }

    void send(const Address& to, ByteView datagram) override {
      const std::vector<Address>& servers = load.options_.servers;
      if (page)
        return page->send_datagram(std::ranges::find(servers, to) - servers.begin(), datagram);
      if (!load.loses()) load.homes_.send(home, to, datagram);
    }
    void on_snapshot(const Snapshot& /*snapshot*/) override {}
    void on_entry(Position position, Term /*term*/, ByteView body) override {
      if (position == read + 1 && std::ranges::equal(body, body_at(call, position)))
        read = position;
    }
    bool objects_to(const Holder& /*candidate*/, uint32_t /*hears*/) override { return true; }
    Duration date() const override { return unix_time(); }

    Load& load;
    Call& call;
    uint32_t home;
    Client client;
    std::unique_ptr<PageSockets> page;
    Timer timer{load.loop_, [this] { load.attend(*this); }};
    Position read = 0;
  };

  enum class Stage : uint8_t { kOpening, kLive, kElecting, kIdle, kReadingBack };

  struct Call {
    bool is_live = false;  // or else it ends once it is open
    bool is_of_pages = false;
    Stage stage = Stage::kOpening;
    Secret secret = random_secret();
    std::vector<std::unique_ptr<Member>> members;  // the host first
    size_t runs = 0;
    Term term = 1;
    Position stored = 1;
    std::vector<Time> unsaved;  // when each was written
    Time host_died = kNever;    // until its successor has stored something
  };

  static Bytes body_at(const Call& call, Position position) {
    Bytes body(kBodyBytes, static_cast<uint8_t>(position));
    Writer out(body);
    Encoder{out}.fixed(position, call.secret);
    return body;
  }

  // A call's few people come back as new runs.
  SigningKey identity_of(const Call& call, size_t run) const {
    return suite_.signing_key(suite_.hash(call.secret, encode(run % (options_.deputies + 2))));
  }

  ClientConfig config_for(Call& call) const {
    const size_t run = call.runs++;
    return {&suite_,          identity_of(call, run),         BootId{run + 1}, random_secret(),
            options_.servers, record_of(suite_, call.secret), call.secret};
  }

  bool loses() { return random_.unit() < options_.loss; }

  Member& add_member(Call& call) {
    while (by_home_[next_home_] != nullptr) next_home_ = (next_home_ + 1) % Homes::kCount;
    Member& member = *call.members.emplace_back(std::make_unique<Member>(*this, call, next_home_));
    by_home_[next_home_] = &member;
    member.timer.set(loop_.now());
    return member;
  }

  void poll_pages() {
    PageSockets::poll_all();
    page_timer_.set(loop_.now() + 1ms);
  }

  void on_datagram(uint32_t home, const Address& from, ByteView datagram) {
    Member* const member = by_home_[home];
    if (member == nullptr || (!member->page && loses())) return;
    member->client.handle_datagram(loop_.now(), from, datagram);
    attend(*member);
  }

  void attend(Member& member) {
    Call& call = member.call;
    Member& host = *call.members.front();
    if (&member == &host) review_office(call, host);
    member.client.poll(loop_.now());
    member.timer.set(member.client.deadline());
    // A ballot may also be refused in a poll, when the wait for a dead server ends.
    if (host.client.office() == Office::kRefused) return host.timer.set(loop_.now());
    const auto is_connected = [](const auto& one) { return one->client.in_touch(); };
    if (call.stage == Stage::kOpening) {
      if (host.client.stored() == 0) return;
      while (call.is_live && call.members.size() <= options_.deputies)
        add_member(call).client.stay_connected(true);
      if (std::ranges::all_of(call.members, is_connected)) on_opened(call);
    } else if (&member == &host && call.stage == Stage::kLive) {
      note_stored(call, host.client.stored());
    } else if (call.stage == Stage::kReadingBack && host.client.office() != Office::kStanding &&
               !host.client.is_reading()) {
      on_read_back(call, host);
    }
  }

  void review_office(Call& call, Member& host) {
    Client& client = host.client;
    if (client.office() == Office::kRefused) {
      if (client.refusal() == Refusal::kTermTaken) return stand(call);
      if (call.stage != Stage::kReadingBack || client.refusal() != Refusal::kMustReopen)
        throw std::runtime_error(std::string(explain(client.refusal())));
      // A keeper that has forgotten elects nobody, but shows what it still holds.
      client.resign();
      client.read(0);
    }
    if (client.office() != Office::kElected) return;
    if (call.stage == Stage::kOpening) {
      Opening opening{.access = {Change::link(suite_, call.secret)},
                      .entries = {entry_at(call, 1)}};
      for (size_t n = 0; n < kListedAtFirst; ++n)
        opening.access.push_back(Change::admit(MemberId{random_.next()}));
      for (size_t run = 0; call.is_live && run < options_.deputies + 2; ++run)
        opening.access.push_back(Change::admit(suite_.member_id(identity_of(call, run).key)));
      client.open(std::move(opening));
    } else if (call.stage == Stage::kElecting) {
      count_lost(call, host);
      call.stage = Stage::kLive;
      client.lead();
      call.unsaved.push_back(loop_.now());
      for (Position next = client.base().position; next < call.stored + call.unsaved.size();)
        client.append(entry_at(call, ++next));
    }
  }

  Entry entry_at(const Call& call, Position position) {
    Entry entry{call.term, body_at(call, position)};
    // A later meeting would be given no text.
    if (call.is_live) entry.text_bytes = kTextBytes;
    if (position % kEntriesForEachJoin == 0)
      entry.changes = {Change::admit(MemberId{random_.next()})};
    return entry;
  }

  void note_stored(Call& call, Position stored) {
    for (; call.stored < stored; ++call.stored, ++stored_) {
      waits_.push_back(to_ms(loop_.now() - call.unsaved.front()));
      newest_ = std::max(newest_, call.unsaved.front());
      call.unsaved.erase(call.unsaved.begin());
      if (const Time died = std::exchange(call.host_died, kNever); died != kNever)
        takeovers_.push_back(to_ms(loop_.now() - died));
    }
  }

  void open_next() {
    const size_t number = calls_.size();
    if (number == options_.stored + options_.calls) return;
    const bool is_live = number >= options_.stored;
    Call& call = calls_.emplace_back(
        Call{is_live, is_live && number - options_.stored < options_.page_calls});
    add_member(call).client.stand({Purpose::kCreate, {0, 1}});
  }

  void end(Call& call) {
    call.stage = Stage::kIdle;
    loop_.post([&call] { call.members.clear(); });
  }

  void on_opened(Call& call) {
    call.stage = Stage::kLive;
    if (!call.is_live) end(call);
    if (++open_ == options_.stored + options_.calls)
      ticker_.set(next_write_ = next_death_ = next_report_ = loop_.now());
    open_next();
  }

  // A plain read asks one server, which may lag. A winner reads the newest log of a quorum.
  void stand(Call& call) {
    Member& candidate = call.members.empty() ? add_member(call) : *call.members.front();
    const Purpose purpose = call.stage == Stage::kOpening ? Purpose::kCreate : Purpose::kElect;
    candidate.client.stand({purpose, {0, ++call.term}});
    candidate.timer.set(loop_.now());
  }

  void kill_host(Call& call) {
    if (call.stage != Stage::kLive) return;
    call.members.erase(call.members.begin());
    add_member(call).client.stay_connected(true);
    call.stage = Stage::kElecting;
    call.host_died = next_death_;
    stand(call);
  }

  void write(Call& call) {
    if (call.stage != Stage::kLive) return;
    Member& host = *call.members.front();
    call.unsaved.push_back(next_write_);
    host.client.append(entry_at(call, call.stored + call.unsaved.size()));
    attend(host);
  }

  // A tenth of the calls have a third of the writes.
  Call& busy_call() {
    return calls_[options_.stored + random_.below(random_.below(options_.calls) + 1)];
  }

  Duration gap_at(double rate) {
    return scaled(1us, 0.5 - 1e6 * std::log1p(-random_.unit()) / rate);
  }

  void tick() {
    const Time now = loop_.now();
    // Each counts from when it was due, so that a stall here or there is not hidden.
    for (; next_write_ <= now; next_write_ += gap_at(options_.writes)) write(busy_call());
    for (; options_.deaths > 0 && next_death_ <= now; next_death_ += gap_at(options_.deaths))
      kill_host(calls_[options_.stored + random_.below(options_.calls)]);
    if (next_report_ <= now) {
      fmt::print(
          "{{\"newest_s\":{},\"waits_ms\":[{:.1f}],\"takeovers_ms\":[{:.1f}],\"lags_ms\":[{:.1f}]}}"
          "\n",
          to_seconds(newest_.time_since_epoch()), fmt::join(waits_, ","),
          fmt::join(takeovers_, ","), to_ms(homes_.take_lag()));
      std::fflush(stdout);
      waits_.clear();
      takeovers_.clear();
      next_report_ = now + kReportEvery;
    }
    ticker_.set(std::min(next_write_, next_report_));
  }

  void on_input() {
    if (char ignored = 0; ::read(STDIN_FILENO, &ignored, 1) > 0) return;
    loop_.post([this] {
      if (!input_) return;
      input_.reset();
      ticker_.set(kNever);
      for (size_t n = 0; n < kAtOnce; ++n) read_next();
    });
  }

  void read_next() {
    if (next_to_read_ == calls_.size()) return;
    Call& call = calls_[next_to_read_];
    next_to_read_ = call.is_live
                        ? next_to_read_ + 1
                        : std::min(next_to_read_ + kStoredForEachReadBack, options_.stored);
    ++reading_;
    if (!call.members.empty()) {
      call.members.front()->client.resign();
      if (call.members.size() == 1) add_member(call);
      std::swap(call.members[0], call.members[1]);
    }
    call.stage = Stage::kReadingBack;
    stand(call);
  }

  void count_lost(const Call& call, const Member& reader) {
    if (reader.read >= call.stored) return;
    lost_ += call.stored - reader.read;
    const Client& client = reader.client;
    fmt::print(stderr, "read {} of {} entries: office {}, base {}, standing {}, term {}. {}\n",
               reader.read, call.stored, static_cast<int>(client.office()), client.base().position,
               static_cast<int>(client.view().status), call.term, explain(client.refusal()));
  }

  void on_read_back(Call& call, const Member& reader) {
    count_lost(call, reader);
    end(call);
    read_next();
    if (--reading_ == 0) loop_.stop();
  }

  Options options_;
  ThriftySuite suite_;
  EventLoop loop_;
  Homes homes_{loop_, options_.block, options_.front, options_.round_trip_ms * 1ms,
               std::bind_front(&Load::on_datagram, this)};
  std::vector<Member*> by_home_{Homes::kCount};
  std::deque<Call> calls_;  // the stored ones first
  Timer ticker_{loop_, [this] { tick(); }};
  Timer page_timer_{loop_, [this] { poll_pages(); }};
  std::optional<Watch> input_{std::in_place, loop_, STDIN_FILENO, [this] { on_input(); }};
  Random random_{Reader(random_secret()).fixed<uint64_t>()};
  uint32_t next_home_ = 0;
  Time next_write_;
  Time next_death_;
  Time next_report_;
  Time newest_;
  std::vector<double> waits_;
  std::vector<double> takeovers_;
  size_t open_ = 0;
  size_t next_to_read_ = 0;
  size_t reading_ = 0;
  uint64_t stored_ = 0;
  uint64_t lost_ = 0;
};

auto into(std::vector<Address>& addresses) {
  return [&addresses](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) addresses.push_back(parse_address(text));
  };
}

int run(int count, char** words) {
  using Texts = std::vector<std::string>;
  Options options;
  CLI::App app("Plays many calls at a keeper");
  app.add_option("calls", options.calls, "Live ones")->required();
  app.add_option("writes", options.writes, "A second, in all")->required();
  app.add_option_function<Texts>("servers", into(options.servers))->required();
  app.add_option("--deputies", options.deputies, "Who stay connected beside each host");
  app.add_option("--stored", options.stored, "Further calls, which end once they are open");
  app.add_option("--deaths", options.deaths, "Of hosts, a second");
  app.add_option("--loss", options.loss, "The share of datagrams that is lost each way");
  app.add_option("--round-trip-ms", options.round_trip_ms, "That is added, but not for pages");
  app.add_option("--page-calls", options.page_calls, "Live calls whose members use WebSockets")
      ->needs(app.add_option_function<Texts>("--http", into(options.http), "Of each server"));
  app.add_option("--block", options.block, "Of loopback addresses")
      ->check(CLI::Range(1U, kBlocks - 1));
  app.add_option("--front", options.front, "Use the front this many ports above each server");
  CLI11_PARSE(app, count, words);
  if ((options.calls + kAtOnce) * (options.deputies + 2) > Homes::kCount)
    throw std::runtime_error("one process has too few addresses for so many calls");
  return Load(std::move(options)).run();
}

}  // namespace
}  // namespace lanternhall::keeper

int main(int count, char** words) try {
  return lanternhall::keeper::run(count, words);
} catch (const std::exception& error) {
  std::fprintf(stderr, "keeper_load: %s\n", error.what());
  return 2;
}
