#pragma once

#include "files/drafts.h"
#include "files/storage.h"

namespace loomsplit::files {

/// From the paths that a user gave for some of a graph's outputs. Throws `invalid`.
std::map<std::string, Destination> destinations_for(const std::map<std::string, std::string>& paths,
                                                    std::map<std::string, Type> types);

/// An output on its way to its file. Errors name that file.
///
/// Each attempt writes a draft of its own. Once all its workers have finished, publishing gives the draft its name. So
/// the output is whole or absent, and no other attempt can write to it.
class Output {
 public:
  Output(
      const Machine& machine, const Access& access, const Destination& destination, size_t cores = 1,
      const Check& check = [] {});

  /// Throws unless the name is free, and its folder can be written to.
  void expect_room() const;

  /// Durably adds one worker's ranges, which are in order. After any exception the draft can't be published.
  void write(uint32_t attempt, const std::string& build, std::span<const Range> ranges, const Check& check) const;

  /// Durably gives the draft its name, and replaces nothing. It may be repeated, also for a later attempt of the same
  /// `build`, until `discard` is called. What another build has published for this run must have the draft's bytes.
  void publish(uint32_t attempt, const std::string& build) const;
  /// Throws if `publish` would, as things are. An empty array, which no worker writes, gets its draft here.
  void expect_publishable(uint32_t attempt, const std::string& build) const;

  /// For a run that has ended without success: removes what its attempts have half published, as only a Zarr store on
  /// S3 can be. A whole output stays.
  void withdraw(uint32_t attempt) const;

  /// Removes what is left of that attempt's draft, and leaves the output alone. If the run `may_go_on`, the proof that
  /// it has published that stays.
  void discard(uint32_t attempt, bool may_go_on = false) const;

  /// In a folder, makes the draft of `kProbe`.
  void lay_probe() const;
  Sight look(uint32_t attempt) const;

 private:
  /// `step` takes the `Drafts`. It may outlive this call, as for `Lane::run`.
  template <class Step>
  auto with_drafts(const Storage& storage, Step step) const;
  template <class Step>
  auto with_drafts(Step step) const;

  const Machine machine_;
  const Access access_;
  const Destination destination_;
  const size_t cores_;
  const Storage storage_;
  std::unique_ptr<Drafts> direct_;  ///< Unless each step goes through a lane.
};

}  // namespace loomsplit::files
