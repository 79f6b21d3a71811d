#include "frontend/fuse/mount/private_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "frontend/fuse/mount/kernel_attributes.h"
#include "frontend/fuse/mount/message.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

/// Neither a file id nor a `FileHandle` reaches these values.
constexpr uint64_t kDirectoryNode = UINT64_MAX - 1;
constexpr uint64_t kPrivateHandle = UINT64_MAX - 1;

constexpr size_t kMaxIdleDescriptorCount = 256;

/// `cachestat` (Linux 6.5), for which glibc has no declaration.
constexpr long kCachestatNumber = 451;

/// The kernel cuts a longer readahead short, or the channel may handle it out of order.
constexpr uint64_t kProbeSize = 64 * kKiB;

int get_error_code(long result) { return result < 0 ? errno : 0; }

int advise_ranges(int descriptor, std::span<const FileRange> ranges, int advice, uint64_t step) {
  for (const FileRange& range : ranges) {
    for (uint64_t offset = range.begin; offset < range.end; offset += step) {
      const auto length = static_cast<off_t>(std::min(step, range.end - offset));
      if (const int code =
              ::posix_fadvise(descriptor, static_cast<off_t>(offset), length, advice)) {
        return code;
      }
    }
  }
  return 0;
}

/// Has the layout of `struct cachestat`.
struct PageCounts {
  uint64_t cached = 0;
  uint64_t dirty = 0;
  uint64_t under_writeback = 0;
  std::array<uint64_t, 2> evicted = {};
};

/// Appends the parts of `range` for which `count_pages` returns 0. Returns false if the kernel has
/// no `cachestat`.
bool find_ranges_without(uint64_t (*count_pages)(const PageCounts&), int descriptor,
                         FileRange range, std::vector<FileRange>& ranges) {
  const uint64_t page_count = (range.end - range.begin) / get_page_size();
  const std::array<uint64_t, 2> query = {range.begin, range.end - range.begin};
  PageCounts counts;
  if (::syscall(kCachestatNumber, descriptor, query.data(), &counts, 0) != 0) return false;
  const uint64_t count = count_pages(counts);
  if (count == 0) ranges.push_back(range);
  if (count == 0 || count >= page_count) return true;
  const uint64_t middle = range.begin + page_count / 2 * get_page_size();
  return find_ranges_without(count_pages, descriptor, {range.file, range.begin, middle}, ranges) &&
         find_ranges_without(count_pages, descriptor, {range.file, middle, range.end}, ranges);
}

uint64_t count_cached_pages(const PageCounts& counts) { return counts.cached; }

uint64_t count_unwritten_pages(const PageCounts& counts) {
  return counts.dirty + counts.under_writeback;
}

int query_attributes(int descriptor, const char* name, int flags, KernelAttributes& attributes) {
  struct statx status = {};
  const long result =
      ::syscall(SYS_statx, descriptor, name, AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &status);
  attributes = {status.stx_size, status.stx_nlink,
                status.stx_ctime.tv_sec * 1'000'000'000 + status.stx_ctime.tv_nsec,
                status.stx_mode & kModeMask};
  return get_error_code(result);
}

/// Makes the kernel send a READ, which the server refuses, for each page in `ranges` that it lacks.
/// `mincore` would need a mapping, whose `munmap` waits for writebacks with the daemon's memory map
/// locked.
int probe_ranges(int descriptor, std::span<const FileRange> ranges) {
  if (const int code = advise_ranges(descriptor, ranges, POSIX_FADV_WILLNEED, kProbeSize)) {
    return code;
  }
  // The GETATTR follows the READs through the kernel's queue.
  KernelAttributes unused;
  if (const int code = query_attributes(descriptor, "", AT_STATX_FORCE_SYNC, unused)) return code;
  return advise_ranges(descriptor, ranges, POSIX_FADV_DONTNEED, kMaxFileSize);
}

fuse_attr make_attributes(uint64_t node) {
  return make_placeholder_attributes(node, node == kDirectoryNode ? S_IFDIR : S_IFREG);
}

}  // namespace

int PrivateFiles::AttributeLoads::run_operation(AttributesFunction fetch_attributes,
                                                const PrivateThreads::Operation& operation) {
  const auto thread = static_cast<pid_t>(::syscall(SYS_gettid));
  std::unique_lock lock(mutex);
  functions[thread] = std::move(fetch_attributes);
  lock.unlock();
  const int code = operation();
  lock.lock();
  functions.erase(thread);
  return code;
}

