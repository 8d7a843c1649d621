#include "peer_connections.h"

#include <fmt/format.h>

namespace lanternhall::load {
namespace {

using browser::ConnectionId;
using browser::Tab;

constexpr Duration kOfferTakes = 15ms;
constexpr Duration kHostCandidateTakes = 20ms;
constexpr int kRoundTripsToConnect = 4;
constexpr size_t kBlanksOfATrack = 24;
constexpr std::string_view kUser = "a=ice-ufrag:";

// The first candidate is an mDNS name, and the second is what STUN found.
std::string offer_of(uint64_t number, size_t tracks, size_t candidates) {
  std::string sdp = "v=0\r\n";
  for (size_t track = 0; track < tracks; ++track) {
    sdp += "m=audio 9 UDP/TLS/RTP/SAVPF 0\r\n";
    if (candidates > 0)
      sdp += fmt::format("a=candidate:1 1 udp 2113937151 {:036}.local 4000 typ host\r\n", number);
    if (candidates > 1) sdp += "a=candidate:2 1 udp 1677729535 192.0.2.1 4000 typ srflx\r\n";
    sdp += fmt::format(
        "{}{:04}\r\na=ice-pwd:{:p<24}\r\na=fingerprint:sha-256 {}\r\na=mid:{}\r\n"
        "a=ssrc:{} cname:c\r\n",
        kUser, number, "", fmt::join(std::vector<std::string>(32, "AB"), ":"), track,
        1'000'000'000 + track);
  }
  return sdp;
}

}  // namespace

std::unordered_map<uint64_t, PeerConnections::End>& PeerConnections::ends() {
  static std::unordered_map<uint64_t, End> all;
  return all;
}

PeerConnections::End* PeerConnections::find(uint64_t number) {
  const auto found = ends().find(number);
  return found == ends().end() ? nullptr : &found->second;
}

PeerConnections::~PeerConnections() {
  for (const auto& [id, number] : numbers_) ends().erase(number);
}

void PeerConnections::offer_after(Duration wait, uint64_t number, size_t candidates) {
  after(world_.agenda, wait, [=, this] {
    const End* end = find(number);
    if (end == nullptr) return;
    const std::string sdp = offer_of(number, end->tracks, candidates);
    give_([&, id = end->id](Tab& tab, Time now) { tab.on_offer(now, id, sdp); });
  });
}

void PeerConnections::open(ConnectionId id, size_t tracks, std::string_view /*ice_servers*/) {
  static uint64_t count = 0;
  const uint64_t number = numbers_[id] = ++count;
  ends()[number] = {.owner = this, .id = id, .tracks = tracks};
  offer_after(kOfferTakes, number, 0);
  offer_after(kHostCandidateTakes, number, 1);
  offer_after(kHostCandidateTakes + world_.round_trip, number, 2);
}

void PeerConnections::grow(ConnectionId id, size_t tracks) {
  find(numbers_.at(id))->tracks = tracks;
  offer_after(kOfferTakes, numbers_.at(id), 2);
}

void PeerConnections::set_answer(ConnectionId id, std::string_view sdp) {
  End& end = *find(numbers_.at(id));
  end.other = std::stoull(std::string(sdp.substr(sdp.find(kUser) + kUser.size(), 20)));
  give_blanks(id, end.tracks, kBlanksOfATrack);
}

void PeerConnections::give_blanks(ConnectionId id, size_t tracks, size_t each) {
  after(world_.agenda, 0s, [=, this] {
    give_([=](Tab& tab, Time /*now*/) {
      for (size_t blank = 0; blank < tracks * each; ++blank) tab.on_blank(id, blank % tracks);
    });
  });
}

void PeerConnections::add_candidate(ConnectionId id, std::string_view /*line*/) {
  const uint64_t number = numbers_.at(id);
  End& ours = *find(number);
  if (std::exchange(ours.has_candidate, true)) return;
  const End* theirs = find(ours.other);
  if (theirs == nullptr || theirs->other != number || !theirs->has_candidate) return;
  connect(number);
  theirs->owner->connect(ours.other);
}

void PeerConnections::connect(uint64_t number) {
  after(world_.agenda, kRoundTripsToConnect * world_.round_trip, [=, this] {
    End* end = find(number);
    if (end == nullptr) return;
    end->is_connected = true;
    give_([id = end->id](Tab& tab, Time now) { tab.on_connected(now, id); });
  });
}

void PeerConnections::send(ConnectionId id, size_t track, ByteView datagram) {
  after(world_.agenda, 0s,
        [=, this] { give_([=](Tab& tab, Time /*now*/) { tab.on_blank(id, track); }); });
  const uint64_t other = find(numbers_.at(id))->other;
  world_.agenda.after(
      world_.round_trip / 2, [other, bytes = Bytes(datagram.begin(), datagram.end())]() mutable {
        const End* end = find(other);
        if (end == nullptr || !end->is_connected) return;
        end->owner->give_([&, to = end->id](Tab& tab, Time now) { tab.on_frame(now, to, bytes); });
      });
}

void PeerConnections::close(ConnectionId id) {
  if (const auto closed = numbers_.extract(id)) ends().erase(closed.mapped());
}

}  // namespace lanternhall::load
