mayfly_add_test(daemon mayfly_daemon)
