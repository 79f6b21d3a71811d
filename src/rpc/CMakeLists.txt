mayfly_add_library(rpc mayfly_base)
