"""The stages after the random faults: a revocation, an export, and a large alert backlog."""

import asyncio
import contextlib
import csv
import math
import random
import re
import shutil
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

from connection import Message
from media_client import hash_payload
from roster import DEVICE_IDS, RECORDER_ID, SCREEN_IDS
from venue import Node, Venue

# "full" is first, because the disk must be full when the revocation arrives.
REVOCATION_DAMAGES = ("full", "corrupt", "empty", "old", "both_copies")
ISOLATION_S = 3
RECOVERY_TIMEOUT_S = 5
# A node retries a failed write every 5 s.
REWRITE_TIMEOUT_S = 10
UPLOAD_TIMEOUT_S = 180
BACKLOG_COUNT_PER_SCREEN = 4000
BACKLOG_TIMEOUT_S = 20
RECORDING_PATH = f"venue/bundles/{RECORDER_ID}/recording"
IVF_HEADER_BYTES = 32
IVF_FRAME_HEADER = struct.Struct("<Iq")


async def run_final_stages(venue: Venue, source_ids: list[int], generator: random.Random) -> None:
    """The cameras upload during the revocation, which therefore uses a column without one."""
    first_id = next(d for d in DEVICE_IDS[::2] if not {d, d + 1} & {*source_ids})
    revoked_id, damaged_id = generator.sample([first_id, first_id + 1], 2)
    await RevocationStage(venue, revoked_id, damaged_id, generator).run()
    await export_recording(venue, source_ids)
    await measure_urgent_delay(venue, venue.nodes[generator.randint(11, 16)])


async def wait_for_result(
    node: Node, operation: str, predicate: Callable[[Message], bool], timeout_s: float
) -> None:
    """Records an error if no result of operation satisfies predicate within timeout_s."""
    deadline = node.record.get_time() + timeout_s
    while not predicate(result := await node.call_operation(operation)):
        if node.record.get_time() > deadline:
            detail = f"after {timeout_s} s, {operation} still returns {result}"
            node.record.add_event("error", device=node.id, detail=detail)
            return
        await asyncio.sleep(0.2)


class RevocationStage:
    """Restarts a revoked device's neighbor with each kind of damage to its venue updates."""

    def __init__(
        self, venue: Venue, revoked_id: int, damaged_id: int, generator: random.Random
    ) -> None:
        self.venue = venue
        self.record = venue.record
        self.revoked = venue.nodes[revoked_id]
        self.damaged = venue.nodes[damaged_id]
        self.generator = generator
        self.cursors = dict.fromkeys(DEVICE_IDS, "")
        self.readers: dict[str, set[int]] = {}
        self.revocation_patterns: list[str] = []

    async def run(self) -> None:
        status = await self.damaged.call_operation("get_status")
        old_epoch = status["key_epoch"]
        self.revocation_patterns = [
            f"{directory}/**/venue-v1-updates-{status['roster_version']}-*"
            for directory in ("data", "updates")
        ]
        self.damaged.set_disk_full(True)
        await self.venue.publish_change(SCREEN_IDS[0], "revoke", str(self.revoked.id))
        for node in self.venue.nodes.values():
            if node is not self.revoked:
                await wait_for_result(
                    node, "get_status", lambda s: s["key_epoch"] > old_epoch, RECOVERY_TIMEOUT_S
                )
        for damage in REVOCATION_DAMAGES:
            if damage == "corrupt":
                await self.wait_for_revocation_files()
            await self.restart_neighbor(damage)
        for text, readers in self.readers.items():
            self.record.add_event(
                "revocation_alert", text=text, revoked=self.revoked.id, readers=sorted(readers)
            )

    async def wait_for_revocation_files(self) -> None:
        async with asyncio.timeout(REWRITE_TIMEOUT_S):
            for pattern in self.revocation_patterns:
                while not self.damaged.read_files(pattern):
                    await asyncio.sleep(0.2)

    async def restart_neighbor(self, damage: str) -> None:
        """Leaves it alone with the revoked device, unless only its peers have the revocation."""
        await self.submit_alert(self.venue.nodes[RECORDER_ID], damage)
        await self.read_logs()
        self.venue.report_fault(f"revocation_{damage}", [self.damaged.id])
        await self.damaged.kill()
        if damage != "both_copies":
            pair = {self.revoked.id, self.damaged.id}
            self.venue.set_links({link for link in self.venue.links if len(pair & {*link}) != 1})
        self.damage_disk(damage)
        await self.damaged.start()
        text = await self.submit_alert(self.damaged, damage)
        # A device that knows of its revocation may refuse the request.
        with contextlib.suppress(RuntimeError):
            await self.submit_alert(self.revoked, damage)
        await asyncio.sleep(ISOLATION_S)
        self.venue.set_links(self.venue.links)
        if self.damaged.is_disk_full:
            self.damaged.set_disk_full(False)
        deadline = self.record.get_time() + RECOVERY_TIMEOUT_S
        missing_ids = {*DEVICE_IDS} - {self.revoked.id}
        while missing_ids and self.record.get_time() < deadline:
            await asyncio.sleep(0.2)
            await self.read_logs()
            missing_ids -= self.readers[text]
        self.record.add_event("revocation_recovery", text=text, missing=sorted(missing_ids))

    def damage_disk(self, damage: str) -> None:
        if damage == "corrupt":
            for pattern in self.revocation_patterns:
                self.damaged.flip_bit(pattern, self.generator)
        elif damage == "both_copies":
            self.damaged.replace_disk("empty")
            shutil.rmtree(self.damaged.directory / "updates")
        elif damage != "full":
            self.damaged.replace_disk(damage)

    async def submit_alert(self, node: Node, damage: str) -> str:
        text = f"from device {node.id} with damage {damage}"
        await node.call_operation("submit_alert", text=text, emergency=True)
        self.readers[text] = {node.id}
        return text

    async def read_logs(self) -> None:
        await asyncio.gather(*map(self.read_log, self.venue.nodes.values()))

    async def read_log(self, node: Node) -> None:
        while True:
            page = await node.call_operation("read_alerts", cursor=self.cursors[node.id])
            if not page["alerts"]:
                return
            self.cursors[node.id] = page["cursor"]
            for entry in page["alerts"]:
                self.readers.get(entry["text"], set()).add(node.id)


