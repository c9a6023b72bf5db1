# The handlers are a layer without system calls

**Problem.** `Kernel` had 37 methods for the connection and for `/proc`, and the handlers bypassed it through 11 includes.
`WriterState` called the real `tgkill` with simulated thread ids, so a seed's result could depend on the host's processes.
`WorkingDirectories` and `LockHolders` needed a real `WorkerPool`, so the simulation ran neither.

**Decision.** `KernelConnection` and `ProcessInspector` are the interfaces of the layer `fuse`, and `fuse_linux` implements them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the Linux code? | A sibling directory, like every layer | `fuse/linux`: a layer's include root is one link to its directory, so a subdirectory cannot be hidden. |
| Does the inspector get its own threads? | It uses the connection's `WorkerPool`. | A second pool: `IsOwnThread`, the backpressure and the disconnection would each have to know both. |
| How is a system call found? | `nm` on the library, against a list of pure C functions | A list of system calls misses the next one. `strace` sees only the paths that a test runs. The include check does not cover libc's headers. |
| One method to list working directories? | Two, because the periodic scan ran on `kDescriptors` | One would put that scan on the threads for which callers wait. |

While `LockHolderFile` was still in `fuse`, the symbol check reported `open`, `close`, `fstat`, `mmap`, `munmap` and `posix_fallocate`.
Under `strace`, `fuse_testing_test` now makes no `tgkill`, and opens nothing in `/proc`.

The model's first `LookUpPath` did nothing, and all 55 simulation tests passed: none needed `WorkingDirectories`. It now walks the
path, and `WorkingDirectoriesTest` fails without that.

**`/proc`.** `syscall` had three parsers, `stat`, `maps` and `fdinfo` two each, and three files searched `status`. Each now has one in
`proc_parsers.cc`. The parsers take text, so they are tested without a process in that state. The code for mount namespaces still opens
links in `/proc`, because it needs their descriptors, but takes the paths from `proc_reader.h`.
