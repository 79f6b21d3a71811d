#pragma once

#include "staging/transfer_ledger.h"

namespace mayfly::staging {

/// Fails the records of the archive paths to which several `ledgers` have copied different
/// contents, because one has overwritten the others. They get EEXIST. `directories` are the
/// ledgers' archive directories without aliases. It blocks.
Status reject_name_conflicts(const std::vector<TransferLedger*>& ledgers,
                             const std::vector<std::string>& directories);

}  // namespace mayfly::staging
