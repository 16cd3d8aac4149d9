"""Captures footage and photos that only an upload can deliver, and reads them from an export."""

import asyncio
import base64
import random
import re
import shutil

from device import Device
from final_stages import RECORDING_PATH, export_recording, read_export_rows
from media_client import SPEECH_BYTES, hash_payload
from roster import DEVICE_IDS, RECORDER_ID
from venue import Venue

JPEG_START, JPEG_END = b"\xff\xd8\xff\xe0", b"\xff\xd9"
MAX_PHOTO_BYTES = 48_000
OUTAGE_S = 5
# No deadline is documented.
PHOTO_TIMEOUT_S = 30


async def restart_device(device: Device, downtime_s: float = 0) -> None:
    device.node.venue.report_fault("kill_keep", [device.node.id])
    await device.kill()
    await asyncio.sleep(downtime_s)
    await device.start()


async def add_photo(device: Device, generator: random.Random) -> None:
    """Kills the device at the reply, and submits the photo's alert after the restart."""
    size = generator.randint(1000, MAX_PHOTO_BYTES) - len(JPEG_START + JPEG_END)
    jpeg = JPEG_START + generator.randbytes(size) + JPEG_END
    node = device.node
    reply = await node.call_operation("add_photo", jpeg=base64.b64encode(jpeg).decode())
    await restart_device(device)
    subject = reply["subject"]
    node.record.add_event("photo", device=node.id, subject=subject, hash=hash_payload(jpeg))
    # The alert client's session starts in the next iteration of the event loop.
    await asyncio.sleep(0)
    device.alerts.submit_alerts(1, subject=subject)


async def run_footage_stage(
    venue: Venue, devices: dict[int, Device], camera_ids: list[int], generator: random.Random
) -> None:
    """Cuts off and kills a camera, exports without it, and then kills the recorder."""
    camera_id = generator.choice(camera_ids)
    venue.isolate_device(camera_id)
    await asyncio.sleep(OUTAGE_S)
    await add_photo(devices[camera_id], generator)
    selection = ("--device", str(camera_id), "--output", "early-export")
    await venue.run_command("incident", "export", RECORDING_PATH, *selection)
    rows = read_export_rows(venue.directory / "early-export")
    kinds = sorted({row["event"] for row in rows if row["device"] == str(camera_id)})
    venue.record.add_event("early_export", device=camera_id, kinds=kinds)
    venue.set_links(venue.links)
    await asyncio.sleep(generator.uniform(1, 3))
    await asyncio.gather(
        restart_device(devices[RECORDER_ID], OUTAGE_S), add_photo(devices[DEVICE_IDS[0]], generator)
    )


async def fetch_photo(venue: Venue, reader_id: int, sender_id: int, subject: str) -> None:
    node, deadline = venue.nodes[reader_id], venue.record.get_time() + PHOTO_TIMEOUT_S
    jpeg = None
    while not jpeg and venue.record.get_time() < deadline:
        jpeg = (await node.call_operation("get_photo", sender=sender_id, subject=subject))["jpeg"]
        await asyncio.sleep(0.2)
    photo_hash = jpeg and hash_payload(base64.b64decode(jpeg))
    venue.record.add_event("photo_fetch", device=reader_id, subject=subject, hash=photo_hash)


async def export_footage(venue: Venue, generator: random.Random) -> None:
    """Also records the export's speech and photos, and whether a changed copy verifies."""
    record, directory = venue.record, venue.directory / "export"
    await export_recording(venue, DEVICE_IDS)
    for photo in list(record.select_events("photo")):
        await fetch_photo(venue, DEVICE_IDS[8], photo["device"], photo["subject"])
    for row in read_export_rows(directory):
        if row["event"] == "photo":
            photo_hash = hash_payload((directory / row["file"]).read_bytes())
            record.add_event("export_photo", device=int(row["device"]), hash=photo_hash)
        elif row["event"] == "voice":
            # WebM stores each frame unchanged.
            content = (directory / row["file"]).read_bytes()
            offsets = (match.start() for match in re.finditer(b"<speech ", content))
            hashes = [hash_payload(content[offset : offset + SPEECH_BYTES]) for offset in offsets]
            fields = {"staff_id": row["staff_id"], "hashes": hashes}
            record.add_event("export_voice", device=int(row["device"]), **fields)
    copy = shutil.copytree(directory, venue.directory / "changed-export")
    path = generator.choice(sorted(copy.iterdir()))
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    try:
        await venue.run_command("incident", "verify", copy.name)
        record.add_event("changed_export", file=path.name, is_verified=True)
    except ChildProcessError:
        record.add_event("changed_export", file=path.name, is_verified=False)
    shutil.rmtree(copy)
