#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace mayfly::client {

struct MountEntry {
  dev_t device = 0;
  std::string_view socket_name;
  std::string_view directory;  ///< Followed by a null character, or empty for lack of room.
  uint64_t id = 0;
  bool is_read_only = false;
};

/// The present state of a mount.
struct MountUsage {
  bool is_attached = false;  ///< It is in the table, and is as writable as its `MountEntry` says.
  bool has_submount = false;
  bool has_alias = false;  ///< Its device has another mount.
};

/// Parses /proc/self/mountinfo without allocating. It keeps one entry for each device of a Mayfly
/// mount, as far as it has room. Not thread-safe.
class MountList {
 public:
  static constexpr size_t kMaxMountCount = 1024;

  void read_file(int descriptor);
  MountUsage read_usage(int descriptor, const MountEntry& mount);
  void clear() { entry_count_ = text_size_ = 0; }

  /// The strings lie in this object.
  std::span<const MountEntry> get_entries() const { return {entries_.data(), entry_count_}; }

 private:
  void read_lines(int descriptor, auto on_line);
  void parse_line(std::string_view line);
  std::string_view store_directory(std::string_view field);

  size_t entry_count_ = 0;
  size_t text_size_ = 0;
  std::array<MountEntry, kMaxMountCount> entries_;
  std::array<char, 256 * kMaxMountCount> text_ = {};
  std::array<char, 4096> input_ = {};
  std::array<char, 4096> line_ = {};  ///< Longer lines lose their last fields.
};

}  // namespace mayfly::client
