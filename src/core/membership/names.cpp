#include "core/membership/names.h"

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/uspoof.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>

#include "core/base/require.h"
#include "core/boundary/config.h"

namespace lanternhall::control {
namespace {

// Room for any other spelling of a name. Normalising takes quadratic time.
constexpr size_t kMostComparedBytes = 4 * kMaxNameBytes;

// Drawn as a space, though Unicode calls them symbols: blank Braille and the null notehead.
constexpr std::array<UChar32, 2> kBlankSymbols{0x2800, 0x1d159};
// Not drawn, though Unicode does not say so: the object replacement, and the Khitan filler.
constexpr std::array<UChar32, 2> kUndrawnSymbols{0xfffc, 0x16fe4};
// Hangul's fillers are drawn as a space by some fonts, and not at all by others.
constexpr std::array<UChar32, 4> kFillers{0x115f, 0x1160, 0x3164, 0xffa0};

bool is_undrawn(UChar32 character) {
  const bool formats = (U_GET_GC_MASK(character) & (U_GC_CF_MASK | U_GC_CC_MASK)) != 0 &&
                       !u_hasBinaryProperty(character, UCHAR_PREPENDED_CONCATENATION_MARK);
  return formats || u_hasBinaryProperty(character, UCHAR_DEFAULT_IGNORABLE_CODE_POINT) ||
         std::ranges::count(kUndrawnSymbols, character) > 0;
}

bool is_one_ascii_word(std::string_view name) {
  return std::ranges::all_of(name, [](unsigned char c) { return c > ' ' && c < 0x7f; });
}

// Without what is not drawn, and with one space between words.
icu::UnicodeString visible_part(std::string_view name, bool fillers_are_spaces) {
  const auto text = icu::UnicodeString::fromUTF8({name.data(), static_cast<int32_t>(name.size())});
  icu::UnicodeString visible;
  bool after_space = false;
  for (int32_t at = 0; at < text.length(); at = text.moveIndex32(at, 1)) {
    const UChar32 character = text.char32At(at);
    if (u_isUWhiteSpace(character) || std::ranges::count(kBlankSymbols, character) > 0 ||
        (fillers_are_spaces && std::ranges::count(kFillers, character) > 0)) {
      after_space = !visible.isEmpty();
    } else if (!is_undrawn(character)) {
      if (after_space) visible.append(u' ');
      after_space = false;
      visible.append(character);
    }
  }
  return visible;
}

bool is_ascii(const icu::UnicodeString& text) {
  return std::all_of(text.getBuffer(), text.getBuffer() + text.length(),
                     [](char16_t unit) { return unit < 0x80; });
}

// The same for all texts that can be confused, by Unicode Technical Standard 39.
icu::UnicodeString skeleton(const icu::UnicodeString& text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUSpoofCheckerPointer checker(uspoof_open(&status));
  LANTERNHALL_REQUIRE(U_SUCCESS(status));
  icu::UnicodeString result;
  return uspoof_getSkeletonUnicodeString(checker.getAlias(), 0, text, result, &status);
}

// Also the same for wide, circled and other forms of a letter.
icu::UnicodeString plain_skeleton(const icu::UnicodeString& text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* plain_forms = icu::Normalizer2::getNFKCInstance(status);
  LANTERNHALL_REQUIRE(U_SUCCESS(status));
  return skeleton(plain_forms->normalize(text, status));
}

// One way in which a name may be drawn.
class Drawing {
 public:
  explicit Drawing(icu::UnicodeString text) : text_(std::move(text)), is_ascii_(is_ascii(text_)) {}

  bool operator==(const Drawing& other) const { return text_ == other.text_; }
  bool can_be_confused(Drawing& other) {
    // Skeletons would also make one name of "Bern" and "Bem".
    if (is_ascii_ && other.is_ascii_) return text_ == other.text_;
    return skeletons().first == other.skeletons().first ||
           skeletons().second == other.skeletons().second;
  }

 private:
  using Skeletons = std::pair<icu::UnicodeString, icu::UnicodeString>;

  // Each step can hide a likeness from the other: the plain form of a lunate sigma is no C.
  const Skeletons& skeletons() {
    if (!skeletons_) skeletons_.emplace(plain_skeleton(text_), plain_skeleton(skeleton(text_)));
    return *skeletons_;
  }

  icu::UnicodeString text_;
  bool is_ascii_;
  std::optional<Skeletons> skeletons_;
};

struct Looks {
  explicit Looks(std::string_view name)
      : joined(visible_part(name, false)), spaced(visible_part(name, true)) {}

  bool are_like(Looks& other) {
    return joined.can_be_confused(other.joined) ||
           ((spaced != joined || other.spaced != other.joined) &&
            spaced.can_be_confused(other.spaced));
  }

  Drawing joined;
  Drawing spaced;
};

char ascii_lower(char letter) {
  return letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
}

std::string without_capitals(std::string_view name) {
  std::string result;
  return visible_part(name, false).foldCase().toUTF8String(result);
}

std::optional<bool> plainly_alike(std::string_view one, std::string_view other) {
  if (std::max(one.size(), other.size()) > kMostComparedBytes) return false;
  if (is_one_ascii_word(one) && is_one_ascii_word(other)) return one == other;
  return std::nullopt;
}

}  // namespace

bool look_alike(std::string_view one, std::string_view other) {
  if (const std::optional<bool> answer = plainly_alike(one, other)) return *answer;
  Looks others(other);
  return Looks(one).are_like(others);
}

bool alike_but_for_case(std::string_view one, std::string_view other) {
  return Likenesses()(one, other);
}

struct Likenesses::Known {
  static constexpr size_t kMost = 4096;  // more than a ledger has
  struct Hash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  struct Forms {
    explicit Forms(std::string_view name) : as_written(name), folded(without_capitals(name)) {}

    Looks as_written;
    Looks folded;
  };

  Forms& operator[](std::string_view name) {
    const auto found = looks.find(name);
    return (found != looks.end() ? found : looks.emplace(name, name).first)->second;
  }

  std::unordered_map<std::string, Forms, Hash, std::equal_to<>> looks;
};

Likenesses::Likenesses() : known_(std::make_unique<Known>()) {}
Likenesses::~Likenesses() = default;

bool Likenesses::operator()(std::string_view one, std::string_view other) const {
  if (std::max(one.size(), other.size()) > kMostComparedBytes) return false;
  if (is_one_ascii_word(one) && is_one_ascii_word(other))
    return std::ranges::equal(one, other, {}, ascii_lower, ascii_lower);
  if (known_->looks.size() > Known::kMost) known_->looks.clear();
  Known::Forms& first = (*known_)[one];
  Known::Forms& second = (*known_)[other];
  return first.as_written.are_like(second.as_written) || first.folded.are_like(second.folded);
}

}  // namespace lanternhall::control
