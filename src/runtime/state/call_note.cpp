#include "runtime/state/call_note.h"

#include <array>
#include <fstream>
#include <sstream>

#include "runtime/os/files.h"

namespace lanternhall {
namespace {

constexpr size_t kMaxBytes = 8192;

}  // namespace

std::filesystem::path path_of_call_note(const std::filesystem::path& folder) {
  return folder / "state.call";
}

std::optional<CallNote> read_call_note(const std::filesystem::path& folder) {
  const std::filesystem::path file = path_of_call_note(folder);
  if (!std::filesystem::is_regular_file(file)) return std::nullopt;
  std::array<char, kMaxBytes> bytes{};
  const auto size = std::ifstream(file).read(bytes.data(), bytes.size()).gcount();
  std::istringstream lines(std::string(bytes.data(), size));
  CallNote note;
  std::getline(std::getline(lines, note.invite), note.name);
  return note;
}

std::optional<Invite> noted_invite(const std::filesystem::path& folder) {
  const Result<Invite> invite = read_invite(read_call_note(folder).value_or(CallNote{}).invite);
  return invite ? std::optional(*invite) : std::nullopt;
}

void write_call_note(const std::filesystem::path& folder, const CallNote& note) {
  const std::optional<CallNote> old = read_call_note(folder);
  if (old == note) return;
  const std::string text = note.invite + '\n' + note.name + '\n';
  write_private_file(path_of_call_note(folder), text,
                     note.invite.empty() ? IfPresent::kKeep : IfPresent::kReplace, Lasting::kYes);
}

}  // namespace lanternhall
