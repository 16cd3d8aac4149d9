package org.guardmesh.core.service.footage;

/**
 * A period whose video or speech a client could not hand over, so that the footage lacks it.
 *
 * @param startUs on this device's monotonic clock, as is {@code endUs}
 * @param cause a short description for the export's timeline
 */
public record Discard(boolean isVoice, long startUs, long endUs, String cause) {}
