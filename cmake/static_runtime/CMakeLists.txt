# A program that links this needs no shared libstdc++, fmt or spdlog. Object files precede all
# libraries in a link, so --as-needed omits the shared fmt and spdlog that other targets name.
add_library(mayfly_static_runtime OBJECT EXCLUDE_FROM_ALL arc4random.cc fmt_spdlog.cc)
target_link_libraries(mayfly_static_runtime PRIVATE spdlog::spdlog)
target_link_options(mayfly_static_runtime INTERFACE -static-libstdc++ LINKER:--as-needed)
