# The user's package wasn't checked after `pip install --target` (open)

- **Found by** an independent tester (a model).
- **Showed as** the imported numbers after a global of that package had changed.
- **Cause.** Since [the fix for libraries outside `site-packages`](import_crashes_on_libraries.md), any file in a `RECORD` was a library's.
- **A fix was undone.** It took a distribution with a `direct_url.json` for the user's. Another tester (a model) found that every conda package has that file, and that an import beside such a pandas hadn't ended after 420 s (`library_with_direct_url_is_walked.py`). `test_a_library_that_was_installed_from_a_folder_is_not_the_users` guards against that.
- **Still open.** Nothing tells the user's installed package from a library: `test_a_change_in_an_installed_package_of_the_users_passes`. Without the rule, every library in such a folder is walked as the user's code, and its caches and logs fail sound runs.
