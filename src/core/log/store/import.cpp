#include "core/log/store/import.h"

#include <utility>

namespace lanternhall::control {

// Each release added fields at the end, so a header may stop after any group of them.
OldHeader::OldHeader(uint64_t version, Reader& in) : is_first_version_(version == 1) {
  const auto skip_number = [&in] {
    if (in.remaining() > 0) in.varint();
  };
  skip_number();  // the first entry that waited for a second disk, which the keeper now is
  if (is_first_version_) {
    if (in.remaining() > 0) led_two_in_ = in.varint();
    if (in.remaining() > 0) read_histories(in);
    if (in.remaining() > 0) Decoder{in}(known_commit_, join_offset_);
    return;
  }
  Decoder{in}(join_offset_, said_.wrote_last, said_.writer_had);
  read_histories(in);
  skip_number();  // these two ranked the branches of a fork
  skip_number();
  if (in.remaining() > 0) Decoder{in}(tenants_);
}

void OldHeader::read_histories(Reader& in) {
  Decoder{in}(said_.history);
  past_.resize(in.varint_up_to(in.remaining()));
  for (PastHistory& past : past_) Decoder{in}(past.id, past.kept);
}

HistoryId OldHeader::history_that_wrote(const LogEnd& end) const {
  HistoryId history = said_.history;
  for (auto past = past_.rbegin(); past != past_.rend() && end <= past->kept; ++past)
    history = past->id;
  return history;
}

Imported OldHeader::judge(const Summary& log, ByteView mark) const {
  Imported imported = said_;
  if (is_first_version_) {
    // The earliest headers do not say who led, and let either of a pair resume with the other.
    imported.wrote_last =
        log.seating.council.size() == 1 || led_two_in_.value_or(log.end.term) == log.end.term;
    // Two voters commit nothing unless both have it.
    const bool by_both =
        log.seating.imported_third == kNobody && known_commit_ >= log.council_position;
    imported.writer_had = by_both ? std::min(known_commit_, log.end.position) : 0;
  }
  Reader in(mark);
  std::pair<HistoryId, LogEnd> marked;
  Decoder{in}(marked.first, marked.second);
  imported.is_old = in.ok() && std::pair(history_that_wrote(log.end), log.end) < marked;
  return imported;
}

}  // namespace lanternhall::control
