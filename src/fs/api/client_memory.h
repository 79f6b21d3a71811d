#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/executor.h"
#include "base/result.h"

namespace mayfly {

class ClientMemory;
class LocalSpace;
struct NodeContext;

/// An amount of `ClientMemory`. Change and destroy it on the executor.
class ClientCharge {
 public:
  explicit ClientCharge(ClientMemory& memory) : memory_(&memory, Releaser{}) {}

  ClientMemory& get_memory() const { return *memory_; }

  /// Returns false, and keeps the amount, if `ClientMemory::has_space` refuses the increase.
  [[nodiscard]] bool try_set_bytes(uint64_t bytes);

  /// For memory that cannot be refused.
  void set_bytes(uint64_t bytes);

 private:
  struct Releaser {
    uint64_t bytes;
    void operator()(ClientMemory* memory) const;
  };

  std::unique_ptr<ClientMemory, Releaser> memory_;
};

/// The daemon's memory whose amount and lifetime the node's clients determine: handles, listings,
/// blocked requests and S3 documents. It is taken from the store's RAM tier, so the daemon stays
/// within `--memory`. Methods run on the executor.
class ClientMemory {
 public:
  ClientMemory(const NodeContext& context, LocalSpace& space);

  /// Returns whether clients may hold `bytes` more. They get up to half of the RAM tier while the
  /// store has free space, and a small further part of it in a full store.
  bool has_space(uint64_t bytes) const;

  /// Returns whether clients hold so little that they may use memory merely for speed.
  bool has_spare_space(uint64_t bytes) const;

  /// Returns an error with `error_code` that says why `subject` is refused, and logs one a minute.
  Error report_refusal(int error_code, std::string_view subject);

  /// Fails with `report_refusal` unless `has_space`.
  Result<ClientCharge> try_charge(uint64_t bytes, int error_code, std::string_view subject);

  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  friend class ClientCharge;

  void replace_bytes(uint64_t old_bytes, uint64_t new_bytes);

  const NodeContext& context_;
  LocalSpace& space_;
  uint64_t used_bytes_ = 0;
  uint64_t admitted_bytes_ = 0;  ///< The part of `used_bytes_` for which the store had space.
  TimePoint next_log_time_;
};

}  // namespace mayfly
