#include "frontend/fuse/mount/reply.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "frontend/fuse/mount/kernel_attributes.h"
#include "frontend/fuse/operations/listing_offset.h"
#include "frontend/fuse/operations/lock_conversion.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

static_assert(kRootDirectory.value == FUSE_ROOT_ID);

constexpr uint64_t kUsageBlockSize = 4 * kKiB;

struct stat make_stat(const Attributes& attributes) {
  static const FileOwner owner = {::geteuid(), ::getegid()};
  return make_stat(attributes, owner);
}

/// The timeouts stay 0: the kernel would serve a stale name or stale attributes until they expire,
/// and it starts them only when the calling thread runs again.
fuse_entry_param make_entry(const EntryReply& reply) {
  return {.ino = reply.node,
          .attr = make_stat(reply.attributes),
          .entry_timeout = reply.is_permanent ? double{kUnlimitedSeconds} : 0};
}

std::vector<iovec> make_io_vector(const ReadReply& reply) {
  static std::array<std::byte, kMaxIoSize> zeros;  // Never written, so never resident.
  std::vector<iovec> parts;
  parts.reserve(reply.data.blocks.size() + 1);
  uint64_t position = reply.offset;
  const auto add_hole = [&](uint64_t end) {
    if (end > position) parts.push_back({zeros.data(), end - position});
  };
  for (const Block& block : reply.data.blocks) {
    add_hole(block.offset);
    parts.push_back({block.buffer.data() + block.skip, block.length});
    position = block.get_end();
  }
  add_hole(reply.offset + reply.data.length);
  return parts;
}

/// Waits for an interrupt callback that another thread is running.
void stop_watching_interruption(fuse_req_t request) {
  ::fuse_req_interrupt_func(request, nullptr, nullptr);
}

void send_errno(fuse_req_t request, int code) {
  stop_watching_interruption(request);
  ::fuse_reply_err(request, code);
}

}  // namespace

uint32_t encode_open_flags(const OpenReply& reply) {
  // FOPEN_PARALLEL_DIRECT_WRITES would deadlock: an open by `PrivateFiles` waits in the kernel for
  // such writes, whose replies can wait for that open.
  return (reply.drops_pages ? 0 : FOPEN_KEEP_CACHE) | (reply.is_direct ? FOPEN_DIRECT_IO : 0) |
         (reply.skips_flush ? FOPEN_NOFLUSH : 0);
}

size_t get_encoded_size(const DirectoryEntry& entry) {
  return ::fuse_add_direntry(nullptr, nullptr, 0, entry.name.c_str(), nullptr, 0);
}

size_t get_entry_size(const char* name) {
  return ::fuse_add_direntry_plus(nullptr, nullptr, 0, name, nullptr, 0);
}

void FuseRequest::Canceller::operator()(fuse_req_t request) const { send_errno(request, EIO); }

std::stop_token FuseRequest::watch_interruption() {
  interruption_ = std::make_unique<std::stop_source>();
  const auto on_interrupt = [](fuse_req_t, void* source) {
    static_cast<std::stop_source*>(source)->request_stop();
  };
  ::fuse_req_interrupt_func(request_.get(), on_interrupt, interruption_.get());
  return interruption_->get_token();
}

void FuseRequest::send_error(int code) { send_errno(request_.release(), code); }

void FuseRequest::send_reply(IoctlReply) {
  stop_watching_interruption(request_.get());
  ::fuse_reply_ioctl(request_.release(), 0, nullptr, 0);
}

void FuseRequest::send_reply(const Attributes& attributes) {
  const struct stat status = make_stat(attributes);
  ::fuse_reply_attr(request_.release(), &status, /*attr_timeout=*/0);
}

void FuseRequest::send_reply(const EntryReply& reply) {
  const fuse_entry_param entry = make_entry(reply);
  ::fuse_reply_entry(request_.release(), &entry);
}

void FuseRequest::send_reply(const SymlinkReply& reply) {
  ::fuse_reply_readlink(request_.release(), reply.target.c_str());
}

void FuseRequest::send_reply(const OpenReply& reply) {
  const fuse_open_out opened = {reply.handle, encode_open_flags(reply)};
  ::fuse_reply_buf(request_.release(), reinterpret_cast<const char*>(&opened), sizeof(opened));
}

void FuseRequest::send_reply(const CreateReply& reply) {
  const fuse_entry_param entry = make_entry(reply);
  const fuse_file_info file = {.direct_io = reply.opened.is_direct,
                               .keep_cache = !reply.opened.drops_pages,
                               .fh = reply.opened.handle};
  ::fuse_reply_create(request_.release(), &entry, &file);
}

void FuseRequest::send_reply(const ReadReply& reply) {
  if (reply.is_sent) return ::fuse_reply_none(request_.release());
  std::vector<iovec> parts = make_io_vector(reply);
  std::vector<std::byte> copy;
  if (parts.size() >= IOV_MAX) {  // libfuse adds one part for the header.
    copy.resize(reply.data.length);
    copy_blocks(reply.data.blocks, reply.offset, copy);
    parts = {{copy.data(), copy.size()}};
  }
  if (parts.empty()) {
    send_reply(Empty());
  } else {
    ::fuse_reply_iov(request_.release(), parts.data(), static_cast<int>(parts.size()));
  }
}

void FuseRequest::send_reply(const ListingReply& reply) {
  std::vector<char> buffer;
  uint64_t next_offset = reply.offset;
  for (const DirectoryEntry& entry : reply.entries) {
    struct stat status = {};
    status.st_ino = get_inode_number(entry.id);
    status.st_mode = get_type_bits(entry.type);
    const size_t start = buffer.size();
    buffer.resize(start + get_encoded_size(entry));
    next_offset = advance_listing_offset(next_offset, entry.name);
    ::fuse_add_direntry(request_.get(), &buffer[start], buffer.size() - start, entry.name.c_str(),
                        &status, static_cast<off_t>(next_offset));
  }
  ::fuse_reply_buf(request_.release(), buffer.data(), buffer.size());
}

void FuseRequest::send_reply(const EntryListReply& reply) {
  std::vector<char> buffer;
  for (const auto& [name, entry] : reply.entries) {
    const fuse_entry_param parameters = make_entry(entry);
    const size_t start = buffer.size();
    buffer.resize(start + get_entry_size(name.c_str()));
    ::fuse_add_direntry_plus(request_.get(), &buffer[start], buffer.size() - start, name.c_str(),
                             &parameters, /*off=*/0);
  }
  ::fuse_reply_buf(request_.release(), buffer.data(), buffer.size());
}

void FuseRequest::send_reply(const FileSystemUsage& usage) {
  struct statvfs status = {};
  status.f_bsize = status.f_frsize = kUsageBlockSize;
  status.f_blocks = usage.capacity_bytes / kUsageBlockSize;
  status.f_bfree = status.f_bavail = usage.available_bytes / kUsageBlockSize;
  status.f_namemax = kMaxNameLength;
  ::fuse_reply_statfs(request_.release(), &status);
}

void FuseRequest::send_reply(const std::optional<FileLock>& conflict) {
  const struct flock lock = encode_posix_lock(conflict.value_or(FileLock()));
  ::fuse_reply_lock(request_.release(), &lock);
}

void FuseRequest::send_reply(size_t written_size) {
  ::fuse_reply_write(request_.release(), written_size);
}

}  // namespace mayfly
