#include "scenario/file/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

namespace lanternhall::scenario {

void Table::fail(std::string_view key, std::string_view problem) const {
  const toml::node* node = table_.get(key);
  const auto line = std::max<uint32_t>(1, (node ? node->source() : table_.source()).begin.line);
  throw std::runtime_error(fmt::format("{}:{}: {:?} {}", file_, line, key, problem));
}

void Table::require(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!has(key)) fail(key, fmt::format("is missing from {}", title_));
  }
}

void Table::finish(std::string_view context) const {
  for (const auto& [key, value] : table_) {
    if (known_.contains(key.str())) continue;
    fail(key.str(), fmt::format("is not a key of {}{}, whose keys are {}", title_, context,
                                fmt::join(known_, ", ")));
  }
}

const toml::node* Table::take(std::string_view key) {
  known_.insert(key);
  return table_.get(key);
}

double Table::real(std::string_view key, const toml::node& node, Limits limits) const {
  const std::optional<double> value = node.value<double>();
  if (!value || !(*value >= limits.low && *value <= limits.high)) {
    fail(key, fmt::format("must be a number from {} to {}", limits.low, limits.high));
  }
  return *value;
}

int64_t Table::whole(std::string_view key, const toml::node& node, Limits limits) const {
  const std::optional<int64_t> value = node.is_number() ? node.value<int64_t>() : std::nullopt;
  if (!value || static_cast<double>(*value) < limits.low ||
      static_cast<double>(*value) > limits.high) {
    fail(key, fmt::format("must be a whole number from {:.0f} to {:.0f}", limits.low, limits.high));
  }
  return *value;
}

size_t Table::position(std::string_view key, const toml::node& node,
                       std::span<const std::string_view> words) const {
  const std::string_view given = node.value_or(std::string_view{});
  const auto found = std::ranges::find(words, given);
  if (found == words.end()) {
    const std::string instead = node.is_string() ? fmt::format(", not {:?}", given) : "";
    fail(key, fmt::format("must be one of {:?}{}", fmt::join(words, ", "), instead));
  }
  return static_cast<size_t>(found - words.begin());
}

void Table::read(std::string_view key, std::string& text) {
  const toml::node* node = take(key);
  if (!node) return;
  text = node->value_or(std::string{});
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7f; };
  if (text.empty() || std::ranges::any_of(text, is_control)) {
    fail(key, "must be some text in quotes, without control characters");
  }
}

void Table::read(std::string_view key, bool& flag) {
  const toml::node* node = take(key);
  if (!node) return;
  if (!node->is_boolean()) fail(key, "must be true or false");
  flag = node->value_or(false);
}

void Table::read(std::string_view key, double& number, Limits limits) {
  if (const toml::node* node = take(key)) number = real(key, *node, limits);
}

void Table::read(std::string_view key, Range& range, Limits limits) {
  const toml::node* node = take(key);
  if (!node) return;
  const toml::array* pair = node->as_array();
  if (pair && pair->size() != 2) fail(key, "must be a number, or two of them as [low, high]");
  range = {real(key, pair ? pair->front() : *node, limits),
           real(key, pair ? pair->back() : *node, limits)};
  if (range.low > range.high) fail(key, "must give its lower end first");
}

void Table::read_list(std::string_view key, std::vector<size_t>& choices,
                      std::span<const std::string_view> words) {
  const toml::node* node = take(key);
  if (!node) return;
  const toml::array* list = node->as_array();
  if (!list) fail(key, R"(must be a list of names, as in ["a", "b"])");
  choices.clear();
  for (const toml::node& item : *list) choices.push_back(position(key, item, words));
}

void Table::read_list(std::string_view key, std::vector<double>& numbers, size_t most,
                      Limits limits) {
  const toml::node* node = take(key);
  if (!node) return;
  const toml::array* list = node->as_array();
  if (!list || list->empty() || list->size() > most) {
    fail(key, fmt::format("must be a list of 1 to {} numbers", most));
  }
  for (const toml::node& item : *list) numbers.push_back(real(key, item, limits));
}

std::vector<Table> Table::tables(std::string_view key) {
  const toml::node* node = take(key);
  const toml::array* list = node ? node->as_array() : nullptr;
  if (!node || (list && list->empty())) return {};
  const std::string title = fmt::format("[[{}]]", key);
  if (!node->is_array_of_tables()) fail(key, fmt::format("must be written as {} tables", title));
  std::vector<Table> found;
  for (const toml::node& item : *list) found.emplace_back(*item.as_table(), file_, title);
  return found;
}

}  // namespace lanternhall::scenario
