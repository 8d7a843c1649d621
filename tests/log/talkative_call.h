#pragma once

#include <gtest/gtest.h>

#include "log/call.h"

namespace lanternhall::log_test {

// For tests that need a long log.
struct TalkativeCall {
  void talk(Node& author, size_t kilobytes) {
    RequestId last = 0;
    for (size_t line = 0; line < 2 * kilobytes; ++line) {
      last = author.chat(std::to_string(++lines) + std::string(460, '.'));
    }
    ASSERT_TRUE(call.run_until([&] { return author.acked(last); }, 5min));
  }
  void leave(Node& node) {
    node.input([](ControlLog& log) { log.leave(); });
    call.run_for(3s);
  }

  Call call;
  size_t lines = 0;
};

}  // namespace lanternhall::log_test
