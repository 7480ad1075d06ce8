#include "launch/config_file.h"

#include <toml++/toml.h>

#include <cmath>
#include <functional>
#include <set>
#include <sstream>

#include "base/file.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr int kVersion = 1;

/// Reads one table, and remembers which keys were asked for, so that a misspelt one is an error.
class Section {
 public:
  Section(const toml::node* node, fs::path folder) : folder_(std::move(folder)) {
    if (!node) return;
    require(node->is_table(), "line {}: expected a table", node->source().begin.line);
    table_ = node->as_table();
  }

  template <class T>
  std::optional<T> find(const std::string& key) {
    const toml::node* node = take(key);
    if (!node) return std::nullopt;
    const std::optional<T> value = node->value<T>();
    require(value && node->is_boolean() == std::is_same_v<T, bool>,
            "line {}: {} has the wrong type, or is out of range", node->source().begin.line, key);
    return value;
  }

  template <class T>
  void read(const std::string& key, T& value) {
    value = find<T>(key).value_or(value);
  }

  void read(const std::string& key, fs::path& path) {
    path = find<std::string>(key).value_or(path);
    if (!path.empty()) path = (folder_ / path).lexically_normal();
  }

  void section(const std::string& key, const std::function<void(Section&)>& reader) { visit(take(key), reader); }

  void each(const std::string& key, const std::function<void(Section&)>& reader) {
    const toml::node* node = take(key);
    if (!node) return;
    require(node->is_array(), "line {}: write [[{}]] for each", node->source().begin.line, key);
    for (const toml::node& item : *node->as_array()) visit(&item, reader);
  }

  bool exists() const { return table_ != nullptr; }

  void reject_the_rest() const {
    if (!table_) return;
    for (const auto& [key, node] : *table_) {
      require(taken_.contains(std::string(key)), "line {}: unknown key {}", node.source().begin.line, key.str());
    }
  }

 private:
  const toml::node* take(const std::string& key) {
    taken_.insert(key);
    return table_ ? table_->get(key) : nullptr;
  }

  void visit(const toml::node* node, const std::function<void(Section&)>& reader) const {
    Section inner(node, folder_);
    reader(inner);
    inner.reject_the_rest();
  }

  const toml::table* table_ = nullptr;
  fs::path folder_;
  std::set<std::string> taken_;
};

CoordinatorRef read_voter(Section& section) {
  CoordinatorRef voter;
  section.read("name", voter.name);
  section.read("host", voter.host);
  section.section("ports", [&](Section& ports) {
    for (const auto& [name, port] : kPorts) ports.read(name, voter.ports.*port);
  });
  return voter;
}

void read_servers(Section& top, Config& config) {
  top.each("coordinators", [&](Section& section) { config.coordinators.push_back(read_voter(section)); });
  top.section("voter", [&](Section& section) {
    if (section.exists()) config.voter = read_voter(section);
    section.read("certificate", config.voter_certificate);
    section.read("ca", config.voter_authority);
  });
  top.each("storage", [&](Section& section) {
    store::NodeRef& node = config.storage.emplace_back(store::NodeRef{.address = {.port = Ports{}.store}});
    section.read("name", node.name);
    section.read("host", node.address.host);
    section.read("port", node.address.port);
  });
}

void read_workers(Section& section, WorkersConfig& workers) {
  workers.count = section.find<uint32_t>("count");
  section.read("memory_bytes", workers.memory_bytes);
  section.read("address", workers.address);
  section.read("first_port", workers.first_port);
  const std::string transport = section.find<std::string>("transport").value_or("auto");
  require(transport == "auto" || transport == "tcp", "transport must be \"auto\" or \"tcp\", not \"{}\"", transport);
  workers.shared_memory = transport == "auto";
}

Config read_top(Section top) {
  const std::optional<int> version = top.find<int>("version");
  require(version.has_value(), "it has no `version`, so it isn't a Loomsplit configuration");
  require(*version <= kVersion, "it has version {}, and this Loomsplit reads up to {}: upgrade it", *version, kVersion);
  Config config;
  top.read("name", config.name);
  top.read("rack", config.rack);
  top.read("data", config.data);
  top.read("listen", config.listen);
  top.read("s3", config.s3);
  top.read("no_voter", config.no_voter);
  top.section("credentials", [&](Section& section) {
    section.read("secret", config.secret);
    section.read("ca", config.tls.ca);
    section.read("certificate", config.tls.certificate);
    section.read("key", config.tls.key);
    section.read("encrypt", config.encrypt);
  });
  read_servers(top, config);
  top.section("site_store", [&](Section& section) {
    std::string& location = config.site_store.location;
    section.read("location", location);
    while (location.ends_with('/')) location.pop_back();
    section.read("s3", config.site_store.s3);
    section.read("durable", config.site_store.durable);
    config.site_store.trusted_workers = section.find<bool>("trusted_workers");
  });
  top.section("workers", [&](Section& section) { read_workers(section, config.workers); });
  top.section("api", [&](Section& section) {
    section.read("listen", config.api.listen);
    section.read("admin_token_hash", config.api.admin_token_hash);
    section.read("certificate", config.api.certificate);
    section.read("key", config.api.key);
  });
  top.section("policy", [&](Section& section) {
    for (const Setting& setting : all_settings()) {
      if (const auto value = section.find<double>(setting.name)) config.settings[setting.name] = *value;
    }
  });
  top.reject_the_rest();
  validate(config);
  return config;
}

