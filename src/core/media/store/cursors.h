#pragma once

#include <vector>

#include "core/media/store/stream.h"

namespace lanternhall::media {

// Writes which packets of these streams have reached that stage here, in at most `limit` bytes.
// Unless `speaker` is kNobody, it covers only that member's streams.
void write_cursors(Writer& out, size_t limit, const Streams& streams, Stage stage, MemberId speaker,
                   Time now);
// The same for every released stream, in as many pages of `limit` bytes as that takes. They can be
// read one by one, or joined.
std::vector<Bytes> cursor_pages(size_t limit, const Streams& streams, Time now);

// Another peer's place in one stream.
struct Cursor {
  Number end = 0;
  ByteView holes;  // bit i is set if it lacks packet end - 1 - i

  bool lacks(Number number) const {
    if (number >= end) return true;
    const Number back = end - 1 - number;
    return back / 8 < holes.size() && (holes[back / 8] >> (back % 8) & 1) != 0;
  }
};

std::vector<std::pair<StreamName, Cursor>> read_cursors(ByteView cursors);
std::optional<Cursor> find_cursor(ByteView cursors, const StreamName& stream);

}  // namespace lanternhall::media
