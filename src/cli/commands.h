// Each function adds one file's commands to the program.
#pragma once

#include "cli/command.h"

namespace tideline::cli {

void add_serve_command(Command program);
void add_gateway_command(Command program);
void add_init_command(Command program);
void add_cluster_commands(Command program);
void add_status_command(Command program);
void add_role_commands(Command program);  // switchover, failover, pause, resume
void add_promote_command(Command program);
void add_follow_command(Command program);
void add_backup_commands(Command program);  // backup ...
void add_backup_report_commands(Command backup);
void add_restore_commands(Command program);  // restore, restore-point
void add_repair_commands(Command program);   // rewind, resync, discarded
void add_member_commands(Command program);   // node ...
void add_restart_command(Command program);
void add_log_command(Command program);
void add_audit_command(Command program);
void add_operator_commands(Command program);
void add_rollback_command(Command program);
void add_salvage_command(Command program);
void add_certificate_commands(Command program);
void add_session_commands(Command program);
void add_settings_commands(Command program);
void add_compare_command(Command program);

}  // namespace tideline::cli
