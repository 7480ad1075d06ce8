# Damaged and rolled-back disks

## Damage

**Problem.** One bit of a digest was flipped in one member's database. That member's coordinator became the scheduler, and
collected the real chunk from all three nodes. etcd checks its log and snapshots, but not its database.
