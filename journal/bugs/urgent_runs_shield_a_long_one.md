# A user's stream of urgent runs shielded their long ones

- **Found by** four users on three workers. Two had nothing running, and waited 23 and 26 s, until a third stopped submitting.
- **Showed as** no run being set aside, for as long as a user with long runs and an overdue one also started a run of higher `priority` at least every 2 s.
- **Cause.** Runs are set aside once the reservation has stood for 2 s. Each urgent run hid its user's overdue one for a pass, so the reservation went to another user and back, and each change began the 2 s again.
- **Fix.** They begin again only if the last holder has left the queue.
- **Test.** `Moves.AUsersStreamOfUrgentRunsDoesNotShieldTheirLongOne`.
