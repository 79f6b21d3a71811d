mayfly_add_library(placement mayfly_base PkgConfig::xxhash)
