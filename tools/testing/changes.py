"""Chooses the tests that a change touches."""
import re
import subprocess
from fnmatch import fnmatch
from pathlib import Path

from . import suite
from .suite import Kind

PARTS = Path("tools/testing/parts.txt")


def git(*arguments):
    return subprocess.check_output(["git", *arguments], text=True).splitlines()


def files_since(commit):
    return git("diff", "--name-only", "--no-renames", "--merge-base", commit) + git("ls-files", "--others", "--exclude-standard")


def parts():
    return [line.split() for line in PARTS.read_text().splitlines() if line and not line.startswith("#")]


def touched(tests, files):
    return suite.named(tests, dict.fromkeys(name for file in files for name in names_for(tests, Path(file))))


def names_for(tests, file):
    if file.suffix == ".java":
        yield from ("lint/format", "lint/java")
    if suite.CASES in file.parents and file.name not in ("lib.sh", "_pooled-cluster.sh"):
        yield from (test.name for test in tests if test.kind is Kind.CASE and reads(test.path, file))
    elif suite.CLASSES in file.parents:
        users = users_of(file)
        yield from (test.name for test in tests if test.path in users)
    elif file.parent == suite.SCRIPTS:
        yield from [str(file)] if file.exists() else []
    else:
        yield from next((names for pattern, *names in parts() if fnmatch(str(file), pattern)), [kind.value for kind in Kind])
        if file.parts[0] == "docs":
            yield from (test.name for test in tests if str(file) in suite.code_of(test.path))
        if file.suffix == ".java":
            package = Path(str(file.parent).replace("src/main/", "src/test/"))
            yield from (test.name for test in tests if test.kind is Kind.UNIT and test.path.parent == package)


def reads(case, file):
    library = suite.CASES / "lib.sh"
    if not file.name.startswith("_"):
        return case == file.with_suffix(".sh")
    return any(file.name in it.read_text() for it in [case, *suite.helpers_of(case), library, *suite.helpers_of(library)])


def users_of(file):
    """That class of the tests, and those that name it, directly or through others."""
    texts = {path: path.read_text() for path in suite.CLASSES.rglob("*.java")}
    users = [file]
    for used in users:
        full_name = ".".join(used.relative_to(suite.CLASSES).with_suffix("").parts)
        for path, text in texts.items():
            name = used.stem if path.parent == used.parent else full_name
            if name in text and path not in users and re.search(rf"\b{name}\b", text):
                users.append(path)
    return users
