package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.presence.PresenceService.Contact;
import org.jspecify.annotations.Nullable;

/** Ranks the guards that command can send to an incident, from what a screen knows already. */
public final class NearestGuards {
  /** The console marks older positions as stale. */
  private static final long MAX_POSITION_AGE_MS = 120_000;

  /** The typical length of a radio hop, which orders hop counts among distances. */
  private static final double HOP_LENGTH_M = 20;

  /** The walk that takes as long as the stairs between two levels. The console has the same. */
  private static final double LEVEL_LENGTH_M = 25;

  /** What a guard's rank rests on. */
  public enum Basis {
    /** Fresh positions of both the guard and the incident. */
    POSITION,
    /** The radio hops between the guard and the device that raised the incident. */
    HOPS,
    /** Neither is known, so an assigned post stands in for each missing position. */
    POST
  }

  /**
   * A guard in contact, with a page open.
   *
   * @param distanceM horizontal, between positions, or from an assigned post where there is none
   * @param levelDifference how many levels the guard is above the incident; negative if below
   */
  public record Candidate(
      int deviceId,
      Basis basis,
      double distanceM,
      int levelDifference,
      @Nullable Integer hopCount) {
    private double estimateDistanceM() {
      return (basis == Basis.HOPS && hopCount != null ? hopCount * HOP_LENGTH_M : distanceM)
          + Math.abs(levelDifference) * LEVEL_LENGTH_M;
    }
  }

  private final NodeContext context;
  private final Directory directory;
  private final RoutingService routing;
  private final PresenceService presence;

  public NearestGuards(
      NodeContext context, Directory directory, RoutingService routing, PresenceService presence) {
    this.context = context;
    this.directory = directory;
    this.routing = routing;
    this.presence = presence;
  }

  /**
   * Returns the other guards, nearest first.
   *
   * @param senderId the device that raised the incident
   * @param incidentPosition null if only the sender's post is known
   */
  public List<Candidate> rankGuards(int senderId, @Nullable Position incidentPosition)
      throws RefusedException {
    if (context.getConfig().role() != Role.SCREEN) {
      throw new RefusedException("forbidden", "only a screen has the roll call");
    }
    Member sender = directory.getRoster().findMember(senderId);
    if (sender == null) {
      throw new RefusedException("invalid", "device " + senderId + " is not enrolled");
    }
    Position origin = incidentPosition != null ? incidentPosition : sender.post();
    Map<Integer, Integer> hopCounts = routing.countHops(senderId, this::isRadioLink);
    List<Candidate> candidates = new ArrayList<>();
    for (Contact contact : presence.getContacts()) {
      Member guard = directory.getRoster().findMember(contact.deviceId());
      if (guard != null && guard.id() != senderId && isAvailable(guard, contact)) {
        Position position = findFreshPosition(contact);
        Position point = position != null ? position : guard.post();
        Integer hopCount = hopCounts.get(guard.id());
        Basis fallback = hopCount != null ? Basis.HOPS : Basis.POST;
        candidates.add(
            new Candidate(
                guard.id(),
                position != null && incidentPosition != null ? Basis.POSITION : fallback,
                origin.getDistanceM(point),
                point.level() - origin.level(),
                hopCount));
      }
    }
    candidates.sort(
        Comparator.comparingDouble(Candidate::estimateDistanceM)
            .thenComparingDouble(Candidate::distanceM));
    return candidates;
  }

  private boolean isAvailable(Member member, Contact contact) {
    return member.role() == Role.GUARD
        && contact.isInContact()
        && contact.isPageOpen()
        && !directory.getRoster().isRevoked(member.id())
        && !directory.isSuspended(member.id());
  }

  private static @Nullable Position findFreshPosition(Contact contact) {
    ReportedPosition reported = contact.position();
    return reported != null && reported.ageMs() <= MAX_POSITION_AGE_MS ? reported.position() : null;
  }

  /** A cable or an uplink joins devices at any distance, so it says nothing about proximity. */
  private boolean isRadioLink(int firstId, int secondId) {
    Member first = directory.getRoster().findMember(firstId);
    Member second = directory.getRoster().findMember(secondId);
    return first != null
        && second != null
        && first.role() != Role.RELAY
        && second.role() != Role.RELAY
        && !(first.role().isWired() && second.role().isWired());
  }
}
