mayfly_add_test(fs mayfly_fixture)
