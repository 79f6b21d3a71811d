#include "staging/archive/archive_source.h"

#include <bit>

#include <absl/cleanup/cleanup.h>

#include "staging/archive/range_reader.h"
#include "staging/stage_in/input_symlinks.h"

namespace mayfly::staging {
namespace {

struct SourceFilter {
  uint64_t prefix_length = 0;  ///< Of the archive directory and its slash, which rules do not see.
  PathFilter rules;
  std::optional<ArchiveMount> mount;
  std::optional<InputLayout> layout;

  bool is_excluded(std::string_view path, EntryType type) const {
    path.remove_prefix(std::min(prefix_length, path.size()));
    return rules.is_excluded(path, type == EntryType::kDirectory);
  }
};

/// Empty `bytes` exclude nothing.
SourceFilter decode_source_filter(std::string_view bytes) {
  return Decoder(bytes).read_value<SourceFilter>();
}

Error make_source_error(const Error& error) { return {EIO, error.to_string()}; }

/// A missing mount looks like an empty directory.
Status check_source_mount(const StagingEnvironment& environment, const SourceFilter& filter) {
  return filter.mount ? environment.check_mount(*filter.mount) : Status();
}

SourceFile make_source_file(std::string path, const ArchiveAttributes& attributes) {
  return {std::move(path), attributes.type == EntryType::kRegular ? attributes.size : 0,
          attributes.preserved.mtime_ns, attributes.ctime_ns};
}

Result<SourceEntry> read_archive_entry(const StagingEnvironment& environment,
                                       const std::string& path, const std::string& filter) {
  Archive& archive = environment.archive;
  const SourceFilter decoded_filter = decode_source_filter(filter);
  const Result<ArchiveAttributes> result = archive.get_attributes(path);
  RETURN_IF_ERROR(check_source_mount(environment, decoded_filter));
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, result);
  if (decoded_filter.is_excluded(path, attributes.type)) return Error{ENOENT};
  SourceEntry entry{.file = make_source_file(path, attributes), .mode = attributes.preserved.mode};
  entry.allocated_bytes = std::min(entry.file.size, attributes.allocated_bytes);
  if (attributes.type == EntryType::kOther) {
    return Error{ENOTSUP, "not a regular file, a directory or a symlink"};
  }
  if (attributes.type == EntryType::kDirectory) {
    entry.type = FileType::kDirectory;
    entry.file.filter = filter;
  }
  if (attributes.type == EntryType::kSymlink) {
    entry.type = FileType::kSymlink;
    ASSIGN_OR_RETURN(entry.symlink_target, archive.read_symlink(path));
    if (decoded_filter.layout) {
      ASSIGN_OR_RETURN(
          entry.symlink_target,
          get_store_symlink_target(archive, *decoded_filter.layout, decoded_filter.rules,
                                   path.substr(std::min(decoded_filter.prefix_length, path.size())),
                                   entry.symlink_target));
    }
    entry.file.size = entry.symlink_target.size();
  }
  return entry;
}

/// Reads a range of one version of an archive file. The methods block.
class VersionReader {
 public:
  VersionReader(Archive& archive, SourceFile version, ByteRange range, uint64_t piece_size)
      : archive_(archive),
        version_(std::move(version)),
        unread_(range),
        buffer_(std::min(piece_size, range.get_length())) {}

  bool is_open() const { return file_ != nullptr; }
  void close_file() { file_.reset(); }

  /// Returns how much `read_piece` may read. It is 0 at the end.
  uint64_t get_max_piece_length() const {
    return std::min(unread_.get_length(), buffer_.get_bytes().size());
  }

  /// Returns the end of the hole that follows the range, once the range has been read.
  uint64_t get_hole_end() const { return hole_end_; }

  /// Returns the next data, or nothing for a hole. The first call opens the file, the
  /// last one closes it, and both check its version after reading.
  Result<BlockList> read_piece() {
    const bool is_first = !file_;
    if (is_first) {
      ASSIGN_OR_RETURN(file_, archive_.open_file(version_.path, OpenMode::kRead));
      RETURN_IF_ERROR(file_->get_settled_attributes());
      reader_.emplace(*file_, unread_, buffer_, checksum_, HoleTrust::kCertainHoles);
    }
    const Result<ByteRange> result = read_and_find_hole();
    const bool is_last = unread_.get_length() == 0;
    if (is_first || is_last || !result) RETURN_IF_ERROR(check_version());
    ASSIGN_OR_RETURN(const ByteRange piece, result);
    if (is_last) close_file();
    return make_blocks(piece.begin, buffer_.get_bytes().first(piece.get_length()));
  }

