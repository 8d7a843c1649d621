#include "measures.h"

namespace lanternhall::roofline {
namespace {

constexpr double kDeadline = 400;
constexpr double kBuffer = 200;
constexpr double kFreeze = 183;

// One listener's player for one track. It holds each speaker back by the median delay and a buffer.
class Player {
 public:
  // `hold` is the time from capture to playing.
  void hear(const Turn& turn, const Times& arrivals, double hold, const Window& window) {
    for (size_t i = 0; i < arrivals.size(); ++i) {
      noticed_ |= window.holds(turn.captured[i]) && arrivals[i] > turn.captured[i] + hold;
    }
  }
  // Takes the frames that decode in time. A late one is shown as it comes.
  void see(const Spans& frames, double hold, const Window& window) {
    for (const auto& [captured, decoded] : frames) {
      const double due = std::max(captured + hold, decoded);
      noticed_ |= captured > window.opens && captured_ < window.closes() && due - shown_ > kFreeze;
      captured_ = captured;
      shown_ = due;
    }
  }
  void skip_own_turn() { shown_ = kNever; }
  bool noticed() const { return noticed_; }

 private:
  double captured_ = 0;
  double shown_ = kNever;
  bool noticed_ = false;
};

double hold_for(const Turn& audio, const Times& arrivals) {
  Times delays;
  for (size_t i = 0; i < arrivals.size(); ++i) {
    if (arrivals[i] < kNever) delays.push_back(arrivals[i] - audio.captured[i]);
  }
  std::ranges::sort(delays);
  return kBuffer + (delays.empty() ? 0 : delays[delays.size() / 2]);
}

// Each pair is a capture and an arrival.
double longest_gap(Spans packets, const Window& window) {
  std::ranges::stable_sort(packets, {}, [](const auto& packet) { return packet.second; });
  double longest = 0;
  double newest = 0;
  double last = window.from();
  for (const auto& [captured, arrived] : packets) {
    if (captured <= newest) continue;
    if (arrived > window.opens && last < window.closes()) {
      longest = std::max(longest, arrived - last);
    }
    newest = captured;
    last = arrived;
  }
  return last < window.closes() ? std::max(longest, Window::kLength) : longest;
}

}  // namespace

Spans Measures::playable(const Turn& turn, const Times& arrivals, const Window& window, bool owed) {
  Spans packets;
  double last = 0;
  for (size_t i = 0; i < arrivals.size(); ++i) {
    const double captured = turn.captured[i];
    last = turn.video ? std::max(last, arrivals[i]) : arrivals[i];  // a frame needs all before it
    const bool on_time = last <= captured + kDeadline;
    if (on_time) packets.emplace_back(captured, last);
    if (owed && !turn.video && window.holds(captured)) {
      ++audio_owed_;
      audio_on_time_ += on_time ? 1 : 0;
    }
  }
  return packets;
}

void Measures::add_call(const std::vector<Track>& tracks, int members, const Window& window,
                        const Delivery& deliver) {
  const int first_alive = window.host_dies ? 1 : 0;
  Times audio(members);
  Times video(members);
  std::vector<bool> missed_sound(members);
  std::vector<bool> froze(members);
  std::vector<Times> holds;  // for each turn and member. A floor's video follows its audio.
  for (const Track& track : tracks) {
    std::vector<Spans> got(members);
    std::vector<Player> players(members);
    holds.resize(track.size(), Times(members));
    for (const Turn& turn : track) {
      const std::vector<Times> arrivals = deliver(turn);
      for (int member = first_alive; member < members; ++member) {
        const Spans packets = playable(turn, arrivals[member], window, member != turn.speaker);
        got[member].insert(got[member].end(), packets.begin(), packets.end());
        double& hold = holds[&turn - track.data()][member];
        if (!turn.video) hold = hold_for(turn, arrivals[member]);
        if (member == turn.speaker) {
          players[member].skip_own_turn();
        } else if (turn.video) {
          players[member].see(packets, hold, window);
        } else if (turn.speaker >= first_alive) {
          players[member].hear(turn, arrivals[member], hold, window);
        }
      }
    }
    Times& longest = track[0].video ? video : audio;
    for (int member = first_alive; member < members; ++member) {
      if (players[member].noticed()) (track[0].video ? froze : missed_sound)[member] = true;
      if (track.size() == 1 && track[0].speaker == member) continue;
      longest[member] = std::max(longest[member], longest_gap(std::move(got[member]), window));
    }
  }
  listeners_ += members - first_alive;
  missed_sound_ += static_cast<double>(std::ranges::count(missed_sound, true));
  froze_ += static_cast<double>(std::ranges::count(froze, true));
  const auto listened = [](double gap) { return gap > 0; };
  std::ranges::copy_if(audio, std::back_inserter(audio_gaps_), listened);
  std::ranges::copy_if(video, std::back_inserter(video_gaps_), listened);
}

}  // namespace lanternhall::roofline
