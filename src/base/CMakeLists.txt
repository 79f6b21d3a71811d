mayfly_add_library(base absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
                   absl::flat_hash_set absl::inlined_vector Boost::headers fmt::fmt spdlog::spdlog
                   PkgConfig::isal Threads::Threads)
