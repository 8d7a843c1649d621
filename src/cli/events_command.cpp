#include <fmt/format.h>

#include <cstdio>
#include <fstream>

#include "cli/checks.h"
#include "cli/commands.h"
#include "console/stored_events.h"
#include "json/signed_minutes.h"
#include "runtime/os/or_throw.h"

namespace lanternhall {
namespace {

std::string content_of(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 1 << 16> piece;
  while (text.size() <= kMaxMinutesBytes && file.read(piece.data(), piece.size()).gcount() > 0)
    text.append(piece.data(), file.gcount());
  if (text.size() > kMaxMinutesBytes) throw std::runtime_error(path + " is too large for minutes");
  if (!file.eof()) throw std::runtime_error("cannot read " + path);
  return text;
}

Json json_of(const VerifiedMinutes& minutes) {
  Json votes = Json::array();
  for (const auto& [result, ballots, is_electorate_checked] : minutes.votes) {
    Json cast = Json::array();
    for (const auto& [name, account, choice] : ballots)
      cast.push_back({{"name", name}, {"account", account}, {"choice", choice}});
    votes.push_back({{"vote", result.index},
                     {"question", result.question},
                     {"choices", result.choices},
                     {"totals", result.totals},
                     {"open", result.is_open},
                     {"ballots", std::move(cast)}});
    if (result.is_open) continue;
    votes.back().update({{"electorate", result.electorate},
                         {"electorate_checked", is_electorate_checked},
                         {"fingerprint", result.fingerprint}});
  }
  return {{"call", minutes.call},
          {"signer", {{"name", minutes.signer}, {"account", minutes.signers_account}}},
          {"events", minutes.events},
          {"forgotten", minutes.forgotten},
          {"partial_votes", minutes.partial_votes},
          {"votes", std::move(votes)}};
}

void print_verdict(const VerifiedMinutes& minutes) {
  const auto who = [](const std::string& name, const std::string& account) {
    return printable(account.empty() ? name : fmt::format("{} (account {})", name, account));
  };
  fmt::print("These {} events of call {} are as its moderator {} signed them.\n", minutes.events,
             minutes.call, who(minutes.signer, minutes.signers_account));
  if (minutes.forgotten > 0)
    fmt::print("{} more are marked as deleted or not received.\n", minutes.forgotten);
  if (minutes.partial_votes > 0) {
    fmt::print("{} votes were opened before these events, and cannot be recounted from them.\n",
               minutes.partial_votes);
  }
  for (const auto& [result, ballots, is_electorate_checked] : minutes.votes) {
    fmt::print("\nVote {}: {}\n", result.index, printable(result.question));
    for (size_t at = 0; at < result.choices.size(); ++at) {
      fmt::print("  {}: {}\n", printable(result.choices[at]), result.totals[at]);
      for (const auto& [name, account, choice] : ballots) {
        if (choice == result.choices[at]) fmt::print("    {}\n", who(name, account));
      }
    }
    if (result.is_open) {
      fmt::print("  It is not closed in these minutes, so this is no result.\n");
    } else if (is_electorate_checked) {
      fmt::print("  {} of {} voted. Fingerprint {}\n", ballots.size(), result.electorate,
                 result.fingerprint);
    } else {
      fmt::print("  {} voted. Fingerprint {}\n", ballots.size(), result.fingerprint);
      fmt::print("  The signer says that {} could vote. The fingerprint does not cover that.\n",
                 result.electorate);
    }
  }
}

}  // namespace

void add_events_commands(CLI::App& app) {
  struct Options {
    std::string path;
    std::string identity;
    std::string call;
    uint64_t meeting = 0;
    bool json = false;
  };
  const auto given = std::make_shared<Options>();
  CLI::App& events = *app.add_subcommand(
      "events", "Print a state folder's events as JSON lines, such as those of a forked-N");
  add_text(events, "--state-dir", "DIR", given->path, "No member may be running on it")->required();
  events.callback([given] {
    for (const Json& line : logged_lines_in(given->path)) {
      if (!is_deletion(line)) std::fputs(line_of(line).c_str(), stdout);
    }
  });

  CLI::App& minutes = *app.add_subcommand(
      "export", "Print the signed minutes of a meeting in a moderator's state folder");
  add_text(minutes, "--state-dir", "DIR", given->path, "No member may be running on it")
      ->required();
  add_text(minutes, "--identity", "FILE", given->identity, "Its key (default: in the folder)");
  minutes
      .add_option("--meeting", given->meeting,
                  "The index of any of its events, such as a vote's (default: the latest meeting)")
      ->type_name("INDEX")
      ->check(CLI::PositiveNumber.description(""));
  minutes.callback([given] {
    std::fputs(signed_minutes_in(given->path, given->identity, given->meeting).c_str(), stdout);
  });

  CLI::App& verify = *app.add_subcommand("verify", "Check signed minutes, and recount their votes");
  verify.add_option("file", given->path, "As the page or `export` saved it")->required();
  add_text(verify, "--call", "ID", given->call, "The call that they must be of");
  verify.add_flag("--json", given->json, "Print the recount as one JSON object");
  verify.callback([given] {
    const VerifiedMinutes verified = or_throw(verify_minutes(content_of(given->path)));
    if (!given->call.empty() && given->call != verified.call)
      throw std::runtime_error("these are the minutes of another call, " + verified.call);
    if (!given->json) return print_verdict(verified);
    std::fputs(line_of(json_of(verified)).c_str(), stdout);
  });
}

}  // namespace lanternhall
