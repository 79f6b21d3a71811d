#include "runtime/tcp/acceptor.h"

#include <spdlog/spdlog.h>

#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

constexpr int kMaxAcceptsPerTurn = 32;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

void Acceptor::start(Handler handler) {
  handler_ = std::move(handler);
  thread_.post([this] { wait_for_connections(); });
}

void Acceptor::wait_for_connections() {
  listener_->wait_readable([this] { accept_connections(); });
}

void Acceptor::accept_connections() {
  for (int count = 0; count < kMaxAcceptsPerTurn; ++count) {
    Result<FileDescriptor> socket = accept_connection(listener_->get());
    if (!socket) {
      if (!std::exchange(has_logged_error_, true)) spdlog::warn(socket.get_error().to_string());
      // The listener stays readable, so waiting for it would spin.
      return thread_.post_after(kRetryDelay, [this] { accept_connections(); });
    }
    if (!*socket) break;
    handler_(*std::move(socket));
  }
  wait_for_connections();
}

}  // namespace mayfly
