#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fs/cache/file_cache.h"
#include "metadata/protocol/import_messages.h"
#include "replication/requests/shard_client.h"

namespace mayfly {

struct Client;

/// Returns `name` with its counter incremented, or nothing if it has no digits. The counter is the
/// last number before the extension, or else the last number in the extension.
std::optional<std::string> increment_file_name(std::string name);

/// Imports the entry `name` ahead of background work, and returns its file.
Task<Result<FileRef>> demand_name(Client& client, const EntryName& name, RequestScope scope);

/// As above, for the chunks of `ranges` of a regular file.
Task<Status> demand_ranges(Client& client, const FileState& file, std::span<const ByteRange> ranges,
                           RequestScope scope);

/// Demands the part of the input that a sequential reader needs next, while that reader computes:
/// the next chunk of its file, or the first chunk of the file with the next number in its name.
/// That guess needs only one read. From the third on, `Prefetcher` follows the process's own order.
///
/// The background import cannot know at which of the input's files each process has started. A
/// wrong prediction changes only the order of the import, but it competes with real demands, so
/// prefetching stops while too few predictions come true. Use it on the executor.
class ImportPrefetcher {
 public:
  /// More than a node has processes, so that each one's first read causes a prefetch.
  static constexpr uint32_t kMaxCredit = 256;

  /// Notes that an application has read `length` bytes at `offset` of the imported `file`.
  /// The prefetch is delayed by the read's `latency`: while reads wait for the archive, those of
  /// other processes probably still do, and they must not queue behind prefetches.
  void record_read(Client& client, const FileState& file, uint64_t offset, uint64_t length,
                   Duration latency);

 private:
  uint64_t& get_prediction_slot(uint64_t key);
  Task<> prefetch_part(Client& client, ImportPart part, Duration delay);

  /// A direct-mapped table of the hashes of predicted parts, whether or not they were prefetched.
  std::vector<uint64_t> predictions_;
  /// Each prefetch costs 1, and each correct prediction adds 2.
  uint32_t credit_ = kMaxCredit;
  uint32_t running_count_ = 0;
};

}  // namespace mayfly
