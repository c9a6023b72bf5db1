// The uses of a join token on the command line.
#pragma once

#include "cli/command.h"
#include "security/token_client.h"

namespace wutong::cli {

void AddTokenArgument(CLI::App& command, std::string& token_argument);
// Reads a line of standard input if `token_argument` is empty.
Result<security::JoinToken> ReadJoinToken(std::string token_argument);

// For the name, address and role in `config`.
cluster::KeyRegistration MakeKeyRegistration(const config::NodeConfig& config,
                                             const security::Credentials& credentials);
// Gives a stopped node a new key for the name, address and role in its resolved `config`.
Result<> ReplaceNodeKey(const config::NodeConfig& config, const security::JoinToken& token);
void AddRekeyCommand(CLI::App& parent);

}  // namespace wutong::cli
