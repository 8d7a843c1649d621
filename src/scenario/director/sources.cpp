#include "scenario/director/sources.h"

namespace lanternhall::scenario {
namespace {

// Clear of the interval's ends, where rounding would give a capture its neighbour's number.
double draw_phase(Random& random) { return Range{0.05, 0.95}.draw(random); }

// A page's microphone hands over its sound unevenly, and the Worker that codes it has other work.
// On a clean path, the longest gap of a second is then 32 ms at the median and 48 ms at p90.
Duration draw_lag_of_a_page(Random& random) {
  constexpr Duration kUsual = 2500us;
  constexpr double kShareHeldUp = 0.004;
  return random.chance(kShareHeldUp) ? random.between(20ms, 35ms) : exponential(random, kUsual);
}

}  // namespace

Sources::Sources(const CallPlan& plan, Agenda& agenda, const Cast& cast, Stage& stage)
    : plan_(plan),
      agenda_(agenda),
      cast_(cast),
      stage_(stage),
      audio_bytes_(bytes_in(plan.group().audio_kbps, to_seconds(check::kAudioInterval))),
      nodes_equipped_(plan.founders()) {
  for (uint32_t floor = 0; floor < plan.group().speakers; ++floor) {
    Random random = plan.random(Purpose::kFloors, floor);
    const double phase = draw_phase(random);
    floors_.push_back(
        {Time{scaled(check::kAudioInterval, phase)}, Encoder(plan.group(), phase), random});
  }
  for (const NodeId node : plan.cameras()) add_camera(node, Time{});
}

// A newcomer's camera keeps the beat that it would have had from the start of the call.
void Sources::add_camera(NodeId node, Time now) {
  Random random = plan_.random(Purpose::kCameras, node, 1);
  Camera camera{node, Time{random.between(0s, kSilenceInterval)},
                Encoder(plan_.group(), draw_phase(random))};
  while (camera.next_silence < now) camera.next_silence += kSilenceInterval;
  camera.encoder.capture(now, kNoNode, check::kNoFloor, {}, stage_);
  cameras_.push_back(std::move(camera));
}

void Sources::on_event(Time now, NodeId node, const Event& event) {
  if (const auto* wanted = std::get_if<KeyframeWanted>(&event)) {
    if (wanted->track != VideoTrack::kCamera) return;
    if (const auto own = std::ranges::find(cameras_, node, &Camera::node); own != cameras_.end()) {
      own->encoder.want_keyframe(wanted->layer);
    } else if (const uint8_t floor = floor_of(node); floor != check::kNoFloor) {
      floors_[floor].encoder.want_keyframe(wanted->layer);
    }
  }
  if (const auto* advice = std::get_if<SendAdvice>(&event)) {
    if (advice->track != VideoTrack::kCamera) return;
    agenda_.at(now + kAdviceDelay,
               [this, node, given = Advice{cast_[node].runs, advice->layers_kbps}] {
                 check::grown(advice_, node) = given;
               });
  }
}

uint8_t Sources::floor_of(NodeId node) const {
  const auto held = std::ranges::find(floors_, node, &Floor::holder);
  return held == floors_.end() ? check::kNoFloor : static_cast<uint8_t>(held - floors_.begin());
}

const Ceilings& Sources::ceilings_of(NodeId node) const {
  static const Ceilings none;
  const bool advised = node < advice_.size() && advice_[node].run == cast_[node].runs;
  return advised ? advice_[node].ceilings : none;
}

void Sources::capture_floor(Time now, uint8_t number) {
  Floor& floor = floors_[number];
  for (; floor.audio_due() <= now; floor.next_audio += check::kAudioInterval) {
    const bool is_page =
        floor.holder != kNoNode && cast_[floor.holder].plan.client != Client::kProgram;
    floor.lag = is_page ? draw_lag_of_a_page(floor.random) : Duration{};
    if (floor.holder == kNoNode) continue;
    const check::Stamp stamp{.captured = floor.next_audio,
                             .number = check::audio_number_at(floor.next_audio),
                             .speaker = floor.holder,
                             .floor = number};
    stage_.captured(stamp);
    if (stage_.is_local(floor.holder)) publish_synthetic(stamp, audio_bytes_, stage_);
  }
  const NodeId shown = plan_.has_camera(floor.holder) ? kNoNode : floor.holder;
  floor.encoder.capture(now, shown, number, ceilings_of(shown), stage_);
}

void Sources::capture_camera(Time now, Camera& camera) {
  const NodeId node = camera.node;
  const bool on = node < cast_.size() && cast_[node].is_active();
  const uint8_t floor = floor_of(node);
  for (; camera.next_silence <= now; camera.next_silence += kSilenceInterval) {
    if (!on || floor != check::kNoFloor || !stage_.is_local(node)) continue;
    publish_synthetic({.captured = camera.next_silence,
                       .number = check::audio_number_at(camera.next_silence),
                       .speaker = node,
                       .floor = floor},
                      check::kStampBytes, stage_);
  }
  camera.encoder.capture(now, on ? node : kNoNode, floor, ceilings_of(node), stage_);
}

void Sources::capture(Time now) {
  for (; nodes_equipped_ < cast_.size(); ++nodes_equipped_) {
    if (plan_.has_camera(nodes_equipped_)) add_camera(nodes_equipped_, now);
  }
  next_capture_ = kNever;
  for (size_t number = 0; number < floors_.size(); ++number) {
    capture_floor(now, static_cast<uint8_t>(number));
    next_capture_ = std::min(
        {next_capture_, floors_[number].audio_due(), floors_[number].encoder.next_capture()});
  }
  for (Camera& camera : cameras_) {
    const auto due = [&] { return std::min(camera.next_silence, camera.encoder.next_capture()); };
    if (due() <= now) capture_camera(now, camera);
    next_capture_ = std::min(next_capture_, due());
  }
}

}  // namespace lanternhall::scenario
