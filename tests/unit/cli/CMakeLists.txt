mayfly_add_test(cli mayfly_cli)
