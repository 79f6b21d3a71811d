mayfly_add_test(rpc)
