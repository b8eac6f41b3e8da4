"""The TLS settings and the certificate of the client and worker ports."""

import os
import ssl
import weakref
from ctypes import c_char_p
from pathlib import Path

from nobleflow.connections.foreign_calls import Int, Long, Pointer, bind_function
from nobleflow.network.errors import ConfigError

# From openssl/ssl.h.
_CTRL_MODE = 33
_CTRL_SET_READ_AHEAD = 41
_CTRL_SET_SESSION_CACHE_MODE = 44
_CTRL_SET_GROUPS_LIST = 92
_CTRL_SET_MIN_PROTOCOL_VERSION = 123
_MODE_NO_AUTO_CHAIN = 0x8
_MODE_RELEASE_BUFFERS = 0x10
_FILETYPE_PEM = 1

_HAS_POST_QUANTUM_GROUP = bind_function("OpenSSL_version_num", Long)() >= 0x30500000
_GROUPS = _HAS_POST_QUANTUM_GROUP * b"X25519MLKEM768:" + b"X25519:P-256"
"""The client selects the group, and P-384 would cost as much as 10 handshakes. TLS 1.3 requires P-256."""

_get_server_method = bind_function("TLS_server_method", Pointer)
_create_context = bind_function("SSL_CTX_new", Pointer, Pointer)
_free_context = bind_function("SSL_CTX_free", None, Pointer)
_control_context = bind_function("SSL_CTX_ctrl", Long, Pointer, Int, Long, c_char_p)
_set_options = bind_function("SSL_CTX_set_options", Long, Pointer, Long)
_set_ticket_count = bind_function("SSL_CTX_set_num_tickets", Int, Pointer, Long)
_set_tls_1_2_ciphers = bind_function("SSL_CTX_set_cipher_list", Int, Pointer, c_char_p)
_set_tls_1_3_ciphers = bind_function("SSL_CTX_set_ciphersuites", Int, Pointer, c_char_p)
_load_certificate_chain = bind_function("SSL_CTX_use_certificate_chain_file", Int, Pointer, c_char_p)
_load_private_key = bind_function("SSL_CTX_use_PrivateKey_file", Int, Pointer, c_char_p, Int)
_check_private_key = bind_function("SSL_CTX_check_private_key", Int, Pointer)
_get_first_error = bind_function("ERR_get_error", Long)
_describe_error = bind_function("ERR_error_string", c_char_p, Long, Pointer)
_clear_errors = bind_function("ERR_clear_error", None)


class TlsContext:
    """An SSL_CTX with the versions, options and ciphers of Python's default context. Its sessions may outlive it."""

    def __init__(self, cert_file: str | Path, key_file: str | Path) -> None:
        defaults = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        # AES-128 comes with SHA-256, for which CPUs have instructions.
        names = sorted(
            (cipher["name"] for cipher in defaults.get_ciphers()), key=lambda name: "AES_128_GCM" not in name
        )
        self.pointer: int = _create_context(_get_server_method())
        weakref.finalize(self, _free_context, self.pointer)
        if not (
            self.pointer
            and _control_context(self.pointer, _CTRL_SET_MIN_PROTOCOL_VERSION, ssl.TLSVersion.TLSv1_2, None)
            and _set_tls_1_2_ciphers(self.pointer, ":".join(name for name in names if name[:4] != "TLS_").encode())
            and _set_tls_1_3_ciphers(self.pointer, ":".join(name for name in names if name[:4] == "TLS_").encode())
            and _load_certificate_chain(self.pointer, os.fsencode(cert_file)) == 1
            and _load_private_key(self.pointer, os.fsencode(key_file), _FILETYPE_PEM) == 1
            and _check_private_key(self.pointer) == 1
        ):
            reason = _describe_error(_get_first_error(), 0).decode()
            _clear_errors()
            raise ConfigError(f"cannot load tls_cert_file={cert_file} with tls_key_file={key_file}: {reason}")
        # This fails, and leaves the system's list, where a FIPS policy forbids one of the groups.
        _control_context(self.pointer, _CTRL_SET_GROUPS_LIST, 0, _GROUPS)
        _control_context(self.pointer, _CTRL_MODE, _MODE_NO_AUTO_CHAIN | _MODE_RELEASE_BUFFERS, None)
        # The records of one read then share a buffer and a copy from the BIO.
        _control_context(self.pointer, _CTRL_SET_READ_AHEAD, 1, None)
        # Two tickets cost 0.14 ms of each handshake, and only the process that issued them could resume their session.
        _set_options(self.pointer, defaults.options | ssl.OP_NO_RENEGOTIATION | ssl.OP_NO_TICKET)
        _set_ticket_count(self.pointer, 0)
        _control_context(self.pointer, _CTRL_SET_SESSION_CACHE_MODE, 0, None)
        _clear_errors()
