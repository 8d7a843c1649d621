#include "tab/fake_web_rtc.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lanternhall::browser {
namespace {

bool has(const std::string& sdp, const std::string& line) {
  return sdp.find(line + "\r\n") != std::string::npos;
}

}  // namespace

bool Timeline::run_until(const std::function<bool()>& done, Duration within) {
  const Time end = now_ + within;
  while (!done()) {
    if (actions_.empty() || actions_.begin()->first > end) {
      now_ = end;
      return false;
    }
    const auto next = actions_.extract(actions_.begin());
    now_ = next.key();
    next.mapped()();
  }
  return true;
}

void Timeline::run_for(Duration length) {
  run_until([] { return false; }, length);
}

FakeWebRtc::FakeWebRtc(FakeInternet& internet, Inputs inputs)
    : internet_(internet), inputs_(std::move(inputs)), number_(internet.browsers.size()) {
  internet.browsers.push_back(this);
}

void FakeWebRtc::if_open_after(Duration wait, ConnectionId id,
                               const std::function<void(End&)>& action) {
  internet_.time.after(wait, [this, id, action] {
    if (!crashed_ && ends_.contains(id)) action(ends_.at(id));
  });
}

std::string FakeWebRtc::offer(const End& end, size_t tracks, bool has_gathered) const {
  std::string sdp = "v=0\r\n";
  for (size_t track = 0; track < tracks; ++track) {
    sdp += "m=audio 9 UDP/TLS/RTP/SAVPF 0\r\n";
    if (has_gathered) sdp += "a=candidate:1 1 udp 100 192.168.1.2 4000 typ host\r\n";
    if (has_gathered && has_udp) {
      sdp += fmt::format("a=candidate:2 1 udp 90 192.0.2.{} 4000 typ srflx\r\n", 1 + number_ % 250);
    }
    if (end.has_relay) sdp += "a=candidate:3 1 udp 10 198.51.100.1 50000 typ relay\r\n";
    sdp += fmt::format(
        "a=ice-ufrag:{}\r\na=ice-pwd:{:p<22}\r\na=fingerprint:sha-256 {}\r\na=mid:{}\r\n"
        "a=ssrc:{} cname:c\r\n",
        end.user, "", fmt::join(std::vector<std::string>(32, "AB"), ":"), track, 100 + track);
  }
  return sdp;
}

void FakeWebRtc::open(ConnectionId id, size_t tracks, std::string_view ice_servers) {
  LANTERNHALL_REQUIRE(ice_servers.find("example.org:7100") != ice_servers.npos &&
                      !ends_.contains(id));
  const bool has_turn = ice_servers.find("credential") != ice_servers.npos;
  ++opened;
  opened_with_turn += has_turn ? 1 : 0;
  ends_[id] = {
      .user = fmt::format("user{}x{}", number_, id), .offered = tracks, .has_turn = has_turn};
  if_open_after(20ms, id, [=, this](End& end) { inputs_.offer(id, offer(end, tracks, false)); });
  if (!has_network) return;
  for (const auto& [server, time] : turn_times) {
    if (ice_servers.find(server) == ice_servers.npos) continue;
    ends_[id].turns.push_back(server);
    if_open_after(60ms + time, id, [=, this](End& end) {
      end.has_relay = true;
      inputs_.offer(id, offer(end, tracks, true));
    });
  }
  if_open_after(60ms, id, [=, this](End& end) { inputs_.offer(id, offer(end, tracks, true)); });
}

void FakeWebRtc::grow(ConnectionId id, size_t tracks) {
  ends_.at(id).offered = tracks;
  if_open_after(70ms, id, [=, this](End& end) { inputs_.offer(id, offer(end, tracks, true)); });
}

void FakeWebRtc::set_answer(ConnectionId id, std::string_view sdp) {
  End& end = ends_.at(id);
  LANTERNHALL_REQUIRE(end.blanks.size() < end.offered);
  end.answer = sdp;
  LANTERNHALL_REQUIRE(has(end.answer, fmt::format("a=mid:{}", end.offered - 1)));
  end.blanks.resize(end.offered);
}

void FakeWebRtc::add_candidate(ConnectionId id, std::string_view /*line*/) {
  LANTERNHALL_REQUIRE(!ends_.at(id).answer.empty());
  if (!std::exchange(ends_.at(id).has_candidate, true)) checks_began_at = internet_.time.now();
  if_open_after(100ms, id, [=, this](End& /*end*/) { try_to_meet(id); });
}

void FakeWebRtc::try_to_meet(ConnectionId id) {
  End& ours = ends_.at(id);
  for (FakeWebRtc* other : internet_.browsers) {
    if (internet_.blocked.contains({this, other}) || internet_.blocked.contains({other, this})) {
      continue;
    }
    for (auto& [others_id, theirs] : other->ends_) {
      const bool meet = has(ours.answer, "a=ice-ufrag:" + theirs.user) &&
                        has(theirs.answer, "a=ice-ufrag:" + ours.user) && theirs.has_candidate &&
                        has(ours.answer, "a=setup:active") != has(theirs.answer, "a=setup:active");
      if (!meet || ours.other != nullptr || ours.severed || theirs.severed) continue;
      if ((!has_udp && !ours.has_turn) || (!other->has_udp && !theirs.has_turn)) continue;
      turns_in_use = ours.turns;
      other->turns_in_use = theirs.turns;
      std::tie(ours.other, ours.others_id) = std::pair(other, others_id);
      std::tie(theirs.other, theirs.others_id) = std::pair(this, id);
      for (const auto& end : {std::pair(this, id), std::pair(other, others_id)}) {
        end.first->if_open_after(5ms, end.second, [end](End& /*end*/) {
          end.first->make_blanks(end.second);
          end.first->inputs_.connected(end.second);
        });
      }
    }
  }
}

void FakeWebRtc::make_blanks(ConnectionId id) {
  for (size_t track = 0; track < ends_.at(id).blanks.size(); ++track) {
    if_open_after(20ms, id, [=, this](End& end) {
      if (track == 0) make_blanks(id);
      if (end.resting || !has_audio) return;
      if (copies && track == 0) return inputs_.model(id);
      ++end.blanks[track];
      ++blanks_made;
      inputs_.blank(id, track);
    });
  }
}

void FakeWebRtc::discard(ConnectionId id, size_t track) {
  LANTERNHALL_REQUIRE(ends_.at(id).blanks.at(track) > 0);
  --ends_.at(id).blanks[track];
}

void FakeWebRtc::send(ConnectionId id, size_t track, ByteView datagram) {
  if (!copies) discard(id, track);
  bytes_sent += datagram.size();
  const End& ours = ends_.at(id);
  if (ours.severed || internet_.random.chance(internet_.loss)) return;
  ours.other->if_open_after(10ms, ours.others_id,
                            [track, other = ours.other, others_id = ours.others_id,
                             bytes = Bytes(datagram.begin(), datagram.end())](End& theirs) {
                              if (theirs.severed || track >= theirs.blanks.size()) return;
                              other->inputs_.frame(others_id, bytes);
                            });
}

bool FakeWebRtc::reaches(const FakeWebRtc& other) const {
  return std::ranges::any_of(ends_, [&](const auto& end) { return end.second.other == &other; });
}

void FakeWebRtc::sever() {
  for (auto& [id, end] : ends_) end.severed = true;
}

void FakeWebRtc::crash() {
  sever();
  crashed_ = true;
}

}  // namespace lanternhall::browser
