#pragma once

#include <algorithm>
#include <cstring>

#include "core/base/codec.h"
#include "core/base/time.h"

namespace lanternhall::gateway {

// A trial: a connection's datagrams as one stream of lengths and bytes, which is cut into full
// frames. A frame begins with kPacked, its number, and how many bytes end an earlier datagram.
inline constexpr uint8_t kPacked = 0xfd;
inline constexpr size_t kPackedHeader = 4;

class Packer {
 public:
  static constexpr size_t kFrameBytes = 1430;
  static constexpr size_t kUrgentBelow = 300;  // sound and control
  static constexpr Duration kLongestWait = 10ms;

  void add(Time now, ByteView datagram, const auto& send) {
    if (frame_.empty() && datagram.size() < kUrgentBelow) return send(datagram);
    if (frame_.size() + 2 >= kFrameBytes) flush(send);
    if (frame_.empty()) begin(now, 0);
    append_size(datagram.size());
    const size_t head = std::min(datagram.size(), kFrameBytes - frame_.size());
    frame_.insert(frame_.end(), datagram.begin(), datagram.begin() + head);
    if (head < datagram.size()) {
      flush(send);
      begin(now, datagram.size() - head);
      frame_.insert(frame_.end(), datagram.begin() + head, datagram.end());
    }
    if (datagram.size() < kUrgentBelow) flush(send);
  }
  void flush(const auto& send) {
    if (!frame_.empty()) send(ByteView(frame_));
    frame_.clear();
    due_ = kNever;
  }
  Time deadline() const { return due_; }

 private:
  void append_size(size_t size) { frame_.insert(frame_.end(), {uint8_t(size), uint8_t(size >> 8)}); }
  void begin(Time now, size_t tail) {
    frame_ = {kPacked, ++number_};
    append_size(tail);
    due_ = now + kLongestWait;
  }

  Bytes frame_;
  uint8_t number_ = 0;
  Time due_ = kNever;
};

class Unpacker {
 public:
  void take(std::span<uint8_t> frame, const auto& deliver) {
    if (frame.size() < kPackedHeader || frame[0] != kPacked) return deliver(frame);
    const size_t tail = std::min(size_at(frame, 2), frame.size() - kPackedHeader);
    std::span<uint8_t> rest = frame.subspan(kPackedHeader);
    if (frame[1] == ++number_ && tail > 0 && !head_.empty()) {
      head_.insert(head_.end(), rest.begin(), rest.begin() + tail);
      deliver(std::span(head_));
    }
    number_ = frame[1];
    head_.clear();
    for (rest = rest.subspan(tail); rest.size() > 2;) {
      const size_t size = size_at(rest, 0);
      rest = rest.subspan(2);
      if (size > rest.size()) return head_.assign(rest.begin(), rest.end());
      if (size > 0) deliver(rest.first(size));
      rest = rest.subspan(size);
    }
  }

 private:
  static size_t size_at(ByteView bytes, size_t at) { return bytes[at] | bytes[at + 1] << 8; }

  Bytes head_;
  uint8_t number_ = 0;
};

}  // namespace lanternhall::gateway