Status PrivateFiles::start_threads(const std::filesystem::path& mount_directory) {
  // No entry has so long a name.
  const std::filesystem::path path = mount_directory / std::string(kMaxNameLength + 1, '.');
  return threads_.start_threads({}, [&] {
    directory_ = static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), O_PATH));
    if (directory_ < 0) return errno;
    struct statx status = {};
    const long result = ::syscall(SYS_statx, directory_.load(), "",
                                  AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status);
    mount_device_ = makedev(status.stx_dev_major, status.stx_dev_minor);
    return get_error_code(result);
  });
}

bool PrivateFiles::process_message(std::span<const std::byte> message) {
  const auto [header, read] = parse_message<fuse_read_in>(message);
  if (header.opcode == FUSE_READ && read.fh == kPrivateHandle) {
    const FileRange range = {{header.nodeid}, read.offset, read.offset + read.size};
    executor_.post([this, id = header.unique, range] { refuse_read(id, range); });
    return true;
  }
  if (header.opcode == FUSE_RELEASE &&
      parse_message<fuse_release_in>(message).arguments.fh == kPrivateHandle) {
    send_message(device_, {.unique = header.unique});
    return true;
  }
  return threads_.has_thread(static_cast<pid_t>(header.pid)) &&
         (forward_lookup(message) || answer_request(message));
}

Task<Result<std::vector<FileRange>>> PrivateFiles::drop_unused_pages(
    std::vector<FileRange> ranges) {
  if (ranges.empty()) co_return ranges;
  const FileId file = ranges.front().file;
  const auto uncached = std::make_shared<std::vector<FileRange>>();
  while (!refused_reads_.try_emplace(file).second) co_await probe_finished_.wait();
  const absl::Cleanup end_probe = [&] {
    refused_reads_.erase(file);
    probe_finished_.notify_all();
  };
  const Credit slot = co_await page_lock_slots_.acquire(1);
  CO_RETURN_IF_ERROR(co_await run_with_descriptor(file, [ranges, uncached](int descriptor) {
    const FileRange extent = {{}, ranges.front().begin, ranges.back().end};
    const int code = advise_ranges(descriptor, {&extent, 1}, POSIX_FADV_DONTNEED, kMaxFileSize);
    const auto query_range = [&](const FileRange& range) {
      return find_ranges_without(count_cached_pages, descriptor, range, *uncached);
    };
    if (code != 0 || std::ranges::all_of(ranges, query_range)) return code;
    return probe_ranges(descriptor, ranges);
  }));
  co_return uncached->empty() ? std::move(refused_reads_.at(file)) : std::move(*uncached);
}

Task<Result<std::vector<FileRange>>> PrivateFiles::find_clean_ranges(FileId file) {
  const auto ranges = std::make_shared<std::vector<FileRange>>();
  CO_RETURN_IF_ERROR(co_await run_with_descriptor(file, [file, ranges](int descriptor) {
    find_ranges_without(count_unwritten_pages, descriptor, {file, 0, get_page_offset(kMaxFileSize)},
                        *ranges);
    return 0;
  }));
  co_return std::move(*ranges);
}

Task<Status> PrivateFiles::write_back_pages(FileId file) {
  const Credit slot = co_await inode_lock_slots_.acquire(1);
  // Before Linux 6.16, `sync_file_range` does not wait for the replies to its writebacks.
  co_return co_await run_with_descriptor(
      file, [](int descriptor) { return get_error_code(::syscall(SYS_fdatasync, descriptor)); });
}

Task<Status> PrivateFiles::start_writeback(FileId file) {
  const Credit slot = co_await page_lock_slots_.acquire(1);
  co_return co_await run_with_descriptor(file, [](int descriptor) {
    constexpr unsigned kFlags =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (::sync_file_range(descriptor, 0, 0, kFlags) != 0) return errno;
    // The GETATTR follows the writebacks through the kernel's queue.
    KernelAttributes unused;
    return query_attributes(descriptor, "", AT_STATX_FORCE_SYNC, unused);
  });
}

Task<Status> PrivateFiles::run_with_inode_lock(FileId file,
                                               std::function<Task<Status>()> operation) {
  Status status = Error{EIO};
  const auto answer_getattr = [&]() -> Task<Result<Attributes>> {
    status = co_await operation();
    co_return Error{EAGAIN};
  };
  const Credit slot = co_await inode_lock_slots_.acquire(1);
  CO_RETURN_IF_ERROR(co_await run_with_descriptor(
      file, [loads = attribute_loads_, answer = std::cref(answer_getattr)](int descriptor) {
        // SEEK_END sends its GETATTR under the inode lock, and fails with the error in the reply.
        loads->run_operation(answer, [descriptor] {
          return get_error_code(::syscall(SYS_lseek, descriptor, 0, SEEK_END));
        });
        return 0;
      }));
  co_return status;
}

