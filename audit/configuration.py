"""The routers' configuration file, in which prices change while the cluster runs."""

import asyncio
import itertools
import json
import time
from pathlib import Path

from audit.applications.models import PRICE_LISTS, build_model_entries, write_vocabulary
from audit.cluster import Cluster
from audit.records import FaultRecord, JsonObject

PRICE_PERIOD_SECONDS = 45


def format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{name} = {format_toml(item)}" for name, item in value.items()) + "}"
    return "[" + ", ".join(map(format_toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


class ConfigurationFile:
    """It replaces the routers' option `--models`, and adds the applications' models."""

    def __init__(self, cluster: Cluster, output_directory: Path, *, has_audits: bool) -> None:
        self.has_audits = has_audits
        self.path = output_directory.resolve() / "router.toml"
        self.vocabulary_file = self.path.with_name("scripted.json")
        self.models = json.loads(cluster.model_settings[0])
        write_vocabulary(self.vocabulary_file)
        for node in cluster.routers:
            index = node.command.index("--models")
            node.command[index : index + 2] = ["--config", self.path]
            node.command += ["--drain-delay-seconds", 2]  # As in deploy/router.toml

    def write_prices(self, prices: dict[str, JsonObject]) -> None:
        settings = {
            "models": self.models + build_model_entries(self.vocabulary_file, prices, has_audits=self.has_audits)
        }
        if prices:
            settings["priority_wallet_ids"] = ["*"]
        temporary_file = self.path.with_suffix(".new")
        temporary_file.write_text("".join(f"{name} = {format_toml(value)}\n" for name, value in settings.items()))
        temporary_file.replace(self.path)

    async def change_prices(self, record: FaultRecord) -> None:
        for prices in itertools.cycle(PRICE_LISTS):
            record.price_changes.append((time.time(), prices))
            self.write_prices(prices)
            await asyncio.sleep(PRICE_PERIOD_SECONDS)
