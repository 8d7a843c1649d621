#include "core/media/speaker_choice.h"

#include <tuple>
#include <utility>

namespace lanternhall::media {
namespace {

constexpr float kLoudnessRise = 0.2F;
constexpr float kLoudnessFall = 0.02F;  // slow, to bridge the pauses in speech
constexpr float kIncumbentBonusDb = 4;
// A sender that gives no level ranks as quiet speech: above any silence, and below any talker.
constexpr uint8_t kUnknownCountsAs = 54;
// After this, a place goes at once to anyone who is audible.
constexpr Duration kVacatesAfter = 80ms;
constexpr Duration kSilentAfter = 500ms;
constexpr Duration kStopped = 200ms;
constexpr Duration kForgottenAfter = 2s;

}  // namespace

int SpeakerChoice::Sender::tier(Time now) const {
  return (now - last_talked > kSilentAfter ? 1 : 0) + (now - last_audible > kSilentAfter ? 1 : 0);
}

float SpeakerChoice::Sender::rank(Time now) const {
  return (now - last_heard > kStopped ? 0 : loudness) + (chosen ? kIncumbentBonusDb : 0);
}

bool SpeakerChoice::hear(Time now, MemberId speaker, uint8_t level) {
  auto sender = std::ranges::find(senders_, speaker, &Sender::id);
  const bool known = sender != senders_.end();
  if (!known) {
    if (senders_.size() == kMaxMembers) return false;
    sender = senders_.insert(sender, {.id = speaker});
  }
  if (now - std::exchange(sender->last_heard, now) > kStopped && !audible(level)) {
    sender->loudness = 0;
  }
  if (audible(level)) sender->last_audible = now;
  if (is_talk(level)) sender->last_talked = now;
  const auto heard = static_cast<float>(
      kSilentLevel - (level == kSilentLevel ? kUnknownCountsAs : decibels_of(level)));
  const float change = heard - sender->loudness;
  sender->loudness += change * (change > 0 ? kLoudnessRise : kLoudnessFall);
  return !sender->chosen && take_place(now, *sender) && known;
}

bool SpeakerChoice::take_place(Time now, Sender& sender) {
  if (static_cast<size_t>(std::ranges::count(senders_, true, &Sender::chosen)) >= kMaxSpeakers) {
    if (sender.last_audible != now) return false;
    Sender* quietest = nullptr;
    for (Sender& other : senders_) {
      const bool idle =
          now - other.last_heard > kVacatesAfter || other.tier(now) > sender.tier(now);
      if (other.chosen && idle &&
          (quietest == nullptr || std::tie(other.last_audible, other.last_talked) <
                                      std::tie(quietest->last_audible, quietest->last_talked))) {
        quietest = &other;
      }
    }
    if (quietest == nullptr) return false;
    quietest->chosen = false;
  }
  sender.chosen = true;
  return true;
}

bool SpeakerChoice::admits(const StreamName& stream) const {
  if (stream.kind == MediaKind::kVideo) return true;
  const auto sender = std::ranges::find(senders_, stream.speaker, &Sender::id);
  return sender != senders_.end() && sender->chosen;
}

bool SpeakerChoice::review(Time now) {
  std::erase_if(senders_,
                [now](const Sender& one) { return now - one.last_heard > kForgottenAfter; });
  // Whoever has just begun to talk is not yet loud on average.
  std::ranges::sort(senders_, {}, [now](const Sender& one) {
    return std::tuple(one.tier(now), -one.rank(now), one.id);
  });
  bool gained = false;
  for (size_t place = 0; place < senders_.size(); ++place) {
    const bool chosen = place < kMaxSpeakers;
    gained = gained || (chosen && !senders_[place].chosen);
    senders_[place].chosen = chosen;
  }
  return gained;
}

}  // namespace lanternhall::media
