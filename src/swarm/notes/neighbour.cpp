#include "swarm/notes/neighbour.h"

#include <utility>

#include "core/base/random.h"

namespace lanternhall::swarm {
namespace {

constexpr size_t kChunkBytes = 1200;
constexpr size_t kWindowBytes = 32 * kChunkBytes;
constexpr size_t kMostEarlyChunks = 256;
constexpr Duration kResendAfter = 3 * Neighbour::kBeat;

int64_t micros(Time time) { return time.time_since_epoch().count(); }

}  // namespace

Neighbour::Neighbour(MachineIndex machine, uint64_t own_process, Time now, Listener& listener)
    : machine_(machine),
      own_process_(own_process),
      listener_(listener),
      next_beat_(now + Random(machine ^ own_process).between(0s, kBeat)),
      heard_at_(std::max(now, Time{})) {}

void Neighbour::tell(uint64_t call, const Note& note, bool urgent) {
  if (given_up_) return;
  std::array<uint8_t, kMaxNoteBytes> buffer;
  Writer out(buffer);
  const std::span<uint8_t> length = out.extend(sizeof(uint16_t));
  out.varint(call);
  encode(note, out);
  Writer(length).fixed(static_cast<uint16_t>(out.size() - length.size()));
  outgoing_.insert(outgoing_.end(), out.written().begin(), out.written().end());
  urgent_ |= urgent;
}

void Neighbour::poll(Time now, Time complete_until, const Send& send) {
  if (given_up_) return;
  if (is_awaited(now)) {
    if (silence(now) > kSuspectAfter) suspect(true);
    if (silence(now) > kLostAfter) return give_up();
  }
  if (now < next_beat_ && !urgent_) return;
  urgent_ = false;
  next_beat_ = now + kBeat;
  if (now >= resend_at_) {
    sent_ = acked_;
    resend_at_ = kNever;
  }
  const size_t end = suspected_ ? sent_ : std::min(outgoing_.size(), acked_ + kWindowBytes);
  do {
    const ByteView chunk = ByteView(outgoing_).subspan(sent_, std::min(kChunkBytes, end - sent_));
    send({.process = own_process_,
          .serial = ++serial_,
          .clock_us = micros(now),
          .complete_until_us = micros(complete_until),
          .written = outgoing_.size(),
          .offset = sent_,
          .acked_process = process_,
          .acked = received_},
         chunk);
    sent_ += chunk.size();
  } while (sent_ < end);
  if (sent_ > acked_) resend_at_ = std::min(resend_at_, now + kResendAfter);
}

void Neighbour::receive(Time now, const Heartbeat& head, ByteView notes) {
  if (given_up_ || head.process < process_) return;
  const Time said{Duration{head.clock_us}};
  if (head.process > process_) {
    meet(head);
  } else if (is_awaited(now) && silence(now) > kSilentAfter) {
    report_silence(now);
  } else if (head.serial > newest_serial_ && said >= Time{}) {
    ++beats_heard_;
    beats_missed_ += head.serial - newest_serial_ - 1;
  }
  newest_serial_ = std::max(newest_serial_, head.serial);
  heard_at_ = std::max(now, Time{});

  clock_error_ = std::min(clock_error_, std::chrono::abs(now - said));
  suspect(false);

  if (head.acked_process == own_process_ && head.acked > acked_ && head.acked <= outgoing_.size()) {
    acked_ = head.acked;
    sent_ = std::max(sent_, acked_);
    resend_at_ = sent_ > acked_ ? now + kResendAfter : kNever;
  }
  take(head.offset, notes);
  if (received_ >= head.written) {
    last_word_ = std::max(last_word_, said);
    complete_until_ = std::max(complete_until_, Time{Duration{head.complete_until_us}});
  }
}

void Neighbour::meet(const Heartbeat& head) {
  if (process_ != 0) report_silence(kNever);
  present_ = true;
  began_late_ = head.began_late != 0;
  process_ = head.process;
  received_ = sent_ = acked_ = newest_serial_ = 0;
  unread_.clear();
  early_.clear();
}

void Neighbour::take(uint64_t offset, ByteView bytes) {
  if (bytes.empty() || offset > received_ + kWindowBytes) return;
  if (offset > received_ && early_.size() == kMostEarlyChunks) return;
  Bytes& kept = early_[offset];
  if (bytes.size() > kept.size()) kept.assign(bytes.begin(), bytes.end());
  for (; !early_.empty() && early_.begin()->first <= received_; early_.erase(early_.begin())) {
    const auto& [begin, chunk] = *early_.begin();
    if (begin + chunk.size() <= received_) continue;
    unread_.insert(unread_.end(), chunk.begin() + (received_ - begin), chunk.end());
    received_ = begin + chunk.size();
  }
  read_notes();
}

void Neighbour::read_notes() {
  Reader stream(unread_);
  size_t left = unread_.size();
  while (true) {
    Reader in(stream.raw(stream.fixed<uint16_t>()));
    if (!stream.ok()) break;
    left = stream.remaining();
    const uint64_t call = in.varint();
    Note note = decode_note(in);
    if (!in.ok()) continue;
    last_word_ = std::max(last_word_, note.time);
    listener_.on_note(machine_, call, std::move(note));
  }
  unread_.erase(unread_.begin(), unread_.end() - left);
}

void Neighbour::report_silence(Time until) {
  listener_.on_silence(machine_, std::max(last_word_, Time{}), until);
}

void Neighbour::suspect(bool suspected) {
  if (std::exchange(suspected_, suspected) != suspected)
    listener_.on_suspicion(machine_, suspected);
}

void Neighbour::give_up() {
  if (complete_until_ == kNever) return;
  given_up_ = true;
  present_ = false;
  complete_until_ = kNever;
  outgoing_ = {};
  sent_ = acked_ = 0;
  report_silence(kNever);
}

}  // namespace lanternhall::swarm
