#pragma once

#include <CLI/CLI.hpp>

#include "lanternhall/options.h"

// What `start` and `join` take in every program.
namespace lanternhall {

void add_call_options(CLI::App& command, CallOptions& call);
void add_rendezvous_option(CLI::App& start, CallOptions& call);
// `then` takes the place of the command's callback.
void add_invite_argument(CLI::App& join, CallOptions& call, std::function<void()> then);

// Turns the command line into the words that CLI11 parses. A piece of a wrapped invite may begin
// with a dash, and this keeps it from being read as an option.
std::vector<std::string> words_to_parse(int argc, char** argv);

}  // namespace lanternhall
