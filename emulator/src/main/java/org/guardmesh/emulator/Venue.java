package org.guardmesh.emulator;

import java.util.List;

/** Everything that defines a {@link Network} before the first action. */
public record Venue(
    List<Station> stations,
    List<Wall> walls,
    RadioProfile radio,
    Patrol patrol,
    List<Cell> cells,
    List<DeadZone> deadZones) {}
