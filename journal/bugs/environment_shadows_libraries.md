# An environment's libraries took the place of the system's

- **Showed as** `undefined symbol: XXH3_128bits_dispatch` from `import loomsplit`, in any conda environment with xxhash. Beside the libgcc and libstdc++ of GCC 11, the import and the program failed too.
- **Cause.** The loader goes by name. It takes a library that is already loaded, then one from the `RPATH` of conda's Python, then one from `LD_LIBRARY_PATH`.
- **Fix, for the program.** Its own `RPATH` names the system's folder. That comes before `LD_LIBRARY_PATH`, and holds for the libraries' libraries. The variable still serves a machine that lacks one.
- **Fix, for the binding.** A search path would not help against a loaded library, and would force Debian's older OpenSSL on conda's `ssl`. So it carries xxHash, fmt, libstdc++ and libgcc's arithmetic, and exports one symbol where it had 816. The wheel has the notices of the first two, from Debian's packages.
- **Tests.** `tests/python/test_shadowed_libraries.py`.

| Still shared by the binding | Why |
| --- | --- |
| OpenSSL 3, zlib, libgcc's unwinder | Later releases keep what we call. OpenSSL should get the system's security updates, and a process needs one unwinder. |
| Abseil | Debian's archives can't go in a shared module, as a first try showed. Its file names and its namespace are Debian's own. It needs the libstdc++ of GCC 11 or later. |
| libzip, libcsv | Debian has no archive of the first, and its name, `libzip.so.4`, is not conda's `.so.5`. The second is under the LGPL. |
| SLEEF | It is [loaded by its path](../own-sleef.md), into a namespace of its own, so no other copy changes bits. |
