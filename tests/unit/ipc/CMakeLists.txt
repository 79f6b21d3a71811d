mayfly_add_test(ipc mayfly_fixture mayfly_ipc)
