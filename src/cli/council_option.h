#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/boundary/council_policy.h"

namespace lanternhall {

// `--council`, for each command that creates calls.
struct CouncilOption {
  std::optional<CouncilPolicy> given;

  void declare(CLI::App& command, const std::string& help) {
    const std::vector<std::string> words(kCouncilPolicyWords.begin(), kCouncilPolicyWords.end());
    const auto choose = [this](const std::string& word) {
      given =
          CouncilPolicy(std::ranges::find(kCouncilPolicyWords, word) - kCouncilPolicyWords.begin());
    };
    command.add_option_function<std::string>("--council", choose, help)
        ->check(CLI::IsMember(words));
  }
  CouncilPolicy or_default() const { return given.value_or(kDefaultCouncilPolicy); }
  // What repeats it on a command line.
  std::string words() const { return given ? " --council " + std::string(word_for(*given)) : ""; }
};

}  // namespace lanternhall
