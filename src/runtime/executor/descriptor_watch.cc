#include "runtime/executor/descriptor_watch.h"

#include <fcntl.h>

#include <atomic>
#include <mutex>

namespace mayfly {

struct DescriptorWatch::State {
  std::atomic<bool> is_cancelled = false;
  std::mutex mutex;  ///< Guards the members below.
  std::unique_ptr<PolledDescriptor> descriptor;
  Handler handler;
};

Result<std::unique_ptr<DescriptorWatch>> DescriptorWatch::create(IoThread& thread, int descriptor,
                                                                 Handler handler) {
  FileDescriptor duplicate(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate) return make_system_error(errno, "cannot duplicate a descriptor");
  auto state = std::make_shared<State>();
  ASSIGN_OR_RETURN(state->descriptor, PolledDescriptor::create(thread, std::move(duplicate)));
  state->handler = std::move(handler);
  thread.post([state] { continue_watching(state, /*is_readable=*/false); });
  return std::unique_ptr<DescriptorWatch>(new DescriptorWatch(std::move(state)));
}

DescriptorWatch::DescriptorWatch(std::shared_ptr<State> state) : state_(std::move(state)) {}

DescriptorWatch::~DescriptorWatch() {
  // Set outside the mutex, which a busy handler could otherwise keep retaking.
  state_->is_cancelled = true;
  const std::lock_guard lock(state_->mutex);
  state_->descriptor = nullptr;
  state_->handler = nullptr;
}

void DescriptorWatch::continue_watching(const std::shared_ptr<State>& state, bool is_readable) {
  const std::lock_guard lock(state->mutex);
  if (state->is_cancelled || (is_readable && !state->handler())) return;
  state->descriptor->wait_readable([state] { continue_watching(state, /*is_readable=*/true); });
}

}  // namespace mayfly
