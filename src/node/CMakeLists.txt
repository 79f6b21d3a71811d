mayfly_add_library(node mayfly_fs)
