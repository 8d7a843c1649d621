#include "runtime/state/switch_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <tuple>

#include "runtime/os/files.h"

namespace lanternhall {
namespace {

constexpr const char* kFileName = "switches";

// Release 0.6.0 wrote only the first two lines.
constexpr size_t kBytesOfTwo = std::string_view("microphone off\ncamera off\n").size();

std::string text_of(Switches switches) {
  const auto word = [](bool is_on) { return is_on ? "on" : "off"; };
  return fmt::format("microphone {:3}\ncamera {:3}\nscreen {:3}\n", word(switches.microphone),
                     word(switches.camera), word(switches.screen));
}

std::optional<std::string> content_in(const std::filesystem::path& folder) {
  const std::string file = folder / kFileName;
  const std::string failure = "cannot read " + file;
  const Descriptor fd(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (fd.get() < 0 && errno == ENOENT) return std::nullopt;
  checked(fd.get(), failure);
  std::array<char, 128> bytes{};
  return std::string(bytes.data(), checked(read(fd.get(), bytes.data(), bytes.size()), failure));
}

}  // namespace

std::optional<Switches> SwitchFile::read(const std::filesystem::path& folder) {
  const std::optional<std::string> text = content_in(folder);
  if (!text) return std::nullopt;
  const bool microphone = text->starts_with("microphone on");
  const bool camera = text->find("\ncamera on") != std::string::npos;
  if (text->size() == kBytesOfTwo) return Switches::of_two(microphone, camera);
  return Switches{microphone, camera, text->find("\nscreen on") != std::string::npos};
}

void SwitchFile::switch_all_off(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / kFileName;
  if (!std::filesystem::exists(file)) write_private_file(file, "", IfPresent::kKeep, Lasting::kYes);
  std::filesystem::resize_file(file, 0);
  sync_to_disk(file);
}

SwitchFile::SwitchFile(const std::filesystem::path& folder, Switches switches)
    : path_(folder / kFileName) {
  const std::string file = path_;
  failure_ = "cannot write " + file;
  if (read(folder) != switches || std::filesystem::file_size(file) < text_of(switches).size()) {
    write_private_file(file, text_of(switches), IfPresent::kReplace, Lasting::kYes);
  }
  make_private(file);
  fd_ = Descriptor(checked(open(file.c_str(), O_WRONLY | O_CLOEXEC), failure_));
}

// The next run may open the file that has the name, or the one that has been moved away.
void SwitchFile::write(Switches switches) const {
  overwrite(switches);
  if (is_named(fd_, path_)) return;
  const Descriptor named(
      checked(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), failure_));
  checked(dup3(named.get(), fd_.get(), O_CLOEXEC), failure_);  // sync() may be using it
  overwrite(switches);
}

void SwitchFile::overwrite(Switches switches) const {
  const std::string text = text_of(switches);
  const ssize_t written = pwrite(fd_.get(), text.data(), text.size(), 0);
  if (written == std::ssize(text)) return;
  const int cause = written < 0 ? errno : ENOSPC;
  // A disk that copies on write needs room even for that. An empty file says that all is off.
  if (switches != Switches{}) std::ignore = ftruncate(fd_.get(), 0);
  throw std::system_error(cause, std::generic_category(), failure_);
}

void SwitchFile::sync() const { checked(fdatasync(fd_.get()), failure_); }

}  // namespace lanternhall
