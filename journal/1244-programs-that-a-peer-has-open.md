# A peer's earlier descriptor overwrote a running program

**Problem.** An `open` for writing failed while any node ran the file, but `execve` succeeded while a peer had it open.

| Option | Result |
| --- | --- |
| `execve` asks every node | Rejected: 600 calls per start of a tool. |
| Every writable handle takes a file lock | Rejected: two more round trips per publish. |
| The same for each new file with an execute bit | Rejected: some programs create all their output with mode 0777. |
| **A writable `open` of an existing file that is or has been executable takes one** | Chosen. |

**Cost.** One more call to the lock's master per `execve`, and three per such `open` and `close`. The previous release's master stores the lock like any
other, but its nodes neither take nor check it.

**A first version failed.** The new lock kept its handle listed as a lock's holder after a real unlock, so a fence failed its writes.
`test_writer_of_executable_file_survives_fence_after_unlock` covers that.

**What remains.** The handle that has created a file, or that was opened before the file first became executable, has no lock.
`test_program_does_not_start_while_peer_is_creating_it` is an expected failure.

**Test.** `test_program_does_not_start_while_peer_has_it_open_for_writing`.
