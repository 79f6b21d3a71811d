mayfly_add_library(replication mayfly_membership mayfly_storage)

if(NOT MAYFLY_TEST_HOOKS)
  # The linker removes the functions that only a planted bug calls.
  target_compile_options(mayfly_replication PRIVATE -ffunction-sections)
  target_link_options(mayfly_replication INTERFACE LINKER:--gc-sections)
endif()
