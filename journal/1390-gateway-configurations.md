# Gateway configurations

With its defaults, NFS-Ganesha served a replaced frame for 61 s. Samba grants oplocks that another node's write cannot break.
Neither server learns of a peer's change through FUSE, so the shipped files disable these caches. Their cost in speed was not measured here.

| Configuration | Result of `tests/test_gateways.py` |
| --- | --- |
| Default caches | NFS 3 and 4 return the old frame and omit the new one. Samba grants a batch oplock. |
| Shipped files | 8 of 8 runs pass, in 3 to 5 s, and leave no process. |
| Only `Dir_Chunk = 0`, or only `Attr_Expiration_Time = 0` | Passed, in one run each of a draft that listed the directory before it read. Both are kept, since they disable different caches. |

`smbclient` caches nothing, so it reads current data with the defaults too. The test therefore requests an oplock and checks `smbstatus`.
It requests no lease.

Debian starts and enables the servers on installation. `policy-rc.d` prevented the start, but the units were still enabled for the next boot.
`install-dependencies.sh` masks them first instead. The packages then print "Failed to preset unit", and install successfully.
