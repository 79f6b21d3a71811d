#pragma once

// The operations of the S3 API, under their names in Amazon's reference.

#include "frontend/s3/call.h"

namespace mayfly::s3 {

// bucket_operations.cc
Task<Result<Response>> create_bucket(Call& call);
Task<Result<Response>> head_bucket(Call& call);
Task<Result<Response>> delete_bucket(Call& call);
Task<Result<Response>> get_bucket_location(Call& call);
Task<Result<Response>> get_bucket_versioning(Call& call);

// listing_operations.cc
Task<Result<Response>> list_buckets(Call& call);
Task<Result<Response>> list_objects(Call& call);
Task<Result<Response>> list_objects_v2(Call& call);
Task<Result<Response>> list_multipart_uploads(Call& call);
Task<Result<Response>> list_parts(Call& call);

// object_operations.cc
Task<Result<Response>> get_object(Call& call);
Task<Result<Response>> head_object(Call& call);
Task<Result<Response>> get_object_tagging(Call& call);
Task<Result<Response>> put_object(Call& call);
Task<Result<Response>> copy_object(Call& call);
Task<Result<Response>> delete_object(Call& call);
Task<Result<Response>> delete_objects(Call& call);

// multipart_operations.cc
Task<Result<Response>> create_multipart_upload(Call& call);
Task<Result<Response>> upload_part(Call& call);
Task<Result<Response>> upload_part_copy(Call& call);
Task<Result<Response>> complete_multipart_upload(Call& call);
Task<Result<Response>> abort_multipart_upload(Call& call);

}  // namespace mayfly::s3
