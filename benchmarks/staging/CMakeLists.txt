add_library(slow_archive MODULE slow_archive.cc)
set_target_properties(slow_archive PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
target_link_libraries(slow_archive PRIVATE ${CMAKE_DL_LIBS})
