// Plays the anchors of many calls, and a stream of newcomers, against running rendezvous servers.
// Each is the peers' own RendezvousClient. Prints four JSON lines a second until it is killed,
// and ends with an error at the first wrong answer. BLOCK is one of loopback addresses. FRONT
// is 0, or how many ports above each server its `load_front` is.
//
//   rendezvous_load CALLS JOINS_A_SECOND BLOCK FRONT SERVER...

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <map>
#include <unordered_map>
#include <utility>

#include "core/rendezvous/client.h"
#include "homes.h"
#include "runtime/os/entropy.h"

namespace lanternhall {
namespace {

using namespace rendezvous;

constexpr size_t kNoteBytes = 200;  // a usual card, sealed
constexpr size_t kSealedIdentityBytes = 160;
// Anchors start evenly over one refresh, and newcomers after that.
constexpr Duration kWarmUp = kSlowRefresh;
constexpr Duration kRoundTrip = 40ms;
constexpr Duration kGiveUpAfter = 2s;
// People arrive together as a meeting begins, and a server lets only the first of those in
// unchecked.
constexpr uint64_t kArriveTogether = 4;

// What a note says here, so that every answer can be checked.
struct Note {
  uint64_t call = 0;
  uint64_t newcomer = 0;  // 0 for an anchor
  uint64_t home = 0;
};

class NoDriver final : public Driver {
  void send(const Address& /*to*/, ByteView /*datagram*/, Cargo /*cargo*/) override {}
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}
};

class Load {
 public:
  Load(uint64_t calls, double joins_a_second, uint32_t block, uint16_t front,
       std::vector<Address> servers)
      : calls_(calls),
        mean_join_gap_(1e6 / joins_a_second),
        homes_(
            loop_, block, front, kRoundTrip,
            [this](uint32_t home, const Address&, ByteView datagram) { receive(home, datagram); }) {
    if (calls * (kAnchorsPerCall + 1) > Homes::kCount)
      throw std::runtime_error("one process has too few addresses for so many calls");
    context_.config.rendezvous = std::move(servers);
    arrivals_.set(started_);
    report_.set(started_ + kWarmUp + 2s);
  }

  void run() { loop_.run(); }

 private:
  struct Member {
    Member(Load& load, const Note& its_note)
        : note(its_note),
          client(load.context_, load.call_id(note.call), load.key_of(note.call)),
          timer(load.loop_, [&load, this] { load.poll(*this); }) {}

    Note note;
    RendezvousClient client;
    Timer timer;
    std::vector<uint64_t> tokens;
    Time arrived;  // as scheduled, so that a late start counts against the result
    bool listed = false;
    bool introduced = false;
  };

  CallId call_id(uint64_t call) const {
    return std::bit_cast<CallId>(std::array{Random(call).next(), fleet_});
  }

  const SigningKey& key_of(uint64_t call) {
    const auto [place, is_new] = keys_.try_emplace(call);
    if (is_new) place->second = real_suite().signing_key(real_suite().hash({}, call_id(call)));
    return place->second;
  }

  void start(Member& member, RendezvousClient::Role role) {
    member.client.set_role(role);
    poll(member);
  }

  void refresh_context() {
    context_.now = loop_.now();
    Writer(context_.config.entropy).fixed(context_.random.next());
  }

  void admit_arrivals() {
    const uint64_t all = calls_ * kAnchorsPerCall;
    while (anchors_.size() < all && started_ + kWarmUp * anchors_.size() / all <= loop_.now()) {
      refresh_context();
      const uint64_t call = anchors_.size() % calls_;
      const size_t rank = anchors_.size() / calls_;
      start(anchors_.emplace_back(*this, Note{call, 0, anchors_.size()}),
            {.anchor = true, .rank = rank});
    }
    while (next_join_ <= loop_.now()) {
      refresh_context();
      if (joins_ % kArriveTogether == 0) beginning_ = context_.random.below(calls_);
      ++joins_;
      const Note note{beginning_, joins_, all + joins_ % (Homes::kCount - all)};
      Member& newcomer = newcomers_.try_emplace(joins_, *this, note).first->second;
      newcomer.arrived = next_join_;
      start(newcomer, {.seeking = true});
      next_join_ += scaled(1us, 0.5 - mean_join_gap_ * std::log1p(-context_.random.unit()));
    }
    arrivals_.set(anchors_.size() < all ? loop_.now() + 1ms : next_join_);
  }

