mayfly_add_library(daemon mayfly_ipc mayfly_node mayfly_runtime mayfly_s3 mayfly_staging
                   absl::strings)
