"""Changes pins on two partitioned screens, and kills each as its last change is answered."""

import asyncio
import random
from collections.abc import Awaitable, Callable

from roster import DEVICE_IDS, SCREEN_IDS
from venue import Node, Venue

ROUND_COUNT = 3
# No deadline is documented. Screens repeat their pins at least every 3 s.
MERGE_TIMEOUT_S = 10


async def get_pins(screen: Node) -> list[int]:
    return sorted((await screen.call_operation("get_feeds"))["pinned_sources"])


async def set_pinned(screen: Node, source: int, is_pinned: bool) -> None:
    fields = {"source": source, "pinned": is_pinned}
    reply = await screen.call_operation("set_pinned", **fields)
    screen.record.add_event("pin_change", device=screen.id, durable=reply["durable"], **fields)


async def record_pins(screen: Node, kind: str) -> None:
    screen.record.add_event(kind, device=screen.id, sources=await get_pins(screen))


async def run_pin_stage(
    venue: Venue, restart_screen: Callable[[int], Awaitable[None]], generator: random.Random
) -> None:
    """In each round, a screen toggles three feeds, and contradicts the other on a fourth."""
    for _ in range(ROUND_COUNT):
        first, second = (venue.nodes[screen_id] for screen_id in generator.sample(SCREEN_IDS, 2))
        shared_source, *sources = generator.sample(DEVICE_IDS[:10], 7)
        old_pins = await get_pins(first)
        venue.isolate_device(first.id)
        for screen, own_sources in ((first, sources[:3]), (second, sources[3:])):
            await set_pinned(screen, shared_source, screen.id == SCREEN_IDS[0])
            for source in own_sources:
                await set_pinned(screen, source, source not in old_pins)
            await restart_screen(screen.id)
            await record_pins(screen, "pins_restored")
        venue.set_links(venue.links)
        deadline = venue.record.get_time() + MERGE_TIMEOUT_S
        while await get_pins(first) != await get_pins(second):
            if venue.record.get_time() > deadline:
                break
            await asyncio.sleep(0.2)
        for screen in (first, second):
            await record_pins(screen, "pins_merged")
