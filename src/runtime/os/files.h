#pragma once

#include <filesystem>
#include <string_view>

#include "runtime/os/descriptor.h"

namespace lanternhall {

// These throw std::system_error, naming the path and the cause.

// Durably creates the folder and its missing parents, for the owner alone. One that exists is left
// as it is, since it may be the user's home or /tmp.
void make_private_folder(const std::filesystem::path& folder);

enum class IfPresent : bool { kKeep, kReplace };
// Whether a file must outlast a power cut.
enum class Lasting : bool { kNo, kYes };

// The file appears whole or not at all, readable by its owner alone.
void write_private_file(const std::filesystem::path& file, std::string_view text, IfPresent rule,
                        Lasting lasting = Lasting::kNo);

// Lets only its owner read and write it, where the drive has such a thing. It does not throw.
void make_private(const std::filesystem::path& file);

// The path still leads to that open file. It does not throw.
bool is_named(const Descriptor& file, const std::filesystem::path& path);

// Waits until the file's bytes, or the folder's names, are on disk.
void sync_to_disk(const std::filesystem::path& path);

}  // namespace lanternhall
