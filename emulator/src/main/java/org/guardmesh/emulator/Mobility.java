package org.guardmesh.emulator;

import java.util.SplittableRandom;

/**
 * Station positions: a post, which scripted moves shift, plus a patrol offset. Positions are
 * evaluated on demand, at multiples of {@link #STEP_US}.
 */
final class Mobility {
  /** A patrolling guard moves 2 cm in one step, and one in a surge about 30 cm. */
  static final long STEP_US = 20_000;

  private static final Point ORIGIN = new Point(0, 0);

  /** A straight movement at constant speed, followed by rest. */
  private record Leg(Point from, Point to, long startUs, long endUs) {
    double getProgress(long timeUs) {
      return timeUs >= endUs ? 1 : Math.max(timeUs - startUs, 0) / (double) (endUs - startUs);
    }

    double getXM(double progress) {
      return from.xM() + (to.xM() - from.xM()) * progress;
    }

    double getYM(double progress) {
      return from.yM() + (to.yM() - from.yM()) * progress;
    }
  }

  final double[] xM;
  final double[] yM;
  final double[] zM;
  final int[] levels;

  private final Patrol patrol;
  private final Leg[] postLegs;
  private final Leg[] patrolLegs;

  /** One stream for each station, so that a path does not depend on when it is evaluated. */
  private final SplittableRandom[] patrolRandoms;

  private final SplittableRandom scatterRandom;
  private long stepStartUs = Long.MIN_VALUE;

  Mobility(Venue venue, SplittableRandom random, long startUs) {
    int count = venue.stations().size();
    patrol = venue.patrol();
    xM = new double[count];
    yM = new double[count];
    zM = venue.stations().stream().mapToDouble(station -> station.elevation().zM()).toArray();
    levels = venue.stations().stream().mapToInt(station -> station.elevation().level()).toArray();
    postLegs = new Leg[count];
    patrolLegs = new Leg[count];
    patrolRandoms = new SplittableRandom[count];
    scatterRandom = random.split();
    for (int i = 0; i < count; i++) {
      Station station = venue.stations().get(i);
      boolean isPatrolling =
          station.kind() == Station.Kind.GUARD && patrol.speedMps() > 0 && patrol.radiusM() > 0;
      postLegs[i] = new Leg(station.post(), station.post(), startUs, startUs);
      patrolLegs[i] = new Leg(ORIGIN, ORIGIN, startUs, isPatrolling ? startUs : Long.MAX_VALUE / 2);
      patrolRandoms[i] = random.split();
    }
    advanceTo(startUs);
  }

  /** Updates {@link #xM} and {@link #yM}, and returns the time at which they next change. */
  long advanceTo(long timeUs) {
    if (timeUs >= stepStartUs + STEP_US) {
      stepStartUs = timeUs - Math.floorMod(timeUs, STEP_US);
      for (int i = 0; i < xM.length; i++) {
        updatePosition(i);
      }
    }
    return stepStartUs + STEP_US;
  }

  Point getPost(int station, long timeUs) {
    Leg leg = postLegs[station];
    double progress = leg.getProgress(timeUs);
    return new Point(leg.getXM(progress), leg.getYM(progress));
  }

  /** Starts moving a post from where it is at {@code timeUs}, ending any earlier move. */
  void movePost(
      int station, double dxM, double dyM, double scatterM, long timeUs, long durationUs) {
    Point from = getPost(station, timeUs);
    Point scatter = Distributions.drawInDisc(scatterRandom, scatterM);
    Point to = new Point(from.xM() + dxM + scatter.xM(), from.yM() + dyM + scatter.yM());
    postLegs[station] = new Leg(from, to, timeUs, timeUs + durationUs);
  }

  private void updatePosition(int station) {
    while (patrolLegs[station].endUs() <= stepStartUs) {
      Leg last = patrolLegs[station];
      Point waypoint = Distributions.drawInDisc(patrolRandoms[station], patrol.radiusM());
      double distanceM = last.to().getDistanceM(waypoint.xM(), waypoint.yM());
      long durationUs = Math.max((long) (distanceM / patrol.speedMps() * 1e6), STEP_US);
      patrolLegs[station] = new Leg(last.to(), waypoint, last.endUs(), last.endUs() + durationUs);
    }
    Leg post = postLegs[station];
    Leg offset = patrolLegs[station];
    double postProgress = post.getProgress(stepStartUs);
    double offsetProgress = offset.getProgress(stepStartUs);
    xM[station] = post.getXM(postProgress) + offset.getXM(offsetProgress);
    yM[station] = post.getYM(postProgress) + offset.getYM(offsetProgress);
  }
}
