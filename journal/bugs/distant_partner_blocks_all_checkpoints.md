# A distant partner kept a run from any checkpoint

- **Found by** an independent tester (a model). Script: distant_partner_blocks_all_checkpoints.py.
- **Showed as** no checkpoint long after `durable_within`, and no warning, with an idle machine 30 ms away.
- **Cause.** Each small write to a partner waits for its answer, and a loop takes no checkpoint while its last is open. Only slow writes to the store were overtaken.
- **Fix.** A copy to partners goes to the store instead after a minute and twice the time of a write, or after a tenth of `durable_within` once a durable one is due. `health` counts slow copies of both kinds.
- **Tests.** `SlowStore.AlsoIfCopiesCrawlToTheirPartners`.
- **Cost.** Partners are tried again a minute later, so such a run keeps over a minute at risk.
- **Left.** The copy still waits for a round trip with each write.
