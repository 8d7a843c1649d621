#include "core/log/recovery/twin_word.h"

namespace lanternhall::control {

void LastWord::write(Writer& out) const {
  Encoder{out}(shared, holds);
  for (const PastHistory& history : past) {
    std::array<uint8_t, 2 * sizeof(PastHistory)> storage;
    Writer one(storage);
    Encoder{one}(history);
    if (one.size() > out.room()) return;
    out.raw(one.written());
  }
}

LastWord LastWord::read(Reader& in) {
  LastWord word;
  Decoder{in}(word.shared, word.holds);
  while (in.ok() && in.remaining() > 0 && word.past.size() < Excerpt::kMost)
    word.past.push_back(read_as<PastHistory>(in));
  return word;
}

Excerpt LastWord::lineage() const {
  Excerpt excerpt{.id = shared.written_in, .next = shared.written_in, .from_start = false};
  for (size_t back = past.size(); back > 0; --back) excerpt.past.push_back(past[back - 1]);
  return excerpt;
}

}  // namespace lanternhall::control
