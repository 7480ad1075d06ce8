# A local cluster uses one port twice

**How it showed.** Once in several thousand starts, `ls.LocalCluster(coordinators=3)` was refused with "127.x.y.z:PORT is used twice".

**The cause.** The API listens on 127.0.0.1 and the rest on the coordinator's own address, so the system may give both one number. All ports were drawn again in that case, but for the one that etcd's members call.

**The fix.** That one is drawn again too. If it is already recorded, the API's is.

**No test** shows it, since the system chooses the numbers.
