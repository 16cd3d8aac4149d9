"""Signs in, signs out, moves and suspends, with a fault at each reply."""

import asyncio
import itertools
import random
import shutil
from collections.abc import Iterator
from typing import Any

from connection import Message, RefusedError
from device import Device
from roster import DEVICE_IDS, OUTSIDER_IDS, RECORDER_ID, SCREEN_IDS, ZONES
from shift_model import get_code
from venue import Venue

# "full" is a restart with a disk that was full at the request.
DAMAGES = ("keep", "empty", "old", "corrupt", "both_corrupt", "full")
# Where a device is when it is suspended. The last three are off, and return with that disk.
ABSENCES = ("running", "paused", "cut_off", "keep", "empty", "old")
TABLE_PATTERNS = ("data/**/assignments-v1-*", "updates/**/assignments-v1-*")
AGREEMENT_DEADLINE_S = 12
# Longer than the 2 s that a guard waits for a suspension that it lacks.
HOLD_S = 3


class StaffStage:
    def __init__(
        self,
        venue: Venue,
        devices: dict[int, Device],
        camera_ids: list[int],
        keys: Iterator[int],
        generator: random.Random,
    ) -> None:
        self.venue = venue
        self.record = venue.record
        self.devices = devices
        self.camera_ids = camera_ids
        self.keys = keys
        self.generator = generator
        self.people = itertools.count()
        # A camera keeps its disk, so that all its footage is due.
        self.guard_ids = [device for device in OUTSIDER_IDS if device not in camera_ids]

    async def run(self, suspended_ids: list[int]) -> None:
        generator = self.generator
        damages = generator.sample(DAMAGES, len(DAMAGES))
        absences = generator.sample(ABSENCES, len(ABSENCES))
        for index, (damage, absence) in enumerate(zip(damages, absences, strict=True)):
            await self.run_holder_round(generator.choice(self.guard_ids), damage)
            await self.sign_in(self.camera_ids[index % len(self.camera_ids)], next(self.people))
            await self.wait_for_agreement()
            target = self.devices[suspended_ids[index % len(suspended_ids)]]
            await self.run_suspension_round(target, absence, damage)
        for damage in ("keep", "empty", "corrupt"):
            await self.run_screen_round(generator.choice(self.guard_ids), damage)
        await self.run_spare_round(*generator.sample(self.guard_ids, 2))

    async def send_request(
        self, device_id: int, operation: str, target: int, fields: Message, **details: Any
    ) -> None:
        node = self.venue.nodes[device_id]
        request = self.record.add_event(
            "staff_request", device=device_id, operation=operation, target=target, **details
        )
        request["is_disk_full"] = node.is_disk_full
        request["durable"] = (await node.call_operation(operation, **fields))["durable"]

    async def sign_in(self, device_id: int, person: int) -> None:
        await self.send_request(
            device_id, "sign_in", device_id, {"code": get_code(person)}, person=person
        )

    async def sign_out(self, device_id: int) -> None:
        await self.send_request(device_id, "sign_out", device_id, {})

    async def set_suspended(self, screen_id: int, target: int, is_suspended: bool) -> None:
        if is_suspended:
            self.venue.nodes[target].may_be_suspended = True
            self.record.add_event("suspension_start", device=target)
        fields = {"device": target, "suspended": is_suspended}
        await self.send_request(screen_id, "set_suspended", target, fields, suspended=is_suspended)
        if is_suspended:
            self.record.add_event("suspension_known", devices=[screen_id], target=target)

    async def reinstate(self, screen_id: int, target: int) -> None:
        await self.set_suspended(screen_id, target, False)
        await self.wait_for_agreement()
        self.record.add_event("suspension_end", device=target)
        self.venue.nodes[target].may_be_suspended = False

    async def read_table(self, device_id: int) -> list[list[Any]]:
        roster = await self.venue.nodes[device_id].call_operation("get_roster")
        return [
            [entry["id"], entry["staff_id"] or "", entry["zone"], entry["suspended"]]
            for entry in roster["devices"]
            if entry["id"] not in SCREEN_IDS
        ]

    async def wait_for_agreement(self, absent_id: int | None = None) -> None:
        """Records every present device's table, once all are equal or at the deadline."""
        device_ids = [device_id for device_id in DEVICE_IDS if device_id != absent_id]
        start_time = self.record.get_time()
        while True:
            is_overdue = self.record.get_time() > start_time + AGREEMENT_DEADLINE_S
            tables = await asyncio.gather(*map(self.read_table, device_ids))
            if is_overdue or all(table == tables[0] for table in tables):
                break
            await asyncio.sleep(0.2)
        for device_id, table in zip(device_ids, tables, strict=True):
            self.record.add_event("staff_read", device=device_id, table=table)
        if absent_id is None:
            self.record.add_event("staff_settled", wait_s=self.record.get_time() - start_time)

    def save_backup(self, device_id: int) -> None:
        node = self.venue.nodes[device_id]
        shutil.rmtree(node.directory / "backup", ignore_errors=True)
        node.save_backup()

    async def restart_device(self, device: Device, damage: str) -> None:
        """Starts a killed device with the damage, and records what it has restored."""
        node = device.node
        self.venue.report_fault(f"staff_{damage}", [node.id])
        if damage in ("empty", "old"):
            node.replace_disk(damage)
            device.alerts.handle_disk_loss(is_cursor_lost=False)
        elif damage == "full":
            device.alerts.handle_lost_writes()
        elif damage != "keep":
            for pattern in TABLE_PATTERNS[: 2 if damage == "both_corrupt" else 1]:
                node.flip_bit(pattern, self.generator)
        await device.start()
        self.record.add_event(
            "staff_restored",
            device=node.id,
            damage=damage,
            table=await self.read_table(node.id),
            awaiting=(await node.call_operation("get_status"))["awaiting_assignments"],
        )

    async def restart_isolated_device(self, device: Device, damage: str) -> None:
        await device.kill()
        await self.restart_device(device, damage)
        if device.node.may_be_suspended:
            await self.send_suspended_requests(device)
        self.venue.set_links(self.venue.links)
        if device.node.is_disk_full:
            device.node.set_disk_full(False)

    def prepare_fault(self, device_id: int, damage: str) -> None:
        """Isolates the device, so that only its disk can have its next request."""
        if damage == "old":
            self.save_backup(device_id)
        self.venue.isolate_device(device_id)
        if damage == "full":
            self.venue.nodes[device_id].set_disk_full(True)

    async def run_holder_round(self, device_id: int, damage: str) -> None:
        """Replaces a holder that every device knows, and then signs out such a holder."""
        device = self.devices[device_id]
        for is_sign_out in (False, True):
            await self.sign_in(device_id, next(self.people))
            await self.wait_for_agreement()
            device.alerts.submit_alerts(1)
            self.prepare_fault(device_id, damage)
            if is_sign_out:
                await self.sign_out(device_id)
            else:
                await self.sign_in(device_id, next(self.people))
            await self.restart_isolated_device(device, damage)
            # A sign-in that is in doubt has two valid outcomes, so the next one replaces it.
            if is_sign_out or damage not in ("full", "both_corrupt"):
                await self.wait_for_agreement()
        await asyncio.sleep(HOLD_S)
        device.alerts.submit_alerts(1)

    async def send_suspended_requests(self, device: Device) -> None:
        key = next(self.keys)
        reason = None
        try:
            await device.node.call_operation("submit_alert", emergency=True, request_id=key)
        except RefusedError as error:
            reason = error.reason
        self.record.add_event(
            "refusal", device=device.node.id, expected_reason="suspended", reason=reason
        )

    async def run_suspension_round(self, target: Device, absence: str, damage: str) -> None:
        """Suspends an absent device, and then restarts it alone with the damage."""
        node, screen_id = target.node, self.generator.choice(SCREEN_IDS)
        self.save_backup(node.id)
        is_off = absence in DAMAGES
        async with asyncio.TaskGroup() as tasks:
            if is_off:
                await target.kill()
            elif absence == "cut_off":
                self.venue.isolate_device(node.id)
            elif absence == "paused":
                self.venue.report_fault("pause", [node.id])
                tasks.create_task(node.pause(HOLD_S))
                await asyncio.sleep(0.1)
            if damage == "full" and not is_off:
                node.set_disk_full(True)
            await self.set_suspended(screen_id, node.id, True)
            self.devices[screen_id].alerts.submit_alerts(5)
            await self.wait_for_agreement(absent_id=node.id)
            peer_ids = [device_id for device_id in DEVICE_IDS if device_id != node.id]
            self.record.add_event("suspension_known", devices=peer_ids, target=node.id)
            await asyncio.sleep(1)
        if is_off:
            # The boot's key check fetches the suspension, so the device counts as informed.
            self.record.add_event("suspension_known", devices=[node.id], target=node.id)
            await self.restart_device(target, absence)
        self.venue.set_links(self.venue.links)
        await self.wait_for_agreement()
        self.record.add_event("suspension_known", devices=[node.id], target=node.id)
        await self.send_suspended_requests(target)
        await asyncio.sleep(HOLD_S)
        self.venue.isolate_device(node.id)
        if damage == "full" and not node.is_disk_full:
            node.set_disk_full(True)
        await self.restart_isolated_device(target, damage)
        await asyncio.sleep(1)
        await self.reinstate(screen_id, node.id)

    async def run_screen_round(self, target: int, damage: str) -> None:
        """Kills an isolated screen at its reply to a suspension."""
        screen_id = next(device_id for device_id in SCREEN_IDS if device_id != RECORDER_ID)
        self.prepare_fault(screen_id, damage)
        await self.set_suspended(screen_id, target, True)
        screen = self.devices[screen_id]
        await self.restart_isolated_device(screen, damage)
        screen.alerts.submit_alerts(5)
        await self.wait_for_agreement()
        self.record.add_event("suspension_known", devices=DEVICE_IDS, target=target)
        await asyncio.sleep(HOLD_S)
        await self.reinstate(RECORDER_ID, target)

    async def run_spare_round(self, device_id: int, spare_id: int) -> None:
        """A moved person signs in on a spare while their handheld is off, and then signs out."""
        person, device = next(self.people), self.devices[device_id]
        await self.sign_in(device_id, person)
        await self.wait_for_agreement()
        zone = ZONES[1 - person % 2]
        self.prepare_fault(RECORDER_ID, "keep")
        fields = {"devices": [device_id], "zone": zone}
        await self.send_request(RECORDER_ID, "move_guards", device_id, fields, zone=zone)
        await self.restart_isolated_device(self.devices[RECORDER_ID], "keep")
        await self.wait_for_agreement()
        await asyncio.sleep(HOLD_S)
        await device.kill()
        await self.sign_in(spare_id, person)
        await self.wait_for_agreement(absent_id=device_id)
        await self.restart_device(device, "keep")
        await self.wait_for_agreement()
        await asyncio.sleep(HOLD_S)
        await self.sign_out(spare_id)
        await self.wait_for_agreement()
        await self.sign_in(device_id, person)
        await self.wait_for_agreement()
