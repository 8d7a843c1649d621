#pragma once

#include <toml++/toml.h>

#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.h"

namespace lanternhall::scenario {

struct Limits {
  double low = 0;
  double high = 0;
};

// Reads checked values from one TOML table. A read leaves its target alone if the key is absent.
class Table {
 public:
  Table(const toml::table& table, const std::string& file, std::string title)
      : table_(table), file_(file), title_(std::move(title)) {}

  bool has(std::string_view key) const { return table_.contains(key); }
  const std::string& file() const { return file_; }
  bool has_list(std::string_view key) const { return table_[key].is_array(); }
  void require(std::initializer_list<std::string_view> keys) const;

  void read(std::string_view key, std::string& text);
  void read(std::string_view key, bool& flag);
  void read(std::string_view key, double& number, Limits limits);
  void read(std::string_view key, Range& range, Limits limits);
  void read(std::string_view key, std::optional<Range>& range, Limits limits) {
    if (take(key)) read(key, range.emplace(), limits);
  }
  template <std::unsigned_integral Whole>
  void read(std::string_view key, Whole& number, Limits limits) {
    if (const toml::node* node = take(key)) number = static_cast<Whole>(whole(key, *node, limits));
  }
  // One of `words`, as its position there.
  template <class Choice>
  void read(std::string_view key, Choice& choice, std::span<const std::string_view> words) {
    if (const toml::node* node = take(key)) choice = Choice(position(key, *node, words));
  }
  void read_list(std::string_view key, std::vector<size_t>& choices,
                 std::span<const std::string_view> words);
  void read_list(std::string_view key, std::vector<double>& numbers, size_t most, Limits limits);
  std::vector<Table> tables(std::string_view key);

  // Refuses any key that nothing has read. `context` says where it does not belong.
  void finish(std::string_view context = {}) const;
  [[noreturn]] void fail(std::string_view key, std::string_view problem) const;

 private:
  const toml::node* take(std::string_view key);
  double real(std::string_view key, const toml::node& node, Limits limits) const;
  int64_t whole(std::string_view key, const toml::node& node, Limits limits) const;
  size_t position(std::string_view key, const toml::node& node,
                  std::span<const std::string_view> words) const;

  const toml::table& table_;
  const std::string& file_;
  std::string title_;
  std::set<std::string_view> known_;
};

}  // namespace lanternhall::scenario