def hash_ivf_frames(path: Path) -> Iterator[str]:
    with path.open("rb") as file:
        file.seek(IVF_HEADER_BYTES)
        while header := file.read(IVF_FRAME_HEADER.size):
            yield hash_payload(file.read(IVF_FRAME_HEADER.unpack(header)[0]))


def read_export_rows(directory: Path) -> list[dict[str, str]]:
    with (directory / "timeline.csv").open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


async def export_recording(venue: Venue, source_ids: list[int]) -> None:
    """Records the export's rows and frames, and the talkgroups whose speech each disk has."""

    def is_uploaded(evidence: Message) -> bool:
        return not evidence["footage"]["clip_count"]

    await asyncio.gather(
        *(
            wait_for_result(venue.nodes[source_id], "get_evidence", is_uploaded, UPLOAD_TIMEOUT_S)
            for source_id in source_ids
        )
    )
    await venue.run_command("incident", "export", RECORDING_PATH, "--output", "export")
    await venue.run_command("incident", "verify", "export")
    directory = venue.directory / "export"
    for row in read_export_rows(directory):
        device_id = int(row["device"] or 0)
        fields = {name: row[name] for name in ("name", "staff_id", "subject", "detail")}
        venue.record.add_event("export_row", kind=row["event"], device=device_id, **fields)
        if row["event"] == "video":
            hashes = list(hash_ivf_frames(directory / row["file"]))
            venue.record.add_event("export_video", device=device_id, hashes=hashes, **fields)
    for node in venue.nodes.values():
        content = node.read_files("data/*/*") + node.read_files("recording/*")
        names = set(re.findall(rb"<speech ([\w-]+)>", content))
        talkgroups = sorted(name.decode() for name in names)
        venue.record.add_event("stored_speech", device=node.id, talkgroups=talkgroups)


async def submit_backlog(screen: Node) -> None:
    async with screen.open_connection() as connection:
        for index in range(BACKLOG_COUNT_PER_SCREEN):
            await connection.call_operation("submit_alert", text=str(index).ljust(700, "."))


async def measure_urgent_delay(venue: Venue, guard: Node) -> None:
    """Times an open order and a new emergency, from the first alert that an empty disk fetches."""
    record, screen = venue.record, venue.nodes[SCREEN_IDS[0]]
    await guard.kill()
    await asyncio.gather(*(submit_backlog(venue.nodes[screen_id]) for screen_id in SCREEN_IDS))
    await screen.call_operation("submit_alert", kind="order", subject="South", text="open order")
    await asyncio.sleep(RECOVERY_TIMEOUT_S)
    venue.report_fault("backlog", [guard.id])
    guard.replace_disk("empty")
    await guard.start()
    arrival_times = dict.fromkeys(("open order", "new emergency"), math.inf)
    start_time = 0.0
    with contextlib.suppress(TimeoutError):
        async with guard.open_connection() as connection, asyncio.timeout(BACKLOG_TIMEOUT_S):
            connection.send_request("subscribe_alerts")
            while math.inf in arrival_times.values():
                message = await connection.receive_message()
                assert isinstance(message, dict), "media arrived on the alert connection"
                if message.get("alerts") and not start_time:
                    start_time = record.get_time()
                    await screen.call_operation(
                        "submit_alert", text="new emergency", emergency=True
                    )
                if message.get("event") == "urgent_alerts":
                    texts = arrival_times.keys() & {entry["text"] for entry in message["alerts"]}
                    arrival_times |= dict.fromkeys(texts, record.get_time())
    for text, time in arrival_times.items():
        record.add_event("backlog_urgent", device=guard.id, text=text, delay_s=time - start_time)