 private:
  Result<ByteRange> read_and_find_hole() {
    ASSIGN_OR_RETURN(const ByteRange piece, reader_->read_piece());
    unread_.begin = piece.end;
    if (piece.get_length() == 0) {
      ASSIGN_OR_RETURN(const auto data, file_->find_certain_data({unread_.end, version_.size}));
      if (data) hole_end_ = data->begin;
    }
    return piece;
  }

  Status check_version() {
    ASSIGN_OR_RETURN(const ArchiveAttributes attributes, file_->get_attributes());
    if (make_source_file(version_.path, attributes) == version_) return {};
    return Error{EIO, "the file changed in the archive during the stage-in"};
  }

  Archive& archive_;
  const SourceFile version_;
  ByteRange unread_;
  uint64_t hole_end_ = unread_.end;
  const CopyBuffer buffer_;
  FileChecksum checksum_{version_.size};
  std::unique_ptr<ArchiveFile> file_;
  std::optional<RangeReader> reader_;
};

class ArchiveSource final : public SharedSource {
 public:
  explicit ArchiveSource(const StagingEnvironment& environment)
      : environment_(environment),
        slot_count_(std::clamp<uint64_t>(environment.memory_bytes / (2 * kMiB), 2, 16)),
        demanded_read_count_(
            std::clamp<uint64_t>(environment.memory_bytes / (8 * kMaxIoSize), 2, 16)),
        page_size_(std::clamp<uint64_t>(environment.memory_bytes / (4 * kKiB), 16, 4096)) {}

  Task<Status> list_directory(SourceFile directory, NameHandler on_name) override {
    std::unique_ptr<ArchiveListing> listing;
    const Status status = co_await list_pages(directory, listing, on_name);
    co_await environment_.runner.run_callback([&] { listing.reset(); });
    co_return status;
  }

  // Names always have the highest priority: a listing that becomes demanded waits for its earlier
  // entries, and the size of the input is known sooner. The slots keep them from delaying reads.
  Task<Result<SourceEntry>> read_entry(std::string path, std::string filter,
                                       bool is_demanded) override {
    const Credit slot = co_await (is_demanded ? demanded_entries_ : background_entries_).acquire(1);
    Result<SourceEntry> entry = co_await environment_.throttle.run_function(
        {ArchivePriority::kDemand}, [&] { return read_archive_entry(environment_, path, filter); });
    if (entry || entry.get_code() == ENOENT || entry.get_code() == ENOTSUP) co_return entry;
    co_return make_source_error(entry.get_error());
  }

  Task<Result<uint64_t>> read_range(SourceFile file, uint64_t begin, uint64_t end,
                                    std::stop_token promotion, BlockHandler on_blocks) override {
    auto slot = co_await background_reads_.acquire_slot({}, promotion);
    const bool is_background = slot.has_value();
    if (!is_background) slot = co_await demanded_reads_.acquire_slot({});
    const absl::Cleanup release_slot = [&] {
      (is_background ? background_reads_ : demanded_reads_).release_slot(*slot);
    };
    VersionReader reader(environment_.archive, std::move(file), {begin, end},
                         get_piece_size(is_background ? slot_count_ : demanded_read_count_));
    CO_RETURN_IF_ERROR(co_await read_pieces(reader, promotion, on_blocks));
    co_return reader.get_hole_end();
  }

  Task<Status> read_unstored_range(SourceFile file, uint64_t begin, uint64_t end,
                                   BlockHandler on_blocks) override {
    const Credit slot = co_await unstored_reads_.acquire(1);
    VersionReader reader(environment_.archive, std::move(file), {begin, end},
                         get_piece_size(demanded_read_count_));
    const std::stop_source promotion;
    promotion.request_stop();
    co_return co_await read_pieces(reader, promotion.get_token(), on_blocks);
  }