/// Leaves out the texts that are empty, which stand for defaults.
toml::table texts(std::initializer_list<std::pair<const char*, std::string>> entries) {
  toml::table table;
  for (const auto& [key, text] : entries) {
    if (!text.empty()) table.insert(key, text);
  }
  return table;
}

toml::table write_voter(const CoordinatorRef& voter, toml::table table = {}) {
  toml::table ports;
  for (const auto& [name, port] : kPorts) ports.insert(name, voter.ports.*port);
  ports.is_inline(true);
  table.insert("name", voter.name);
  table.insert("host", voter.host);
  table.insert("ports", ports);
  return table;
}

void write_extra_voter(const Config& config, toml::table& top) {
  if (!config.voter) return;
  top.insert("voter", write_voter(*config.voter,
                                  texts({{"certificate", config.voter_certificate}, {"ca", config.voter_authority}})));
}

std::string text_of(const toml::table& top) {
  std::ostringstream text;
  text << toml::toml_formatter(top, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

void write_servers(const Config& config, toml::table& top) {
  toml::array coordinators, storage;
  for (const CoordinatorRef& coordinator : config.coordinators) coordinators.push_back(write_voter(coordinator));
  write_extra_voter(config, top);
  for (const store::NodeRef& node : config.storage) {
    storage.push_back(toml::table{{"name", node.name}, {"host", node.address.host}, {"port", node.address.port}});
  }
  top.insert("coordinators", coordinators);
  if (!storage.empty()) top.insert("storage", storage);
}

toml::table write_workers(const WorkersConfig& workers) {
  toml::table table = texts({{"address", workers.address}, {"transport", workers.shared_memory ? "auto" : "tcp"}});
  table.insert("first_port", workers.first_port);
  if (workers.count) table.insert("count", *workers.count);
  if (workers.memory_bytes != 0) table.insert("memory_bytes", static_cast<int64_t>(workers.memory_bytes));
  return table;
}

}  // namespace

Config read_config(const fs::path& file) {
  const Bytes text = read_file(file);
  try {
    const toml::table table = toml::parse(text);
    return read_top(Section(&table, fs::absolute(file).parent_path()));
  } catch (const toml::parse_error& error) {
    fail(ErrorKind::invalid, "{}: line {}: {}", file.string(), error.source().begin.line, error.description());
  } catch (const Error& error) {
    fail(ErrorKind::invalid, "{}: {}", file.string(), error.what());
  }
}

std::string config_text(const Config& config) {
  toml::table top = texts({{"name", config.name},
                           {"rack", config.rack},
                           {"data", config.data},
                           {"listen", config.listen},
                           {"s3", config.s3}});
  top.insert("version", kVersion);
  toml::table credentials = texts({{"secret", config.secret},
                                   {"ca", config.tls.ca},
                                   {"certificate", config.tls.certificate},
                                   {"key", config.tls.key}});
  if (!config.encrypt) credentials.insert("encrypt", false);
  top.insert("credentials", credentials);
  write_servers(config, top);
  if (const auto& [location, s3, durable, trusted_workers] = config.site_store; !location.empty()) {
    toml::table site = texts({{"location", location}, {"s3", s3}});
    site.insert("durable", durable);
    if (trusted_workers) site.insert("trusted_workers", *trusted_workers);
    top.insert("site_store", site);
  }
  top.insert("workers", write_workers(config.workers));
  if (config.own_coordinator()) {
    if (config.no_voter) top.insert("no_voter", true);
    top.insert("api", texts({{"listen", config.api.listen},
                             {"admin_token_hash", config.api.admin_token_hash},
                             {"certificate", config.api.certificate},
                             {"key", config.api.key}}));
    toml::table policy;
    for (const auto& [name, value] : config.settings) {
      value == std::floor(value) ? policy.insert(name, static_cast<int64_t>(value)) : policy.insert(name, value);
    }
    top.insert("policy", policy);
  }
  return text_of(top);
}

std::string voter_section(const Config& config) {
  toml::table top;
  write_extra_voter(config, top);
  return text_of(top);
}

void write_config(const fs::path& file, const Config& config) { write_file_durably(file, config_text(config), 0600); }

}  // namespace loomsplit::launch
