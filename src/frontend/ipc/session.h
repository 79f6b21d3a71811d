#pragma once

#include <memory>

#include "base/condition.h"
#include "frontend/ipc/loan_table.h"
#include "frontend/ipc/mapping.h"
#include "frontend/ipc/mirror_writer.h"
#include "frontend/ipc/request_handler.h"
#include "frontend/ipc/session_budget.h"
#include "fs/io/chained_write.h"
#include "runtime/executor/io_thread.h"

namespace mayfly::ipc {

/// The connection of one client process. The I/O thread that receives a doorbell starts the
/// submitted requests, and polls for more until it sleeps. Whichever thread finishes a request
/// wakes the client.
///
/// Its socket wait and its tasks own it, so it is destroyed once the client has disconnected and
/// its requests have ended.
class Session final : public PolledSource, public std::enable_shared_from_this<Session> {
 public:
  Session(Executor& executor, const Context& context, MirrorWriter& mirror,
          RemainderSuspension& suspension, SessionBudget::Reservation reservation, Mapping region,
          std::unique_ptr<PolledDescriptor> socket);

  /// Call it on the I/O thread of the socket, before the client gets the region.
  void start_serving();

 private:
  void receive_doorbell();
  bool poll_events() override;
  void end_polling() override;
  void start_requests(SlotMask slots);
  std::shared_ptr<ChainedWrite> link_request(const Request& request, size_t index);
  void publish_lease();
  Task<> serve_slot(std::shared_ptr<Session> self, size_t index);
  Task<> end_session(std::shared_ptr<Session> self);

  Executor& executor_;
  const Context& context_;
  MirrorWriter& mirror_;
  const SessionBudget::Reservation reservation_;
  const Mapping region_;
  SessionHeader& header_;  ///< The client can write anything here, at any time.
  const std::unique_ptr<PolledDescriptor> socket_;
  const CallingProcess process_;
  bool is_polled_ = false;  ///< Belongs to the I/O thread.

  // Used on the executor.
  SlotMask busy_slots_ = 0;
  uint32_t last_serial_ = 0;
  std::array<std::shared_ptr<ChainedWrite>, kSlotCount> links_;  ///< Of each slot's last request.
  LoanTable loans_;
  Condition slot_finished_;
};

}  // namespace mayfly::ipc
