package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.location.LocationService;
import org.guardmesh.core.service.presence.PresenceService.Contact;
import org.jspecify.annotations.Nullable;

/** Ranks the guards that command can send to an incident, from what a screen knows already. */
public final class NearestGuards {
  /** The typical length of a radio hop. */
  private static final double HOP_LENGTH_M = 20;

  /** A radio hop through a crowd is rarely longer. */
  private static final double MAX_HOP_LENGTH_M = 2 * HOP_LENGTH_M;

  /** The link state has only backbone links, so it can count this many hops between neighbors. */
  private static final int MAX_NEIGHBOR_HOP_COUNT = 4;

  /** The walk that takes as long as the stairs between two levels. The console has the same. */
  private static final double LEVEL_LENGTH_M = 25;

  /** What a guard's rank rests on. */
  public enum Basis {
    /** Fresh positions of both the guard and the incident. */
    POSITION,
    /** The radio hops to the device that raised the incident, which contradict the posts. */
    HOPS,
    /** An assigned post stands in for each missing position. */
    POST
  }

  /**
   * A guard in contact, with a page open.
   *
   * @param distanceM horizontal, between positions, or from an assigned post where there is none
   * @param levelDifference how many levels the guard is above the incident; negative if below
   * @param radiusM that of the guard's position, or 0 if it is unknown
   */
  public record Candidate(
      int deviceId,
      Basis basis,
      double distanceM,
      int levelDifference,
      @Nullable Integer hopCount,
      int radiusM) {
    /** The mean distance to a guard who may be anywhere in a circle exceeds that to its center. */
    private double estimateDistanceM() {
      return Math.hypot(
              basis == Basis.HOPS ? clampDistanceM(distanceM, hopCount) : distanceM, radiusM / 2.0)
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
   * @param positionAgeMs the age of {@code incidentPosition}
   */
  public List<Candidate> rankGuards(
      int senderId, @Nullable Position incidentPosition, long positionAgeMs)
      throws RefusedException {
    if (context.getConfig().role() != Role.SCREEN) {
      throw new RefusedException("forbidden", "only a screen has the roll call");
    }
    Member sender = directory.getRoster().findMember(senderId);
    if (sender == null) {
      throw new RefusedException("invalid", "device " + senderId + " is not enrolled");
    }
    Position origin = incidentPosition != null ? incidentPosition : sender.post();
    Map<Integer, Integer> hopCounts =
        incidentPosition != null && hasLeftPoint(senderId, incidentPosition, positionAgeMs)
            ? Map.of()
            : routing.countHops(senderId, this::isRadioLink);
    List<Candidate> candidates = new ArrayList<>();
    for (Contact contact : presence.getContacts()) {
      Member guard = directory.getRoster().findMember(contact.deviceId());
      if (guard != null && guard.id() != senderId && isAvailable(guard, contact)) {
        ReportedPosition position = findFreshPosition(contact);
        Position point = position != null ? position.position() : guard.post();
        Integer hopCount = hopCounts.get(guard.id());
        double distanceM = origin.getDistanceM(point);
        Basis fallback = clampDistanceM(distanceM, hopCount) != distanceM ? Basis.HOPS : Basis.POST;
        candidates.add(
            new Candidate(
                guard.id(),
                position != null && incidentPosition != null ? Basis.POSITION : fallback,
                distanceM,
                point.level() - origin.level(),
                hopCount,
                position == null ? 0 : position.radiusM()));
      }
    }
    candidates.sort(
        Comparator.comparingDouble(Candidate::estimateDistanceM)
            .thenComparingDouble(Candidate::distanceM)
            .thenComparing(Candidate::hopCount, Comparator.nullsLast(Comparator.naturalOrder())));
    return candidates;
  }

  /** Limits {@code postDistanceM} to the distances that are plausible for {@code hopCount}. */
  static double clampDistanceM(double postDistanceM, @Nullable Integer hopCount) {
    if (hopCount == null) {
      return postDistanceM;
    }
    double minDistanceM = (hopCount - MAX_NEIGHBOR_HOP_COUNT) * HOP_LENGTH_M;
    return Math.max(minDistanceM, Math.min(postDistanceM, hopCount * MAX_HOP_LENGTH_M));
  }

  /** Returns whether {@code deviceId} was over one hop from {@code point} within {@code ageMs}. */
  private boolean hasLeftPoint(int deviceId, Position point, long ageMs) {
    return presence.getContacts().stream()
        .filter(contact -> contact.deviceId() == deviceId)
        .map(Contact::position)
        .anyMatch(
            reported ->
                reported != null
                    && reported.ageMs() < ageMs
                    && reported.position().getDistanceM(point) > MAX_HOP_LENGTH_M);
  }

  private boolean isAvailable(Member member, Contact contact) {
    return member.role() == Role.GUARD
        && contact.isInContact()
        && contact.isPageOpen()
        && !directory.getRoster().isRevoked(member.id())
        && !directory.isSuspended(member.id())
        && !isAbandoned(member.id());
  }

  /**
   * Returns whether the last holder of {@code deviceId} left it by signing in on another device.
   */
  private boolean isAbandoned(int deviceId) {
    AssignmentTable table = directory.getAssignments();
    Assignment holder = table.find(deviceId, AssignmentBody.Slot.HOLDER);
    return holder != null
        && holder.body() instanceof AssignmentBody.SignIn signIn
        && table.findSignIn(deviceId) == null
        && directory.getRoster().findPerson(signIn) != null;
  }

  private static @Nullable ReportedPosition findFreshPosition(Contact contact) {
    ReportedPosition reported = contact.position();
    return reported != null && reported.ageMs() <= LocationService.MAX_FRESH_AGE_MS
        ? reported
        : null;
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
