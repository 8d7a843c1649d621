#include "browser/page_store.h"

namespace lanternhall::browser {
namespace {

// A released format must be read by every later release.
constexpr uint8_t kFormat = 3;
constexpr size_t kLeastBytesToRewrite = 64 << 10;

// An entry is the format, then any of these parts, each as its tag and its fields.
enum class Tag : uint8_t { kIdentity, kProfile, kWrite, kStart, kFork, kUnsaved };

class Entry {
 public:
  Entry() { number(kFormat); }

  void add(const Secret& identity) {
    tag(Tag::kIdentity);
    blob(identity);
  }
  void add(const StoredProfile& profile) {
    tag(Tag::kProfile);
    blob(encode(profile));
  }
  void add(const DiskWrite& write) {
    tag(Tag::kWrite);
    number(write.header.has_value());
    if (write.header) blob(*write.header);
    number(write.snapshot.has_value());
    if (write.snapshot) {
      number(write.snapshot->covers);
      blob(write.snapshot->bytes);
    }
    for (const uint64_t count : {write.keep, write.skip, write.older.after}) number(count);
    for (const std::vector<Bytes>* records : {&write.append, &write.older.blobs}) {
      number(records->size());
      for (const Bytes& record : *records) blob(record);
    }
  }
  void add(const room::UnloggedLines& lines) {
    for (const room::UnloggedLine& line : lines) {
      tag(Tag::kUnsaved);
      number(line.after.index);
      number(line.after.deletions);
      number(static_cast<uint8_t>(line.kind));
      text(line.name);
      text(line.text);
    }
  }
  void add(const KeptMember& member) {
    add(member.identity);
    add(member.profile);
    const StoredState& state = member.state;
    add(DiskWrite{.header = state.header, .snapshot = state.snapshot, .append = state.records});
    for (const StoredSnapshot& start : state.starts) {
      tag(Tag::kStart);
      number(start.covers);
      blob(start.bytes);
    }
    add(member.unsaved);
    for (const Bytes& fork : member.forks) {
      tag(Tag::kFork);
      blob(fork);
    }
  }

  const Bytes& bytes() const { return bytes_; }

 private:
  void tag(Tag tag) { number(static_cast<uint8_t>(tag)); }
  void number(uint64_t value) {
    std::array<uint8_t, 10> storage;
    Writer out(storage);
    out.varint(value);
    bytes_.insert(bytes_.end(), out.written().begin(), out.written().end());
  }
  void blob(ByteView bytes) {
    number(bytes.size());
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  }

  void text(std::string_view words) { blob(Bytes(words.begin(), words.end())); }

