"""Deliberate defects of the product. Each TOML file beside this module lists those of one area."""

import tomllib
from pathlib import Path

import msgspec

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "src" / "nobleflow"


class Mutant(msgspec.Struct, forbid_unknown_fields=True):
    path: str
    """Relative to the package."""
    original: str
    replacement: str
    survival_reason: str = ""
    """Why no test can tell this mutant from the product. With it, the mutant must survive."""

    def mutate_source(self):
        """Return the file's text with the defect, or raise ValueError unless `original` occurs exactly once."""
        path = PACKAGE_DIRECTORY / self.path
        source = path.read_text() if path.exists() else ""
        if (match_count := source.count(self.original)) != 1:
            raise ValueError(f"{self.path} has {match_count} matches of original={self.original!r}")
        return source.replace(self.original, self.replacement)


def load_mutants():
    """Return the mutants by their names, which have the form AREA.DEFECT."""
    return {
        f"{path.stem}.{name}": mutant
        for path in sorted(Path(__file__).parent.glob("*.toml"))
        for name, mutant in msgspec.convert(tomllib.loads(path.read_text()), dict[str, Mutant]).items()
    }
