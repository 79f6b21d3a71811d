if(MAYFLY_TEST_HOOKS)
  mayfly_add_test(client)
  target_sources(client_test PRIVATE ${PROJECT_SOURCE_DIR}/src/client/library/mount_list.cc
                 ${PROJECT_SOURCE_DIR}/src/client/library/call_scope.cc)
endif()

add_executable(c_api_test c_api_main.cc)
target_include_directories(c_api_test PRIVATE ${PROJECT_SOURCE_DIR}/src ..)
target_link_libraries(c_api_test PRIVATE mayfly_c_api GTest::gtest_main)
