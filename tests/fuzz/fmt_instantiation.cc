// clang 19 mangles this template differently from GCC 12, which built Debian's libfmt. Instantiating it
// once is much faster than compiling every file with FMT_HEADER_ONLY.
#include <fmt/format.h>

template void fmt::detail::vformat_to(buffer<char>&, string_view, format_args, locale_ref);
