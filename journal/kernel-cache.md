# The cache of compiled kernels

## Problem

Compiling the data plane takes about 25 s, and loading it from a cache 0.24 s, so a restart depends on the cache.
Release 0.2.0 used Numba's own, in a directory named after the sources of `dataplane/`. Outside tests found two faults,
and reading the code showed two more:

| State | Result in 0.2.0 |
|---|---|
| An empty file, as after a power loss | `EOFError`, which the command line printed as "Aborted." |
| A constant from outside `dataplane/` changes, such as the tag of a report | The old machine code runs. |
| No home directory, a read-only one, or a full disk | The router refuses to start. |
| A paused process holds the directory's lock | Every other router of that installation waits for ever. |

## Options for the key

| Option | For | Against |
|---|---|---|
| The sources of more packages | One line | The list is forgotten at the next import, as it was this time. |
| The sources of the whole package | Cannot be forgotten | Any edit costs 25 s. It misses values that are in no source file, such as the constants of `socket`. |
| **The code and the values that the compiler reads** | Exact, and needs no source file. Only a changed kernel is compiled again. | 70 lines; 0.04 s for 11 kernels, under the profiler |

The digest starts at a kernel's bytecode and follows its global names, attributes of modules and classes, closures and
registered overloads. It adds the signature, the versions, the `NUMBA_` variables and the CPU's features. An object of
an unknown kind contributes its `repr`, which by default has its address. That would cost a compilation at each start,
which a test of the whole router's second start notices.

## The files

Numba keeps an index and a data file for each function, with no checksum. Catching its exceptions would cover truncated
files, but not a block of zeros inside the machine code, which unpickles and is then executed. So each kernel has one file that
starts with a SHA-256 checksum. A torn write is then a miss like any other, and needs neither a rename nor a sync.

A hit takes no lock and writes nothing, so a read-only cache works. A miss waits at most 30 s for another compiler.

Kernels from different compilations are now loaded side by side. Numba makes its symbols unique with a counter that starts at 1
in every process, so the counter is seeded with the digest. No collision was seen; this is from reading its source.

Files of earlier releases are not deleted. A release takes under 1 MB, and a rollback finds its own.
