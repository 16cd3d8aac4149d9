package org.guardmesh.core.platform;

import java.util.List;
import java.util.Set;

/**
 * A device's identity and interfaces.
 *
 * @param deviceId 1 to 65,535
 * @param talkgroups the groups that the device listens to at boot
 * @param post the assigned post in venue coordinates, for display only: no routing decision reads
 *     it
 * @param media the interfaces that the device has
 * @param relayAddresses the uplink addresses of the venue's relays
 */
public record NodeConfig(
    int deviceId,
    String name,
    Role role,
    List<String> talkgroups,
    Position post,
    Set<Medium> media,
    List<Long> relayAddresses) {}
