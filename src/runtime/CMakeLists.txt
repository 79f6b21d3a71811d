mayfly_add_library(runtime mayfly_rpc)
target_link_libraries(mayfly_runtime PRIVATE absl::strings PkgConfig::sodium)
