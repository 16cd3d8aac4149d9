"""The seeded workload and fault schedule. Process faults and network faults overlap."""

import asyncio
import contextlib
import itertools
import random

from alert_client import AlertClient
from connection import API_TOKEN, send_http_get
from device import Device
from final_stages import run_final_stages
from media_client import MediaRole
from pin_stage import run_pin_stage
from roster import (
    DEVICE_IDS,
    OUTSIDER_IDS,
    PRIVATE_TALKER_IDS,
    PRIVATE_TALKGROUP,
    SCREEN_IDS,
    STAFF_CODES,
    format_staff,
    get_column,
    list_audible_talkgroups,
)
from venue import LOG_PATTERN, Venue

PROCESS_FAULTS = ["keep", "empty", "old", "pause", "pause", "keep", "empty", "old", "pause"]
PROCESS_FAULTS += ["corrupt", "corrupt", "full", "full_restart"]
NETWORK_FAULTS = ["split", "single", "pair", "one_way", "loss", "split", "pair"]
SETTLE_S = 8
# Longer than the alert deadline, so that a node must show alerts from memory.
FULL_DISK_S = 6
SHORTAGE_S = 12
SHORTAGE_RATES_KBPS = (1500, 2500, 4000, 6000)


class Schedule:
    def __init__(self, venue: Venue, seed: int) -> None:
        self.venue = venue
        self.record = venue.record
        self.seed = seed
        self.keys = itertools.count(1)
        self.backup_key = 0
        generator = self.create_generator("roles")
        self.sources = [
            generator.randint(1, 4),
            generator.randint(7, 12),
            generator.randint(13, 18),
        ]
        self.busy_ids = [*self.sources[:2], *generator.sample(DEVICE_IDS, 3)]
        talker_ids = [*generator.sample(DEVICE_IDS, 6), generator.choice(PRIVATE_TALKER_IDS)]
        slow_ids = [SCREEN_IDS[0], self.sources[0] + 2]
        self.devices: dict[int, Device] = {}
        for device_id, node in venue.nodes.items():
            sources = [
                source
                for source, share in zip(self.sources, (0.8, 0.3, 0.1), strict=True)
                if source != device_id and (generator.random() < share or device_id in SCREEN_IDS)
            ]
            roles = [MediaRole(sources, device_id in self.sources, device_id in talker_ids)]
            if device_id in slow_ids:
                roles.append(MediaRole(self.sources[:1], is_slow=True))
            alerts = AlertClient(node, self.keys, self.create_generator(f"alerts {device_id}"))
            self.devices[device_id] = Device(node, alerts, roles, seed)

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    def choose_device(self, generator: random.Random) -> Device:
        candidates = self.busy_ids if generator.random() < 0.6 else DEVICE_IDS
        return self.devices[generator.choice(candidates)]

    async def run(self) -> None:
        devices = self.devices.values()
        await self.venue.enroll_devices(format_staff())
        try:
            await asyncio.gather(*(device.start() for device in devices))
            async with asyncio.TaskGroup() as tasks:
                lag_task = tasks.create_task(self.record.measure_lag())
                alert_task = tasks.create_task(self.submit_alerts())
                staff_task = tasks.create_task(self.send_staff_requests())
                await asyncio.sleep(SETTLE_S)
                for device in devices:
                    device.node.save_backup()
                self.backup_key = next(self.keys)
                await asyncio.gather(
                    self.inject_process_faults(), self.inject_network_faults(), self.change_roster()
                )
                await self.limit_capacity()
                await self.kill_all_nodes()
                await asyncio.sleep(SETTLE_S)
                await run_pin_stage(self.venue, self.restart_screen, self.create_generator("pins"))
                await asyncio.sleep(SETTLE_S)
                alert_task.cancel()
                staff_task.cancel()
                await asyncio.sleep(SETTLE_S)
                lag_task.cancel()
            await asyncio.gather(*(device.alerts.read_final_log() for device in devices))
            await self.send_unauthorized_requests()
            for device in devices:
                device.stop_clients()
            await run_final_stages(self.venue, self.sources, self.create_generator("final stages"))
        finally:
            await asyncio.gather(*(device.kill() for device in devices))

    async def submit_alerts(self) -> None:
        generator = self.create_generator("bursts")
        while True:
            count = generator.choices([1, 3, 25], weights=[20, 5, 1])[0]
            self.choose_device(generator).alerts.submit_alerts(count)
            await asyncio.sleep(generator.expovariate(2))

    async def send_staff_requests(self) -> None:
        """Changes holders within the sign-in rate limit, and sends requests that must fail."""
        generator = self.create_generator("staff")
        for code, device_id in zip(STAFF_CODES, itertools.cycle(OUTSIDER_IDS)):
            client = self.devices[device_id].alerts
            client.submit_alerts(generator.randrange(2))
            client.sign_in(code)
            client.submit_alerts(generator.randrange(2))
            client.press_forbidden_talkgroup(PRIVATE_TALKGROUP.upper())
            client.send_invalid_request(
                "forbidden", "set_talkgroups", talkgroups=[PRIVATE_TALKGROUP]
            )
            self.devices[generator.choice(SCREEN_IDS)].alerts.send_invalid_request(
                "unknown_talkgroup", "submit_alert", kind="order", subject="west", text="Evacuate"
            )
            self.choose_device(generator).alerts.reuse_request_id()
            await asyncio.sleep(1.5)

    async def change_roster(self) -> None:
        """Publishes during the faults, through the first node that is running."""
        generator = self.create_generator("roster")
        await asyncio.sleep(generator.uniform(10, 30))
        await self.venue.write_roster(is_changed=True)
        start_time = self.record.get_time()
        for device_id in generator.sample(DEVICE_IDS, 4):
            with contextlib.suppress(OSError, EOFError):
                await self.venue.publish_change(device_id, "publish")
                status = await self.venue.nodes[device_id].call_operation("get_status")
                self.record.add_event(
                    "roster_published",
                    device=device_id,
                    start_time=start_time,
                    version=status["roster_version"],
                    talkgroups=list_audible_talkgroups(is_changed=True),
                )
                return
        raise RuntimeError("'venue publish' failed on four nodes; see commands.log")

    async def restart_device(self, device: Device, disk: str) -> None:
        if disk == "corrupt":
            device.node.flip_bit(LOG_PATTERN, device.generator)
        elif disk == "full_restart":
            device.alerts.handle_lost_writes()
        elif disk != "keep":
            device.node.replace_disk(disk)
            is_cursor_lost = disk == "empty" or device.alerts.newest_shown_key > self.backup_key
            device.alerts.handle_disk_loss(is_cursor_lost)
        await device.start()
        device.alerts.submit_alerts(2)

    async def restart_screen(self, screen_id: int) -> None:
        self.venue.report_fault("kill_keep", [screen_id])
        await self.devices[screen_id].kill()
        await self.restart_device(self.devices[screen_id], "keep")

    async def inject_process_fault(self, device: Device, fault: str, duration_s: float) -> None:
        """The fault follows a burst of the device's alerts by at most 40 ms."""
        if fault.startswith("full"):
            device.node.set_disk_full(True)
            device.alerts.submit_alerts(3)
            await asyncio.sleep(FULL_DISK_S if fault == "full" else duration_s)
        device.alerts.submit_alerts(5)
        await asyncio.sleep(device.generator.uniform(0, 0.04))
        name = fault if fault in ("pause", "full", "full_restart") else f"kill_{fault}"
        self.venue.report_fault(name, [device.node.id])
        if fault == "pause":
            await device.node.pause(duration_s)
        elif fault != "full":
            await device.kill()
            await asyncio.sleep(duration_s / 2)
            await self.restart_device(device, fault)
        if device.node.is_disk_full:
            await asyncio.sleep(1)
            device.node.set_disk_full(False)

    async def inject_process_faults(self) -> None:
        generator = self.create_generator("process faults")
        for fault in generator.sample(PROCESS_FAULTS, len(PROCESS_FAULTS)):
            targets = dict.fromkeys(self.choose_device(generator) for _ in range(2))
            await asyncio.gather(
                *(self.inject_process_fault(d, fault, generator.uniform(0.3, 5)) for d in targets)
            )
            await asyncio.sleep(generator.uniform(1, 5))

    async def inject_network_faults(self) -> None:
        generator = self.create_generator("network faults")
        all_links = self.venue.links
        for fault in generator.sample(NETWORK_FAULTS, len(NETWORK_FAULTS)):
            column = generator.randrange(get_column(SCREEN_IDS[0]))
            side = [device_id for device_id in DEVICE_IDS if get_column(device_id) <= column]
            side = {"single": side[-1:], "pair": side[-2:], "loss": DEVICE_IDS}.get(fault, side)
            links = {
                (sender, receiver)
                for sender, receiver in all_links
                if (sender in side) == (receiver in side)
                or (fault == "one_way" and receiver in side)
            }
            self.venue.report_fault(fault, side)
            if fault == "loss":
                self.venue.set_links(links, loss_percent=25)
            else:
                self.venue.set_links(links)
            self.devices[side[-1]].alerts.submit_alerts(4)
            await asyncio.sleep(generator.uniform(1.5, 7))
            self.venue.set_links(all_links)
            await asyncio.sleep(generator.uniform(2, 7))

    async def limit_capacity(self) -> None:
        rate_kbps = self.create_generator("capacity").choice(SHORTAGE_RATES_KBPS)
        self.venue.report_fault("shortage", DEVICE_IDS)
        self.venue.network.set_capacity(rate_kbps)
        start_time = self.record.get_time()
        await asyncio.sleep(SHORTAGE_S)
        self.record.add_event("shortage_end", start_time=start_time, rate_kbps=rate_kbps)
        self.venue.network.set_capacity(None)

    async def kill_all_nodes(self) -> None:
        """Kills every node as an alert is reported saved. Its sender returns with an empty disk."""
        sender = self.choose_device(self.create_generator("kill all"))
        await asyncio.sleep(2)
        sender.alerts.saved_signal.clear()
        sender.alerts.submit_alerts(20)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(sender.alerts.saved_signal.wait(), SETTLE_S)
        devices = self.devices.values()
        self.venue.report_fault("kill_all", DEVICE_IDS)
        await asyncio.gather(*(device.kill() for device in devices))
        await asyncio.gather(
            *(self.restart_device(d, "empty" if d is sender else "keep") for d in devices)
        )

    async def send_unauthorized_requests(self) -> None:
        node = self.venue.nodes[DEVICE_IDS[0]]
        for headers, expected_status in (
            ([], 401),
            (["Authorization: Bearer another-nodes-api-token"], 401),
            ([f"Authorization: Bearer {API_TOKEN}", "Origin: http://other.invalid"], 403),
        ):
            status, _ = await send_http_get(node.create_socket(), "alerts", headers)
            self.record.add_event("access", status=status, expected_status=expected_status)
