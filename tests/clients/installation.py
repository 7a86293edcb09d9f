"""Builds programs against an installed flatlog. Each method returns the command that runs its program."""

import os
import shutil
import subprocess

GO_MODULE = "flatlog.internal/flatlog.git/clients/go/flatlog"


class Installation:
    def __init__(self, prefix):
        self.prefix = prefix
        self.library_path = next(prefix.rglob("libflatlog.so"))
        self.jar_path = prefix / "share/java/flatlog.jar"
        self.environment = os.environ | {
            "PKG_CONFIG_PATH": str(self.library_path.parent / "pkgconfig"),
            "GOPROXY": "off",
            # Go's build cache does not notice changes to headers or to the output of pkg-config.
            "CGO_CFLAGS": f"-O2 -I{prefix}/include",
        }

    def run_tool(self, *command, directory=None, **variables):
        return subprocess.check_output(command, cwd=directory, env=self.environment | variables, text=True)

    def build_c(self, source_path, directory):
        flags = self.run_tool("pkg-config", "--cflags", "--libs", "flatlog").split()
        self.run_tool("cc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror", source_path, "-o",
                      directory / "program", *flags)
        return [directory / "program"]

    def build_cmake(self, source_directory, directory):
        self.run_tool("cmake", "-S", source_directory, "-B", directory, "-G", "Ninja",
                      f"-DCMAKE_PREFIX_PATH={self.prefix}", "-DCMAKE_CXX_FLAGS=-O1")
        self.run_tool("cmake", "--build", directory)
        return [directory / source_directory.name]

    def build_java(self, source_path, directory):
        self.run_tool("javac", "-Xlint:all", "-Werror", "-cp", self.jar_path, "-d", directory, source_path)
        return ["java", "-cp", f"{self.jar_path}:{directory}", source_path.stem]

    def build_go(self, source_path, directory):
        """`source_path` is a main package or a test."""
        module_directory = directory / "module"
        module_directory.mkdir()
        shutil.copy(source_path, module_directory)
        verb = ["test", "-c"] if source_path.name.endswith("_test.go") else ["build"]
        for arguments in (["mod", "init", "program"],
                          ["mod", "edit", f"-require={GO_MODULE}@v0.0.0"],
                          ["mod", "edit", f"-replace={GO_MODULE}={self.prefix}/share/flatlog/go"],
                          [*verb, "-o", directory / "program"]):
            self.run_tool("go", *arguments, directory=module_directory)
        return [directory / "program"]
