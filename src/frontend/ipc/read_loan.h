#pragma once

#include <vector>

#include "fs/api/file_system.h"

namespace mayfly::ipc {

/// The shared pages from which a client copies the result of a read.
struct ReadLoan {
  std::vector<Buffer> pages;
  Credit credit;  ///< That of the read, so that the loans in progress fit into the pool.
};

/// Returns how many bytes of `data` lie outside the shared pages.
uint64_t count_unshared_bytes(const ReadResult& data);

/// Adds `data`, which begins at the file offset `offset`, to `loan`, and writes the table that
/// `Reply::is_lent` describes to `buffer`. Copies the blocks that are not in shared pages. Returns
/// false if too few of those are free. Call it outside the executor.
bool lend_pages(const ReadResult& data, uint64_t offset, ReadLoan& loan,
                std::span<std::byte> buffer);

}  // namespace mayfly::ipc
