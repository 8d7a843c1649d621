#include "sim/engine/processor.h"

#include <algorithm>
#include <numbers>

namespace lanternhall::sim {
namespace {

using scenario::Client;
using scenario::exponential;

// No phone has been measured.
constexpr int kPhoneIsSlower = 3;
// A relay in Chromium has been seen to handle 10,000 a second. Their size makes no difference.
constexpr Duration kForEachDatagram = 100us;

// Chromium takes 130 ms to prepare a connection, and 45 ms of CPU to open it. Of those the page's
// thread has 8, and the busiest of the threads that datagrams pass has about 12.
constexpr Duration kPrepare = 130ms;
constexpr Duration kPageWorks = 8ms;
constexpr Duration kForAStepOfConnecting = 3ms;

// The share that is stolen is log-normal, and stays for some seconds. The lengths are means.
constexpr double kStolenSigma = 1.7;
constexpr double kMostStolen = 0.8;
constexpr Duration kSpellLasts = 15s;
constexpr Duration kTheftLasts = 6ms;

double draw_normal(Random& random) {
  const double radius = std::sqrt(-2 * std::log1p(-random.unit()));
  return radius * std::cos(2 * std::numbers::pi * random.unit());
}

}  // namespace

Processor::Processor(Client client, double stolen, Random random, Time now)
    : slowness_(client == Client::kProgram ? 0
                : client == Client::kPhone ? kPhoneIsSlower
                                           : 1),
      median_stolen_(stolen),
      random_(random),
      spell_ends_(now) {
  if (client != Client::kProgram && stolen > 0) next_theft_ = now;
}

double Processor::datagrams_per_second() const {
  return 1 / to_seconds(slowness_ * kForEachDatagram);
}

void Processor::hold_up(Time from, Duration length) {
  busy_until_ = std::max(busy_until_, from) + length;
}

void Processor::steal() {
  if (next_theft_ >= spell_ends_) {
    stolen_ = std::min(median_stolen_ * std::exp(kStolenSigma * draw_normal(random_)), kMostStolen);
    spell_ends_ = next_theft_ + exponential(random_, kSpellLasts);
  }
  const Duration length = exponential(random_, kTheftLasts);
  hold_up(next_theft_, length);
  const Duration left_alone = exponential(random_, scaled(kTheftLasts, 1 / stolen_ - 1));
  next_theft_ = std::min(next_theft_ + length + left_alone, spell_ends_);
}

// A theft that begins while a datagram waits holds that up too.
Duration Processor::backlog(Time now) {
  while (next_theft_ <= std::max(now, busy_until_)) steal();
  return std::max(busy_until_, now) - now;
}

Duration Processor::take(Time now) {
  const Duration wait = backlog(now);
  hold_up(now, slowness_ * kForEachDatagram);
  return wait;
}

void Processor::take_step_of_connecting(Time now) {
  backlog(now);
  hold_up(now, slowness_ * kForAStepOfConnecting);
}

Duration Processor::prepare_connection(Time now) {
  const Duration work = scaled(slowness_ * kPageWorks, 1 / (1 - stolen_));
  page_busy_until_ = std::max(page_busy_until_, now) + work;
  return page_busy_until_ - now + slowness_ * (kPrepare - kPageWorks);
}

}  // namespace lanternhall::sim
