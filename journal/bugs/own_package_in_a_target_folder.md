# The user's package wasn't checked after `pip install --target`

- **Found by** an independent tester (a model).
- **Showed as** the imported numbers after a global of that package had changed.
- **Cause.** Since [the fix for libraries outside `site-packages`](import_crashes_on_libraries.md), any file in a `RECORD` was a library's.
- **Fix.** Outside `site-packages`, a distribution with a `direct_url.json`, which pip writes for a folder, a file or a repository, is the user's.
- **Test.** `test_a_package_that_was_installed_from_a_folder_is_the_users`.
- **Still open.** Nothing tells the user's package from a library if an index gave it, or in `site-packages`: `test_a_change_in_an_installed_package_of_the_users_passes`. The rule stays, since without it every library in such a folder is walked as the user's code, and its caches and logs fail sound runs.
