#include "runtime/tcp/compression.h"

#include <memory>
#include <vector>

#include <isa-l/igzip_lib.h>

namespace mayfly {
namespace {

void set_buffers(auto& stream, std::string& input, std::string& output) {
  stream.next_in = reinterpret_cast<uint8_t*>(input.data());
  stream.avail_in = input.size();
  stream.next_out = reinterpret_cast<uint8_t*>(output.data());
  stream.avail_out = output.size();
}

}  // namespace

CompressedBytes compress_bytes(std::string bytes) {
  MAYFLY_CHECK(bytes.size() <= CompressedBytes::kMaxOriginalSize);
  // Incompressible input grows by 5 bytes for each 64 KiB.
  std::string output(bytes.size() + bytes.size() / kKiB + kKiB, '\0');
  std::vector<uint8_t> workspace(ISAL_DEF_LVL3_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 3;
  stream->level_buf = workspace.data();
  stream->level_buf_size = workspace.size();
  stream->end_of_stream = 1;
  set_buffers(*stream, bytes, output);
  const int result = isal_deflate_stateless(stream.get());
  MAYFLY_CHECK(result == COMP_OK);
  output.resize(stream->total_out);
  return {static_cast<uint32_t>(bytes.size()), std::move(output)};
}

Result<std::string> decompress_bytes(CompressedBytes compressed) {
  std::string output(compressed.original_size, '\0');
  const auto stream = std::make_unique<inflate_state>();
  isal_inflate_init(stream.get());
  set_buffers(*stream, compressed.bytes, output);
  if (isal_inflate_stateless(stream.get()) != ISAL_DECOMP_OK || stream->avail_out != 0) {
    return make_error(EBADMSG, "a compressed message does not expand to {} bytes", output.size());
  }
  return output;
}

}  // namespace mayfly
