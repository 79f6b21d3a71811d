# The installed tree is relocatable: `mayfly` finds the preload library in ../lib, so the layout is
# fixed. The component `main` is Mayfly, and `bundled` has the shared libraries that a node may lack.
include(CMakePackageConfigHelpers)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME main)
set(programs mayfly mayfly-bench)
set(documentation_directory share/doc/mayfly)

add_custom_target(installed_files)
add_dependencies(installed_files ${programs} manual mayfly_c_api mayfly_preload)

if(MAYFLY_LINK_STATICALLY)
  foreach(program IN LISTS programs)
    target_link_libraries(${program} PRIVATE mayfly_static_runtime)
  endforeach()
endif()
# Without BUILD_WITH_INSTALL_RPATH, CMake pads the path with empty entries, which mean ".".
set_target_properties(mayfly PROPERTIES INSTALL_RPATH $ORIGIN/../lib/mayfly
                                        BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH_USE_LINK_PATH ON)
install(TARGETS ${programs} mayfly_preload RUNTIME DESTINATION bin LIBRARY DESTINATION lib)

if(MAYFLY_GLIBC_SYSROOT)
  set(bundled_sonames libisal.so.2)
  foreach(program IN LISTS programs)
    target_link_libraries(${program} PRIVATE mayfly_missing_symbols mayfly_old_glibc)
  endforeach()
  # The preload library needs no more than glibc 2.28 in any build.
  target_link_libraries(mayfly_c_api PRIVATE mayfly_old_glibc)
  target_link_options(mayfly_c_api PRIVATE LINKER:--no-undefined)
  add_dependencies(installed_files mayfly_bundled_fuse)
  install(TARGETS mayfly_bundled_fuse LIBRARY DESTINATION lib/mayfly COMPONENT bundled
          NAMELINK_SKIP)
elseif(MAYFLY_LINK_STATICALLY)
  set(bundled_sonames libfuse3.so.3 libisal.so.2)
endif()
foreach(soname IN LISTS bundled_sonames)
  find_library(MAYFLY_${soname} ${soname} HINTS ${fuse3_LIBRARY_DIRS} ${isal_LIBRARY_DIRS} REQUIRED)
  file(REAL_PATH ${MAYFLY_${soname}} library)
  install(FILES ${library} DESTINATION lib/mayfly RENAME ${soname} COMPONENT bundled)
endforeach()

# The C API.
set_target_properties(mayfly_c_api PROPERTIES EXPORT_NAME mayfly)
install(TARGETS mayfly_c_api EXPORT mayfly-config LIBRARY DESTINATION lib
        PUBLIC_HEADER DESTINATION include INCLUDES DESTINATION include)
install(EXPORT mayfly-config NAMESPACE mayfly:: DESTINATION lib/cmake/mayfly)
write_basic_package_version_file(mayfly-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/mayfly-config-version.cmake DESTINATION lib/cmake/mayfly)
configure_file(cmake/mayfly.pc.in mayfly.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/mayfly.pc DESTINATION lib/pkgconfig)

# Documentation.
install(FILES ${PROJECT_BINARY_DIR}/mayfly.1 DESTINATION share/man/man1)
install(FILES ${PROJECT_BINARY_DIR}/mayfly.bash DESTINATION share/bash-completion/completions
        RENAME mayfly)
install(DIRECTORY docs examples DESTINATION ${documentation_directory} USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
configure_file(cmake/NOTICE.in NOTICE @ONLY)
install(FILES CHANGELOG.md LICENSE README.md ${PROJECT_BINARY_DIR}/NOTICE
        DESTINATION ${documentation_directory})

# Notices of the libraries that are linked in or bundled, and the licences to which they refer.
function(mayfly_install_notice path name)
  if(EXISTS ${path})
    file(REAL_PATH ${path} path)
    install(FILES ${path} DESTINATION ${documentation_directory}/third-party RENAME ${name})
  else()
    message(WARNING "${path} is missing. Add the notice of ${name} before distributing this build.")
  endif()
endfunction()

foreach(package libabsl libboost1.81 libcli11 libexpat1 libfmt libfuse3 libisal libsodium libspdlog
                libssl libstdc++-12 libxxhash nlohmann-json3)
  mayfly_install_notice(/usr/share/doc/${package}-dev/copyright ${package})
endforeach()
foreach(licence Apache-2.0 GPL-2 GPL-3 LGPL-2.1)
  mayfly_install_notice(/usr/share/common-licenses/${licence} ${licence})
endforeach()
