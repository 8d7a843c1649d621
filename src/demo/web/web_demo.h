#pragma once

#include <cstdint>

namespace lanternhall::demo {

// Runs a call and serves a page that shows it and can do it harm, until interrupted.
void run_web_demo(uint16_t port);

}  // namespace lanternhall::demo
