#include "core/media/store/parity.h"

#include <isa-l/erasure_code.h>

namespace lanternhall::media {
namespace {

constexpr size_t kMaxWaitingRows = 256;

uint8_t coefficient(uint8_t row, uint8_t index) { return gf_inv((kMaxGroupSize + row) ^ index); }

// sum += factor * term, over the term's length.
void add_multiple(uint8_t* sum, uint8_t factor, ByteView term) {
  std::array<uint8_t, 32> table;
  ec_init_tables(1, 1, &factor, table.data());
  ec_encode_data_update(static_cast<int>(term.size()), 1, 1, 0, table.data(),
                        const_cast<uint8_t*>(term.data()), &sum);
}

ByteView symbol_of(const Stream& stream, Number number, Stage stage) {
  const Stream::Slot* slot = stream.find(number, stage);
  return slot == nullptr ? ByteView{} : stream.symbol(*slot);
}

struct Missing {
  std::array<uint8_t, kMaxGroupSize> indexes;
  size_t count = 0;
};

Missing find_missing(const Stream& stream, Number base, uint8_t group_size, Stage stage) {
  Missing missing;
  for (uint8_t index = 0; index < group_size; ++index) {
    if (stream.find(base + index, stage) == nullptr) missing.indexes[missing.count++] = index;
  }
  return missing;
}

}  // namespace

void append_parity(Writer& out, const Stream& stream, const Parity& parity, Time arrival) {
  std::array<ByteView, kMaxGroupSize> symbols;
  size_t longest = 0;
  for (uint8_t index = 0; index < parity.group_size; ++index) {
    symbols[index] = symbol_of(stream, parity.base + index, Stage::kHeld);
    if (symbols[index].empty()) return;
    longest = std::max(longest, symbols[index].size());
  }
  write_parity_header(out, stream.name(), parity, arrival);
  const std::span<uint8_t> sum = out.extend(longest);
  std::ranges::fill(sum, 0);
  for (uint8_t index = 0; index < parity.group_size; ++index) {
    add_multiple(sum.data(), coefficient(parity.row, index), symbols[index]);
  }
}

void ParityDecoder::on_parity(Time now, Stream& stream, const Parity& parity) {
  if (parity.row >= kParityRows) return;
  if (find_missing(stream, parity.base, parity.group_size, stage_).count == 0) return;
  const bool known = std::ranges::any_of(rows_, [&](const Row& row) {
    return row.base == parity.base && row.row == parity.row && row.stream == stream.name();
  });
  if (known) return;
  if (rows_.size() == kMaxWaitingRows) rows_.erase(rows_.begin());
  const auto symbol = store_.allocate(now, parity.symbol.size());
  std::ranges::copy(parity.symbol, store_.bytes(symbol).begin());
  rows_.push_back(
      {stream.name(), parity.base, parity.born, now, symbol, parity.group_size, parity.row});
  try_group(now, stream, parity.base);
}

void ParityDecoder::try_group(Time now, Stream& stream, Number base) {
  std::erase_if(rows_, [&](const Row& row) {
    return now - row.arrived > kKept || store_.bytes(row.symbol).empty();
  });
  const auto in_group = [&](const Row& row) {
    return row.base == base && row.stream == stream.name();
  };
  std::array<const Row*, kMaxGroupSize> rows;
  size_t count = 0;
  for (const Row& row : rows_) {
    if (in_group(row) && count < rows.size()) rows[count++] = &row;
  }
  if (count == 0) return;
  const Missing missing = find_missing(stream, base, rows[0]->group_size, stage_);
  if (missing.count > count) return;
  if (missing.count > 0) {
    rebuild(stream, std::span(rows).first(missing.count),
            std::span(missing.indexes).first(missing.count));
  }
  std::erase_if(rows_, in_group);
}

void ParityDecoder::rebuild(Stream& stream, std::span<const Row* const> rows,
                            std::span<const uint8_t> missing) {
  const Row& first = *rows[0];
  const size_t count = rows.size();
  const size_t length = first.symbol.size;
  if (std::ranges::any_of(rows, [&](const Row* row) { return row->symbol.size != length; })) return;

  // Take the packets that are here out of each row, which leaves a square system in the others.
  for (uint8_t index = 0; index < first.group_size; ++index) {
    if (std::ranges::find(missing, index) != missing.end()) continue;
    const ByteView symbol = symbol_of(stream, first.base + index, stage_);
    if (symbol.empty() || symbol.size() > length) return;
    for (const Row* row : rows) {
      add_multiple(store_.bytes(row->symbol).data(), coefficient(row->row, index), symbol);
    }
  }
  std::array<uint8_t, size_t{kMaxGroupSize} * kMaxGroupSize> matrix;
  std::array<uint8_t, size_t{kMaxGroupSize} * kMaxGroupSize> inverse;
  for (size_t cell = 0; cell < count * count; ++cell) {
    matrix[cell] = coefficient(rows[cell / count]->row, missing[cell % count]);
  }
  if (gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count)) != 0) return;

  for (size_t solved = 0; solved < count; ++solved) {
    std::array<uint8_t, kMaxSymbolBytes> symbol{};
    for (size_t row = 0; row < count; ++row) {
      const ByteView term = store_.bytes(rows[row]->symbol);
      if (term.empty()) return;  // storing the last packet reused its chunk
      add_multiple(symbol.data(), inverse[solved * count + row], term);
    }
    Reader in(ByteView(symbol.data(), length));
    const auto size = in.fixed<uint16_t>();
    const Packet packet{.number = first.base + missing[solved],
                        .born = first.born,
                        .mark = in.fixed<Mark>(),
                        .payload = in.raw(size)};
    if (!in.ok() || packet.mark.index() != missing[solved]) return;
    sink_.on_rebuilt(stream, packet, stage_);
  }
}

}  // namespace lanternhall::media
