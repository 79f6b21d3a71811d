#pragma once

#include "staging/transfer_ledger.h"

namespace mayfly::staging {

/// Fails the records of the archive paths to which several `ledgers` have copied different
/// contents, because one has overwritten the others. They get EEXIST. It blocks.
Status reject_name_conflicts(const std::vector<TransferLedger*>& ledgers);

}  // namespace mayfly::staging
