#include "frontend/s3/service.h"

#include "frontend/s3/key_tree.h"
#include "frontend/s3/operations.h"
#include "frontend/s3/routes.h"

namespace mayfly::s3 {
namespace {

/// An upper bound of the headers, the coroutine frames and the file handle of a request.
constexpr uint64_t kConnectionBytes = 32 * kKiB;

/// Authenticates and routes `request`, and sets the remaining fields of `call`.
Task<Result<const Route*>> prepare_call(Call& call, const Request& request,
                                        Authenticator& authenticator) {
  Result<ChunkVerifier> verifier;
  Result<const Route*> found;
  co_await RunUnlocked([&] {
    const int64_t now_ns = call.context.executor.get_wall_time_ns();
    verifier = authenticator.authenticate_request(request, now_ns);
    if (verifier) found = find_route(request);
  });
  CO_ASSIGN_OR_RETURN(call.verifier, std::move(verifier));
  CO_ASSIGN_OR_RETURN(const Route* route, found);
  if (route->resource == Resource::kObject) {
    const bool creates_key = request.method == "PUT" || request.method == "POST";
    CO_RETURN_IF_ERROR(
        check_key(call.target.key, creates_key ? kMaxKeyLength : kMaxReadableKeyLength));
  }
  if (route->resource != Resource::kService && route->operation != create_bucket) {
    CO_ASSIGN_OR_RETURN(call.bucket,
                        co_await find_bucket(call.context.file_system, call.target.bucket));
  }
  if (route->schema) {
    CO_RETURN_IF_ERROR(co_await receive_document(call, *route->schema));
  }
  co_return route;
}

Task<Response> run_operation(const Route& route, Call& call) {
  Result<Response> result = co_await route.operation(call);
  Response response = result ? *std::move(result) : make_error_response(result.get_error());
  hold_response(call, response);
  co_return response;
}

/// Fails if the connection is no longer usable.
Task<Status> serve_request(Context& context, HttpConnection& connection,
                           Authenticator& authenticator) {
  const Result<Request> request = co_await connection.read_request();
  if (!request) {
    if (request.get_code() < kErrorCodeBase) co_return request.get_error();
    co_return co_await send_response(connection, make_error_response(request.get_error()));
  }
  const bool omits_body = request->method == "HEAD";
  Call call{context, connection, request->headers, request->target};
  const Result<const Route*> route = co_await prepare_call(call, *request, authenticator);
  if (route && (*route)->data_source != DataSource::kRequest) {
    co_return co_await send_slow_response(connection, run_operation(**route, call));
  }
  Response response =
      route ? co_await run_operation(**route, call) : make_error_response(route.get_error());
  if (!route) hold_response(call, response);
  co_return co_await send_response(connection, std::move(response), omits_body);
}

}  // namespace

Task<> Service::serve_connection(Stream& stream) {
  ClientCharge charge(context_.client_memory);
  charge.set_bytes(kConnectionBytes);
  HttpConnection connection(context_.executor, stream);
  Authenticator authenticator(credentials_);
  while (connection.is_persistent()) {
    if (!co_await serve_request(context_, connection, authenticator)) co_return;
  }
  co_await connection.drain_input();
}

}  // namespace mayfly::s3
