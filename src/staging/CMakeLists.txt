mayfly_add_library(staging mayfly_fs absl::strings nlohmann_json::nlohmann_json
                   PkgConfig::xxhash)
target_link_libraries(mayfly_staging PRIVATE PkgConfig::sodium)
