#include "cli/completion.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <iostream>

namespace loomsplit::cli {
namespace {

// Both scripts write the words up to the cursor, one a line, and read back lines of "candidate:description". With no
// candidate, they complete file names.
constexpr std::string_view kBash = R"sh(_loomsplit() {
  local candidate
  COMPREPLY=()
  while IFS=: read -r candidate _; do
    COMPREPLY+=("$candidate")
  done < <(printf '%s\n' "${COMP_WORDS[@]:1:COMP_CWORD}" | "${1/#\~/$HOME}" complete-words 2>/dev/null)
}
complete -o default -F _loomsplit loomsplit
)sh";

constexpr std::string_view kZsh = R"sh(#compdef loomsplit
_loomsplit() {
  local -a before=("${(@)words[2,CURRENT-1]}") candidates
  compset -P 1 '*=' && before+=("${IPREFIX%=}")
  candidates=(${(f)"$(print -rl -- "${before[@]}" "$PREFIX" | ${~words[1]} complete-words 2>/dev/null)"})
  if (( $#candidates )); then _describe loomsplit candidates; else _files; fi
}
if [[ $funcstack[1] == _loomsplit ]]; then _loomsplit "$@"; else compdef _loomsplit loomsplit; fi
)sh";

struct Candidate {
  std::string word;
  std::string description;
};

/// CLI11 shows the values that an option allows only in its type's name, as in "TEXT:{auto,tcp}".
void add_choices(const CLI::Option& option, std::vector<Candidate>& candidates) {
  const std::vector<std::string> parts = absl::StrSplit(option.get_type_name(), absl::ByAnyChar("{}"));
  if (parts.size() != 3) return;
  for (const auto choice : absl::StrSplit(parts[1], ',')) candidates.push_back({std::string(choice)});
}

std::vector<const CLI::App*> visible_subcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* each) { return !each->get_group().empty(); });
}

/// What may follow the words `before`. Options are offered only once a dash has been typed.
std::vector<Candidate> candidates_after(const CLI::App& app, const std::vector<std::string>& before, bool has_dash) {
  const CLI::App* command = &app;
  const CLI::Option* awaits_value = nullptr;
  for (const std::string& word : before) {
    if (word == "=" || std::exchange(awaits_value, nullptr) != nullptr) continue;
    const CLI::Option* option = word.starts_with('-') ? command->get_option_no_throw(word) : nullptr;
    if (option != nullptr && option->get_items_expected_min() > 0) awaits_value = option;
    for (const CLI::App* subcommand : visible_subcommands(*command)) {
      if (subcommand->get_name() == word) command = subcommand;
    }
  }
  std::vector<Candidate> candidates;
  if (awaits_value != nullptr) {
    add_choices(*awaits_value, candidates);
    return candidates;
  }
  for (const CLI::App* subcommand : visible_subcommands(*command)) {
    candidates.push_back({subcommand->get_name(), subcommand->get_description()});
  }
  for (const CLI::Option* option : command->get_options()) {
    if (option->get_positional()) add_choices(*option, candidates);
    if (!has_dash || option->get_group().empty()) continue;
    for (const std::string& name : option->get_lnames()) candidates.push_back({"--" + name, option->get_description()});
  }
  return candidates;
}

void complete_words(const CLI::App& app) {
  std::vector<std::string> words;
  for (std::string line; std::getline(std::cin, line);) words.push_back(line);
  std::string typed;
  // Bash makes a word of the sign in "--state=".
  if (!words.empty() && words.back() != "=") {
    typed = words.back();
    words.pop_back();
  }
  for (const auto& [word, description] : candidates_after(app, words, typed.starts_with('-'))) {
    if (word.starts_with(typed)) fmt::print("{}{}{}\n", word, description.empty() ? "" : ":", description);
  }
}

}  // namespace

void add_completion_commands(CLI::App& app) {
  const auto shell = std::make_shared<std::string>();
  CLI::App& script = *app.add_subcommand("completion", "Print the script that completes these commands in a shell");
  script.add_option("shell", *shell)->required()->check(CLI::IsMember({"bash", "zsh"}));
  script.footer("For example, put this into ~/.bashrc: source <(loomsplit completion bash)");
  script.callback([shell] { fmt::print("{}", *shell == "bash" ? kBash : kZsh); });
  app.add_subcommand("complete-words")->group("")->callback([&app] { complete_words(app); });
}

}  // namespace loomsplit::cli
