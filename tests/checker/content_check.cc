#include <algorithm>

#include "base/buffer.h"
#include "checker/checks.h"

namespace mayfly::checker {
namespace {

/// The workload's data is random and has no zeros, so this many bytes identify their write.
constexpr size_t kIdentifyingLength = 8;

/// Checks reads segment by segment. No chunk, write or truncate has a boundary inside a segment, so
/// all of its bytes come from one update, unless an append with an unknown offset lies there.
class ContentCheck {
 public:
  explicit ContentCheck(const FileHistory& file) : file_(file) {
    for (const Operation* write : file.writes) {
      boundaries_.insert({write->offset, get_end_offset(*write)});
    }
    for (const Operation* truncate : file.truncates) boundaries_.insert(truncate->offset);
  }

  Status check_read(const Operation& read) {
    const uint64_t chunk_size = file_.history->chunk_size;
    for (uint64_t begin = read.offset; begin < get_end_offset(read);) {
      const uint64_t end = std::min({get_end_offset(read), *boundaries_.upper_bound(begin),
                                     (begin / chunk_size + 1) * chunk_size});
      RETURN_IF_ERROR(check_segment(read, begin, get_bytes(read, begin).substr(0, end - begin)));
      begin = end;
    }
    return {};
  }

 private:
  static std::string_view get_bytes(const Operation& operation, uint64_t file_offset) {
    return std::string_view(operation.data).substr(file_offset - operation.offset);
  }

  static size_t count_equal_bytes(std::string_view left, std::string_view right) {
    if (right.starts_with(left)) return left.size();
    return std::ranges::mismatch(left, right).in1 - left.begin();
  }

  /// Returns the length of the longest prefix of `bytes` that one of `current` explains.
  static size_t match_updates(const CurrentUpdates& current, uint64_t offset,
                              std::string_view bytes) {
    bool may_be_hole = current.includes_initial_value;
    size_t length = 0;
    for (const Operation* update : current.updates) {
      if (update->data.empty()) {
        may_be_hole = true;
      } else {
        length = std::max(length, count_equal_bytes(bytes, get_bytes(*update, offset)));
      }
    }
    if (length > 0 || !may_be_hole) return length;
    return std::min(bytes.size(), bytes.find_first_not_of('\0'));
  }

  Status check_segment(const Operation& read, uint64_t offset, std::string_view bytes) {
    const CurrentUpdates current = find_current_updates(find_covering_updates(offset), read);
    const std::vector<const Operation*> appends =
        file_.find_unlocated_appends(read.start.tick, read.end.tick);
    const bool is_being_written = std::ranges::any_of(
        current.updates,
        [&](const Operation* update) { return !is_ordered_before(*update, read); });
    while (!bytes.empty()) {
      size_t length = match_updates(current, offset, bytes);
      if (length == bytes.size()) break;
      for (const Operation* append : appends) {
        length = std::max(length, match_append(*append, offset, bytes));
      }
      const uint64_t mismatch_offset = offset + length;
      if (appends.empty()) {
        // Only a write in progress may be seen in some blocks of a chunk and not in others.
        length = is_being_written ? length - std::min(length, mismatch_offset % kBlockSize) : 0;
      }
      if (length == 0) return describe_mismatch(read, mismatch_offset, current);
      offset += length;
      bytes.remove_prefix(length);
    }
    return {};
  }

  std::vector<const Operation*> find_covering_updates(uint64_t offset) const {
    std::vector<const Operation*> updates;
    for (const Operation* write : file_.writes) {
      if (write->offset <= offset && offset < get_end_offset(*write)) updates.push_back(write);
    }
    for (const Operation* truncate : file_.truncates) {
      if (truncate->offset <= offset) updates.push_back(truncate);
    }
    return updates;
  }

  /// Returns the length of the longest prefix of `bytes` that is a part of `append`.
  size_t match_append(const Operation& append, uint64_t offset, std::string_view bytes) {
    const std::string_view data = append.data;
    const size_t index = data.find(bytes.substr(0, kIdentifyingLength));
    if (index == std::string_view::npos) {
      size_t length = std::min(bytes.size(), kIdentifyingLength);
      while (!data.ends_with(bytes.substr(0, length))) --length;
      return length;
    }
    if (bytes.size() >= kIdentifyingLength && !file_.may_restart(append)) {
      const auto located = append_offsets_.try_emplace(append.start.tick, offset - index).first;
      if (located->second != offset - index) return 0;
    }
    return count_equal_bytes(bytes, data.substr(index));
  }

  Error describe_mismatch(const Operation& read, uint64_t offset,
                          const CurrentUpdates& current) const {
    const std::string_view sample = get_bytes(read, offset).substr(0, kIdentifyingLength);
    std::string actual = sample.front() == 0 ? "a hole" : "unknown bytes";
    for (const Operation& other : file_.history->operations) {
      if (other.kind != OperationKind::kRead && other.data.find(sample) != std::string::npos) {
        actual = other.to_string();
      }
    }
    std::vector<std::string> expected;
    if (current.includes_initial_value) expected.emplace_back("a hole");
    for (const Operation* update : current.updates) expected.push_back(update->to_string());
    return make_error(EINVAL, "contents: {} has at offset {}: {}; expected: {}", read.to_string(),
                      offset, actual, fmt::join(expected, " or "));
  }

  const FileHistory& file_;
  /// A local range may begin after the first block, which then is in another shard than the rest.
  std::set<uint64_t> boundaries_ = {kBlockSize, kMaxFileSize};
  std::map<Tick, uint64_t> append_offsets_;  ///< Where reads found failed appends, by start tick.
};

}  // namespace

Status check_contents(const FileHistory& file) {
  ContentCheck check(file);
  for (const Operation* operation : file.operations) {
    if (operation->kind == OperationKind::kRead && operation->has_succeeded()) {
      RETURN_IF_ERROR(check.check_read(*operation));
    }
  }
  return {};
}

}  // namespace mayfly::checker
