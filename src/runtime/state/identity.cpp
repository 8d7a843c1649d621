#include "runtime/state/identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include "runtime/os/entropy.h"
#include "runtime/os/files.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr std::string_view kLabel = "lanternhall-identity-1 ";
constexpr size_t kMaxFileBytes = 1024;

void create(const std::filesystem::path& file) {
  make_private_folder(std::filesystem::absolute(file).parent_path());
  const std::string line = fmt::format("{}{:02x}\n", kLabel, fmt::join(random_secret(), ""));
  write_private_file(file, line, IfPresent::kKeep, Lasting::kYes);
}

std::string read_private(const std::filesystem::path& file) {
  const Descriptor fd(checked(open(file.c_str(), O_RDONLY | O_CLOEXEC), "cannot open it"));
  std::string text(kMaxFileBytes, '\0');
  text.resize(checked(read(fd.get(), text.data(), text.size()), "cannot read it"));
  // Only once it is known to be a key: a mistyped path must not change some other file.
  if (struct stat status{}; trimmed(text).starts_with(kLabel) && fstat(fd.get(), &status) == 0 &&
                            (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    checked(fchmod(fd.get(), status.st_mode & S_IRWXU), "others can read it");
  }
  return text;
}

Secret parse(std::string_view text) {
  if (!text.starts_with(kLabel)) throw std::runtime_error("it is damaged, or holds no identity");
  text.remove_prefix(kLabel.size());
  Secret seed{};
  size_t size = 0;
  if (sodium_hex2bin(seed.data(), seed.size(), text.data(), text.size(), " ", &size, nullptr) !=
          0 ||
      size != seed.size()) {
    throw std::runtime_error("it is damaged");
  }
  return seed;
}

}  // namespace

Secret load_identity(const std::filesystem::path& file) {
  try {
    if (!std::filesystem::exists(file)) create(file);
    return parse(trimmed(read_private(file)));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        printable(fmt::format("cannot use the identity file {}: {}", file.native(), error.what())));
  }
}

}  // namespace lanternhall
