// Without inlining, `std::string_view` refers to this function of the C++ runtime, which the client
// must not load into applications. exports.map keeps the definition local.

#include <cstdlib>
#include <string_view>

void std::__throw_out_of_range_fmt(const char* /*format*/, ...) { std::abort(); }
