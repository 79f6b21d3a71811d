#pragma once

// The results of operations, and their encoding for the kernel.

#include <fuse_lowlevel.h>

#include <memory>
#include <string>
#include <vector>

#include "fs/api/file_system.h"

namespace mayfly {

struct EntryReply {
  Attributes attributes;
  uint64_t node = 0;          ///< See `DirectoryNodes`.
  bool needs_alias = false;   ///< See `MovedFiles`.
  bool is_permanent = false;  ///< The name never changes its meaning.
};

struct SymlinkReply {
  std::string target;
};

struct OpenReply {
  uint64_t handle = 0;
  bool is_direct = false;  ///< `read` and `write` bypass the page cache.
  /// Enterprise Linux before 8.10 keeps the pages after O_TRUNC unless the reply drops them.
  bool drops_pages = false;
  bool skips_flush = false;  ///< Before Linux 5.16, FLUSH is sent all the same.
};

uint32_t encode_open_flags(const OpenReply& reply);

struct CreateReply : EntryReply {
  OpenReply opened;
};

/// The success of an `ioctl` without output.
struct IoctlReply {};

struct ReadReply {
  uint64_t offset = 0;
  ReadResult data;
  std::shared_ptr<void> transfer;  ///< See `MappedPages::PageData`.
  bool is_sent = false;            ///< By `Notifier::send_blocking_reply`.
  int sent_error_code = 0;
};

struct ListingReply {
  uint64_t offset = 0;  ///< Of the first entry. See frontend/fuse/operations/listing_offset.h.
  std::vector<DirectoryEntry> entries;
};

/// Returns the bytes that `entry` takes in a `ListingReply`.
size_t get_encoded_size(const DirectoryEntry& entry);

/// The reply to a READDIRPLUS, whose names the kernel caches. Its offsets have no meaning.
struct EntryListReply {
  std::vector<std::pair<std::string, EntryReply>> entries;
};

/// Returns the bytes that the entry `name` takes in an `EntryListReply`.
size_t get_entry_size(const char* name);

/// A request that awaits its one reply. Destroying it unanswered replies EIO. Replying is a system
/// call, so do it outside the executor.
class FuseRequest {
 public:
  explicit FuseRequest(fuse_req_t request) : request_(request) {}

  /// Returns a token that a signal to the caller stops. The reply must then be `Empty`, an
  /// `IoctlReply` or an error.
  std::stop_token watch_interruption();

  void send_error(int code);
  void send_reply(Empty) { send_error(0); }
  void send_reply(IoctlReply);
  void send_reply(const Attributes& attributes);
  void send_reply(const EntryReply& reply);
  void send_reply(const SymlinkReply& reply);
  void send_reply(const OpenReply& reply);
  void send_reply(const CreateReply& reply);
  void send_reply(const ReadReply& reply);
  void send_reply(const ListingReply& reply);
  void send_reply(const EntryListReply& reply);
  void send_reply(const FileSystemUsage& usage);
  void send_reply(const std::optional<FileLock>& conflict);
  void send_reply(size_t written_size);

 private:
  struct Canceller {
    void operator()(fuse_req_t request) const;
  };

  std::unique_ptr<std::stop_source> interruption_;
  std::unique_ptr<fuse_req, Canceller> request_;
};

}  // namespace mayfly
