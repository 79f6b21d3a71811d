#pragma once

#include <cstdint>
#include <functional>

#include "bench/file_io.h"

// The system calls of Python's imaging libraries, from their traces. Every byte is checked.

namespace mayfly::bench {

/// The offset of the pixels in a file of tifffile.
inline constexpr uint64_t kTiffHeaderSize = 272;
/// The offset of the first dataset in a file of h5py.
inline constexpr uint64_t kHdf5HeaderSize = 2048;

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

/// As `tifffile.imwrite`. The file must be longer than `kTiffHeaderSize`.
Status write_tiff(const FileTree& tree, const FileSpec& spec);

/// As `tifffile.imread`.
Status read_tiff(const FileTree& tree, const FileSpec& spec);

/// Reads the header as tifffile does, then `slab` from the same descriptor.
Status read_tiff_slab(const FileTree& tree, const FileSpec& spec, ByteRange slab);

/// As `tifffile.memmap` and a copy of `slab`. `access_mode` is O_RDONLY or O_RDWR.
Status map_tiff_slab(const FileTree& tree, const FileSpec& spec, ByteRange slab, int access_mode);

/// Opens the file as h5py does, and passes it to `read_dataset`.
Status read_hdf5(const FileTree& tree, const FileSpec& spec,
                 const std::function<Status(CheckedFile&)>& read_dataset);

}  // namespace mayfly::bench
