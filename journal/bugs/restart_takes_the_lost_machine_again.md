# A restart took the lost machine again

- **Showed as** two ended attempts for seven of eight cuts of power on 64 machines: "node6/0 lost contact with node27/0 and 24 more", and within a second "node6/3 crashed, or closed its connection". No answer changed.
- **Cause.** Peers get their resets first, and the scheduler blames the team's head after 0.2 s. The machine's link to the scheduler breaks only when something is sent on it, so the restart still counted on that machine.
- **Fix.** A restart waits until the blamed worker has been heard from or is lost, for 0.6 s at most. The order that ends its attempt brings either about.
- **Test.** `Comebacks.AMachineWhosePeersAreResetBeforeItsLinkCostsOneAttempt`, with scripted workers.
