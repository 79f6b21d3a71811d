#pragma once

#include "s3/object_writer.h"
#include "s3/response.h"
#include "s3/signature.h"

namespace mayfly::s3 {

/// An authenticated request, as an operation receives it.
struct Call {
  Context& context;
  HttpConnection& connection;
  const FieldMap& headers;
  const Target& target;
  ChunkVerifier verifier;
  FileId bucket;        ///< Set if the operation needs an existing bucket.
  XmlRecords document;  ///< Set if the operation has an XML body.
  Credit document_credit;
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

}  // namespace mayfly::s3
