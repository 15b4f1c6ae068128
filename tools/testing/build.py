"""Builds once for the classes and the launcher, and gives the command that runs a class."""
import functools
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .suite import Kind, code_of

TARGET = Path("target")
CLASS_PATH = TARGET / "test-classpath"
BUILT = TARGET / "tests-built"
LAUNCHER = TARGET / "launcher"
COMMAND_SERVER = TARGET / "command-server"
MAVEN = ["mvn", "-q", "-B", "-Pquick"]


def is_stale():
    sources = [Path("pom.xml")] + [it for top in ("main", "test/java", "test/resources") for it in Path("src", top).rglob("*")]
    return not BUILT.exists() or max(it.stat().st_mtime for it in sources) > BUILT.stat().st_mtime


def side_by_side(*commands):
    environment = {**os.environ, "PATH": f"{Path(java()).parent}:{os.environ['PATH']}"}
    for process in [subprocess.Popen(command, stdin=subprocess.DEVNULL, env=environment) for command in commands]:
        if process.wait():
            raise subprocess.CalledProcessError(process.returncode, " ".join(process.args))


def prepare(tests):
    with ThreadPoolExecutor() as background:
        releases = background.submit(side_by_side, *(["tools/old-release", commit] for commit in old_releases(tests)))
        this_release(tests)
        releases.result()


def this_release(tests):
    launcher = ["./reprise", "--version"]
    if any(test.kind in (Kind.UNIT, Kind.INTEGRATION) for test in tests) and is_stale():
        begun = TARGET / "tests-building"
        TARGET.mkdir(exist_ok=True)
        begun.touch()
        side_by_side([*MAVEN, "-DskipTests", "package", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH}"])
        give_to_launcher(begun)
        side_by_side([*MAVEN, "toolchains:select-jdk-toolchain", "exec:exec@class-cache"], launcher)
        begun.rename(BUILT)
    elif any(test.kind is Kind.CASE for test in tests):
        side_by_side(launcher)
    if any(test.kind is Kind.CASE for test in tests):
        side_by_side(command_server())


def command_server():
    """The command that compiles it, which spares cases the build of all tests."""
    sources = [f"src/test/java/reprise/cli/{name}.java" for name in ("CommandServer", "Leftovers", "StaticCollections")]
    return ["javac", "-J-XX:TieredStopAtLevel=1", "-proc:none", "-d", str(COMMAND_SERVER), "-cp", str(LAUNCHER / "reprise.jar"), *sources]


def old_releases(tests):
    """Those that the cases run. Otherwise the first case to need one would spend its own time on the build."""
    code = "\n".join(code_of(test.path) for test in tests if test.kind is Kind.CASE)
    return set(re.findall(r"(?:old_release |RELEASE=|RELEASE:-)([0-9a-f]{7})\b", code))


def give_to_launcher(stamp):
    """Saves the launcher the same build. LauncherIT tests its own."""
    shutil.rmtree(LAUNCHER, ignore_errors=True)
    shutil.copytree(TARGET / "lib", LAUNCHER / "lib")
    shutil.copy(TARGET / "reprise.jar", LAUNCHER)
    shutil.copy2(stamp, LAUNCHER / "built")


@functools.cache
def java():
    return subprocess.check_output(["tools/find-java"], text=True).strip()


def junit_command(test, properties):
    """With the flags that the POM gives Surefire or Failsafe."""
    pom, target = Path("pom.xml").read_text(), TARGET.resolve()
    flags = re.search(rf"<{test.kind.value}\.flags>(.*?)<", pom)[1].split()
    if test.kind is Kind.INTEGRATION:
        version = re.search(r"<version>(.*?)<", pom)[1]
        flags += [f"-Dpackaged={target}", f"-Darchive={target}/reprise-{version}.tar.gz"]
    return [
        java(), "-ea", *flags, *(f"-D{it}" for it in [*test.properties, *properties]),
        "-cp", f"{target}/test-classes:{target}/classes:{CLASS_PATH.read_text().strip()}",
        "org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors",
        "--details=testfeed", "--fail-if-no-tests", f"--select-class=reprise.{test.name.partition('#')[0]}",
        *([f"--include-methodname=.*#{test.method}"] if test.method else []),
    ]