Task<Result<KernelAttributes>> PrivateFiles::get_attributes(FileId file) {
  const auto attributes = std::make_shared<KernelAttributes>();
  CO_RETURN_IF_ERROR(co_await run_with_descriptor(file, [attributes](int descriptor) {
    return query_attributes(descriptor, "", AT_STATX_DONT_SYNC, *attributes);
  }));
  co_return *attributes;
}

Task<Result<KernelAttributes>> PrivateFiles::load_attributes(FileId file,
                                                             AttributesFunction fetch_attributes,
                                                             bool is_for_pending_read) {
  if (directory_ < 0) co_return Error{ENOTCONN};
  const Credit slot =
      co_await (is_for_pending_read ? pending_read_slots_ : page_lock_slots_).acquire(1);
  const auto attributes = std::make_shared<KernelAttributes>();
  KernelSizes::Change change(notifier_.get_sizes(), file);
  const std::shared_ptr<KernelSize> size = notifier_.get_sizes().get_size(file);
  const auto descriptor = std::make_shared<std::atomic<int>>(-1);
  const auto fetch_and_announce = [&]() -> Task<Result<Attributes>> {
    CO_ASSIGN_OR_RETURN(const Attributes fetched, co_await fetch_attributes());
    // The kernel ignores this load if a `write` returns from now on, so no return is missed.
    if (*descriptor >= 0) co_await check_append_return(*descriptor, *size);
    change.announce_size(fetched.size);
    co_return fetched;
  };
  const auto load = [directory = directory_.load(), file, loads = attribute_loads_,
                     fetch = std::cref(fetch_and_announce), attributes, descriptor](int opened) {
    *descriptor = opened;
    return loads->run_operation(fetch, [&] {
      return query_attributes(directory, std::to_string(file.value).c_str(), AT_STATX_DONT_SYNC,
                              *attributes);
    });
  };
  if (size->append) {
    CO_RETURN_IF_ERROR(co_await run_with_descriptor(file, load));
  } else if (const int code = co_await threads_.run_operation(std::bind_front(load, -1))) {
    co_return Error{code};
  }
  change.confirm_size(attributes->size);
  co_return *attributes;
}

Task<> PrivateFiles::check_append_return(int descriptor, KernelSize& size) {
  const auto attributes = std::make_shared<KernelAttributes>();
  PrivateThreads::Operation query = [descriptor, attributes] {
    return query_attributes(descriptor, "", AT_STATX_DONT_SYNC, *attributes);
  };
  if (co_await threads_.run_operation(std::move(query)) == 0 && size.append)
    size.append->record_kernel_size(attributes->size);
}

Task<std::vector<PageReference>> PrivateFiles::reference_pages(FileRange range) {
  const auto references = std::make_shared<std::vector<PageReference>>();
  std::function<int(int)> add_pages = [holder = page_references_, range,
                                       references](int descriptor) {
    *references = holder->add_pages(descriptor, range);
    return 0;
  };
  std::ignore = co_await run_with_descriptor(range.file, std::move(add_pages));
  co_return std::move(*references);
}

Task<Result<std::vector<Page>>> PrivateFiles::read_referenced_pages(
    std::span<const PageReference> references) {
  const auto pages = std::make_shared<std::vector<Page>>();
  PrivateThreads::Operation read_pages = [holder = page_references_, pages,
                                          references =
                                              std::vector(references.begin(), references.end())] {
    return holder->read_pages(references, *pages);
  };
  const int code = co_await threads_.run_operation(std::move(read_pages));
  if (code != 0) co_return make_system_error(code, "cannot read referenced pages");
  co_return std::move(*pages);
}

void PrivateFiles::release_pages(PageReference end) {
  if (std::exchange(released_end_, end) == end) return;
  PrivateThreads::Operation release = [holder = page_references_, end] {
    holder->release_pages(end);
    return 0;
  };
  executor_.spawn([](Task<int> operation) -> Task<> {
    co_await operation;
  }(threads_.run_operation(std::move(release))));
}

void PrivateFiles::close_file(FileId file) {
  if (const auto idle = idle_descriptors_.extract(file)) {
    executor_.spawn(close_descriptor(idle.mapped()));
  }
}

