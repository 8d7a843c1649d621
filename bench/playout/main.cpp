// The page's jitter buffer beside speexdsp's, on the same modelled arrivals of 20 ms packets.
#include <fmt/format.h>
#include <speex/speex_jitter.h>

#include <cmath>

#include "core/base/random.h"
#include "endpoint/audio/jitter_buffer.h"
#include "endpoint/audio/microphone.h"

namespace lanternhall::endpoint {
namespace {

constexpr Samples kFrame = samples_in(20ms);
constexpr uint32_t kPackets = 15'000;
// When each packet arrives, by its number. The quickest take no time.
using Trace = std::multimap<Samples, uint32_t>;

struct Path {
  const char* name;
  double loss = 0;  // of each try. A repair takes 50 ms more, and there are up to three
  Duration jitter = 4ms;
  Duration stall{};  // in every 20 s, after which all that was held up comes at once
  double drift = 0;
};

struct Outcome {
  Samples waited = 0;  // in all
  Samples played = 0;  // packets
  Samples concealed = 0;
};

Trace trace_of(const Path& path) {
  Random random(1);
  Trace trace;
  for (uint32_t number = 0; number < kPackets; ++number) {
    int repairs = 0;
    while (random.chance(path.loss)) ++repairs;
    Duration arrival = scaled(number * 20ms, 1 + path.drift) + repairs * 50ms +
                       scaled(path.jitter, std::pow(random.unit(), 3));
    if (arrival > 20s) arrival += std::max<Duration>(path.stall - arrival % 20s, {});
    if (repairs <= 3) trace.emplace(samples_in(arrival), number);
  }
  return trace;
}

Samples sent_at(const Path& path, Samples number) {
  return samples_in(scaled(number * 20ms, 1 + path.drift));
}

// A voiced sound whose pitch wanders, with a pause in every 2 s.
std::vector<Bytes> speech() {
  Microphone microphone(1);
  std::vector<Bytes> packets;
  for (Samples place = 0; packets.size() < kPackets;) {
    Sound frame(kFrame);
    for (float& sample : frame) {
      const double t = static_cast<double>(place++) / kSampleHz;
      const double phase = 900 * t + 40 * std::sin(5 * t);
      if (std::fmod(t, 2) < 1.6)
        sample = static_cast<float>(0.2 * std::sin(phase + std::sin(2 * phase)));
    }
    packets.push_back(microphone.take(Time{length_of(place)}, frame).at(0));
  }
  return packets;
}

Outcome ours(const Path& path, const std::vector<Bytes>& packets) {
  JitterBuffer::Totals totals;
  JitterBuffer buffer(totals);
  buffer.set_codec(rtp::Codec::kOpus);
  Outcome outcome;
  Trace trace = trace_of(path);
  for (Samples clock = 0; !trace.empty(); clock += kBlock) {
    for (; !trace.empty() && trace.begin()->first <= clock; ++outcome.played) {
      const uint32_t number = trace.extract(trace.begin()).mapped();
      const Samples wait = buffer.push(clock, rtp::parse(packets[number]).value_or(rtp::Packet{}));
      outcome.waited += clock + wait - sent_at(path, number);
    }
    std::array<float, kBlock> block{};
    buffer.pull(clock, block);
  }
  outcome.concealed = totals.concealed;
  return outcome;
}

Outcome speex(const Path& path, int late_percent) {
  ::JitterBuffer* buffer = jitter_buffer_init(kFrame);
  jitter_buffer_ctl(buffer, JITTER_BUFFER_SET_MAX_LATE_RATE, &late_percent);
  Outcome outcome;
  Trace trace = trace_of(path);
  char byte = 0;
  for (Samples clock = kBlock; !trace.empty(); clock += kFrame) {
    while (!trace.empty() && trace.begin()->first <= clock) {
      const uint32_t number = trace.extract(trace.begin()).mapped();
      const JitterBufferPacket packet{&byte,  1, static_cast<uint32_t>(number * kFrame),
                                      kFrame, 0, number};
      jitter_buffer_put(buffer, &packet);
    }
    JitterBufferPacket next{&byte, 1};
    int32_t offset = 0;
    if (jitter_buffer_get(buffer, &next, kFrame, &offset) == JITTER_BUFFER_OK) {
      ++outcome.played;
      outcome.waited += clock - sent_at(path, next.user_data);
    } else {
      outcome.concealed += kFrame;
    }
    jitter_buffer_tick(buffer);
  }
  jitter_buffer_destroy(buffer);
  return outcome;
}

std::string cell(const Outcome& outcome) {
  return fmt::format("{:.0f} ms, {:.2f}%", to_ms(length_of(outcome.waited / outcome.played)),
                     100.0 * static_cast<double>(outcome.concealed) / (kPackets * kFrame));
}

void compare() {
  const std::vector<Bytes> packets = speech();
  fmt::print(
      "Each cell has the mean delay, and the share of the sound that was concealed.\n"
      "| path | the page | speexdsp | speexdsp, 1% late |\n| --- | --- | --- | --- |\n");
  for (const Path& path : {Path{"clean"},
                           {"2% loss", 0.02},
                           {"10% loss", 0.1},
                           {"20% loss", 0.2},
                           {.name = "80 ms of jitter", .jitter = 80ms},
                           {.name = "150 ms stalls", .stall = 150ms},
                           {.name = "0.1% drift", .drift = 0.001}}) {
    fmt::print("| {} | {} | {} | {} |\n", path.name, cell(ours(path, packets)),
               cell(speex(path, 4)), cell(speex(path, 1)));
  }
}

}  // namespace
}  // namespace lanternhall::endpoint

int main() { lanternhall::endpoint::compare(); }
