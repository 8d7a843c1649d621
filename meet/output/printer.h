#pragma once

#include <string>

namespace meet {

// Standard output and error, each written by a thread of its own. A terminal that holds its output
// or a full disk delays the lines, and never the meeting. Past 1,000 the oldest are dropped.
void print_line(std::string line);
// After the program's name.
void print_error(const std::string& text);
// Gives both a moment to finish.
void flush_printed();

}  // namespace meet
