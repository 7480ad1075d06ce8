#include "cli/cluster_commands.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "files/manifest.h"
#include "launch/config_file.h"
#include "launch/etcd_upgrade.h"
#include "launch/host.h"
#include "launch/init.h"
#include "launch/local_cluster.h"
#include "launch/machine.h"
#include "launch/member_state.h"
#include "launch/recovery.h"
#include "launch/roles.h"
#include "launch/upkeep.h"

namespace loomsplit::cli {
namespace {

namespace fs = std::filesystem;

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& summary) {
  return *app.add_subcommand(name, summary)->group("Clusters");
}

void add_settings(CLI::App& command, launch::Settings& settings) {
  for (const launch::Setting& setting : launch::all_settings()) {
    const std::string name = setting.name;
    command
        .add_option_function<double>(
            "--" + absl::StrReplaceAll(name, {{"_", "-"}}), [&settings, name](double value) { settings[name] = value; },
            fmt::format("{} (default: {})", setting.help, setting.default_value()))
        ->type_name("N")
        ->group("Scheduling");
  }
}

void add_worker_memory(CLI::App& command, uint64_t& bytes) {
  command.add_option("--worker-memory", bytes, "Each worker's memory, such as 2GB (default: a share of 3/4 of all)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->type_name("SIZE");
}

void add_s3(CLI::App& command, fs::path& file) {
  command.add_option("--s3", file, "A file with the endpoints and keys of the S3 server for users' buckets")
      ->type_name("FILE");
}

void print_ready(bool json, bool temporary, const std::string& url, const fs::path& directory) {
  if (json) {
    fmt::print("{}\n", nlohmann::ordered_json{{"url", url}, {"dir", directory.string()}, {"pid", getpid()}}.dump());
  } else {
    fmt::print(stderr, "The cluster is ready, and Ctrl-C stops it. Its data and logs are {} {}\n",
               temporary ? "deleted then, from" : "kept in", directory.string());
    fmt::print("{}\n", url);
  }
  std::fflush(stdout);
}

void add_up(CLI::App& app) {
  struct Arguments {
    launch::LocalOptions options;
    std::string transport = "auto";
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  launch::LocalOptions& options = arguments->options;
  CLI::App& up = add_command(app, "up", "Start a whole cluster on this machine, until Ctrl-C");
  up.add_option("--workers", options.workers.count, "Worker processes (default: one for each processor)")
      ->check(CLI::Range(1, 4096));
  up.add_option("--coordinators", options.coordinators, "Coordinators (default: 1)")->check(CLI::IsMember({1, 3, 5}));
  CLI::Option* directory =
      up.add_option("--dir", options.directory, "Where runs and results are kept (default: ~/.local/state/loomsplit)");
  up.add_flag("--temporary", options.temporary, "Use a fresh directory, and delete it at the end")->excludes(directory);
  up.add_option("--port", options.port, "The API's port; 0 picks a free one (default: 7070, if it is free)");
  up.add_option("--transport", arguments->transport, "tcp keeps workers from using shared memory")
      ->check(CLI::IsMember({"auto", "tcp"}));
  add_worker_memory(up, options.workers.memory_bytes);
  up.add_flag("--json", arguments->json, "Print the URL, directory and process id as one line of JSON");
  up.add_flag("--until-stdin-closes", options.until_input_closes, "Also stop when standard input closes");
  add_s3(up, options.s3);
  add_settings(up, options.settings);
  up.callback([arguments, &options] {
    options.workers.shared_memory = arguments->transport == "auto";
    options.workers.count = options.workers.count.value_or(processor_count());
    launch::run_local_cluster(options, std::bind_front(print_ready, arguments->json, options.temporary));
  });
}

void add_init(CLI::App& app) {
  const auto files = std::make_shared<launch::ClusterFiles>();
  const auto options = std::make_shared<launch::InitOptions>();
  CLI::App& init = add_command(app, "init", "Write the configuration and secrets of a cluster of machines");
  init.add_option("dir", files->root, "Where to write them")->required();
  const auto add_machines = [&](const char* flag, std::vector<std::string>& machines, const char* help) {
    return init.add_option(flag, machines, help)->delimiter(',')->allow_extra_args(false)->type_name("HOST[:PORT],...");
  };
  add_machines("--coordinators", options->coordinators, "1, 3 or 5 machines, which also store the data")->required();
  add_machines("--workers", options->workers, "The machines that compute; more can be added later");
  add_machines("--storage", options->storage, "Further machines that store data");
  init.add_option("--rack", options->racks, "Machines that may fail together; give it for each rack")
      ->allow_extra_args(false)
      ->type_name("RACK=HOST,...");
  CLI::Option* voter =
      init.add_option("--voter", options->voter,
                      "A trusted machine that votes beside 3 or 5 coordinators (default: a storage node)")
          ->type_name("HOST[:PORT]");
  init.add_flag("--no-voter", options->no_voter,
                "Do without, though a reverted snapshot can then lose confirmed changes")
      ->excludes(voter);
  init.add_option("--workers-per-machine", options->workers_per_machine, "Default: one for each processor");
  add_s3(init, options->s3);
  add_settings(init, options->settings);
  init.callback([files, options] {
    const launch::Config cluster = launch::init_cluster(*files, *options);
    if (cluster.voter) {
      fmt::print("{} is the {} voter: it needs etcd, and is as trusted as a coordinator.\n", cluster.voter->name,
                 launch::ordinal_of_extra_voter(cluster.coordinators.size()));
    }
    fmt::print(
        "Copy each folder in {} to its machine, and run there:\n"
        "  loomsplit node --config FOLDER/node.toml\n"
        "Keep {} to yourself. To use the cluster as its administrator:\n"
        "  export LOOMSPLIT_URL={}\n"
        "  export LOOMSPLIT_CA={}\n"
        "  export LOOMSPLIT_TOKEN=$(cat {})\n",
        files->machines().string(), files->admin().string(), cluster.url(), files::shell_word(files->ca()),
        files::shell_word(files->admin_token()));
  });
}

void add_add_machine(CLI::App& app) {
  struct Arguments {
    launch::ClusterFiles files;
    std::string machine;
    bool shared = false;
    std::optional<uint32_t> workers;
    std::string rack;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& add = add_command(app, "add-machine", "Write the configuration of a further worker machine");
  add.add_option("dir", arguments->files.root, "What `loomsplit init` wrote")->required();
  add.add_option("machine", arguments->machine, "HOST[:PORT], or with --shared a name for the folder")->required();
  add.add_flag("--shared", arguments->shared, "For any number of machines whose names aren't known yet");
  add.add_option("--workers-per-machine", arguments->workers, "Default: one for each processor");
  add.add_option("--rack", arguments->rack, "The same name for all machines that may fail together");
  add.callback([arguments] {
    const auto& [files, machine, shared, workers, rack] = *arguments;
    fmt::print("{}\n", launch::add_machine(files, machine, shared, workers, rack).string());
  });
}

void add_add_voter(CLI::App& app) {
  const auto files = std::make_shared<launch::ClusterFiles>();
  const auto machine = std::make_shared<std::string>();
  CLI::App& add = add_command(app, "add-voter", "Give three coordinators a fourth voter, or five a sixth");
  add.add_option("dir", files->root, "What `loomsplit init` wrote")->required();
  add.add_option("machine", *machine, "HOST[:PORT] of a storage node, or of a new machine")->required();
  add.footer("A voter holds all records, so trust it as you do a coordinator. It can be replaced, but not removed.");
  add.callback([files, machine] {
    fmt::print(
        "Install etcd on that machine, copy the files of {} there, and start or restart it. It joins by itself.\n"
        "If you have edited its node.toml there, keep that, and add this one's [voter] to it.\n",
        launch::add_voter(*files, *machine).string());
  });
}

/// A configuration file, and the flags that override it.
struct NodeArguments {
  fs::path file, directory;
  std::string name, rack;
  std::optional<uint32_t> workers;
  std::optional<uint16_t> first_port;
  uint64_t memory_bytes = 0;

  void add_location(CLI::App& command) {
    command.add_option("--config", file, "This machine's node.toml")->required();
    command.add_option("--dir", directory, "Where data and logs are kept (default: as the file says)");
  }

  launch::Config load() const {
    launch::Config config = launch::read_config(file);
    const bool shared = config.name.empty();
    if (shared || !name.empty()) {
      require(!config.keeps_data(), "a voter, coordinator or storage node can't take another name");
      config.name = name.empty() ? launch::host_name() : name;
      launch::check_name(config.name);
      if (config.own_storage_node()) config.name += "-workers";  // It holds a worker's certificate only.
      config.data /= config.name;
    }
    config.started_note = fs::absolute(file).replace_extension(".started");
    if (!directory.empty()) config.data = fs::absolute(directory);
    if (!rack.empty()) launch::check_name(config.rack = rack, "rack");
    if (workers) config.workers.count = workers;
    if (first_port) config.workers.first_port = *first_port;
    if (memory_bytes != 0) config.workers.memory_bytes = memory_bytes;
    return config;
  }
};

void add_node(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& node = add_command(app, "node", "Start and supervise this machine's part of a cluster");
  arguments->add_location(node);
  node.add_option("--name", arguments->name, "A worker machine's name (default: the file's, or else the host's)");
  node.add_option("--rack", arguments->rack, "This machine's rack (default: as the file says)");
  node.add_option("--workers", arguments->workers, "Worker processes (default: as the file says)");
  node.add_option("--worker-port", arguments->first_port, "The first worker's port; 0 picks free ones");
  add_worker_memory(node, arguments->memory_bytes);
  node.callback([arguments] { launch::run_node(arguments->load()); });
}

void add_recover(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& recover = add_command(app, "recover", "Rebuild a cluster from one coordinator's disk or backup");
  const auto drop_damaged = std::make_shared<bool>();
  arguments->add_location(recover);
  recover.add_flag("--drop-damaged", *drop_damaged,
                   "Give up the records whose checksums are wrong, instead of failing");
  recover.footer(
      "Stop all machines. Run this on the coordinator with the newest data, start it, and then start the others.\n"
      "Whatever that coordinator hadn't received is lost, so use this only if the other disks are gone for good.\n"
      "It gives way to a disk with newer work. If it then waits, stop all machines and run this again to insist.");
  recover.callback([arguments, drop_damaged] {
    const launch::Recovery found = launch::recover(arguments->load(), *drop_damaged);
    for (const std::string& key : found.dropped) fmt::print("Dropped the damaged record {}\n", key);
    fmt::print(
        "This machine's data has {} runs.\n"
        "The next `loomsplit node` here rebuilds the cluster from it.\n",
        found.runs);
    if (found.suspended_users == 0) return;
    fmt::print(
        "The tokens of {} users are suspended, since this data may lack their revocation. That of `admin` works.\n"
        "Run `loomsplit user confirm NAME` for each that is still good, or `loomsplit user add NAME --replace`.\n",
        found.suspended_users);
  });
}

void add_upgrade_etcd(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& upgrade = add_command(app, "upgrade-etcd", "Let a newer etcd convert a stopped coordinator's data");
  arguments->add_location(upgrade);
  upgrade.footer("The older etcd can't read the data afterwards, so take a backup first.");
  upgrade.callback([arguments] {
    fmt::print("This machine's next start uses etcd {}.\n", launch::upgrade_etcd(arguments->load()).name());
  });
}

/// So that all maintenance commands take the flags of `node`.
void add_needless_directory(CLI::App& command) {
  command.add_option("--dir", "Allowed as for `loomsplit node`, though this command reads no data")->type_name("TEXT");
}

void add_await_repair(CLI::App& app) {
  struct Arguments {
    fs::path file;
    double seconds = 3600;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& await = add_command(app, "await-repair", "Wait until a coordinator or storage node may be taken down");
  await.add_option("--config", arguments->file, "Any coordinator's node.toml")->required();
  add_needless_directory(await);
  await.add_option("--timeout", arguments->seconds, "Seconds to wait at most")
      ->check(CLI::Range(0.0, 1e9).description(""))
      ->capture_default_str();
  await.callback([arguments] {
    const double hashed =
        launch::await_repair(launch::read_config(arguments->file), from_seconds(arguments->seconds),
                             [](const std::string& cause) { fmt::print(stderr, "waiting: {}\n", cause); });
    fmt::print("Every coordinator votes, and the store has all its copies.\n");
    if (hashed < 1)
      fmt::print("There was time to hash {:.0f}% of them; the nodes go on with the rest.\n", 100 * hashed);
  });
}

void add_hold_store(CLI::App& app) {
  struct Arguments {
    fs::path file;
    uint32_t seconds = 24 * 3600;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& hold = add_command(app, "hold-store", "Keep what is stored now from collection, for a backup");
  hold.add_option("--config", arguments->file, "Any coordinator's node.toml")->required();
  add_needless_directory(hold);
  hold.add_option("--for", arguments->seconds, "Seconds that the copying may take")->capture_default_str();
  hold.callback([arguments] {
    launch::hold_store(launch::read_config(arguments->file), arguments->seconds);
    fmt::print("The store is held for {} s. Stop a coordinator within two minutes.\n", arguments->seconds);
  });
}

void add_role(CLI::App& app) {
  const auto arguments = std::make_shared<launch::RoleArguments>();
  CLI::App& process = *app.add_subcommand(launch::kRoleCommand)->group("");
  process.add_option("role", arguments->role)->required();
  process.add_option("config", arguments->config_file);
  process.add_option("index", arguments->index);
  process.add_option("note", arguments->started_note);
  process.add_option("--supervisor", arguments->supervisor);
  process.add_flag("--temporary", arguments->is_temporary);
  process.add_flag("--local", arguments->is_local);
  process.callback([arguments] { launch::run_role(*arguments); });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  add_up(app);
  add_init(app);
  add_add_machine(app);
  add_add_voter(app);
  add_node(app);
  add_recover(app);
  add_upgrade_etcd(app);
  add_await_repair(app);
  add_hold_store(app);
  add_role(app);
}

}  // namespace loomsplit::cli
