mayfly_add_library(runtime mayfly_placement mayfly_rpc)
target_link_libraries(mayfly_runtime PRIVATE absl::strings PkgConfig::isal PkgConfig::sodium)
