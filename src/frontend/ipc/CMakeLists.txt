mayfly_add_library(ipc mayfly_fuse absl::inlined_vector)
