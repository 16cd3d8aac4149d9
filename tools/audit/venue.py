"""An enrolled venue of real node processes, and the faults that can be applied to it."""

import asyncio
import contextlib
import random
import resource
import shutil
import signal
import socket
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from connection import API_ADDRESS, API_TOKEN, Connection, Message
from network import Link, Network
from record import Record
from roster import (
    DEVICE_IDS,
    PRIVATE_TALKGROUP,
    RECORDER_ID,
    SCREEN_IDS,
    format_roster,
    get_column,
    list_audible_talkgroups,
)

BASE_LOSS_PERCENT = 3
LOG_PATTERN = "data/store/alerts-v1-*.log"


def create_links(generator: random.Random) -> set[Link]:
    """Links each device to its column and row neighbors, and to 60% of its diagonal ones."""
    links = set()
    for first in DEVICE_IDS:
        for second in DEVICE_IDS[first:]:
            distance = get_column(second) - get_column(first)
            if distance == 0 or second - first == 2 or (distance == 1 and generator.random() < 0.6):
                links |= {(first, second), (second, first)}
    return links


class Node:
    def __init__(self, device_id: int, venue: "Venue") -> None:
        self.id = device_id
        self.venue = venue
        self.record = venue.record
        self.directory = venue.directory / "venue" / "bundles" / str(device_id)
        self.process: subprocess.Popen[bytes] | None = None
        self.lost_log_bytes = b""
        self.is_disk_full = False
        # True from before a suspension until every device has the reinstatement.
        self.may_be_suspended = False

    def create_socket(self) -> socket.socket:
        with self.venue.network.enter_namespace(self.id):
            return socket.socket()

    @contextlib.asynccontextmanager
    async def open_connection(self) -> AsyncIterator[Connection]:
        connection = await Connection.open(self.create_socket())
        with contextlib.closing(connection.writer):
            yield connection

    async def call_operation(self, operation: str, **fields: Any) -> Message:
        async with self.open_connection() as connection:
            return await connection.call_operation(operation, **fields)

    async def start(self) -> None:
        """Returns once the API accepts connections."""
        self.record.add_event("start", device=self.id)
        command = [str(self.venue.launcher), "node", "--config", "node.conf"]
        with self.venue.network.enter_namespace(self.id), (self.directory / "log").open("a") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command],
                cwd=self.directory,
                stdout=log,
                stderr=log,
                # A paused node would get SIGHUP if the shell that started the audit exited.
                start_new_session=True,
            )
        self.apply_file_size_limit()
        while self.process.poll() is None:
            with self.create_socket() as probe:
                if probe.connect_ex(API_ADDRESS) == 0:
                    return
            await asyncio.sleep(0.05)
        raise RuntimeError(f"node {self.id} exited while starting; see {self.directory}/log")

    def send_signal(self, number: signal.Signals) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(number)

    async def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self.process and (code := await asyncio.to_thread(self.process.wait)) != -signal.SIGKILL:
            self.record.add_event("error", device=self.id, detail=f"the node exited with {code}")
        if self.is_disk_full:
            self.record.add_event("writes_lost", device=self.id)

    async def pause(self, duration_s: float) -> None:
        self.record.add_event("pause", device=self.id)
        self.send_signal(signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        self.send_signal(signal.SIGCONT)
        self.record.add_event("resume", device=self.id)

    def set_disk_full(self, is_full: bool) -> None:
        """Makes every write of the process fail. It can still create and delete empty files."""
        self.is_disk_full = is_full
        self.apply_file_size_limit()
        self.record.add_event("disk_full" if is_full else "disk_freed", device=self.id)

    def apply_file_size_limit(self) -> None:
        assert self.process
        limit = 0 if self.is_disk_full else resource.RLIM_INFINITY
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))

    def flip_bit(self, pattern: str, generator: random.Random) -> None:
        """Corrupts the first nonempty file that matches pattern."""
        self.lost_log_bytes = self.read_log_bytes()
        path = min(path for path in self.directory.glob(pattern) if path.stat().st_size)
        content = bytearray(path.read_bytes())
        content[int(generator.random() * len(content))] ^= 1
        path.write_bytes(content)

    def save_backup(self) -> None:
        shutil.copytree(self.directory / "data", self.directory / "backup")

    def replace_disk(self, disk: str) -> None:
        self.lost_log_bytes = self.read_log_bytes()
        shutil.rmtree(self.directory / "data")
        if disk == "old":
            shutil.copytree(self.directory / "backup", self.directory / "data")
        self.record.add_event("disk_lost", device=self.id, disk=disk)

    def read_log_bytes(self) -> bytes:
        """Returns every alert log byte that this device has written, on lost disks too."""
        return self.lost_log_bytes + self.read_files(LOG_PATTERN)

    def read_files(self, pattern: str) -> bytes:
        contents = []
        for path in filter(Path.is_file, self.directory.glob(pattern)):
            # A running node deletes failed segments and uploaded clips.
            with contextlib.suppress(FileNotFoundError):
                contents.append(path.read_bytes())
        return b"".join(contents)


