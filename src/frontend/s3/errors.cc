#include "frontend/s3/errors.h"

#include <array>

namespace mayfly::s3 {

ErrorDescription describe_error(int code) {
#define MAYFLY_S3_DESCRIPTION(name, status) ErrorDescription{#name, status},
  static constexpr std::array kDescriptions{MAYFLY_S3_ERRORS(MAYFLY_S3_DESCRIPTION)};
#undef MAYFLY_S3_DESCRIPTION
  if (code > kErrorCodeBase) return kDescriptions.at(code - kErrorCodeBase - 1);
  if (code == EACCES) return describe_error(kAccessDenied);
  if (code == ENOSPC) return describe_error(kInsufficientStorage);
  return describe_error(code == EIO || code == EROFS ? kServiceUnavailable : kInternalError);
}

}  // namespace mayfly::s3
