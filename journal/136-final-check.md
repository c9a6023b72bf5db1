# An independent check of the promises

A model that wrote none of the code did this check, on clusters of one loaded 32-core machine.

## Attributes that share the record of a create

Each case set the owner, mode, times and an extended attribute of a new, open file, and then killed the
node or paused it past its fence. A peer looked at the file during and after the fault.

| Case | After a kill | After a fence |
| --- | --- | --- |
| Nothing else | No file | No file until the node rejoins; then all attributes |
| A peer saw the file, before or after the change | All attributes | All attributes |
| Renamed before the close, before or after the change | All attributes | All attributes |
| 80 ms after the create; 3 MiB written first; opened read-only and closed | All attributes | All attributes |
| A peer creates the name during the fence | | `close` gives `EIO`; the peer's file is unchanged |

No observer saw the file without its attributes. The first row does contradict the plain wording of P6,
so the promise now names its exceptions. The change stays: it loses only what the create could lose.

## Recovery without an operator

Clusters of 3 and of 5 nodes under load. Every run ended with the right contents and a clean `fsck --data`.

| Fault | Runs | Result |
| --- | --- | --- |
| All killed and restarted | 2 | Healthy 7 to 9 s after the kill |
| One restarted with a missing, then with an old `data` directory | 2 each | Peers stall for 3.1 to 3.3 s |
| All killed; one returns with a missing or an old `data` directory | 3 each | Healthy 10 to 12 s after the kill |
| One killed, files written, the writer lost for good, the first returns | 4 | Available after 33 to 35 s, which is the merge delay |

## The test of a node that wakes after its fence

It failed once because no write was rejected. It relied on two accidents:

- A write had to be pending at the pause. In 8 of 10 runs with a gap of up to 0.7 s between the last
  close and the pause, exactly one write was rejected; with gaps of 1.2 and 2.5 s, none.
- That write had to leave before the node installed the map with its fence, which the controller had
  already put into the node's socket.

Which of the two failed in that run is not known. The test now partitions the node, starts an upload to
every peer, pauses it, and keeps it from the active controller until a peer has rejected a write. This
needs root. Two attempts failed first: dropping only outgoing packets still delivers the fence, and writes
cannot be left in the socket, because TCP gives up after 4 s.

## The final campaigns

| Commit | Seed | Operations | Faults | Violations |
| --- | --- | --- | --- | --- |
| 6615eab | 1656149333 | 1,343,951 | 22 | 1 (`append`) |
| f693b62 | 1470490606 | 919,994 | 21 | 0; the cause below was not fixed in between |

pjdfstest (8,798 tests) and 100,000 operations of fsx passed at both commits.

The violation was a read that overlapped an append on the same node, and got a zero for the first new byte.
Later reads were right. Write-only and appending descriptors use `FOPEN_DIRECT_IO`, and after such a write the
kernel raises the size before it drops the cached last page, whose tail is zeros. No fault is needed: one
writer of 16-byte pieces and two readers that poll the end of the file show it.

| Writer | Writes | Reads with zeros |
| --- | --- | --- |
| `O_WRONLY` or `O_APPEND` | 198,000 | 32 |
| The same, if the node drops the pages before it replies and holds back `GETATTR` meanwhile | 179,000 | 0 |

An `O_RDWR` writer, and a writer on another node, showed none in shorter runs. The second row's change was
not part of either commit. Beside polling readers it makes a write take about 5 ms instead of 0.1 ms, and a
reader that already holds the page can in theory still see the new size.

The mitigation was then merged, with a unit test of its wait.
