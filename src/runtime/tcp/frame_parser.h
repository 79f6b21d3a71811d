#pragma once

#include <span>
#include <vector>

#include "rpc/transport.h"
#include "runtime/tcp/segment_list.h"
#include "runtime/tcp/wire_format.h"

namespace mayfly {

/// Turns an untrusted byte stream into frames, without I/O.
///
/// It stops after each header, and allocates nothing until the caller has admitted the frame.
/// The caller either copies input in with `consume`, or reads straight into `get_destination` and
/// calls `commit`. Not thread-safe.
class FrameParser {
 public:
  enum class State : uint8_t {
    kNeedsInput,
    kNeedsAdmission,  ///< Call `admit_frame`.
    kHasFrame,        ///< Call `take_frame`.
    kMalformed,       ///< Final.
  };

  FrameParser() { expect_header(); }
  FrameParser(const FrameParser&) = delete;
  FrameParser& operator=(const FrameParser&) = delete;

  State get_state() const { return state_; }

  /// Copies bytes for as long as the state is kNeedsInput, and returns the unused rest of `input`.
  std::span<const std::byte> consume(std::span<const std::byte> input);

  /// Where the next bytes belong, in the state kNeedsInput.
  const SegmentList& get_destination() const { return destination_; }
  void commit(size_t byte_count);

  /// Describe the frame that awaits admission. The memory includes each buffer's overhead.
  bool has_payload() const { return header_.buffer_count > 0; }
  uint64_t get_memory_bytes() const;

  /// Returns whether the input so far ends inside an admitted frame that has payload.
  bool is_receiving_payload() const { return section_ != Section::kHeader && has_payload(); }

  /// With `prefers_shared_pages`, full blocks are received into shared pages while any are free.
  void admit_frame(Credit credit, bool prefers_shared_pages = false);
  Frame take_frame();

 private:
  enum class Section : uint8_t { kHeader, kBody, kPayload };

  void expect_header();
  void finish_section();
  void allocate_payload();

  State state_ = State::kNeedsInput;
  Section section_ = Section::kHeader;
  bool prefers_shared_pages_ = false;
  WireHeader header_{};
  std::vector<WireUint16> buffer_sizes_;
  Frame frame_;
  SegmentList destination_;
};

}  // namespace mayfly
