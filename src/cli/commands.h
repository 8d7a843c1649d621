#pragma once

#include <CLI/CLI.hpp>

namespace lanternhall {

// Each function declares one subcommand, whose callback does the work and sets the exit code.
// An exception from a callback is printed as one line, and the program exits with 1.
void add_start_command(CLI::App& app, int& exit_code);
void add_join_command(CLI::App& app, int& exit_code);
void add_owner_commands(CLI::App& app);
void add_events_commands(CLI::App& app);
void add_rendezvous_command(CLI::App& app, int& exit_code);
void add_groups_command(CLI::App& app);
void add_records_command(CLI::App& app);
void add_suspend_command(CLI::App& app);
void add_finalise_command(CLI::App& app);
void add_stops_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_export_page_command(CLI::App& app);
void add_demo_command(CLI::App& app, int& exit_code);
void add_sim_command(CLI::App& app, int& exit_code);
void add_swarm_command(CLI::App& app, int& exit_code);
void add_search_command(CLI::App& app, int& exit_code);
void add_merge_command(CLI::App& app, int& exit_code);

}  // namespace lanternhall
