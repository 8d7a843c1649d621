#include "core/log/names.h"

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/uspoof.h>

#include <algorithm>

#include "core/base/require.h"

namespace lanternhall::control {
namespace {

constexpr UChar32 kBlankBraille = 0x2800;  // drawn as a space, though Unicode calls it a symbol

bool is_one_ascii_word(std::string_view name) {
  return std::ranges::all_of(name, [](unsigned char c) { return c > ' ' && c < 0x7f; });
}

// Without what is not drawn, and with one space between words.
icu::UnicodeString visible_part(std::string_view name) {
  const auto text = icu::UnicodeString::fromUTF8({name.data(), static_cast<int32_t>(name.size())});
  icu::UnicodeString visible;
  bool after_space = false;
  for (int32_t at = 0; at < text.length(); at = text.moveIndex32(at, 1)) {
    const UChar32 character = text.char32At(at);
    if (u_isUWhiteSpace(character) || character == kBlankBraille) {
      after_space = !visible.isEmpty();
    } else if (!u_hasBinaryProperty(character, UCHAR_DEFAULT_IGNORABLE_CODE_POINT)) {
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
  const icu::Normalizer2* plain_forms = icu::Normalizer2::getNFKCInstance(status);
  LANTERNHALL_REQUIRE(U_SUCCESS(status));
  icu::UnicodeString result;
  return uspoof_getSkeletonUnicodeString(checker.getAlias(), 0,
                                         plain_forms->normalize(text, status), result, &status);
}

}  // namespace

bool look_alike(std::string_view one, std::string_view other) {
  if (is_one_ascii_word(one) && is_one_ascii_word(other)) return one == other;
  const icu::UnicodeString first = visible_part(one);
  const icu::UnicodeString second = visible_part(other);
  // Skeletons would also make one name of "Bern" and "Bem".
  if (is_ascii(first) && is_ascii(second)) return first == second;
  return skeleton(first) == skeleton(second);
}

}  // namespace lanternhall::control
