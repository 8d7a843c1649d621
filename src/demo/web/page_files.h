#pragma once

#include <string_view>

namespace lanternhall::demo {

// The contents of web/page/.
extern const std::string_view kPageHtml;
extern const std::string_view kPageCss;
extern const std::string_view kPageJs;

}  // namespace lanternhall::demo
