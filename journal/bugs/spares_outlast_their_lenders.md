# Spare copies outlasted their lenders

- **Found by** an independent tester (a model), by reading. No release had it.
- **Would show as** a machine beyond its memory bound, after a restart under strain.
- **Cause.** A restart inherited the spare copies if its run and plan were the same. Under strain a plan stays, but its team gives lenders to another share, and the spares lay in their memory.
- **Fix.** The team must be the same too.
- **Test.** `SpareCopies.PassOnlyToTheSameRunWithTheSamePlanAndTeam`.
