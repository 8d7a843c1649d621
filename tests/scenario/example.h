#pragma once

#include <fmt/format.h>

#include "scenario/file/parser.h"

namespace lanternhall::scenario {

// A small valid file, with more lines for each of its parts.
struct Example {
  std::string top;
  std::string link;
  std::string group;
  std::string tables;
  std::string size = "8";

  std::string text() const {
    return fmt::format(R"(name = "example"
seed = 1
duration_s = 600
{}
[[links]]
name = "line"
weight = 1
up_kbps = 1000
down_kbps = 8000
{}
[[calls]]
name = "calls"
count = 10
size = {}
{}
{}
)",
                       top, link, size, group, tables);
  }
  Scenario parsed() const { return parse(text(), "example.toml"); }
};

}  // namespace lanternhall::scenario
