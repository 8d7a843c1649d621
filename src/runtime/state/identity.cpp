#include "runtime/state/identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include "core/base/wire.h"
#include "runtime/os/entropy.h"
#include "runtime/os/files.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr size_t kMaxFileBytes = 1024;
constexpr std::string_view kPemHead = "-----BEGIN PRIVATE KEY-----";

void create(const std::filesystem::path& file, std::string_view label, const Secret& secret) {
  make_private_folder(std::filesystem::absolute(file).parent_path());
  const std::string line = fmt::format("{}{:02x}\n", label, fmt::join(secret, ""));
  write_private_file(file, line, IfPresent::kKeep, Lasting::kYes);
}

std::string read_private(const std::filesystem::path& file, std::string_view label) {
  const Descriptor fd(checked(open(file.c_str(), O_RDONLY | O_CLOEXEC), "cannot open it"));
  std::string text(kMaxFileBytes, '\0');
  size_t size = 0;
  // A pipe may give it in pieces.
  while (const size_t got =
             checked(read(fd.get(), text.data() + size, text.size() - size), "cannot read it"))
    size += got;
  text.resize(size);
  // Only once it is known to be a key: a mistyped path must not change some other file. A key that
  // everybody can read is a slip, while one that is shared with a group is somebody's choice.
  if (struct stat status{};
      (trimmed(text).starts_with(label) || trimmed(text).starts_with(kPemHead)) &&
      fstat(fd.get(), &status) == 0 && (status.st_mode & S_IRWXO) != 0) {
    // A mounted secret, or a file on FAT, has the mode that its mount gives it.
    fchmod(fd.get(), status.st_mode & S_IRWXU);
  }
  return text;
}

// PKCS #8, in which libraries for grants take their keys. RFC 8410 fixes all but the seed.
Secret parse_pem(std::string_view text) {
  constexpr std::array<uint8_t, 16> kEd25519{0x30, 0x2e, 2,    1,    0, 0x30, 5, 6,
                                             3,    0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20};
  text.remove_prefix(kPemHead.size());
  text = text.substr(0, text.find("-----"));
  std::array<uint8_t, kEd25519.size() + sizeof(Secret)> bytes{};
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), " \r\n", &size,
                        nullptr, sodium_base64_VARIANT_ORIGINAL) != 0 ||
      size != bytes.size() || !std::equal(kEd25519.begin(), kEd25519.end(), bytes.begin()))
    throw std::runtime_error("it is no Ed25519 key, as `openssl genpkey -algorithm ed25519` makes");
  return Reader(ByteView(bytes).subspan(kEd25519.size())).fixed<Secret>();
}

Secret parse(std::string_view text, std::string_view label, const std::string& noun) {
  if (text.starts_with(kPemHead)) return parse_pem(text);
  if (!text.starts_with(label)) throw std::runtime_error("it is damaged, or holds no " + noun);
  text.remove_prefix(label.size());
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

Secret load_secret(const std::filesystem::path& file, std::string_view label,
                   const std::string& noun, const std::optional<Secret>& given) {
  try {
    if (!std::filesystem::exists(file)) create(file, label, given.value_or(random_secret()));
    return parse(trimmed(read_private(file, label)), label, noun);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        printable(fmt::format("cannot use the {} file {}: {}", noun, file.native(), error.what())));
  }
}

std::string notice_of_new_owner(const std::filesystem::path& file) {
  if (std::filesystem::exists(file)) return {};
  return printable(fmt::format(
      "there was no key file {}, so the call belongs to a new key, which is now stored there",
      file.native()));
}

}  // namespace lanternhall
