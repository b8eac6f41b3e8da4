# Fault injection on one machine

## Problem
The promises cover crashes, pauses, partitions and power loss. `SIGKILL` alone is a mild version of these: the kernel
still writes the dead process's dirty pages to disk, and it sends FIN or RST on every connection, so peers learn of the
failure within a millisecond. A journal that never synced and a failure detector without timeouts would both pass. The
faults also have to work with unmodified nodes (PostgreSQL and etcd included), for many clusters in parallel, and must
leave nothing behind when the test runner is killed.

Figures below are from a 32-core AMD EPYC virtual machine with ext4 on a virtual disk, three alternating runs each.

## Partitions
| Option | Outcome |
|---|---|
| A TCP proxy on each link | Not built. The proxy's kernel acknowledges the bytes, so `TCP_USER_TIMEOUT` never fires, and every advertised address (gossip, etcd, replication) would need rewriting. It is kept for one job that it does well: stalling a chosen ledger message (`tests/support/integration/ledger_proxy.py`). |
| nftables rules on the host's loopback, by port | Not built. It edits the host's firewall, and outgoing connections have no port that identifies their node. |
| A namespace per node, rules inside it | Not built. A packet dropped in the sender's own output hook is a local error for TCP, not a loss on the wire, and dropping at the receiver would put rules on the host for clients and workers. |
| **A namespace per node, rules on a bridge in a further namespace** | Chosen. Packets vanish between the hosts. The host gains one veth device and no rule. |

CPU per 100-byte TCP message, both ends on one core, 30,000 round trips:

| Path | µs per message |
|---|---|
| Loopback | 11.0, 11.0, 11.7 |
| veth, bridge, veth | 13.2, 14.3, 13.8 |
| The same with another node's partition in force | 13.8, 14.5, 13.5 |

The bridge adds about 2.5 µs per packet, which is a large share of the CPU budget per token. So namespaces are used only
when a run contains a partition or a power loss, and CPU figures come from runs without them. A partition takes 10 to
12 ms to apply and about 20 ms to heal. Each is its own nftables table, so overlapping ones heal independently.

**Addresses.** The obvious choice is a private subnet. But when the cluster's device is gone, a client that is still
retrying sends its packets to the default gateway, and the product would demand TLS because the addresses are not
loopback. The nodes instead get `127.77.x.y/24` with `route_localnet` set on our own devices. The /24 is more specific
than the host's `127.0.0.0/8`, so it wins while it exists; afterwards the same packets are refused locally.

**Cleanup.** `ip netns add` leaves a named namespace after a crash. Ours are anonymous and held by a `cat` that reads a
pipe from the owner, so the kernel removes them, with their devices and rules, when the owner dies.

## Power loss
Two things must happen, in an order that lets nothing escape: stop the processes (`SIGSTOP`), cut the disk, delete the
node's veth, and only then `SIGKILL`. The FIN and RST packets have nowhere to go. The restart gets a new namespace with
the same IP and MAC address, so a peer's next retransmission is answered with RST, as after a reboot. Healing a mere
partition instead would have delivered the old sockets' FINs and unsent data.

| Option for the disk | Outcome |
|---|---|
| A hook in our storage layer that forgets unsynced writes | Not built: a test hook in the product, and useless for PostgreSQL, SQLite and etcd. |
| A FUSE file system with its own page cache | Not built: a context switch on every write distorts the latencies under test. |
| Device mapper (`dm-flakey`) | The test machine has no device mapper. |
| Copying the loop device's backing file at the moment of the fault | Not built: the copy is not atomic against writeback, and its time grows with the data. |
| **ext4 on a loop device, `EXT4_IOC_SHUTDOWN` with `NOLOGFLUSH`** | Chosen. The cut takes 1 ms, the remount with journal replay 40 ms, and `mkfs` plus mount of a sparse 64 GiB image 36 ms (5 MiB on disk). |

`test_fault_injection.py` shows that after the cut a synced write is intact, while an unsynced append, overwrite and
file creation are gone. The cost is a slower sync: a 4 KiB `O_DSYNC` write takes 0.66 to 0.70 ms at the median, against
0.14 to 0.21 ms on the host's file system.

One trap appeared only in parallel test runs: a node came back to a disk that still failed every call with `EIO`. Any
mount namespace created in between holds a copy of the mount, which keeps the shut down file system alive, and the next
`mount` of the image gets that same instance. Removing the mount point after `umount` detaches the copies.

What it does not simulate: writes that the kernel had already passed to the device survive even without a flush, and no
sector is torn. Torn and reordered writes are left to the simulator.

## Processes
- A process group is not enough for PostgreSQL, whose processes call `setsid`. A node is its group plus all descendants.
  One scan of `/proc` takes 10 ms with 300 processes.
- A kill stops all of a node's processes first. Otherwise a supervisor could restart a child in between.
- The first version reaped a node's leader whenever it polled it, and could later signal that process group. With
  `pid_max` at 32,768 and a test suite that starts thousands of processes, the id may be someone else's by then. The
  leader now stays a zombie (`waitid` with `WNOWAIT`) until its group is gone, which also keeps its final CPU time.
- `PR_SET_PDEATHSIG` reaches only the direct child and cannot unmount. A guardian process reads a pipe from the owner
  instead, and on end of file kills the remaining nodes and unmounts their disks.
- Binding port 0 and passing the number on is a race: it is an ephemeral port, which any outgoing connection may take
  while its node is down. Ports come from blocks of 100 below the ephemeral range, each locked by a listening socket.

## A flaky test that was a product bug
The test that kills a leader while its `settle` is held in the proxy failed once in a full run on a busy machine. The
logs showed the successor taking over 6 ms after it noticed the kill, early enough for the proxy to hold its `settle`
too. That link then stayed silent while its bytes were acknowledged, and the ledger client relied on `TCP_USER_TIMEOUT`
alone, so the router never reserved or settled again. A load balancer that loses its back end does the same. The test
was left as it was; the client now replaces a link that does not answer, and `test_router_replaces_a_stalled_ledger_link`
reproduces the case every time.

## A flaky browser test that the network faults caused
A test of the web page failed once in a full run: after a reload, the Send button stayed disabled for 45 s. The routers'
logs showed nothing, but five of the page's modules had failed with `net::ERR_NETWORK_CHANGED`, so its script never ran.
Chromium watches the addresses of its network namespace and aborts pending requests at each change, also those to
loopback. Every parallel test with `network_faults` adds a veth device with an address to the host, and removes it. Any
browser test could therefore fail at any page load.

The browser tests now run with their servers in a namespace of their own (the fixture `isolated_network`). With a
`Network` started and closed twice a second beside it, the test failed in 5 of 6 runs before, and in none of 11 after.
A repeated page load would have left the page's other requests exposed, and would hide real failures.
