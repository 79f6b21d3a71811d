mayfly_add_library(staging mayfly_rpc mayfly_placement absl::strings nlohmann_json::nlohmann_json
                   PkgConfig::xxhash)
