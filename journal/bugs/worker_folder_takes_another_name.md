# A worker's folder joined under another machine's name

- **Found by** an independent tester (a model). Script: `worker_folder_takes_another_name.py`.
- **How it showed.** With `--name`, a drained machine served as another, and kept the true one out.
- **Cause.** The scheduler believed the name in a worker's greeting.
- **Fix.** `init` and `add-machine` mark each certificate that isn't `--shared`. The scheduler's host compares a greeting with the verified certificate, and `loomsplit node` says at once why such a name won't do.
- **Test.** `test_a_machines_folder_serves_under_no_other_name`.
- **Cost.** Certificates from earlier releases don't say whether they are shared, so they keep any name until the keys are changed.
