pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.14)

mayfly_add_library(fuse mayfly_fs mayfly_runtime absl::node_hash_map absl::strings absl::time
                   PkgConfig::fuse3 PkgConfig::xxhash)
target_compile_definitions(mayfly_fuse PUBLIC FUSE_USE_VERSION=312)
