# The cluster refused to read its own output

- **Found by** an independent tester (a model), in a fix that was never released. Script: cluster_refuses_its_own_output.py.
- **Showed as** "among the cluster's own files" for outputs in a folder of mode 0711 or 0730, or one that was opened later.
- **Cause.** They had mode 0600, which the gate takes for a secret.
- **Fix.** Without a link, a `.npy` file is no secret, nor is a file of a `.zarr` that only the cluster's account can list or write. Giving outputs wider modes would have opened them to others.
- **Test.** `test_own_outputs`.
- **Cost.** A Zarr output that 0.4.0 wrote into a folder of mode 0730 needs `chmod g-w` before the cluster reads it.
