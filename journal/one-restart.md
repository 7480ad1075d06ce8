# One loss, one restart

## The problem

One of 64 machines lost power under a 3D CG, with 8 s of work at risk. The run was back at its iteration after 29 s and three restarts. In the second, a sound worker "was cut off from the scheduler". The third was for a better plan.
A SIGTERM gave a run no warning.
