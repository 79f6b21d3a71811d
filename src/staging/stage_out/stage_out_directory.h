#pragma once

#include "staging/precopy/precopy_table.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {

/// Returns the directory steps of stage-out. The arguments must outlive the result.
std::unique_ptr<DirectoryCopier> create_stage_out_directory(PrecopyTables& precopies,
                                                            FileSystem& file_system,
                                                            const Attempt& attempt,
                                                            const DirectoryWork& work);

}  // namespace mayfly::staging
