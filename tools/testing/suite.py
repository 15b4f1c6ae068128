"""Finds every test. Paths are relative to the checkout."""
import re
from dataclasses import dataclass, replace
from enum import Enum
from pathlib import Path

CASES = Path("src/test/cases")
CLASSES = Path("src/test/java")
SCRIPTS = Path("src/test/resources/reprise/postgres/scripts")
SCRIPTS_CLASS = "postgres.ScriptFilesIT"


class BadInput(Exception):
    pass


class Kind(Enum):
    LINT = "lint"
    UNIT = "unit"
    INTEGRATION = "integration"
    CASE = "cases"


@dataclass(frozen=True)
class Test:
    name: str
    kind: Kind
    path: Path
    cores: int = 2
    # A JVM sizes its threads by the cores that it sees. With four, a gateway still has several loops.
    visible_cores: int = 4
    exclusive: bool = False
    memory_gb: int = 3
    method: str = ""
    properties: tuple = ()


def declared(name, kind, path, text):
    """A test with the needs that its comments declare. The first declaration counts."""
    test = Test(name, kind, path)
    for key, value in reversed(re.findall(r"^(?:#|//) (Cores|Memory): *(.*)", text, re.M)):
        if key == "Cores" and (cores := re.fullmatch(r"([1-9]\d*)(?:(, exclusive)|, sees (\d+))?", value)):
            test = replace(test, cores=int(cores[1]), exclusive=bool(cores[2]), visible_cores=int(cores[3] or Test.visible_cores))
        elif key == "Memory" and (memory := re.fullmatch(r"([1-9]\d*) GB", value)):
            test = replace(test, memory_gb=int(memory[1]))
        else:
            raise BadInput(f"{path}: `{key}: {value}` is no declaration that docs/internals/testing.md lists")
    return test


def helpers_of(case):
    """The shell files that a case reads, directly or through each other, but for lib.sh and what that reads."""
    found = [case]
    for file in found:
        for name in re.findall(r"/(_[\w-]+\.sh)", file.read_text()):
            found += [it for it in (CASES / name, case.parent / name) if it.exists() and it not in found]
    return found[1:]


def text_of(case):
    """A case and its helpers, with the comments that declare their needs."""
    return "".join(file.read_text() for file in [case, *helpers_of(case)])


def code_of(case):
    """A case without its comment lines, with its helpers' top-level commands and those of their functions that it reaches."""
    code, functions = [case.read_text()], {}
    for helper in helpers_of(case):
        text = helper.read_text()
        for function in re.finditer(r"^(\w+)\(\) \{(?:[^\n]*\}$|.*?^\}$)", text, re.M | re.S):
            functions[function[1]] = functions.get(function[1], "") + function[0] + "\n"
            text = text.replace(function[0], "")
        code.append(text)
    for number, piece in enumerate(code):
        code[number] = re.sub(r"(?m)^ *#.*", "", piece)
        code += [functions.pop(word) for word in re.findall(r"\w+", code[number]) if word in functions]
    return "\n".join(code)


def has_control(test):
    return test.kind is Kind.CASE and re.search(r"\btrigger |\bCONTROL\b", code_of(test.path)) is not None


def cases():
    for path in sorted(CASES.rglob("*")):
        if path.is_dir() or path == CASES / "lib.sh" or any(part.startswith("_") for part in path.parts):
            continue
        if path.suffix == ".sh":
            yield declared(str(path.relative_to(CASES).with_suffix("")), Kind.CASE, path, text_of(path))
        elif path.suffix != ".open" or not path.with_suffix(".sh").exists():
            raise BadInput(f"{path} is no case (NAME.sh), marker of a case (NAME.open) or helper (_NAME)")


def classes():
    for path in sorted(CLASSES.rglob("*.java")):
        text = path.read_text()
        name = ".".join(path.relative_to(CLASSES / "reprise").with_suffix("").parts)
        if re.search(r"^(public )?abstract class ", text, re.M) or name.endswith("Benchmark"):
            continue
        if name.endswith(("Test", "IT")):
            yield declared(name, Kind.UNIT if name.endswith("Test") else Kind.INTEGRATION, path, text)
        elif re.search(r"^ *@(\w*Test|TestFactory|TestTemplate)\b", text, re.M):
            raise BadInput(f"{path} has tests, so its name must end in Test or IT")


def linters():
    for path in sorted(Path("tools/lint").iterdir()):
        yield declared(f"lint/{path.name}", Kind.LINT, path, path.read_text())


def everything():
    return [*linters(), *classes(), *cases()]


def answers_to(test, name):
    """By its kind, its path or a folder of that, or whole parts at the start or end of its name."""
    return (
        name == test.kind.value
        or Path(name) in (test.path, *test.path.parents)
        or re.search(rf"^{re.escape(name)}[./]|(^|[./]){re.escape(name)}$", test.name) is not None
    )


def named(tests, names):
    chosen, scripts = [], []
    for name in names:
        owner, _, method = name.partition("#")
        found = [replace(test, method=method) for test in tests if answers_to(test, owner)]
        script = [it.name for it in SCRIPTS.iterdir() if name in (it.stem, it.name, str(it))]
        if not found and not script:
            raise BadInput(f"no test is named {name}. `tools/test --all --list` lists them")
        chosen += found
        scripts += script
    if scripts and not any(test.name == SCRIPTS_CLASS for test in chosen):
        only = "scripts=" + "|".join(map(re.escape, scripts))
        chosen += [replace(test, properties=(only,)) for test in tests if test.name == SCRIPTS_CLASS]
    return [replace(it, name=f"{it.name}#{it.method}") if it.method else it for it in dict.fromkeys(chosen)]
