# A restart takes the lost machine again

**Open.** It costs an attempt and under a second, and changes no answer.

**How it showed.** On 64 machines, seven of eight cuts of power ended two attempts: "node6/0 lost contact with node27/0 and 24 more", and within a second "node6/3 crashed, or closed its connection".

**The likely cause,** by reasoning only. Peers get their resets first, and the scheduler blames the team's head after 0.2 s. The machine's link to the scheduler breaks only at its next heartbeat, so the restart still counts on that machine.

**No test** shows it yet. It needs a machine that vanishes without closing its connections, and then answers with resets.
