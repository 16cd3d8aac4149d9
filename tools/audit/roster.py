"""The venue's devices, staff and talkgroups, before and after the run's roster change."""

import random

# Two rows of devices: IDs 1 and 2 form the first column, and the screens form the last.
DEVICE_IDS = list(range(1, 21))
SCREEN_IDS = [19, 20]
RECORDER_ID = 20
ZONES = ["north", "south"]
EMERGENCY_CHANNELS = [f"emergency-{device_id}" for device_id in DEVICE_IDS]
# The change renames these devices, and moves them to the other zone.
MOVED_IDS = [2, 7, 12, 14]
PRIVATE_TALKGROUP = "supervisors"
# These are members both before and after the change.
PRIVATE_TALKER_IDS = [1, 9, 17, 19]
REMOVED_MEMBER_ID, ADDED_MEMBER_ID = 5, 13
# Guards that are never members. Only they sign in, because a holder replaces private talkgroups.
OUTSIDER_IDS = sorted(
    {*DEVICE_IDS} - {*SCREEN_IDS, *PRIVATE_TALKER_IDS, REMOVED_MEMBER_ID, ADDED_MEMBER_ID}
)
STAFF_CODES = [str(code) for code in range(500_001, 500_151)]


def get_column(device_id: int) -> int:
    return (device_id - 1) // 2


def get_talkgroups(device_id: int, is_changed: bool) -> list[str]:
    zone_index = (device_id % 3 // 2) ^ (is_changed and device_id in MOVED_IDS)
    zones = ZONES if device_id in SCREEN_IDS else [ZONES[zone_index]]
    member_ids = [*PRIVATE_TALKER_IDS, ADDED_MEMBER_ID if is_changed else REMOVED_MEMBER_ID]
    return zones + [PRIVATE_TALKGROUP] * (device_id in member_ids)


def list_audible_talkgroups(is_changed: bool) -> list[tuple[int, list[str]]]:
    """Every device also hears its private calls, and the screens select all emergency channels."""
    return [
        (
            device_id,
            [*get_talkgroups(device_id, is_changed), f"call-{device_id}"]
            + EMERGENCY_CHANNELS * (device_id in SCREEN_IDS),
        )
        for device_id in DEVICE_IDS
    ]


def choose_talkgroup(device_id: int, generator: random.Random) -> str:
    zone = generator.choice([name for name in get_talkgroups(device_id, False) if name in ZONES])
    callee_id = (device_id + 6) % len(DEVICE_IDS) + 1
    weights = {zone: 5, f"emergency-{device_id}": 2, f"call-{callee_id}": 1}
    weights[PRIVATE_TALKGROUP] = 6 if device_id in PRIVATE_TALKER_IDS else 0
    return generator.choices(list(weights), list(weights.values()))[0]


def is_private(talkgroup: str) -> bool:
    return talkgroup == PRIVATE_TALKGROUP or talkgroup.startswith("call-")


def get_staff_name(code: str) -> str:
    return f"Steward {code}"


def format_roster(is_changed: bool) -> str:
    rows = ["id,name,role,x_m,y_m,radio,talkgroups"]
    for device_id in DEVICE_IDS:
        name = "Renamed" if is_changed and device_id in MOVED_IDS else "Device"
        role = "screen" if device_id in SCREEN_IDS else "guard"
        post = f"{get_column(device_id) * 20},{device_id % 2 * 10}"
        talkgroups = " ".join(get_talkgroups(device_id, is_changed))
        rows.append(f"{device_id},{name} {device_id},{role},{post},true,{talkgroups}")
    return "\n".join([*rows, ""])


def format_staff() -> str:
    rows = [f"s{code},{get_staff_name(code)},all,{code}" for code in STAFF_CODES]
    return "\n".join(["staff_id,name,talkgroups,code", *rows, ""])
