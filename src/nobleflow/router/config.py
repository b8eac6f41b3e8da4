"""The settings of `nobleflow router`. Each field is a file key, a variable and a flag; its docstring is the help."""

import math
import os
import socket
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, field, to_builtins
from msgspec.structs import force_setattr

from nobleflow.cluster.load_balancing import DEFAULT_MIN_BUSY_RATIO
from nobleflow.network.addresses import format_address, is_loopback, is_valid_host, normalize_origin, parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import require_tls_outside_loopback
from nobleflow.protocol.credentials import IDENTIFIER_PATTERN
from nobleflow.protocol.generation import SIMULATED_MODEL, ModelConfig
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER
from nobleflow.router.core.config import CoreConfig

Port = Annotated[int, Meta(ge=1, le=65535)]
PositiveCount = Annotated[int, Meta(ge=1)]
Duration = Annotated[float, Meta(gt=0, le=1e9)]


def _check_finite_numbers(name: str, value: object) -> None:
    """TOML has `inf` and `nan`, but auditors and other routers read a model's entry as JSON, which has neither."""
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            _check_finite_numbers(f"{name}.{key}", item)
    elif isinstance(value, float) and not math.isfinite(value):
        raise ConfigError(f"{name}={value} must be a finite number, such as 1e9")


def _get_host_name() -> str:
    return socket.gethostname().partition(".")[0]


def _count_cores() -> int:
    return min(len(os.sched_getaffinity(0)), MAX_PROCESSES_PER_ROUTER)


