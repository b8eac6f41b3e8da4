"""Regenerate the tables of docs/configuration.md: `.venv/bin/python scripts/update_configuration_manual.py`."""

from pathlib import Path

import msgspec

from nobleflow.router.config_sources import Setting, format_toml_value, list_settings

MANUAL_FILE = Path(__file__).parents[1] / "docs/configuration.md"
SECTION_STARTS = {
    "data_dir": "Storage and ledger",
    "models": "Models",
    "router_id": "Cluster",
    "host": "Addresses",
    "tls_cert_file": "TLS",
    "cors_origins": "Connections",
    "moderation_url": "Moderation",
    "member_retention_seconds": "Operation",
    "retention_seconds": "Journal and streams",
    "predictive_handoff": "Scheduling",
}
LISTED_SCHEDULING_SETTINGS = {
    "warm_standbys",
    "usual_loss_share_per_minute",
    "headroom_share",
    "fence_delay_seconds",
    "max_token_hold_seconds",
}
TUNING_NOTE = "`nobleflow config sample` also describes the settings that tune the scheduler."


def build_manual() -> str:
    introduction, _ = MANUAL_FILE.read_text().split(f"\n## {SECTION_STARTS['data_dir']}\n")
    lines = [introduction.rstrip()]
    section = ""
    for setting in list_settings():
        if setting.name in SECTION_STARTS:
            section = SECTION_STARTS[setting.name]
            lines += ["", f"## {section}", "", "| Setting | Default | Meaning |", "|---|---|---|"]
        if section != "Scheduling" or setting.name in LISTED_SCHEDULING_SETTINGS:
            lines.append(f"| `{setting.name}` | {format_default(setting)} | {setting.description} |")
    return "\n".join([*lines, "", TUNING_NOTE, ""])


def format_default(setting: Setting) -> str:
    if setting.is_required:
        return "Required"
    return "" if setting.default in (msgspec.NODEFAULT, "", ()) else f"`{format_toml_value(setting.default)}`"


if __name__ == "__main__":
    MANUAL_FILE.write_text(build_manual())
