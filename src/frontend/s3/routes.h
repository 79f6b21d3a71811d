#pragma once

#include "frontend/s3/call.h"

namespace mayfly::s3 {

enum class Resource : uint8_t { kService, kBucket, kObject };

/// Where the data that an operation stores comes from. Copying within the store can take long.
enum class DataSource : uint8_t { kRequest, kCopySource, kParts };

/// Describes the requests of one operation.
struct Route {
  std::string_view method;
  Resource resource = Resource::kService;
  Task<Result<Response>> (*operation)(Call&) = nullptr;
  std::string_view selector;    ///< A query parameter that the request must have.
  std::string_view parameters;  ///< Those that it may have besides, separated by spaces.
  DataSource data_source = DataSource::kRequest;
  std::optional<XmlSchema> schema;  ///< Of the body.
};

/// Fails with NotImplemented if the request has a parameter that its operation does not know, or a
/// header that asks for a missing feature. Ignoring those would turn PutObjectAcl into PutObject.
Result<const Route*> find_route(const Request& request);

}  // namespace mayfly::s3
