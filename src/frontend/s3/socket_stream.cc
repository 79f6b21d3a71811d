#include "frontend/s3/socket_stream.h"

#include <sys/socket.h>

#include "base/condition.h"
#include "runtime/tcp/socket.h"

namespace mayfly::s3 {
namespace {

/// A wait that has timed out stays registered with the I/O thread, and may outlive the stream.
struct Readiness {
  bool is_awaited = false;
  Condition signaled;
};

class SocketStream final : public Stream {
 public:
  SocketStream(Executor& executor, IoThread& thread, std::shared_ptr<PolledDescriptor> socket)
      : executor_(executor), thread_(thread), socket_(std::move(socket)) {}

  /// Closes the socket outside the executor.
  ~SocketStream() override {
    thread_.post([socket = std::move(socket_)] {});
  }

  Result<size_t> receive_bytes(std::span<char> buffer) override {
    const iovec segment{buffer.data(), buffer.size()};
    return mayfly::receive_bytes(socket_->get(), {&segment, 1});
  }

  Result<size_t> send_bytes(std::span<const iovec> segments) override {
    return mayfly::send_bytes(socket_->get(),
                              segments.first(std::min<size_t>(segments.size(), UIO_MAXIOV)));
  }

  void finish_sending() override { ::shutdown(socket_->get(), SHUT_WR); }

  Task<bool> wait_until_ready(Direction direction, TimePoint deadline) override {
    const bool is_sending = direction == Direction::kSend;
    const std::shared_ptr<Readiness>& readiness = is_sending ? writable_ : readable_;
    if (!std::exchange(readiness->is_awaited, true)) {
      start_wait(is_sending ? &PolledDescriptor::wait_writable : &PolledDescriptor::wait_readable,
                 readiness);
    }
    co_return co_await readiness->signaled.wait(deadline);
  }

 private:
  void start_wait(void (PolledDescriptor::*wait_method)(Callback),
                  std::shared_ptr<Readiness> readiness) {
    auto signal_readiness = [&executor = executor_, readiness = std::move(readiness)] {
      executor.post([readiness] {
        readiness->is_awaited = false;
        readiness->signaled.notify_all();
      });
    };
    Callback register_wait = [wait_method, signal_readiness, socket = socket_] {
      ((*socket).*wait_method)(signal_readiness);
    };
    executor_.post_unlocked([&thread = thread_, callback = std::move(register_wait)]() mutable {
      thread.post(std::move(callback));
    });
  }

  Executor& executor_;
  IoThread& thread_;
  std::shared_ptr<PolledDescriptor> socket_;
  const std::shared_ptr<Readiness> readable_ = std::make_shared<Readiness>();
  const std::shared_ptr<Readiness> writable_ = std::make_shared<Readiness>();
};

}  // namespace

Result<std::unique_ptr<Stream>> create_socket_stream(Executor& executor, IoThread& thread,
                                                     FileDescriptor socket) {
  ASSIGN_OR_RETURN(auto polled, PolledDescriptor::create(thread, std::move(socket)));
  return std::make_unique<SocketStream>(executor, thread, std::move(polled));
}

}  // namespace mayfly::s3
