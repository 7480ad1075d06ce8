# A long map slowed another run on its team

- **Found by** an independent tester (a model), with long_map_slows_its_teams_neighbour.
- **Showed as** over 25 s for a run of 0.5 s that has many small looping maps.
- **Cause.** Each such map is a long block, and each waited 0.1 s for the team that the other run kept.
- **Fix.** That wait now counts from when the holder took the team. The run takes 0.7 s.
- **Test.** `ThreadTeam.IsNotAwaitedOnceALongBlockHasKeptIt`.
- **Cost.** A long block that comes just before another's end runs on one core.
