"""Tells a vanished client, which must not be billed further, from a slow one, which must not be cut off.

A short TCP_USER_TIMEOUT cannot: Linux also applies it to a zero window whose probes are all answered. So the server
polls each reader's TCP state. See journal/half-open-clients.md.
"""

import socket
import struct

WRITE_BUFFER_BYTES = 16 << 10
"""The limit on unsent bytes, once in the kernel and once in the transport. Beyond it the reader pauses."""
CHECK_INTERVAL_SECONDS = 1.0

_SILENCE_MILLISECONDS = 4_000
"""With the check interval, a half-open connection is detected within 5 s."""
_MIN_UNANSWERED_WINDOW_PROBES = 2
"""Of retransmissions, one is enough: on a congested path, the second comes only after three timeouts of seconds."""
_MIN_UNANSWERED_KEEPALIVE_PROBES = 5
"""One is sent after each second of silence, and the last may be in flight. So the other four span an outage of 3 s."""
_SILENT_RTO_MICROSECONDS = 2_500_000
"""The retransmission timeout doubles, so it is about as long as the oldest data has been unacknowledged."""
_STALLED_READER_TIMEOUT_MILLISECONDS = 300_000
_TCP_NOTSENT_LOWAT = 25
"""From linux/tcp.h. The socket module lacks it if Python was built against old headers, as conda-forge's is."""

# The fields tcpi_retransmits, tcpi_probes, tcpi_backoff, tcpi_rto and tcpi_last_ack_recv of Linux's struct tcp_info.
_TCP_INFO = struct.Struct("2xBBB3xI44xI")


def configure_listener(listener: socket.socket) -> None:
    """Set the options that accepted sockets inherit, which saves five system calls for each connection."""
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _STALLED_READER_TIMEOUT_MILLISECONDS)
    listener.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, WRITE_BUFFER_BYTES)
    # A non-streaming request writes nothing until its end, so only keepalive probes can go unanswered.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)


def measure_silence_seconds(client_socket: socket.socket) -> float:
    """Return the age of the client's last acknowledgement, which may be of a keepalive probe."""
    tcp_info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    silence_milliseconds: int = _TCP_INFO.unpack(tcp_info)[-1]
    return silence_milliseconds / 1000


def compute_recheck_delay(client_socket: socket.socket) -> float | None:
    """Return the seconds before which the connection cannot count as half-open, or None if it does now.

    It does if the client's kernel has stopped answering. That of a slow reader answers every window probe.
    The result is 0 for a client that may still be there, but must not be billed.
    """
    tcp_info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    retransmission_count, probe_count, backoff, rto_microseconds, silence_milliseconds = _TCP_INFO.unpack(tcp_info)
    # Only the probes of a zero window back off.
    min_probe_count = _MIN_UNANSWERED_WINDOW_PROBES if backoff else _MIN_UNANSWERED_KEEPALIVE_PROBES
    remaining_milliseconds: int = _SILENCE_MILLISECONDS - silence_milliseconds
    if remaining_milliseconds <= 0 and (retransmission_count or probe_count >= min_probe_count):
        return None
    if retransmission_count:  # Any packet of the client ends its silence, even one that acknowledges nothing new.
        return 0.0 if rto_microseconds >= _SILENT_RTO_MICROSECONDS else CHECK_INTERVAL_SECONDS / 2
    return max(remaining_milliseconds, 0) / 1000
