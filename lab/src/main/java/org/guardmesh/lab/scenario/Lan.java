package org.guardmesh.lab.scenario;

/**
 * A LAN other than the main one, which has the wired devices that no such LAN lists.
 *
 * @param linked whether a link joins it to the main LAN, so that both are one broadcast domain
 */
public record Lan(String name, DeviceIds devices, boolean linked) {}
