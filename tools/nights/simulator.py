"""Runs a build's sim and check commands in one JVM, so that its compiled code is reused."""

import json
import subprocess
from pathlib import Path


class CommandError(Exception):
    """A guardmesh command gave no verdict."""


def build_launcher(launcher: Path) -> bool:
    """Build the launcher's jars if they are stale. Return whether it has the batch command."""
    result = subprocess.run([launcher, "--help"], capture_output=True, text=True)
    if result.returncode != 0:
        raise CommandError(f"{launcher} exited with {result.returncode}: {result.stderr[-2000:]}")
    return any(line.split()[:1] == ["batch"] for line in result.stdout.splitlines())


class Simulator:
    """One worker's JVM. A build without the batch command gets a new JVM for each command."""

    def __init__(self, launcher: Path, has_batch_command: bool):
        self.launcher, self.has_batch_command = launcher, has_batch_command
        self.process: subprocess.Popen[str] | None = None

    def run_command(self, arguments: list[str], result_path: Path) -> None:
        """Run a command that writes result_path. Exit code 1 is a verdict only with that file."""
        result_path.unlink(missing_ok=True)
        if self.has_batch_command:
            exit_code, error_text = self.submit_command(arguments)
        else:
            result = subprocess.run([self.launcher, *arguments], capture_output=True, text=True)
            exit_code, error_text = result.returncode, result.stderr
        if exit_code not in (0, 1) or not result_path.exists():
            raise CommandError(f"{arguments[0]} exited with {exit_code}: {error_text[-4000:]}")

    def submit_command(self, arguments: list[str]) -> tuple[int, str]:
        if self.process is None:
            self.process = subprocess.Popen(
                [self.launcher, "batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
        assert self.process.stdin and self.process.stdout
        print(json.dumps(arguments), file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            if line.startswith('{"exit_code"'):  # The JVM's own logs also go to stdout.
                reply = json.loads(line)
                return reply["exit_code"], reply["stderr"]
        return self.close(), "the JVM ended before its reply"

    def close(self) -> int:
        """End the JVM, and return its exit code."""
        process, self.process = self.process, None
        if process is None:
            return 0
        process.communicate()
        return process.returncode
