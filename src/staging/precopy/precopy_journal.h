#pragma once

#include "base/credit_pool.h"
#include "staging/job/attempt.h"

namespace mayfly::staging {

/// This node's records of one kind in a precopy directory. No other node writes to its files.
class PrecopyJournal {
 public:
  explicit PrecopyJournal(std::string_view name_prefix) : name_prefix_(name_prefix) {}

  /// Returns once `lines` are durable. Concurrent calls share one write. `directory` is the same in
  /// all calls, and by default the precopy directory of the transfer of `attempt`.
  Task<Status> append_lines(const Attempt& attempt, Executor& executor, std::string lines,
                            std::string directory = "");

 private:
  struct Group {
    std::string lines;
    std::optional<Status> status;
  };

  const std::string_view name_prefix_;
  CreditPool mutex_{1};
  std::shared_ptr<Group> waiting_group_ = std::make_shared<Group>();
  std::string path_;
  uint64_t size_ = 0;  ///< 0 after an error, which may have left an unfinished line in the file.
};

}  // namespace mayfly::staging
