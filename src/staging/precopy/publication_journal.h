#pragma once

// A program may save a result with `mayfly stage-out` and remove it from the store, so that neither
// a pass nor the final stage-out finds it. In a job with a checkpoint, the nodes therefore record
// what such a command publishes, in the precopy directory of the job's stage-out to that directory.
// The report of the final stage-out or of a recovery lists those files that are still unchanged.

#include <absl/functional/function_ref.h>

#include "staging/precopy/precopy_journal.h"
#include "staging/report/report_writer.h"

namespace mayfly::staging {

/// A file that has its final name.
struct Publication {
  FileRecord record;  ///< Its path is absolute, except in a journal.
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  /// In a journal: the store path of its stage-out, if that would copy the file to the same path.
  /// Only the journals of such stage-outs then have the record.
  std::string store_path;
};

/// Sets the `publication_scopes` of a command's stage-out `transfer`, and makes it compute the
/// digests that the job's checksum list needs. It blocks.
void add_publication_scopes(Transfer& transfer, const StageOutPlan& plan);

/// The journals of this node.
class PublicationJournals {
 public:
  explicit PublicationJournals(Executor& executor) : executor_(executor) {}

  /// Returns once those `publications` are durably recorded that lie in a scope of `attempt`.
  Task<Status> record_publications(const Attempt& attempt, std::vector<Publication> publications);

 private:
  Executor& executor_;
  std::map<std::string, PrecopyJournal> journals_;  ///< By precopy directory.
};

/// The stage-out of a job.
struct PublicationSource {
  std::string precopy_directory;
  std::string archive_directory;
};

/// Returns false only if it is known that `sources` have no journal. It blocks.
bool has_publication_journals(Archive& archive, const std::vector<PublicationSource>& sources);

/// Calls `visit` for each record of `source`, with a path that is relative to its archive
/// directory. It blocks.
Status visit_publications(Archive& archive, const PublicationSource& source,
                          absl::FunctionRef<Status(const Publication&)> visit);

/// Passes on a line for each recorded file that the archive still has, unless `known_lines` has its
/// path. It blocks.
Status read_published_lines(Archive& archive, const std::vector<PublicationSource>& sources,
                            const LineSource& known_lines, const LineHandler& on_line);

}  // namespace mayfly::staging
