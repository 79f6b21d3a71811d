find_package(rapidcheck REQUIRED)
mayfly_add_test(base rapidcheck)
