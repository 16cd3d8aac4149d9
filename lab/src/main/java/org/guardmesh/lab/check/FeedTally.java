package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Accumulates one {@link FeedResult}. */
final class FeedTally {
  /** The shares of a feed's guards, or of its screens. */
  static final class Shares {
    /** Of the time after the first frame. */
    final Share live = new Share();

    /** Of the requested time, less the allowance for each join. */
    final Share served = new Share();

    final Share visible = new Share();
  }

  final Map<Boolean, Shares> sharesByIsScreen = new HashMap<>();
  final List<FeedResult.Viewer> viewers = new ArrayList<>();
  final List<FeedResult.Stall> stalls = new ArrayList<>();
  boolean isOffered;
  int disconnectedViewerCount;

  Shares getShares(boolean isScreen) {
    return sharesByIsScreen.computeIfAbsent(isScreen, unused -> new Shares());
  }

  FeedResult createResult(int source) {
    return new FeedResult(
        source,
        isOffered,
        findLowest(sharesByIsScreen.values().stream().map(shares -> shares.served).toList()),
        findLowest(sharesByIsScreen.values().stream().map(shares -> shares.visible).toList()),
        viewers,
        disconnectedViewerCount,
        stalls);
  }

  private static double findLowest(List<Share> shares) {
    return shares.stream()
        .filter(Share::hasSamples)
        .mapToDouble(share -> Math.min(1, share.getValue()))
        .min()
        .orElse(0);
  }
}
