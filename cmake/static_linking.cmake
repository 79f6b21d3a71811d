# Every node loads Mayfly from the central file system at bring-up, so the programs need as few
# shared libraries as possible. These remain shared:
# - libfuse3, whose licence (LGPL) requires that users can replace it;
# - ISA-L, of which Debian has no static archive;
# - glibc, for name resolution, and libgcc_s, whose static archive needs glibc 2.35.
# See also static_runtime/.

# Makes an imported target use the static archive beside its shared library, if there is one.
function(mayfly_prefer_static_archive target)
  foreach(property IMPORTED_LOCATION IMPORTED_LOCATION_NONE INTERFACE_LINK_LIBRARIES)
    get_target_property(library ${target} ${property})
    if(library MATCHES "^([^;]+)\\.so[.0-9]*$")
      if(EXISTS ${CMAKE_MATCH_1}.a)
        set_target_properties(${target} PROPERTIES ${property} ${CMAKE_MATCH_1}.a)
      endif()
    endif()
  endforeach()
endfunction()

get_directory_property(static_targets IMPORTED_TARGETS)
list(FILTER static_targets INCLUDE REGEX "^(absl::|EXPAT::|PkgConfig::(sodium|xxhash)$)")
foreach(target IN LISTS static_targets)
  mayfly_prefer_static_archive(${target})
endforeach()
