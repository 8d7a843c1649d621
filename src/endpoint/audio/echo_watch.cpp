#include "endpoint/audio/echo_watch.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace lanternhall::endpoint {
namespace {

constexpr Duration kStep = 32ms;
constexpr size_t kWindow = 3s / kStep;
constexpr size_t kLongestDelay = 768ms / kStep;
// The news of what was played may come after its echo.
constexpr size_t kLatestNews = 2;
constexpr size_t kLookEvery = 500ms / kStep;
constexpr size_t kSightings = 3;
constexpr double kLeastCorrelation = 0.75;
// -50 dB. Loudness that varies by less is steady noise, or an echo that troubles nobody.
constexpr double kLeastSwing = 0.003;

double energy_of(SoundView sound) {
  return std::inner_product(sound.begin(), sound.end(), sound.begin(), 0.0);
}

}  // namespace

bool EchoWatch::on_recorded(SoundView sound, uint32_t device_hz) {
  energy_.played += playing_ * static_cast<double>(sound.size());
  energy_.recorded += energy_of(sound);
  gathered_ += std::ssize(sound);
  if (gathered_ < samples_in(kStep, device_hz)) return false;
  const auto count = static_cast<double>(std::exchange(gathered_, 0));
  steps_.push_back({std::sqrt(energy_.played / count), std::sqrt(energy_.recorded / count)});
  energy_ = {};
  if (steps_.size() <= kWindow + kLongestDelay) return false;
  steps_.pop_front();
  if (steps_since_look_++ % kLookEvery != 0) return false;

  bool follows = false;
  for (size_t delay = 0; delay <= kLongestDelay && !follows; ++delay) follows = follows_at(delay);
  sightings_ = follows ? sightings_ + 1 : 0;
  if (sightings_ < kSightings) return false;
  *this = {};
  return true;
}

bool EchoWatch::follows_at(size_t delay) const {
  Step mean;
  Step variance;
  double covariance = 0;
  for (size_t at = kLongestDelay; at < steps_.size(); ++at) {
    const double played = steps_[at - delay].played;
    const double recorded = steps_[at - kLatestNews].recorded;
    mean.played += played / kWindow;
    mean.recorded += recorded / kWindow;
    variance.played += played * played / kWindow;
    variance.recorded += recorded * recorded / kWindow;
    covariance += played * recorded / kWindow;
  }
  variance.played -= mean.played * mean.played;
  variance.recorded -= mean.recorded * mean.recorded;
  covariance -= mean.played * mean.recorded;
  return std::min(variance.played, variance.recorded) > kLeastSwing * kLeastSwing &&
         covariance > kLeastCorrelation * std::sqrt(variance.played * variance.recorded);
}

}  // namespace lanternhall::endpoint
