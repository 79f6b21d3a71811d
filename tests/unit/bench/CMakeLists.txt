mayfly_add_test(bench mayfly_bench)