  void poll(Member& member) {
    context_.now = loop_.now();
    while (auto outgoing = member.client.poll()) {
      std::array<uint8_t, kNoteBytes> note{};
      Writer(note).fixed(member.note);
      outgoing->request.note = note;
      if (auto& warrant = outgoing->request.warrant; warrant && outgoing->needs_identity)
        warrant->sealed_identity = ByteView(note).first(kSealedIdentityBytes);
      const uint64_t token = outgoing->request.token;
      if (by_token_.emplace(token, &member).second) member.tokens.push_back(token);
      std::array<uint8_t, kMaxBytes> buffer;
      Writer out(buffer);
      write(out, outgoing->request);
      homes_.send(member.note.home, outgoing->server, out.written());
    }
    member.timer.set(member.client.deadline());
  }

  static void require(bool is_right) {
    if (!is_right) throw std::runtime_error("a server gave a wrong answer");
  }

  Member* owner(uint64_t token, uint32_t home) {
    const auto found = by_token_.find(token);
    if (found == by_token_.end()) return nullptr;
    require(found->second->note.home == home);
    return found->second;
  }

  Note checked(const Member& receiver, const Entry& entry) {
    const auto note = Reader(entry.note).fixed<Note>();
    require(note.call == receiver.note.call && entry.address.ip == homes_.address_of(note.home).ip);
    return note;
  }

  void receive(uint32_t home, ByteView datagram) {
    context_.now = loop_.now();
    if (const auto introduction = read_introduction(datagram)) {
      const Member* anchor = owner(introduction->token, home);
      if (anchor == nullptr || anchor->note.newcomer != 0) return;
      const auto newcomer = newcomers_.find(checked(*anchor, introduction->entry).newcomer);
      if (newcomer == newcomers_.end()) return;
      newcomer->second.introduced = true;
      finish_if_joined(newcomer->second);
    } else if (const auto reply = read_reply(datagram)) {
      Member* member = owner(reply->token, home);
      if (member == nullptr) return;
      member->client.on_reply(member->client.server_of(reply->token).value_or(0), *reply);
      member->timer.set(member->client.deadline());
      for (const Entry& entry : std::span(reply->entries).first(reply->count)) {
        member->listed |= checked(*member, entry).newcomer == 0;
      }
      finish_if_joined(*member);
    } else {
      require(false);
    }
  }

  // A join takes both halves of a hole punch: the newcomer knows an anchor, and an anchor knows it.
  void finish_if_joined(Member& member) {
    if (!member.listed || !member.introduced) return;
    const Duration took = loop_.now() - member.arrived;
    if (took >= kGiveUpAfter) return;
    joins_ms_.push_back(to_ms(took));
    finish(member);
  }

  void finish(Member& newcomer) {
    for (const uint64_t token : newcomer.tokens) by_token_.erase(token);
    newcomers_.erase(uint64_t{newcomer.note.newcomer});
  }

  void report() {
    uint64_t failed = 0;
    for (; !newcomers_.empty(); ++failed) {
      Member& oldest = newcomers_.begin()->second;
      if (loop_.now() - oldest.arrived < kGiveUpAfter) break;
      finish(oldest);
    }
    fmt::print("{{\"failed\":{},\"joins_ms\":[{:.2f}],\"lags_ms\":[{:.1f}]}}\n", failed,
               fmt::join(joins_ms_, ","), to_ms(homes_.take_lag()));
    std::fflush(stdout);
    joins_ms_.clear();
    report_.set(loop_.now() + 250ms);
  }

  uint64_t calls_;
  double mean_join_gap_;  // in microseconds
  EventLoop loop_;
  Time started_ = loop_.now();
  Time next_join_ = started_ + kWarmUp + 1s;
  NoDriver driver_;
  Context context_{{.suite = &real_suite()},
                   driver_,
                   started_,
                   Random(Reader(random_secret()).fixed<uint64_t>())};
  uint64_t fleet_ = context_.random.next();        // keeps apart the calls of several processes
  std::unordered_map<uint64_t, SigningKey> keys_;  // by call
  Homes homes_;
  std::deque<Member> anchors_;
  std::map<uint64_t, Member> newcomers_;
  std::unordered_map<uint64_t, Member*> by_token_;
  Timer arrivals_{loop_, [this] { admit_arrivals(); }};
  Timer report_{loop_, [this] { report(); }};
  uint64_t joins_ = 0;
  uint64_t beginning_ = 0;  // the call that newcomers are coming to
  std::vector<double> joins_ms_;
};

}  // namespace
}  // namespace lanternhall

int main(int count, char** words) try {
  using namespace lanternhall;
  if (count < 6) throw std::runtime_error("takes CALLS JOINS_A_SECOND BLOCK FRONT SERVER...");
  std::vector<Address> servers;
  for (const char* server : std::span(words + 5, count - 5))
    servers.push_back(parse_address(server));
  Load(std::stoul(words[1]), std::stod(words[2]), std::stoul(words[3]), std::stoul(words[4]),
       std::move(servers))
      .run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "rendezvous_load: %s\n", error.what());
  return 1;
}