  Bytes bytes_;
};

Bytes read_blob(Reader& in) {
  const ByteView bytes = in.blob();
  return {bytes.begin(), bytes.end()};
}

DiskWrite read_write(Reader& in) {
  // More places than this would not fit in a page's memory.
  constexpr uint64_t kMostSkipped = 1 << 24;
  DiskWrite write;
  if (in.flag()) write.header = read_blob(in);
  if (in.flag()) write.snapshot = {.covers = in.varint(), .bytes = read_blob(in)};
  write.keep = in.varint();
  write.skip = in.varint_up_to(kMostSkipped);
  write.older.after = in.varint();
  for (std::vector<Bytes>* records : {&write.append, &write.older.blobs}) {
    records->resize(in.varint_up_to(in.remaining()));
    for (Bytes& record : *records) record = read_blob(in);
  }
  return write;
}

bool read_part(Reader& in, KeptMember& member) {
  switch (in.fixed<Tag>()) {
    case Tag::kIdentity: {
      Reader identity(in.blob());
      member.identity = identity.fixed<Secret>();
      return identity.ok();
    }
    case Tag::kProfile: {
      Result<StoredProfile> profile = decode_profile(in.blob());
      if (profile) member.profile = std::move(*profile);
      return bool{profile};
    }
    case Tag::kWrite:
      return member.state.apply(read_write(in));
    case Tag::kFork:
      member.forks.push_back(read_blob(in));
      return in.ok();
    case Tag::kUnsaved:
      member.unsaved.push_back({{in.varint(), in.varint()},
                                in.fixed<room::UnloggedLine::Kind>(),
                                std::string(in.text()),
                                std::string(in.text())});
      return in.ok();
    case Tag::kStart:
      member.state.starts.push_back({.covers = in.varint(), .bytes = read_blob(in)});
      return in.ok();
  }
  return false;
}

}  // namespace

void KeptMember::set_log_aside() {
  Entry entry;
  entry.add(KeptMember{identity, profile, std::exchange(state, {}), std::exchange(unsaved, {})});
  forks.push_back(entry.bytes());
}

Result<KeptMember> read_entries(std::span<const Bytes> entries) {
  const Failure damaged{"what this browser has stored of the meeting is damaged"};
  KeptMember member;
  for (const Bytes& entry : entries) {
    Reader in(entry);
    if (in.fixed<uint8_t>() > kFormat) {
      return Failure{"a later release has stored this meeting in the browser"};
    }
    while (in.remaining() > 0) {
      if (!read_part(in, member)) return damaged;
    }
    if (!in.ok()) return damaged;
  }
  if (member.identity == Secret{}) return damaged;
  return member;
}

PageStore::PageStore(Database& database, Listener& listener, KeptMember member)
    : database_(database), listener_(listener), member_(std::move(member)), jobs_{Rewrite{}} {}

void PageStore::add(const room::UnloggedLines& lines) {
  if (!lines.empty()) jobs_.emplace_back(lines);
}

void PageStore::on_lost() {
  has_whole_ = false;
  jobs_.emplace_back(Rewrite{});
}

void PageStore::run() {
  while (!storing_ && !jobs_.empty()) {
    const Job& job = jobs_.front();
    const auto* write = std::get_if<DiskWrite>(&job);
    if (std::holds_alternative<DiskRead>(job)) {
      finish({});
      continue;
    }
    if (write != nullptr && write->keep > member_.state.records.size()) {
      finish("an earlier write has failed");
      continue;
    }
    const bool whole = !has_whole_ || std::holds_alternative<Rewrite>(job) ||
                       change_bytes_ > std::max(kLeastBytesToRewrite, whole_bytes_);
    Entry entry;
    if (whole) entry.add(member_);
    if (write != nullptr) entry.add(*write);
    if (const auto* save = std::get_if<Save>(&job)) entry.add(save->profile);
    if (const auto* lines = std::get_if<room::UnloggedLines>(&job)) entry.add(*lines);
    if (whole) {
      whole_bytes_ = entry.bytes().size();
      change_bytes_ = 0;
    } else {
      change_bytes_ += entry.bytes().size();
    }
    storing_ = true;
    database_.store(entry.bytes(), whole);
  }
}

void PageStore::on_stored(const std::string& failure) {
  if (!std::exchange(storing_, false)) return;
  has_whole_ = failure.empty();
  finish(failure.empty() ? failure : "this browser could not store the meeting: " + failure);
}

void PageStore::finish(const std::string& failure) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (auto* write = std::get_if<DiskWrite>(&job)) {
    const WriteId id = write->id;
    if (failure.empty()) member_.state.apply(std::move(*write));
    listener_.on_write_done(id, failure);
  } else if (auto* save = std::get_if<Save>(&job)) {
    if (failure.empty()) member_.profile = std::move(save->profile);
    listener_.on_save_done(save->part, failure);
  } else if (const auto* read = std::get_if<DiskRead>(&job)) {
    listener_.on_read_done(member_.state.read(*read));
  } else if (const auto* lines = std::get_if<room::UnloggedLines>(&job)) {
    member_.unsaved.insert(member_.unsaved.end(), lines->begin(), lines->end());
  }
}

}  // namespace lanternhall::browser
