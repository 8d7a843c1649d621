#pragma once

#include <memory>
#include <string_view>

namespace lanternhall::control {

// Whether people would take the two for one name. They may differ in characters that are not drawn,
// in spacing, in how letters are composed, or by letters of other scripts that look the same.
// The answer depends on the Unicode release, so no verdict on a log entry may rest on it.
// Text that is far too long for a name looks like nothing.
bool look_alike(std::string_view one, std::string_view other);
// The same, if capitals make no difference either.
bool alike_but_for_case(std::string_view one, std::string_view other);

// A cache for alike_but_for_case(), for a caller that compares each newcomer with everyone who has
// ever come.
class Likenesses {
 public:
  Likenesses();
  ~Likenesses();

  bool operator()(std::string_view one, std::string_view other) const;

 private:
  struct Known;
  std::unique_ptr<Known> known_;
};

}  // namespace lanternhall::control
