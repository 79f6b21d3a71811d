#pragma once

#include "frontend/s3/object_writer.h"
#include "frontend/s3/response.h"
#include "frontend/s3/signature.h"

namespace mayfly::s3 {

/// An authenticated request, as an operation receives it.
struct Call {
  Context& context;
  HttpConnection& connection;
  const FieldMap& headers;
  const Target& target;
  ChunkVerifier verifier;
  FileId bucket;           ///< Set if the operation needs an existing bucket.
  XmlRecords document;     ///< Set if the operation has an XML body.
  Credit document_credit;  ///< For parsing or building a document, which waits for no client.
  /// For a document that the client is sending or reading.
  ClientCharge document_charge{context.client_memory};
};

/// Streams the request's body into `writer`, verifies it, and returns its ETag and checksum. See
/// `BodyDecoder::create` for `algorithm`.
Task<Result<ObjectMetadata>> receive_object(Call& call, ObjectWriter& writer,
                                            std::optional<Algorithm> algorithm = {});

/// Returns the request's verified body. Fails with MaxMessageLengthExceeded if it has more than
/// `max_length` bytes.
Task<Result<std::string>> receive_text(Call& call, const FieldMap& headers, size_t max_length);

/// Sets `call.document` and its credit.
Task<Status> receive_document(Call& call, const XmlSchema& schema);

/// Replaces the memory of the operation with a charge for `response`, so that a client that does
/// not read it blocks nobody. If clients hold too much memory, it keeps the credit as backpressure.
void hold_response(Call& call, const Response& response);

}  // namespace mayfly::s3