  Task<Result<uint64_t>> read_for_peer(SourceFile file, uint64_t begin, uint64_t end,
                                       BlockHandler on_blocks) override {
    VersionReader reader(environment_.archive, std::move(file), {begin, end}, kMaxIoSize);
    CO_RETURN_IF_ERROR(co_await read_pieces(reader, {}, on_blocks, ArchivePriority::kForeground));
    co_return reader.get_hole_end();
  }

 private:
  Task<Status> read_pieces(VersionReader& reader, std::stop_token promotion,
                           const BlockHandler& on_blocks,
                           ArchivePriority priority = ArchivePriority::kBackground) {
    Status status;
    while (status && reader.get_max_piece_length() > 0) {
      Result<BlockList> blocks = co_await environment_.throttle.run_function(
          {priority, reader.get_max_piece_length()}, [&] { return reader.read_piece(); },
          promotion);
      if (!blocks) status = make_source_error(blocks.get_error());
      if (blocks && !blocks->empty()) status = co_await on_blocks(*std::move(blocks));
    }
    if (reader.is_open()) co_await environment_.runner.run_callback([&] { reader.close_file(); });
    co_return status;
  }

  /// The buffers and the blocks of `read_count` reads take a quarter of the budget.
  uint64_t get_piece_size(uint32_t read_count) const {
    return std::clamp(std::bit_floor(environment_.memory_bytes / 8 / read_count), kBlockSize,
                      kMaxIoSize);
  }

  Task<Status> list_pages(const SourceFile& directory, std::unique_ptr<ArchiveListing>& listing,
                          const NameHandler& on_name) {
    const SourceFilter filter = decode_source_filter(directory.filter);
    bool has_ended = false;
    const auto read_page = [&]() -> Result<std::vector<ListedEntry>> {
      if (!listing) {
        RETURN_IF_ERROR(check_source_mount(environment_, filter));
        ASSIGN_OR_RETURN(listing, environment_.archive.open_directory(directory.path));
        RETURN_IF_ERROR(check_source_mount(environment_, filter));
      }
      ASSIGN_OR_RETURN(std::vector<ListedEntry> page, listing->read_entries(page_size_));
      has_ended = page.empty();
      std::erase_if(page, [&](const ListedEntry& entry) {
        return filter.is_excluded(join_path(directory.path, entry.name), entry.type);
      });
      // Files are copied in this order, which is the likeliest order of their use.
      std::ranges::sort(page, {}, &ListedEntry::name);
      return page;
    };
    while (!has_ended) {
      auto page =
          co_await environment_.throttle.run_function({ArchivePriority::kDemand}, read_page);
      if (!page) co_return make_source_error(page.get_error());
      for (ListedEntry& entry : *page) CO_RETURN_IF_ERROR(co_await on_name(std::move(entry.name)));
    }
    co_return {};
  }

  const StagingEnvironment& environment_;
  const uint32_t slot_count_;
  /// Fewer slots with larger pieces, because each piece waits in the archive's queue again.
  const uint32_t demanded_read_count_;
  const size_t page_size_;
  CreditPool background_entries_{slot_count_};
  CreditPool demanded_entries_{slot_count_};
  CreditPool unstored_reads_{demanded_read_count_};
  AdmissionQueue background_reads_{environment_.executor, {.concurrency = slot_count_}};
  AdmissionQueue demanded_reads_{environment_.executor, {.concurrency = demanded_read_count_}};
};

}  // namespace

std::string encode_source_filter(const Transfer& transfer) {
  const std::string& directory = transfer.archive_directory;
  // Each pending directory stores the result, and the survey has found the inner mounts everywhere.
  std::optional<ArchiveMount> mount = transfer.mount;
  if (mount) mount->inner_mount_points.clear();
  return encode(SourceFilter{directory.size() + (directory.ends_with('/') ? 0 : 1), transfer.filter,
                             mount, transfer.input_layout})
      .bytes;
}

std::unique_ptr<SharedSource> create_archive_source(const StagingEnvironment& environment) {
  return std::make_unique<ArchiveSource>(environment);
}

}  // namespace mayfly::staging
