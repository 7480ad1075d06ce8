#include "cli/client_commands.h"

#include "base/file.h"
#include "cli/subcommand.h"

namespace loomsplit::cli {
namespace {

ExitCode exit_code_of(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::invalid:
      return kExitInvalid;
    case ErrorKind::run_failed:
      return kExitRunFailed;
    case ErrorKind::refused:
      return kExitRefused;
    case ErrorKind::unavailable:
      return kExitUnavailable;
    case ErrorKind::denied:
      return kExitDenied;
    case ErrorKind::not_found:
      return kExitNotFound;
    case ErrorKind::internal:
      break;
  }
  return kExitInternal;
}

[[noreturn]] void exit_with(ExitCode code, std::string_view message) {
  std::fputs(fmt::format("loomsplit: {}\n", message).c_str(), stderr);  // The code counts even if this fails.
  throw CLI::RuntimeError(code);
}

}  // namespace

void set_action(CLI::App& command, std::function<void()> action) {
  command.callback([action = std::move(action)] {
    try {
      action();
      if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
        fail(ErrorKind::refused, "can't write to standard output");
    } catch (const CLI::Error&) {
      throw;
    } catch (const client::Stopped&) {
      exit_with(kExitInterrupted, "interrupted");
    } catch (const Error& error) {
      exit_with(exit_code_of(error.kind()), error.what());
    } catch (const std::bad_alloc&) {
      exit_with(kExitRefused, "this machine has too little memory for that");
    } catch (const std::filesystem::filesystem_error& error) {
      const std::string message = fmt::format("can't use {}: {}", error.path1().string(), error.code().message());
      exit_with(exit_code_of(kind_of_file_error(error.code().value())), message);
    } catch (const std::exception& error) {
      if (std::ferror(stdout) != 0 || std::ferror(stderr) != 0) exit_with(kExitRefused, "can't write its output");
      exit_with(kExitInternal, error.what());
    }
  });
}

void Context::print(const Json& value, const std::function<std::string(const Json&)>& text) const {
  fmt::print("{}", json ? api::to_text(value) + "\n" : text(value));
}

CLI::App& add_remote_command(CLI::App& parent, const std::string& name, const std::string& description,
                             std::function<void(const Context&)> action) {
  struct Options : client::SessionOptions {
    bool json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto add = [&](const std::string& flag, auto& value, const std::string& variable, const std::string& help) {
    return command.add_option(flag, value, help)->envname(variable)->group("Cluster");
  };
  add("--url", options->url, "LOOMSPLIT_URL", "The coordinators, separated by commas")->capture_default_str();
  add("--token", options->token, "LOOMSPLIT_TOKEN", "Your token; prefer the variable, which `ps` doesn't show");
  add("--ca", options->ca, "LOOMSPLIT_CA", "The cluster's certificate authority")->type_name("FILE");
  add("--as", options->user, "LOOMSPLIT_USER", "Your name, on a cluster without tokens");
  command.add_flag("--json", options->json, "Print JSON, for scripts");
  set_action(command, [options, action = std::move(action)] {
    client::Session session(*options);
    action({session, options->json});
  });
  return command;
}

void add_client_commands(CLI::App& app) {
  add_submit_commands(app);
  add_run_commands(app);
  add_value_commands(app);
  add_upload_commands(app);
  add_graph_commands(app);
  add_admin_commands(app);
}

}  // namespace loomsplit::cli
