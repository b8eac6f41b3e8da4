"""The structure that docs/architecture.md describes, and the links between the documents."""

import ast
import graphlib
import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
SOURCE_DIRECTORY = REPOSITORY / "src"
SANS_IO_MODULE_PATTERN = re.compile(
    r"nobleflow\.(protocol|cluster\.(lease|outbox)|dataplane\.(?!kernels)|scheduling|streams|router\.core)"
)
IO_MODULES = {"asyncio", "os", "socket", "ssl", "subprocess", "threading", "time"}
STATE_MACHINE_MODULES = [
    *(f"streams/leader/{name}" for name in ("stream_leader", "subscriptions", "writer", "view")),
    "streams/billing/caller",
    *(f"scheduling/handoff/{name}" for name in ("state_machine", "candidates", "standby", "job_proxy")),
    "scheduling/trust/attempts",
    *(f"scheduling/slots/{name}" for name in ("allocator", "directory", "pool")),
]
DOCUMENT_PATTERNS = ["*.md", "*/*.md", "benchmarks/*/*.md", "clients/*/*.md", "examples/*/*.md", "src/**/*.md"]


def read_imports(*, includes_type_imports: bool = True) -> dict[str, set[str]]:
    """Return the modules that each module of the product imports, inside functions too."""
    paths = {
        ".".join(path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts).removesuffix(".__init__"): path
        for path in SOURCE_DIRECTORY.glob("nobleflow/*/**/*.py")
    }
    imports: dict[str, set[str]] = {module: set() for module in paths}
    for module, path in paths.items():
        source = path.read_text()
        if not includes_type_imports:
            source = re.sub(r"^if TYPE_CHECKING:\n(    .*\n)+", "", source, flags=re.MULTILINE)
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                imports[module].update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                names = [f"{node.module}.{alias.name}" for alias in node.names]
                imports[module].update(name if name in paths else node.module for name in names)
    return imports


def read_package_rows() -> dict[str, int]:
    """Return each package's row index in the manual's table."""
    table = (REPOSITORY / "docs/architecture.md").read_text().split("| Package | Job |")[1].split("\n\n")[0]
    first_cells = re.findall(r"^\|(.*?)\|", table, re.MULTILINE)
    return {package: index for index, cell in enumerate(first_cells) for package in re.findall(r"`(\w+)`", cell)}


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_packages_import_only_lower_rows_of_the_architecture_table() -> None:
    rows, imports = read_package_rows(), read_imports()
    assert set(rows) == {module.split(".")[1] for module in imports}
    upward_imports = []
    for module, imported_modules in imports.items():
        for imported in imported_modules & imports.keys():
            package, imported_package = module.split(".")[1], imported.split(".")[1]
            if imported_package != package and rows[imported_package] <= rows[package]:
                upward_imports.append((module, imported))
    assert upward_imports == []


def test_modules_have_no_import_cycle() -> None:
    graphlib.TopologicalSorter(read_imports(includes_type_imports=False)).prepare()


def test_stream_logic_imports_no_clock_and_no_io() -> None:
    imports = {module: names & IO_MODULES for module, names in read_imports().items()}
    assert {module: names for module, names in imports.items() if names and SANS_IO_MODULE_PATTERN.match(module)} == {}


def test_parts_of_the_stream_state_machine_assign_only_their_own_fields() -> None:
    """A row belongs to the writer, and `update` is a message under construction."""
    assignments = [
        f"{name}.py: {ast.unparse(node)}"
        for name in STATE_MACHINE_MODULES
        for node in ast.walk(ast.parse((SOURCE_DIRECTORY / f"nobleflow/{name}.py").read_text()))
        if isinstance(node, ast.Attribute) and not isinstance(node.ctx, ast.Load)
        if ast.unparse(node.value)
        not in ("self", "update", *(("row", "self.row") if name == "streams/leader/writer" else ()))
    ]
    assert assignments == []


def test_no_test_module_is_imported() -> None:
    pattern = re.compile(r"^ *(?:from|import) tests\.\S*(?:\.| import )test_.*", re.MULTILINE)
    assert [line for path in REPOSITORY.glob("tests/**/*.py") for line in pattern.findall(path.read_text())] == []


def test_relative_links_name_existing_files_and_headings() -> None:
    broken_links = []
    for path in (path for pattern in DOCUMENT_PATTERNS for path in REPOSITORY.glob(pattern)):
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path)):
            file_name, _, anchor = link.partition("#")
            target = path.parent / file_name if file_name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.relative_to(REPOSITORY)}: {link}")
    assert broken_links == []


def test_manual_exempts_background_streams_from_the_cancel_before_a_receipt() -> None:
    sentences = re.split(r"(?<=\.)\s", read_prose(REPOSITORY / "docs/client-api.md"))
    cancel_sentences = [text for text in sentences if re.search(r"receipt[^|]* cancels ", text)]
    assert cancel_sentences and [text for text in cancel_sentences if "`background`" not in text] == []
