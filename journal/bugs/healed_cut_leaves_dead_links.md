# A healed cut left dead links

- **Found by** an independent tester (a model). Script: healed_cut_leaves_dead_links.py.
- **Showed as** a lost first attempt, 5 s after an idle machine had come back from a cut of 17 s.
- **Cause.** Only the machine that missed its scheduler dropped its idle links. Its peers kept theirs until TCP repeated the close.
- **Fix.** A link that has been idle for a second is on trial when an attempt opens it: it is pinged, and packets wait until the peer is heard. If it breaks before then, it is dialled again with nothing lost. That also covers a firewall that has forgotten it, and resets it.
- **Test.** `OneConnection.IsReplacedIfItDiedWhileItWasIdle`.
- **Cost.** One round trip at the start of a run, while the plan loads.
- **Rejected.** Pinging all idle links costs traffic that grows with the square of the workers, and leaves a window.
