"""Adds libflatlog.so to the wheel: the file that FLATLOG_LIBRARY names, or else a new build of this checkout."""

import os
import subprocess
import sysconfig
from pathlib import Path

from setuptools import setup  # type: ignore[import]
from setuptools.command.build_py import build_py  # type: ignore[import]

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]


def build_library() -> Path:
    directory = REPOSITORY_ROOT / "build/clients"
    job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
    try:
        subprocess.run(["cmake", "-S", REPOSITORY_ROOT, "--preset", "clients"], check=True)
        subprocess.run(["cmake", "--build", directory, "--target", "flatlog_shared", "-j", job_count], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise SystemExit(f"cannot build libflatlog.so from {REPOSITORY_ROOT}: {error}; run scripts/build_clients.sh, "
                         "which installs the build packages, or set FLATLOG_LIBRARY") from error
    return directory / "libflatlog.so"


class BuildWithLibrary(build_py):  # type: ignore[misc]
    def run(self) -> None:
        super().run()
        if not self.editable_mode:  # An editable installation uses the library of the checkout.
            source_path = os.environ.get("FLATLOG_LIBRARY") or build_library()
            subprocess.run(["strip", "-o", Path(self.build_lib, "flatlog/libflatlog.so"), source_path], check=True)


# The library does not depend on the interpreter, so one wheel serves every Python version of the platform.
setup(cmdclass={"build_py": BuildWithLibrary}, options={"bdist_wheel": {"plat_name": sysconfig.get_platform()}})
