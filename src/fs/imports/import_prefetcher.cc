#include "fs/imports/import_prefetcher.h"

#include <xxhash.h>

#include "fs/imports/import_waits.h"
#include "fs/namespace/names.h"
#include "metadata/imports/importer.h"

namespace mayfly {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kPredictionSlotCount = 4096;
constexpr Duration kPrefetchTimeout = 5s;

uint64_t hash_part(const ImportPart& part) {
  const std::string bytes = encode(part).bytes;
  return XXH3_64bits(bytes.data(), bytes.size());
}

/// Identifies a first chunk by the file's name, because the id of the next file is not yet known.
std::optional<ImportPart> identify_chunk(const FileState& file, uint64_t chunk_index) {
  if (chunk_index != 0) return ImportPart{file.get_id(), chunk_index};
  if (!file.name) return std::nullopt;
  return ImportPart{file.name->directory, 0, file.name->name};
}

std::optional<ImportPart> predict_next_part(const FileState& file, uint64_t chunk_index,
                                            uint64_t chunk_size) {
  if ((chunk_index + 1) * chunk_size < file.inode.attributes.size) {
    return ImportPart{file.get_id(), chunk_index + 1};
  }
  if (!file.name) return std::nullopt;
  std::optional<std::string> name = increment_file_name(file.name->name);
  if (!name || !check_name(*name)) return std::nullopt;
  return ImportPart{file.name->directory, 0, *std::move(name)};
}

/// Demands the chunk `part`, or the first chunk of the file that `part` names.
Task<Status> demand_chunk(Client& client, ImportPart part) {
  const RequestScope scope{client.node.membership.get_lease_id(),
                           client.shards.make_deadline(kPrefetchTimeout), true};
  FileRef file;
  if (!part.name.empty()) {
    const EntryName name{part.file, part.name};
    Result<FileRef> found = co_await look_up_name(client, name, LookUpPurpose::kReading, scope);
    if (found.get_code() == ENOENT && may_be_importing(client, name.directory)) {
      found = co_await demand_name(client, name, scope);
    }
    CO_ASSIGN_OR_RETURN(file, std::move(found));
    if (file->inode.attributes.type != FileType::kRegular) co_return {};
    part = {file->get_id()};
  }
  if (may_be_importing(client, part.file)) {
    CO_RETURN_IF_ERROR(co_await poll_import(client, part, scope.deadline));
  }
  co_return {};
}

}  // namespace

Task<Result<FileRef>> demand_name(Client& client, const EntryName& name, RequestScope scope) {
  const ImportPart part{name.directory, 0, name.name};
  CO_RETURN_IF_ERROR(co_await poll_import(client, part, scope.deadline));
  co_return co_await look_up_name(client, name, LookUpPurpose::kReading, scope);
}

Task<Status> demand_ranges(Client& client, const FileState& file, std::span<const ByteRange> ranges,
                           RequestScope scope) {
  const uint64_t chunk_size = client.node.layout.chunk_size;
  uint64_t index = 0;
  for (const ByteRange& range : ranges) {
    for (index = std::max(index, range.begin / chunk_size);
         index * chunk_size < std::min(range.end, file.inode.attributes.size) &&
         file.inode.attributes.is_importing;
         ++index) {
      const ImportPart part{file.get_id(), index};
      if (client.arrived_chunks.contains(part.file, index)) continue;
      CO_RETURN_IF_ERROR(co_await poll_import(client, part, scope.deadline));
    }
  }
  co_return {};
}

std::optional<std::string> increment_file_name(std::string name) {
  size_t index = name.find_last_of(kDigits, name.rfind('.'));
  if (index == std::string::npos) index = name.find_last_of(kDigits);
  if (index == std::string::npos) return std::nullopt;
  for (; name[index] == '9'; --index) {
    name[index] = '0';
    if (index == 0 || kDigits.find(name[index - 1]) == std::string_view::npos) {
      return name.insert(index, "1");
    }
  }
  ++name[index];
  return name;
}

void ImportPrefetcher::record_read(Client& client, const FileState& file, uint64_t offset,
                                   uint64_t length, Duration latency) {
  // Hashing spreads the input, so this node's import ends at about the same time as the store's.
  const bool is_import_running =
      client.importer != nullptr && client.importer->active_queue_count > 0;
  if (length == 0 || (!is_import_running && !file.inode.attributes.is_importing)) return;
  const uint64_t chunk_size = client.node.layout.chunk_size;
  const uint64_t chunk_index = (offset + length - 1) / chunk_size;
  if (chunk_index * chunk_size < offset) return;  // Only the read of a chunk's first byte counts.

  if (const std::optional<ImportPart> part = identify_chunk(file, chunk_index)) {
    const uint64_t key = hash_part(*part);
    if (uint64_t& slot = get_prediction_slot(key); slot == key) {
      slot = 0;
      credit_ = std::min(credit_ + 2, kMaxCredit);
    }
  }
  std::optional<ImportPart> next_part = predict_next_part(file, chunk_index, chunk_size);
  if (!next_part) return;
  const uint64_t key = hash_part(*next_part);
  const bool is_repeated = std::exchange(get_prediction_slot(key), key) == key;
  if (is_repeated || credit_ == 0 || running_count_ == kMaxCredit) return;
  --credit_;
  ++running_count_;
  client.node.executor.spawn(prefetch_part(client, *std::move(next_part), latency));
}

uint64_t& ImportPrefetcher::get_prediction_slot(uint64_t key) {
  predictions_.resize(kPredictionSlotCount);
  return predictions_[key % kPredictionSlotCount];
}

Task<> ImportPrefetcher::prefetch_part(Client& client, ImportPart part, Duration delay) {
  co_await sleep_for(delay);
  // The application's own read meets the same error, if it does read the part.
  std::ignore = co_await demand_chunk(client, std::move(part));
  --running_count_;
}

}  // namespace mayfly
