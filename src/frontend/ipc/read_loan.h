#pragma once

#include <vector>

#include "fs/api/file_system.h"

namespace mayfly::ipc {

/// What the daemon keeps of a read until the client has copied its result.
struct ReadLoan {
  std::vector<Buffer> pages;  ///< Shared pages, from which the client copies.
  /// If too few of those were free: the bytes after the ones in the client's buffer.
  std::optional<ReadResult> remainder;
  uint64_t remainder_offset = 0;
  Credit credit;     ///< That of the read, so that the loans in progress fit into the pool.
  TimePoint expiry;  ///< Of `credit` and `remainder`.

  /// Also drops `remainder`, whose memory the credit accounts for.
  void release_credit() {
    remainder.reset();
    credit = {};
  }
};

/// Returns how many bytes of `data` lie outside the shared pages.
uint64_t count_unshared_bytes(const ReadResult& data);

/// Adds `data`, which begins at the file offset `offset`, to `loan`, and writes the table that
/// `Reply::is_lent` describes to `buffer`. Copies the blocks that are not in shared pages. Returns
/// false if too few of those are free. Call it outside the executor.
bool lend_pages(const ReadResult& data, uint64_t offset, ReadLoan& loan,
                std::span<std::byte> buffer);

}  // namespace mayfly::ipc