Task<Status> PrivateFiles::run_with_descriptor(FileId file, std::function<int(int)> operation) {
  if (directory_ < 0) co_return Error{ENOTCONN};
  const auto idle = idle_descriptors_.extract(file);
  const auto descriptor = std::make_shared<int>(idle ? idle.mapped() : -1);
  const int code = co_await threads_.run_operation(
      [directory = directory_.load(), file, descriptor, operation = std::move(operation)] {
        if (*descriptor < 0) {
          const std::string name = std::to_string(file.value);
          *descriptor = static_cast<int>(::syscall(SYS_openat, directory, name.c_str(), O_RDONLY));
          if (*descriptor < 0) return errno;
          ::posix_fadvise(*descriptor, 0, 0, POSIX_FADV_RANDOM);
        }
        return operation(*descriptor);
      });
  if (*descriptor >= 0 && (idle_descriptors_.size() == kMaxIdleDescriptorCount ||
                           !idle_descriptors_.try_emplace(file, *descriptor).second)) {
    executor_.spawn(close_descriptor(*descriptor));
  }
  if (code == 0) co_return {};
  co_return make_error(EIO, "cannot update the kernel's cache of inode {}: {}", file,
                       std::generic_category().message(code));
}

Task<> PrivateFiles::close_descriptor(int descriptor) {
  const Credit slot = co_await inode_lock_slots_.acquire(1);
  co_await threads_.run_operation(
      [descriptor] { return get_error_code(::syscall(SYS_close, descriptor)); });
}

bool PrivateFiles::answer_request(std::span<const std::byte> message) const {
  const fuse_in_header header = parse_message<Empty>(message).header;
  const fuse_out_header success = {.unique = header.unique};
  switch (header.opcode) {
    case FUSE_LOOKUP: {
      uint64_t node = kDirectoryNode;
      const auto* name = reinterpret_cast<const char*>(&message[sizeof(header)]);
      if (header.nodeid != FUSE_ROOT_ID && !absl::SimpleAtoi(name, &node)) return false;
      notifier_.invalidate_attributes({node});
      const fuse_entry_out entry = {.nodeid = node, .attr = make_attributes(node)};
      send_message(device_, success, view_bytes(entry));
      return true;
    }
    case FUSE_GETATTR: {
      // Path resolution may ask for the root's attributes, which must be the true ones.
      if (header.nodeid == FUSE_ROOT_ID) return false;
      notifier_.invalidate_attributes({header.nodeid});
      const fuse_attr_out attributes = {.attr = make_attributes(header.nodeid)};
      send_message(device_, success, view_bytes(attributes));
      return true;
    }
    case FUSE_OPEN: {
      const fuse_open_out opened = {kPrivateHandle, FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
      send_message(device_, success, view_bytes(opened));
      return true;
    }
    case FUSE_FLUSH:
    case FUSE_FSYNC:
      send_message(device_, success);
      return true;
    default:
      return false;
  }
}

bool PrivateFiles::forward_lookup(std::span<const std::byte> message) {
  const fuse_in_header header = parse_message<Empty>(message).header;
  if (header.opcode != FUSE_LOOKUP && header.opcode != FUSE_GETATTR) return false;
  std::unique_lock lock(attribute_loads_->mutex);
  const auto load = attribute_loads_->functions.extract(static_cast<pid_t>(header.pid));
  lock.unlock();
  if (!load) return false;
  executor_.post([this, id = header.unique, fetch_attributes = load.mapped()] {
    executor_.spawn(answer_lookup(id, fetch_attributes));
  });
  return true;
}

Task<> PrivateFiles::answer_lookup(uint64_t request_id, AttributesFunction fetch_attributes) {
  const Result<Attributes> attributes = co_await fetch_attributes();
  executor_.post_unlocked([device = device_, request_id, attributes] {
    if (attributes) {
      const fuse_entry_out reply = {.nodeid = attributes->id.value,
                                    .attr = convert_attributes(*attributes)};
      send_message(device, {.unique = request_id}, view_bytes(reply));
    } else {
      send_message(device, {.error = -EAGAIN, .unique = request_id});
    }
  });
}

void PrivateFiles::refuse_read(uint64_t request_id, FileRange range) {
  const auto probe = refused_reads_.find(range.file);
  if (probe != refused_reads_.end()) probe->second.push_back(range);
  executor_.post_unlocked([device = device_, request_id] {
    send_message(device, {.error = -EIO, .unique = request_id});
  });
}

}  // namespace mayfly