class Venue:
    def __init__(self, launcher: Path, directory: Path, record: Record, seed: int) -> None:
        self.launcher = launcher
        self.directory = directory
        self.record = record
        self.links = create_links(random.Random(seed))
        self.nodes = {device_id: Node(device_id, self) for device_id in DEVICE_IDS}
        talkgroups = list_audible_talkgroups(is_changed=False)
        record.add_event("venue", talkgroups=talkgroups, screens=SCREEN_IDS)
        self.network = Network(DEVICE_IDS)
        self.set_links(self.links)

    def report_fault(self, fault: str, device_ids: list[int]) -> None:
        event = self.record.add_event("fault", fault=fault, devices=device_ids)
        print(f"{event['t']:6.1f} s  {fault} {device_ids}", flush=True)

    async def run_command(self, *arguments: str, device_id: int = RECORDER_ID) -> None:
        """Runs guardmesh in the namespace of device_id, and appends its output to commands.log."""
        log_path = self.directory / "commands.log"
        with self.network.enter_namespace(device_id), log_path.open("a") as log:
            process = subprocess.Popen(
                [self.launcher, *arguments], cwd=self.directory, stdout=log, stderr=log
            )
        if code := await asyncio.to_thread(process.wait):
            raise ChildProcessError(f"guardmesh {arguments} exited with {code}; see {log_path}")

    async def publish_change(self, device_id: int, *arguments: str) -> None:
        config = f"venue/bundles/{device_id}/node.conf"
        await self.run_command("venue", *arguments, "--config", config, device_id=device_id)

    async def write_roster(self, is_changed: bool) -> None:
        (self.directory / "roster.csv").write_text(format_roster(is_changed))
        await self.run_command("venue", "enroll", "roster.csv", "--radio-interface", "wlan0")

    async def enroll_devices(self, staff_csv: str) -> None:
        (self.directory / "staff.csv").write_text(staff_csv)
        await self.run_command("venue", "init")
        await self.write_roster(is_changed=False)
        await self.run_command("venue", "private", PRIVATE_TALKGROUP)
        await self.run_command("venue", "staff", "staff.csv")
        # The second enrollment adds these updates to the bundles.
        await self.write_roster(is_changed=False)
        for node in self.nodes.values():
            with (node.directory / "node.conf").open("a") as config:
                config.write(f"api_token = {API_TOKEN}\n")
                if node.id == RECORDER_ID:
                    # The recording is outside the data directory, which faults replace.
                    config.write("record = true\nrecord_directory = recording\n")

    def isolate_device(self, device_id: int) -> None:
        self.report_fault("single", [device_id])
        self.set_links({link for link in self.links if device_id not in link})

    def set_links(self, links: set[Link], loss_percent: int = BASE_LOSS_PERCENT) -> None:
        """A link is recorded as absent before it is cut, and as present after it is restored."""
        if links != self.links:
            self.record.add_event("links", links=sorted(links), loss_percent=loss_percent)
        self.network.set_links(links, loss_percent)
        if links == self.links:
            self.record.add_event("links", links=sorted(links), loss_percent=loss_percent)
