#include "core/discovery/duplicates/duplicate_runs.h"

#include "core/rendezvous/protocol.h"

namespace lanternhall::discovery {
namespace {

constexpr size_t kMostAnswered = 3;
constexpr Duration kAnswerFor = 10s;
constexpr Duration kAnswerEvery = 500ms;
// Sealed, it must still fit in a sealed identity.
constexpr size_t kMostFinalPositionBytes = 96;

using Answered = ShortList<RunTag, kMostAnswered>;

bool have_one_interface(const link::Details& one, const link::Details& other) {
  const auto is_shared = [&](const Address& local) {
    return is_known(local) && std::ranges::count(other.locals, local.ip, &Address::ip) > 0;
  };
  return one.locals == other.locals || std::ranges::any_of(one.locals, is_shared);
}

}  // namespace

DuplicateRuns::DuplicateRuns(Context& context, const link::Identity& identity,
                             RecoveryHooks& recovery)
    : context_(context),
      identity_(identity),
      recovery_(recovery),
      key_(context.config.suite->derive(context.config.identity, "lanternhall 1 twins")) {}

uint64_t DuplicateRuns::seal(BootId writer, ByteView text) const {
  const CipherSuite& suite = *context_.config.suite;
  return suite.short_hash(suite.hash(key_, std::bit_cast<std::array<uint8_t, 8>>(writer)), text);
}

DuplicateRuns::Duplicate& DuplicateRuns::note_alive(BootId boot) {
  if (!duplicates_.contains(boot) && duplicates_.size() == kMostAnswered) {
    duplicates_.erase(std::ranges::min_element(
        duplicates_, {}, [](const auto& one) { return one.second.alive_at; }));
  }
  Duplicate& duplicate = duplicates_[boot];
  duplicate.alive_at = context_.now;
  return duplicate;
}

void DuplicateRuns::read_postscript(const link::Identity::Note& note) {
  const BootId boot = note.card.credentials.boot;
  Reader sealed(note.postscript);
  const auto its_seal = sealed.fixed<uint64_t>();
  const ByteView text = sealed.rest();
  if (!sealed.ok() || its_seal != seal(boot, text)) return;
  Reader in(text);
  if (!read_as<Answered>(in).contains(tag_of(identity_.contact().boot))) return;
  // A server shows a note again and again, also when its writer has gone.
  const uint64_t serial = in.varint();
  if (const auto known = duplicates_.find(boot);
      known != duplicates_.end() && serial <= known->second.last_serial)
    return;
  Duplicate& duplicate = note_alive(boot);
  duplicate.last_serial = serial;
  duplicate.is_awaited = recovery_.on_duplicate(boot, in);
}

// A run on this machine would have answered over the path that brought its note, so it has crashed.
// One elsewhere may only be cut off, and is waited for like any member while it is listed.
bool DuplicateRuns::on_listed(const link::Identity::Note& note, const Address& seen_at,
                              const Address& own) {
  read_postscript(note);
  if (note.lacks_log) return false;
  const bool is_here =
      seen_at.ip == own.ip && have_one_interface(note.card.details, identity_.details());
  const auto duplicate = duplicates_.find(note.card.credentials.boot);
  return duplicate != duplicates_.end() ? duplicate->second.is_awaited.value_or(true) : !is_here;
}

bool DuplicateRuns::on_calling(const link::Identity::Note& note) {
  const bool is_new = !duplicates_.contains(note.card.credentials.boot);
  note_alive(note.card.credentials.boot).has_log = !note.lacks_log;
  read_postscript(note);
  if (!is_new && context_.now - answered_at_ < kAnswerEvery) return false;
  answered_at_ = context_.now;
  return true;
}

bool DuplicateRuns::awaits_a_caller() const {
  return std::ranges::any_of(duplicates_, [&](const auto& one) {
    const Duplicate& duplicate = one.second;
    return duplicate.has_log && !duplicate.is_awaited &&
           context_.now - duplicate.alive_at < kAnswerFor;
  });
}

Bytes DuplicateRuns::postscript() {
  Answered answered;
  for (const auto& [boot, duplicate] : duplicates_) {
    if (context_.now - duplicate.alive_at < kAnswerFor) answered.push_back(tag_of(boot));
  }
  if (answered.empty()) return {};
  std::array<uint8_t, rendezvous::kMaxNoteBytes> storage;
  Writer text(storage);
  Encoder{text}(answered, ++postscripts_);
  recovery_.write_to_duplicates(text);
  Bytes sealed(sizeof(uint64_t) + text.size());
  Writer out(sealed);
  out.fixed(seal(identity_.contact().boot, text.written()));
  out.raw(text.written());
  return sealed;
}

InviteKey DuplicateRuns::final_positions_key() const {
  const CipherSuite& suite = *context_.config.suite;
  const std::optional<Secret>& beacon = context_.config.beacon;
  const ByteView call = beacon ? ByteView(*beacon) : ByteView(identity_.call());
  return identity_.key_for(suite.hash(suite.hash(key_, call), std::array{kWireVersion}));
}

Bytes DuplicateRuns::final_position(Leaving leaving) {
  std::array<uint8_t, kMostFinalPositionBytes> storage;
  Writer text(storage);
  const BootId boot = identity_.contact().boot;
  // A word that is not the last names no run, and so ends nobody's wait for one.
  text.fixed(leaving == Leaving::kNotYet ? BootId{} : boot);
  recovery_.write_final_position(leaving, text);
  if (text.size() == sizeof boot) return {};
  Bytes sealed(InviteKey::kOverheadBytes + text.size());
  Writer out(sealed);
  final_positions_key().seal({boot, ++final_positions_}, text.written(), out);
  return sealed;
}

bool DuplicateRuns::read_final_position(ByteView sealed) {
  std::array<uint8_t, rendezvous::kMaxNoteBytes> scratch;
  const std::optional<ByteView> text = final_positions_key().open(sealed, scratch);
  if (!text) return false;
  Reader in(*text);
  const auto boot = in.fixed<BootId>();
  // Another server may still show one of its earlier notes.
  if (const auto duplicate = duplicates_.find(boot); duplicate != duplicates_.end()) {
    duplicate->second.last_serial = UINT64_MAX;
    duplicate->second.is_awaited = false;
  }
  recovery_.on_final_position(boot, in);
  return true;
}

}  // namespace lanternhall::discovery
