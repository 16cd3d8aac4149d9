package org.guardmesh.core.airtime;

import java.util.List;

/**
 * The one order in which flows get airtime, packed into a number: the lower rank wins. It consists
 * of the {@link FlowClass}, the flow's start, its source and a slice. The source fixes all of them,
 * so every node computes the same order.
 *
 * <p>A stream is served up to a <i>level</i>: 0 is nothing, 1 its whole base layer or voice, and
 * each further level one slice of the frames of an enhancement layer.
 */
public final class FlowRank {
  public static final int BYTES = 7;
  public static final int SLICE_COUNT = 4;
  public static final int REFUSED_LEVEL = 0;
  public static final int BASE_LEVEL = 1;
  public static final int MAX_LAYER = 2;
  public static final int MAX_LEVEL = BASE_LEVEL + MAX_LAYER * SLICE_COUNT;
  public static final long MAX_START = 0xffff_ffffL;

  /** The cutoff that admits every rank. */
  public static final long NO_CUTOFF = (1L << (8 * BYTES)) - 1;

  private static final int SOURCE_SHIFT = 2;
  private static final int START_SHIFT = 18;
  private static final int CLASS_SHIFT = 50;
  private static final List<FlowClass> CLASSES = List.of(FlowClass.values());

  public static final long FIRST_VIDEO = getFirst(FlowClass.PINNED_BASE);

  static final long FIRST_UNPINNED_VIDEO = getFirst(FlowClass.EMERGENCY_BASE);
  static final long FIRST_ROUTINE_VIDEO = getFirst(FlowClass.BASE);

  private FlowRank() {}

  /** Returns the rank of a base layer or of voice. A lower {@code start} is older. */
  public static long create(FlowClass flowClass, long start, int source) {
    return getFirst(flowClass) | start << START_SHIFT | (long) source << SOURCE_SHIFT;
  }

  /** Returns the rank that precedes every flow of {@code flowClass}. */
  public static long getFirst(FlowClass flowClass) {
    return (long) flowClass.ordinal() << CLASS_SHIFT;
  }

  public static FlowClass getFlowClass(long rank) {
    return CLASSES.get((int) Math.min(CLASSES.size() - 1L, rank >>> CLASS_SHIFT));
  }

  public static long getStart(long rank) {
    return rank >>> START_SHIFT & MAX_START;
  }

  /** Returns the rank of one {@code level}, from 1, of the stream with {@code baseRank}. */
  public static long getLevelRank(long baseRank, int level) {
    if (level == BASE_LEVEL) {
      return baseRank;
    }
    return getFirst(getLayer(level) == 1 ? FlowClass.LAYER_1 : FlowClass.LAYER_2)
        | (baseRank & ((1L << CLASS_SHIFT) - 1))
        | (level - BASE_LEVEL - 1) % SLICE_COUNT;
  }

  /** Returns the layer that {@code level} belongs to, or -1 for {@link #REFUSED_LEVEL}. */
  public static int getLayer(int level) {
    return level <= BASE_LEVEL ? level - 1 : 1 + (level - BASE_LEVEL - 1) / SLICE_COUNT;
  }

  /** Returns the level of a layer's nth frame. Any number of slices is spread evenly in time. */
  public static int getFrameLevel(int layer, int frameIndex) {
    int slice = (frameIndex & 1) << 1 | (frameIndex >> 1 & 1);
    return layer == 0 ? BASE_LEVEL : BASE_LEVEL + 1 + (layer - 1) * SLICE_COUNT + slice;
  }

  /** Returns whether {@code rank} is a pin or an emergency, and {@code other} of a later class. */
  static boolean isPromoted(long other, long rank) {
    return rank < FIRST_ROUTINE_VIDEO && rank >>> CLASS_SHIFT < other >>> CLASS_SHIFT;
  }

  /**
   * Returns the key by which a sender orders chunks of {@code rank}. Previews are small and stand
   * in for the feeds that an overload has stopped, so they wait only for voice and pinned feeds.
   */
  public static long getSendOrder(long rank) {
    return getFlowClass(rank) == FlowClass.PREVIEW ? FIRST_UNPINNED_VIDEO - 1 : rank;
  }

  public static boolean isVoice(long rank) {
    return rank < FIRST_VIDEO;
  }

  public static int getSource(long rank) {
    return (int) (rank >>> SOURCE_SHIFT) & 0xffff;
  }
}
