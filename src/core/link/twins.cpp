#include "core/link/twins.h"

#include "core/rendezvous/protocol.h"

namespace lanternhall::link {
namespace {

constexpr size_t kMostAnswered = 3;
constexpr Duration kAnswerFor = 10s;
constexpr Duration kAnswerEvery = 500ms;
// Sealed, it must still fit in a veil.
constexpr size_t kMostLastWordBytes = 96;

using Answered = ShortList<RunTag, kMostAnswered>;

bool have_one_interface(const Details& one, const Details& other) {
  const auto is_shared = [&](const Address& local) {
    return is_known(local) && std::ranges::count(other.locals, local.ip, &Address::ip) > 0;
  };
  return one.locals == other.locals || std::ranges::any_of(one.locals, is_shared);
}

}  // namespace

Twins::Twins(Context& context, const Identity& identity, LinkListener& listener)
    : context_(context),
      identity_(identity),
      listener_(listener),
      key_(context.config.suite->derive(context.config.identity, "lanternhall 1 twins")) {}

uint64_t Twins::seal(BootId writer, ByteView text) const {
  const CipherSuite& suite = *context_.config.suite;
  return suite.short_hash(suite.hash(key_, std::bit_cast<std::array<uint8_t, 8>>(writer)), text);
}

Twins::Twin& Twins::note_alive(BootId boot) {
  if (!twins_.contains(boot) && twins_.size() == kMostAnswered) {
    twins_.erase(
        std::ranges::min_element(twins_, {}, [](const auto& one) { return one.second.alive_at; }));
  }
  Twin& twin = twins_[boot];
  twin.alive_at = context_.now;
  return twin;
}

void Twins::read_postscript(const Identity::Note& note) {
  const BootId boot = note.card.credentials.boot;
  Reader sealed(note.postscript);
  const auto its_seal = sealed.fixed<uint64_t>();
  const ByteView text = sealed.rest();
  if (!sealed.ok() || its_seal != seal(boot, text)) return;
  Reader in(text);
  if (!read_as<Answered>(in).contains(tag_of(identity_.contact().boot))) return;
  // A server shows a note again and again, also when its writer has gone.
  const uint64_t serial = in.varint();
  if (const auto known = twins_.find(boot);
      known != twins_.end() && serial <= known->second.last_serial)
    return;
  Twin& twin = note_alive(boot);
  twin.last_serial = serial;
  twin.is_awaited = listener_.on_twin(boot, in);
}

// A run on this machine would have answered over the path that brought its note, so it has crashed.
// One elsewhere may only be cut off, and is waited for like any member while it is listed.
bool Twins::on_listed(const Identity::Note& note, const Address& seen_at, const Address& own) {
  read_postscript(note);
  if (note.lacks_log) return false;
  const bool is_here =
      seen_at.ip == own.ip && have_one_interface(note.card.details, identity_.details());
  const auto twin = twins_.find(note.card.credentials.boot);
  return twin != twins_.end() ? twin->second.is_awaited.value_or(true) : !is_here;
}

bool Twins::on_calling(const Identity::Note& note) {
  const bool is_new = !twins_.contains(note.card.credentials.boot);
  note_alive(note.card.credentials.boot).has_log = !note.lacks_log;
  read_postscript(note);
  if (!is_new && context_.now - answered_at_ < kAnswerEvery) return false;
  answered_at_ = context_.now;
  return true;
}

bool Twins::awaits_a_caller() const {
  return std::ranges::any_of(twins_, [&](const auto& one) {
    const Twin& twin = one.second;
    return twin.has_log && !twin.is_awaited && context_.now - twin.alive_at < kAnswerFor;
  });
}

Bytes Twins::postscript() {
  Answered answered;
  for (const auto& [boot, twin] : twins_) {
    if (context_.now - twin.alive_at < kAnswerFor) answered.push_back(tag_of(boot));
  }
  if (answered.empty()) return {};
  std::array<uint8_t, rendezvous::kMaxNoteBytes> storage;
  Writer text(storage);
  Encoder{text}(answered, ++postscripts_);
  listener_.write_to_twins(text);
  Bytes sealed(sizeof(uint64_t) + text.size());
  Writer out(sealed);
  out.fixed(seal(identity_.contact().boot, text.written()));
  out.raw(text.written());
  return sealed;
}

InviteKey Twins::last_words_key() const {
  const CipherSuite& suite = *context_.config.suite;
  const std::optional<Secret>& beacon = context_.config.beacon;
  const ByteView call = beacon ? ByteView(*beacon) : ByteView(identity_.call());
  return identity_.key_for(suite.hash(suite.hash(key_, call), std::array{kWireVersion}));
}

Bytes Twins::last_word(Leaving leaving) {
  std::array<uint8_t, kMostLastWordBytes> storage;
  Writer text(storage);
  const BootId boot = identity_.contact().boot;
  // A word that is not the last names no run, and so ends nobody's wait for one.
  text.fixed(leaving == Leaving::kNotYet ? BootId{} : boot);
  listener_.write_last_word(leaving, text);
  if (text.size() == sizeof boot) return {};
  Bytes sealed(InviteKey::kOverheadBytes + text.size());
  Writer out(sealed);
  last_words_key().seal({boot, ++last_words_}, text.written(), out);
  return sealed;
}

bool Twins::read_last_word(ByteView sealed) {
  std::array<uint8_t, rendezvous::kMaxNoteBytes> scratch;
  const std::optional<ByteView> text = last_words_key().open(sealed, scratch);
  if (!text) return false;
  Reader in(*text);
  const auto boot = in.fixed<BootId>();
  // Another server may still show one of its earlier notes.
  if (const auto twin = twins_.find(boot); twin != twins_.end()) {
    twin->second.last_serial = UINT64_MAX;
    twin->second.is_awaited = false;
  }
  listener_.on_last_word(boot, in);
  return true;
}

}  // namespace lanternhall::link
