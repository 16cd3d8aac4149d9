package org.guardmesh.core.service.voice;

/**
 * Who hears a talker that holds the floor.
 *
 * @param hasSubscriber whether a device, usually a guard, receives the speech through its tree
 */
public record Audience(Command command, boolean hasSubscriber) {
  /** What becomes of the speech at command. */
  public enum Command {
    /** A screen plays it. */
    LISTENING,
    /** No screen has selected the talkgroup. */
    NOT_LISTENING,
    /** Command does not confirm that it arrives in time. */
    NOT_REACHED
  }
}
