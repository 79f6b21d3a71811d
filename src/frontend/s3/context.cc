#include "frontend/s3/context.h"

#include "fs/api/client.h"

namespace mayfly::s3 {

void ScopedHandle::Closer::operator()(Context* context) const {
  context->executor.post([context, handle = handle] {
    context->executor.spawn(discard_status(context->file_system.close_file(handle)));
  });
}

}  // namespace mayfly::s3