class RouterConfig(CoreConfig, kw_only=True, frozen=True, forbid_unknown_fields=True):
    data_dir: str
    """The directory of the journal, on a local disk. It is created if missing."""
    secrets_file: str
    """The file from `nobleflow secrets generate`, the same on every node. It is reloaded when it changes."""
    ledger_addresses: Annotated[tuple[str, ...], Meta(min_length=1)]
    """host:port of each ledger service."""
    models: tuple[ModelConfig, ...] = ()
    """The models that workers may serve, from `nobleflow fingerprint`. Required without simulate."""
    simulate: bool = False
    """Also offer nobleflow-sim, which answers with random words and is billed like any model. Only for tests."""
    router_id: str = field(default_factory=_get_host_name)
    """A name that is unique in the cluster and stable across restarts. Default: the host name."""
    zone: str = ""
    """The failure domain. The copies of a stream are placed in different zones where possible."""
    seeds: tuple[str, ...] = ()
    """host:peer_port of some routers, through which this one joins. The list may include this router."""
    processes: Annotated[int, Meta(ge=1, le=MAX_PROCESSES_PER_ROUTER)] = field(default_factory=_count_cores)
    """The number of router processes. Default: one for each usable core. With that number, they are pinned."""
    host: str = "127.0.0.1"
    """The address on which all ports listen."""
    advertise_host: str = ""
    """The name or address at which other nodes reach this router. Default: host."""
    port: Port = 8400
    """The HTTP port of clients and operators."""
    worker_port: Port = 8401
    """The WebSocket port of workers."""
    weight_port: Annotated[int, Meta(ge=0, le=65535)] = 0
    """The port on which a load balancer reads this router's weight, as HAProxy's agent-check does. 0 opens none."""
    peer_port: Port = 8500
    """The first peer port. Process i listens on peer_port + i."""
    public_url: str = ""
    """The URL at which clients reach this router. Default: built from advertise_host and port."""
    public_worker_url: str = ""
    """The URL at which workers reach this router. Default: built from advertise_host and worker_port."""
    tls_cert_file: str = ""
    """A PEM certificate chain for advertise_host. It turns on TLS for all ports."""
    tls_key_file: str = ""
    """The PEM private key of tls_cert_file."""
    tls_ca_file: str = ""
    """The PEM authorities against which peers and ledger services are verified."""
    public_tls_cert_file: str = ""
    """A different certificate chain for the client and worker ports. Default: tls_cert_file."""
    public_tls_key_file: str = ""
    """The PEM private key of public_tls_cert_file."""
    allow_plaintext: bool = False
    """Allow connections without TLS outside loopback."""
    cors_origins: tuple[str, ...] = ()
    """Origins whose pages may call the API, or *."""
    priority_wallet_ids: tuple[str, ...] = ()
    """The wallets whose requests get the priority tier if they ask for it, or * for all."""
    max_request_bytes: PositiveCount = 2 << 20
    """The largest request body."""
    request_timeout_seconds: Duration = 10.0
    """The time for a new connection to send its request head, and for any request to send its body."""
    idle_timeout_seconds: Duration = 75.0
    """The time for which a client connection is kept between requests."""
    max_connections: PositiveCount = 20000
    """The most client connections of one process."""
    max_worker_connections: PositiveCount = 10000
    """The most worker connections of one process."""
    min_shedding_busy_ratio: Annotated[float, Meta(gt=0, le=1)] = DEFAULT_MIN_BUSY_RATIO
    """A process or router that is busier than this, and than the others, sends them clients and workers. 1 is never."""
    moderation_url: str = ""
    """The full URL of a service with OpenAI's moderation API, which must allow a prompt before any worker gets it."""
    moderation_token_file: str = ""
    """A file with that service's bearer token."""
    moderation_timeout_seconds: Annotated[float, Meta(gt=0, le=5)] = 1.5
    """The time after which a request without that service's verdict gets 503."""
    member_retention_seconds: Duration = 3600.0
    """The silence after which a router is forgotten, provided that three others are alive."""
    drain_delay_seconds: Annotated[float, Meta(ge=0)] = 0.0
    """How long a drain first only fails /readyz, so that a load balancer stops sending before requests are refused."""
    drain_timeout_seconds: Duration = 30.0
    """The time that a draining router has to move its streams, its workers and the clients that can resume."""
    drain_answer_timeout_seconds: Duration = 3600.0
    """How long it then serves the open answers of OpenAI clients, which cannot resume, before it exits anyway."""
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    """The lowest level that is logged: debug, info, warning or error."""

    def __post_init__(self) -> None:
        if self.simulate and all(model.name != SIMULATED_MODEL.name for model in self.models):
            force_setattr(self, "models", (*self.models, SIMULATED_MODEL))
        if not self.models:
            raise ConfigError(
                "models is empty: add the entry that `nobleflow fingerprint` prints, "
                "or give --simulate to test with a model that answers with random words"
            )
        super().__post_init__()
        for model in self.models:
            _check_finite_numbers(f"models.{model.name}", to_builtins(model))
        if not IDENTIFIER_PATTERN.fullmatch(self.router_id):
            raise ConfigError(f"router_id={self.router_id!r} must match {IDENTIFIER_PATTERN.pattern}")
        if self.get_advertise_host() in ("", "0.0.0.0", "::"):
            raise ConfigError(f"host={self.host!r} is a wildcard, so advertise_host must name this machine")
        if not is_valid_host(self.get_advertise_host()):
            raise ConfigError(
                f"advertise_host={self.get_advertise_host()!r}, which defaults to host, "
                "must be a host name or an IP address, without a scheme, brackets or a port"
            )
        if self.drain_delay_seconds >= self.drain_timeout_seconds:
            raise ConfigError(
                f"drain_delay_seconds={self.drain_delay_seconds} must be less than "
                f"drain_timeout_seconds={self.drain_timeout_seconds}"
            )
        origins = (origin if origin in ("*", "null") else normalize_origin(origin) for origin in self.cors_origins)
        force_setattr(self, "cors_origins", tuple(origins))
        self._validate_priority_wallets()
        self._validate_ports()
        self._validate_tls()
        self._validate_moderation()

    def get_advertise_host(self) -> str:
        return self.advertise_host or self.host

    def get_client_url(self) -> str:
        return self.public_url.rstrip("/") or self._build_public_url("http", self.port)

    def get_worker_url(self) -> str:
        return self.public_worker_url or self._build_public_url("ws", self.worker_port)

    def _build_public_url(self, scheme: str, port: int) -> str:
        suffix = "s" if self.public_tls_cert_file or self.tls_cert_file else ""
        return f"{scheme}{suffix}://{format_address(self.get_advertise_host(), port)}"

    def _validate_priority_wallets(self) -> None:
        for wallet_id in self.priority_wallet_ids:
            if wallet_id != "*" and not IDENTIFIER_PATTERN.fullmatch(wallet_id):
                raise ConfigError(
                    f"{wallet_id=} in priority_wallet_ids must be * or match {IDENTIFIER_PATTERN.pattern}"
                )
        if self.priority_wallet_ids and self.warm_standbys == "never":
            raise ConfigError("priority_wallet_ids must be empty with warm_standbys='never', which leaves no standby")

    def _validate_moderation(self) -> None:
        if not self.moderation_url:
            if self.moderation_token_file:
                raise ConfigError("moderation_token_file needs moderation_url")
            return
        try:
            url = urlsplit(self.moderation_url)
            host, is_valid = (
                url.hostname or "",
                url.scheme in ("http", "https") and url.port != 0 and "@" not in url.netloc,
            )
        except ValueError:
            host, is_valid = "", False
        if not (is_valid and is_valid_host(host)):
            raise ConfigError("moderation_url must be an http:// or https:// URL with a host, and without a user name")
        if url.scheme == "http" and not (self.allow_plaintext or is_loopback(host)):
            raise ConfigError(
                f"moderation_url has {host=}, so it needs https:// or, on a trusted network, allow_plaintext"
            )

    def _validate_ports(self) -> None:
        ports = [self.port, self.worker_port, *range(self.peer_port, self.peer_port + self.processes)]
        if len(set(ports)) < len(ports) or ports[-1] > 65535:
            raise ConfigError(
                f"port={self.port}, worker_port={self.worker_port} and the peer ports {self.peer_port} to {ports[-1]} "
                f"(processes={self.processes}) must be distinct and at most 65535"
            )
        if self.weight_port in ports:
            raise ConfigError(f"weight_port={self.weight_port} must differ from port, worker_port and the peer ports")
        if self.public_url and not self.public_url.startswith(("http://", "https://")):
            raise ConfigError(f"public_url={self.public_url!r} must start with http:// or https://")
        if self.public_worker_url and not self.public_worker_url.startswith(("ws://", "wss://")):
            raise ConfigError(f"public_worker_url={self.public_worker_url!r} must start with ws:// or wss://")

    def _validate_tls(self) -> None:
        if len({bool(self.tls_cert_file), bool(self.tls_key_file), bool(self.tls_ca_file)}) > 1:
            raise ConfigError("tls_cert_file, tls_key_file and tls_ca_file must be set together")
        if bool(self.public_tls_cert_file) != bool(self.public_tls_key_file):
            raise ConfigError("public_tls_cert_file and public_tls_key_file must be set together")
        for host in (self.host, *(parse_address(address)[0] for address in self.seeds + self.ledger_addresses)):
            require_tls_outside_loopback(host, has_tls=bool(self.tls_ca_file), allow_plaintext=self.allow_plaintext)
