"""Random venues: the guards' posts, a few walls and the position of command."""

import itertools
import math
import random

Point = tuple[float, float]
Wall = tuple[Point, Point]
Capsule = tuple[Point, Point, float]  # The area within a half width of a segment.

LINK_M = 13  # Posts this close stay within the field profile's 16.8 m link for most of a patrol.
WALL_CLEARANCE_M = 3.5


def compute_segment_distance(point: Point, start: Point, end: Point) -> float:
    dx, dy = end[0] - start[0], end[1] - start[1]
    fraction = min(
        1, max(0, ((point[0] - start[0]) * dx + (point[1] - start[1]) * dy) / (dx * dx + dy * dy))
    )
    return math.dist(point, (start[0] + fraction * dx, start[1] + fraction * dy))


def do_segments_cross(first: Wall, second: Wall) -> bool:
    def get_side(segment: Wall, point: Point) -> float:
        (x1, y1), (x2, y2) = segment
        return (x2 - x1) * (point[1] - y1) - (y2 - y1) * (point[0] - x1)

    return (
        get_side(first, second[0]) * get_side(first, second[1]) < 0
        and get_side(second, first[0]) * get_side(second, first[1]) < 0
    )


def draw_bowl(rng: random.Random) -> tuple[list[Capsule], Point]:
    """Return a ring of stands, with a tunnel to a car park."""
    radius_x, radius_y, half_width = rng.uniform(85, 110), rng.uniform(65, 85), rng.uniform(20, 28)
    corners = [
        (radius_x * math.cos(i * math.pi / 8), radius_y * math.sin(i * math.pi / 8))
        for i in range(17)
    ]
    tunnel_end = (radius_x + rng.uniform(70, 100), 0.0)
    capsules = [(start, end, half_width) for start, end in itertools.pairwise(corners)]
    capsules += [(corners[0], tunnel_end, 9), (tunnel_end, (tunnel_end[0] + 40, 0.0), 28)]
    return capsules, corners[rng.randrange(5, 13)]


def draw_terminal(rng: random.Random) -> tuple[list[Capsule], Point]:
    """Return a long concourse with piers."""
    length = rng.uniform(380, 480)
    capsules: list[Capsule] = [((0.0, 0.0), (length, 0.0), rng.uniform(20, 26))]
    for index in range(3):
        x = length * (index + rng.uniform(0.2, 0.8)) / 3
        capsules.append(
            ((x, 0.0), (x, rng.choice((-1, 1)) * rng.uniform(90, 140)), rng.uniform(12, 17))
        )
    return capsules, (length * rng.uniform(0.2, 0.5), 0.0)


def draw_grounds(rng: random.Random) -> tuple[list[Capsule], Point]:
    """Return open fields, joined by wide paths."""
    centers, heading = [(0.0, 0.0)], 0.0
    for _ in range(3):
        heading += rng.uniform(-1.2, 1.2)
        distance = rng.uniform(100, 130)
        centers.append(
            (
                centers[-1][0] + distance * math.cos(heading),
                centers[-1][1] + distance * math.sin(heading),
            )
        )
    capsules = [(start, end, rng.uniform(14, 22)) for start, end in itertools.pairwise(centers)]
    capsules += [(center, (center[0] + 10, center[1]), rng.uniform(38, 52)) for center in centers]
    return capsules, rng.choice(centers[:2])


LAYOUTS = (draw_bowl, draw_terminal, draw_grounds)


def draw_posts(rng: random.Random, capsules: list[Capsule]) -> list[Point]:
    """Return a jittered hexagonal grid, with two gates that are twice as dense."""
    spacing = rng.uniform(6.4, 7.4)
    reach = max(
        abs(value) + half_width for *ends, half_width in capsules for end in ends for value in end
    )
    steps = range(-int(reach / spacing * 1.2), int(reach / spacing * 1.2) + 1)
    grid = [
        ((column + row % 2 / 2) * spacing, row * spacing * 0.866)
        for row in steps
        for column in steps
    ]
    posts = [
        point
        for point in grid
        if any(
            compute_segment_distance(point, start, end) <= half_width
            for start, end, half_width in capsules
        )
    ]
    for gate in rng.sample(posts, 2):
        posts += [
            (x + spacing / 2, y + spacing / 3) for x, y in posts if math.dist((x, y), gate) < 18
        ]
    return [(round(x + rng.uniform(-2, 2), 1), round(y + rng.uniform(-2, 2), 1)) for x, y in posts]


def is_connected(posts: list[Point], walls: list[Wall]) -> bool:
    unvisited, frontier = set(posts[1:]), [posts[0]]
    while frontier:
        post = frontier.pop()
        linked = [
            other
            for other in unvisited
            if math.dist(post, other) <= LINK_M
            and not any(do_segments_cross((post, other), wall) for wall in walls)
        ]
        unvisited.difference_update(linked)
        frontier += linked
    return not unvisited


def draw_venue(rng: random.Random, layout_index: int) -> tuple[list[Point], list[Wall], Point]:
    """Return the guards' posts from west to east, the walls, and the position of command."""
    while True:
        capsules, command = LAYOUTS[layout_index % len(LAYOUTS)](rng)
        posts, walls = draw_posts(rng, capsules), []
        for x, y in rng.sample([post for post in posts if math.dist(post, command) > 40], 4):
            angle, length = rng.uniform(0, math.tau), rng.uniform(10, 22)
            walls.append(
                (
                    (x, y),
                    (
                        round(x + length * math.cos(angle), 1),
                        round(y + length * math.sin(angle), 1),
                    ),
                )
            )
        posts = sorted(
            post
            for post in set(posts)
            if all(compute_segment_distance(post, *wall) > WALL_CLEARANCE_M for wall in walls)
        )
        if is_connected(posts, walls):
            return posts, walls, command
