#pragma once

#include <string>

namespace lanternhall::sim {

// While it lives, a crash of this thread first prints the note.
class CrashNote {
 public:
  explicit CrashNote(std::string note);
  CrashNote(const CrashNote&) = delete;
  ~CrashNote();

 private:
  std::string note_;
};

}  // namespace lanternhall::sim
