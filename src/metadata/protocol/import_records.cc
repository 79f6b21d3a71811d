#include "metadata/protocol/import_records.h"

#include <bit>

#include "base/planted_bug.h"
#include "metadata/metadata_shard.h"

namespace mayfly {
namespace {

enum class Table : char {
  kPendingDirectories = 'D',
  kPendingFiles = 'R',
  kLazyFiles = 'L',
  kFailedImports = 'X',
  kBitmaps = 'B',
  kHoles = 'H',
  kFailures = 'F',
  kTokens = 'S',
  kTotals = 'T',
};

constexpr char kImportKeyType = 'M';
constexpr uint64_t kChunksPerBitmap = 64;
constexpr size_t kMaxListedFailureCount = 64;

std::string make_table_prefix(Table table) { return {kImportKeyType, static_cast<char>(table)}; }

template <typename T>
RecordKey<T> make_table_key(Table table, uint64_t id, std::string_view suffix = {}) {
  return {kImportKeyType + make_key(static_cast<char>(table), id, suffix)};
}

Table get_pending_table(FileType type) {
  return type == FileType::kDirectory ? Table::kPendingDirectories : Table::kPendingFiles;
}

RecordKey<Import> make_import_key(const Import& import) {
  const Table table = import.is_lazy ? Table::kLazyFiles : get_pending_table(import.type);
  return make_table_key<Import>(import.has_failed ? Table::kFailedImports : table,
                                import.file.value);
}

RecordKey<uint64_t> make_bitmap_key(FileId file, uint64_t chunk_index) {
  return make_table_key<uint64_t>(Table::kBitmaps, file.value,
                                  encode(chunk_index / kChunksPerBitmap).bytes);
}

/// The keys of a file sort by `end_index`.
RecordKey<uint64_t> make_hole_key(FileId file, uint64_t end_index) {
  return make_table_key<uint64_t>(Table::kHoles, file.value, make_key('E', end_index));
}

/// Returns the index of the first chunk from `index` on that is not in the same recorded hole.
uint64_t skip_hole(const ShardStore& store, FileId file, uint64_t index) {
  const std::string prefix = make_table_key<uint64_t>(Table::kHoles, file.value).bytes;
  scan_prefix(store, prefix, make_hole_key(file, index + 1).bytes.substr(prefix.size()),
              [&](std::string_view suffix, std::string_view value) {
                if (Decoder(value).read_value<uint64_t>() <= index) index = get_key_id(suffix);
                return false;
              });
  return index;
}

RecordKey<ImportTotals> make_totals_key() {
  return make_table_key<ImportTotals>(Table::kTotals, 0);
}

bool has_records(const ShardStore& store, Table table) {
  bool is_found = false;
  scan_prefix(store, make_table_prefix(table), {}, [&](std::string_view, std::string_view) {
    is_found = true;
    return false;
  });
  return is_found;
}

uint64_t count_chunks(const MetadataShard& shard, uint64_t size) {
  return divide_rounding_up(size, shard.get_context().layout.chunk_size);
}

}  // namespace

RecordKey<FileId> make_import_token_key(uint64_t token) {
  return make_table_key<FileId>(Table::kTokens, token);
}

std::optional<Import> load_import(const ShardStore& store, FileId file) {
  for (const Table table : {Table::kPendingFiles, Table::kPendingDirectories, Table::kLazyFiles,
                            Table::kFailedImports}) {
    if (auto import = load_record(store, make_table_key<Import>(table, file.value))) return import;
  }
  return std::nullopt;
}

std::optional<Import> find_pending_import(const ShardStore& store, FileType type, FileId first) {
  const Table table = get_pending_table(type);
  const std::string prefix = make_table_prefix(table);
  std::optional<Import> found;
  scan_prefix(store, prefix, make_table_key<Import>(table, first.value).bytes.substr(prefix.size()),
              [&](std::string_view, std::string_view value) {
                found = Decoder(value).read_value<Import>();
                return false;
              });
  return found;
}

std::optional<uint64_t> find_missing_chunk(const MetadataShard& shard, const Import& import,
                                           uint64_t first_index) {
  uint64_t index = std::max(first_index, import.first_missing_chunk);
  while (index < count_chunks(shard, import.end)) {
    const uint64_t bitmap =
        load_record(shard.get_store(), make_bitmap_key(import.file, index)).value_or(0);
    const int arrived_count = std::countr_one(bitmap >> index % kChunksPerBitmap);
    const uint64_t next_index = arrived_count > 0
                                    ? index + arrived_count
                                    : skip_hole(shard.get_store(), import.file, index);
    if (next_index == index) return index;
    index = next_index;
  }
  return std::nullopt;
}

GetImportState::Reply load_import_state(const ShardStore& store) {
  return {load_record(store, make_totals_key()).value_or(ImportTotals{}),
          has_records(store, Table::kPendingDirectories), has_records(store, Table::kPendingFiles),
          has_records(store, Table::kFailures)};
}

ListImportFailures::Reply list_import_failures(const ShardStore& store, std::string after_key) {
  ListImportFailures::Reply reply;
  scan_prefix(store, make_table_prefix(Table::kFailures), std::move(after_key) + '\0',
              [&](std::string_view key, std::string_view value) {
                reply.failures.push_back(Decoder(value).read_value<ImportFailure>());
                reply.last_key = key;
                return reply.failures.size() < kMaxListedFailureCount;
              });
  return reply;
}

void add_import(const MetadataShard& shard, Mutation& mutation, FileId file, Inode& inode,
                const SourceEntry& source, bool is_lazy) {
  const uint64_t size = source.file.size;
  if (source.type != FileType::kDirectory && !is_lazy) {
    auto totals = load_record(shard.get_store(), make_totals_key()).value_or(ImportTotals{});
    totals.add_totals({1, size, source.allocated_bytes});
    put_record(mutation, make_totals_key(), totals);
  }
  if (source.type == FileType::kSymlink || (source.type == FileType::kRegular && size == 0)) return;
  inode.is_importing = true;
  const Import import{file, source.type, source.file, size, 0, false, is_lazy};
  put_record(mutation, make_import_key(import), import);
}

void truncate_import(const MetadataShard& shard, Mutation& mutation, FileId file, Inode& inode) {
  if (!inode.is_importing || is_bug_planted("import_ignores_truncate")) return;
  Import truncated = *load_import(shard.get_store(), file);
  truncated.end = std::min(truncated.end, inode.size);
  inode.is_importing = find_missing_chunk(shard, truncated, 0).has_value();
  if (!inode.is_importing) return erase_import(shard.get_store(), mutation, file);
  put_record(mutation, make_import_key(truncated), truncated);
}

void mark_chunk_arrived(const MetadataShard& shard, Mutation& mutation, Import import,
                        uint64_t chunk_index, uint64_t hole_end) {
  const bool is_last_included =
      hole_end >= import.source.size || is_bug_planted("import_hole_covers_data");
  const uint64_t end_index = std::max(
      chunk_index + 1, is_last_included ? count_chunks(shard, hole_end)
                                        : hole_end / shard.get_context().layout.chunk_size);
  if (chunk_index != import.first_missing_chunk) {
    const RecordKey<uint64_t> key = make_bitmap_key(import.file, chunk_index);
    const uint64_t bit = uint64_t{1} << chunk_index % kChunksPerBitmap;
    put_record(mutation, key, load_record(shard.get_store(), key).value_or(0) | bit);
    const RecordKey<uint64_t> hole_key = make_hole_key(import.file, end_index);
    if (chunk_index + 1 < load_record(shard.get_store(), hole_key).value_or(end_index)) {
      put_record(mutation, hole_key, chunk_index + 1);
    }
  } else if (const auto next_index = find_missing_chunk(shard, import, end_index)) {
    import.first_missing_chunk = *next_index;
    put_record(mutation, make_import_key(import), import);
  } else {
    mark_import_complete(shard, mutation, import.file);
  }
}

void mark_import_complete(const MetadataShard& shard, Mutation& mutation, FileId file) {
  erase_import(shard.get_store(), mutation, file);
  Inode inode = *shard.load_inode(file);
  inode.is_importing = false;
  // Applications see no change, so the version stays and no holder is recalled.
  put_record(mutation, make_inode_key(file), inode);
}

void mark_import_failed(Mutation& mutation, Import import, const Error& error) {
  if (import.has_failed) return;
  erase_record(mutation, make_import_key(import));
  import.has_failed = true;
  put_record(mutation, make_import_key(import), import);
  add_import_failure(mutation, import.file, {},
                     {import.source.path, import.type, error.to_string()});
}

void add_import_failure(Mutation& mutation, FileId file, std::string_view name,
                        const ImportFailure& failure) {
  put_record(mutation, make_table_key<ImportFailure>(Table::kFailures, file.value, name), failure);
}

void erase_import(const ShardStore& store, Mutation& mutation, FileId file) {
  erase_record(mutation, make_import_key(*load_import(store, file)));
  for (const Table table : {Table::kBitmaps, Table::kHoles}) {
    const std::string prefix = make_table_key<uint64_t>(table, file.value).bytes;
    scan_prefix(store, prefix, {}, [&](std::string_view suffix, std::string_view) {
      mutation.records.push_back({prefix + std::string(suffix)});
      return true;
    });
  }
}

}  // namespace mayfly
