"""The seeded workload of the shift run: staff requests, footage and previews."""

import asyncio
import itertools
import random

from alert_client import AlertClient
from device import Device
from footage_stage import export_footage, run_footage_stage
from media_client import MediaRole
from preview_stage import run_preview_stage
from roster import DEVICE_IDS, OUTSIDER_IDS, PRIVATE_TALKER_IDS, SCREEN_IDS
from schedule import SETTLE_S
from shift_model import format_shift_staff
from staff_stage import StaffStage
from venue import Venue

FIRST_CAMERA_ID = 10


class ShiftSchedule:
    def __init__(self, venue: Venue, seed: int) -> None:
        self.venue = venue
        self.seed = seed
        self.keys = itertools.count(1)
        generator = self.create_generator("roles")
        self.camera_ids = generator.sample([d for d in OUTSIDER_IDS if d >= FIRST_CAMERA_ID], 2)
        guard_ids = [d for d in OUTSIDER_IDS if d not in self.camera_ids]
        self.suspended_ids = [*generator.sample(guard_ids, 2), PRIVATE_TALKER_IDS[1]]
        talker_ids = [*self.suspended_ids, self.camera_ids[0], *PRIVATE_TALKER_IDS[::2]]
        self.devices: dict[int, Device] = {}
        for device_id, node in venue.nodes.items():
            sources = [source for source in self.camera_ids if source != device_id]
            role = MediaRole(
                sources if device_id in SCREEN_IDS else [generator.choice(sources)],
                is_publisher=device_id in self.camera_ids,
                is_talker=device_id in talker_ids,
                has_previews=device_id % 3 != 0,
            )
            alerts = AlertClient(node, self.keys, self.create_generator(f"alerts {device_id}"))
            self.devices[device_id] = Device(node, alerts, [role], seed)

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} shift {purpose}")

    async def run(self) -> None:
        venue, devices = self.venue, self.devices.values()
        await venue.enroll_devices(format_shift_staff())
        try:
            await asyncio.gather(*(device.start() for device in devices))
            async with asyncio.TaskGroup() as tasks:
                lag_task = tasks.create_task(venue.record.measure_lag())
                alert_task = tasks.create_task(self.submit_alerts())
                await asyncio.sleep(SETTLE_S)
                generator = self.create_generator("staff")
                stage = StaffStage(venue, self.devices, self.camera_ids, self.keys, generator)
                await stage.run(self.suspended_ids)
                generator = self.create_generator("footage")
                await run_footage_stage(venue, self.devices, self.camera_ids, generator)
                await asyncio.sleep(SETTLE_S)
                alert_task.cancel()
                await asyncio.sleep(SETTLE_S)
                await asyncio.gather(*(device.alerts.read_final_log() for device in devices))
                for device in devices:
                    device.stop_clients()
                await export_footage(venue, generator)
                await run_preview_stage(venue, self.devices, self.create_generator("previews"))
                lag_task.cancel()
        finally:
            await asyncio.gather(*(device.kill() for device in devices))

    async def submit_alerts(self) -> None:
        generator = self.create_generator("bursts")
        sender_ids = DEVICE_IDS + 4 * [*self.camera_ids, *SCREEN_IDS]
        while True:
            self.devices[generator.choice(sender_ids)].alerts.submit_alerts(1)
            await asyncio.sleep(generator.expovariate(3))
