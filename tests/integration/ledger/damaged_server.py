"""A PostgreSQL server whose files a test damages."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

from benchmarks.page_faults.targets import SERVER_PARAMETERS
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import Database

PAGE_BYTES = 8192


@dataclass
class Server:
    """Pages are changed while it is stopped, so that no cache hides them."""

    directory: Path
    port: int
    stack: contextlib.ExitStack
    has_log: bool = False

    def start_server(self) -> Database:
        dsn = self.stack.enter_context(run_standalone_postgres(self.directory, self.port, SERVER_PARAMETERS))
        self.database = Database(self.directory, dsn, self.has_log)
        return self.database

    async def get_file(self, relation: str) -> Path:
        await self.database.run_sql("CHECKPOINT")
        [(path,)] = await self.database.run_sql(f"SELECT pg_relation_filepath('{relation}')")
        return self.directory / "data" / path

    def write_pages(self, path: Path, content: bytes = bytes(PAGE_BYTES)) -> None:
        self.stack.close()
        with path.open("r+b") as file:
            file.write(content)
        self.start_server()
