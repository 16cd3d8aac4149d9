"""Offers more feeds than the links carry, so that video is refused and previews flow."""

import asyncio
import random

from device import Device
from final_stages import RECOVERY_TIMEOUT_S, wait_for_result
from media_client import MediaRole
from roster import DEVICE_IDS, SCREEN_IDS
from venue import Venue

CAMERA_COUNT = 10
RATES_KBPS = (1500, 2500)
STEP_S = 8
PAUSE_S = 2.5


async def run_preview_stage(
    venue: Venue, devices: dict[int, Device], generator: random.Random
) -> None:
    """One camera and every third guard do not opt in. The clients must be stopped."""
    record = venue.record
    camera_ids = generator.sample([d for d in DEVICE_IDS if d not in SCREEN_IDS], CAMERA_COUNT)
    for device_id, device in devices.items():
        role, others = device.roles[0], [d for d in camera_ids if d != device_id]
        role.sources = others if device_id in SCREEN_IDS else generator.sample(others, 2)
        role.is_publisher = device_id in camera_ids
        if role.is_publisher:
            role.has_previews = device_id != camera_ids[0]
    devices[SCREEN_IDS[0]].roles += [
        MediaRole(camera_ids),
        MediaRole(camera_ids, is_slow=True, has_previews=True),
    ]
    rate_kbps = generator.choice(RATES_KBPS)
    venue.report_fault("shortage", DEVICE_IDS)
    venue.network.set_capacity(rate_kbps)
    start_time = record.get_time()
    await asyncio.gather(*(device.start_clients() for device in devices.values()))
    await asyncio.sleep(2 * STEP_S)
    paused_ids = [*camera_ids[1:3], SCREEN_IDS[0]]
    venue.report_fault("pause", paused_ids)
    await asyncio.gather(*(venue.nodes[device_id].pause(PAUSE_S) for device_id in paused_ids))
    venue.report_fault("kill_keep", camera_ids[3:5])
    await asyncio.gather(*(devices[device_id].kill() for device_id in camera_ids[3:5]))
    await asyncio.gather(*(devices[device_id].start() for device_id in camera_ids[3:5]))
    await asyncio.sleep(STEP_S)
    await restrict_video(venue)
    await asyncio.sleep(STEP_S)
    record.add_event("shortage_end", start_time=start_time, rate_kbps=rate_kbps)


async def restrict_video(venue: Venue) -> None:
    await venue.publish_change(SCREEN_IDS[0], "restrict", "screen")
    version = (await venue.nodes[SCREEN_IDS[0]].call_operation("get_status"))["roster_version"]
    for node in venue.nodes.values():
        await wait_for_result(
            node, "get_status", lambda s: s["roster_version"] == version, RECOVERY_TIMEOUT_S
        )
    venue.record.add_event("video_restricted")
