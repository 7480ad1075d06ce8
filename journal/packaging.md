# Packaging

## The wheel

It must carry a program and a binding that CMake builds. scikit-build-core is the usual tool, but Debian 12 has no package
of it, so a build with it couldn't have been tested. `setup.py` calls CMake instead, and `LOOMSPLIT_BUILD_DIR` lets
`make wheel` reuse the release build. The wheel is 3.2 MB.

It uses the system's shared libraries. Copying them in, as auditwheel does, would serve more distributions, but OpenSSL
would then miss the system's security updates, and etcd has to come from outside anyway. I didn't build that.

The program could be the wheel's script itself, with no Python in between. But then a missing library gives the loader's
message, which names one file at a time and no package. A minimal Debian 12 lacked 11 libraries from 8 packages. So the
command is a small launcher that asks the loader first. It lives outside the package `loomsplit`, which imports NumPy, and
`loomsplit --version` takes 50 ms through it on a busy machine. `LocalCluster` and the cluster's own processes skip it.

## What was tried for real

| Check | Result |
| --- | --- |
| The wheel, and `pip install git+file://`, each in a fresh environment outside the checkout | Full `tidewell` on 64 workers: 5,132 iterations, with the bits of `run_local` |
| The wheel in a minimal Debian 12 from debootstrap | It printed an `apt install` line. After running that, the command worked, and `LocalCluster` asked for etcd. |
| The `.deb` in the same, by `apt install` | The unit's command, as the user `loomsplit`, served a run over TLS. Removal and purge kept the data. |

systemd wasn't running there, so the unit itself and the maintainer scripts' calls to systemd are untried.

`make demo` also ran from a fresh clone in a minimal Debian 12 with only git and make added. With 8 jobs it installed,
built and checked the main job's bits in 3 minutes, and `make test` then passed its C++ tests,
its mutants, `tests/python` and most of `tests/cluster`. The fault suite and the workloads' and load tests weren't run there.
`packages.txt` lacked only `xz-utils`, for the stored samples.

## Completion

A generated script would go stale in a user's home folder after an upgrade. The scripts ask the program instead, which
walks its CLI11 definitions. The words go through standard input, so that CLI11 doesn't parse a half-typed line.
