#include "swarm/notes/notebook.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <fstream>
#include <iterator>
#include <system_error>
#include <utility>

#include "runtime/os/files.h"
#include "swarm/notes/judge.h"

namespace lanternhall::swarm {
namespace {

using check::Violation;

// A record is its body's length and checksum, and then the body: the call, a flag that tells a
// finding from a note, and that finding or note.
struct RecordHead {
  uint32_t bytes = 0;
  uint32_t checksum = 0;
};

constexpr size_t kLongestReason = 1024;

uint32_t checksum_of(ByteView body) { return crc32_z(1, body.data(), body.size()); }

[[noreturn]] void fail(int error, const std::filesystem::path& file) {
  throw std::system_error(
      error, std::generic_category(),
      "a write to the disk of --state-dir failed, so there is no result: " + file.string());
}

// The error, or 0.
int append_and_sync(int file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(file, bytes.data(), bytes.size());
    if (written < 0) return errno;
    bytes = bytes.subspan(written);
  }
  return fdatasync(file) == 0 ? 0 : errno;
}

}  // namespace

Notebook::Notebook(std::filesystem::path file) : path_(std::move(file)) {
  const int opened = open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (opened < 0) fail(errno, path_);
  file_ = Descriptor(opened);
  std::ifstream stream(path_, std::ios::binary);
  const Bytes bytes(std::istreambuf_iterator<char>(stream), {});
  std::filesystem::resize_file(path_, read_records(bytes));
  sync_to_disk(path_.parent_path());
}

// Returns how many of the bytes are whole records.
size_t Notebook::read_records(ByteView bytes) {
  for (Reader records(bytes);;) {
    const size_t whole = bytes.size() - records.remaining();
    const auto head = records.fixed<RecordHead>();
    const ByteView body = records.raw(head.bytes);
    if (!records.ok() || body.empty() || checksum_of(body) != head.checksum) return whole;
    Reader in(body);
    const uint64_t call = in.varint();
    if (in.flag()) {
      const auto kind = static_cast<Violation>(in.varint_up_to(check::kViolationNames.size() - 1));
      const auto at_us = in.fixed<int64_t>();
      earlier_[call].findings.push_back({kind, {call, at_us, std::string(in.text())}});
    } else {
      earlier_[call].notes.push_back(decode_note(in));
    }
  }
}

Notebook::Chapter Notebook::take_earlier(uint64_t call) {
  auto found = earlier_.extract(call);
  return found ? std::move(found.mapped()) : Chapter{};
}

void Notebook::add(uint64_t call, const Note& note) {
  std::array<uint8_t, kMaxNoteBytes> buffer;
  Writer out(buffer);
  out.varint(call);
  out.flag(false);
  encode(note, out);
  must_sync_ |=
      std::holds_alternative<Applied>(note.fact) || std::holds_alternative<Acked>(note.fact);
  add_record(out.written());
}

void Notebook::add(const Finding& finding) {
  std::array<uint8_t, kMaxNoteBytes> buffer;
  Writer out(buffer);
  out.varint(finding.example.call);
  out.flag(true);
  out.varint(static_cast<uint64_t>(finding.kind));
  out.fixed(finding.example.at_us);
  out.text(std::string_view(finding.example.reason).substr(0, kLongestReason));
  must_sync_ = true;
  add_record(out.written());
}

void Notebook::add_record(ByteView body) {
  const auto head = std::bit_cast<std::array<uint8_t, sizeof(RecordHead)>>(
      RecordHead{static_cast<uint32_t>(body.size()), checksum_of(body)});
  unwritten_.insert(unwritten_.end(), head.begin(), head.end());
  unwritten_.insert(unwritten_.end(), body.begin(), body.end());
}

void Notebook::sync() {
  if (failure_ != 0) fail(failure_, path_);
  if (!must_sync_ || is_syncing_.exchange(true)) return;
  must_sync_ = false;
  writer_.add([this, bytes = std::exchange(unwritten_, {})] {
    if (const int error = append_and_sync(file_.get(), bytes); error != 0) failure_ = error;
    is_syncing_ = false;
  });
}

check::Results audit(const check::CallTruth& truth, std::span<const Note> notes, Time end) {
  check::Results all;
  NoteReader reader(truth, all);
  for (Note note : notes) {
    // The checker then asks no more than notes can show, as of a peer on another machine.
    if (auto* added = std::get_if<Added>(&note.fact)) added->member.local = false;
    reader.read(note);
  }
  reader.observer.finish(end, true);
  check::Results found;
  for (const Violation kind : {Violation::kAckedLost, Violation::kOrder, Violation::kGap,
                               Violation::kDuplicate, Violation::kRevived}) {
    found.violations[static_cast<size_t>(kind)] = all.violations[static_cast<size_t>(kind)];
  }
  return found;
}

}  // namespace lanternhall::swarm
