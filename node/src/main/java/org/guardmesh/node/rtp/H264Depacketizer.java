package org.guardmesh.node.rtp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.codec.H264Units;
import org.jspecify.annotations.Nullable;

/**
 * H.264 over RTP in single-unit or non-interleaved mode (RFC 6184). Every keyframe gets the latest
 * parameter sets, because a viewer can start at any of them.
 */
final class H264Depacketizer implements Depacketizer {
  static final int FRAGMENT = 28;
  static final int FIRST_FRAGMENT_BIT = 0x80;
  static final int LAST_FRAGMENT_BIT = 0x40;

  private static final int DELIMITER = 9;
  private static final int AGGREGATE = 24;
  private static final int FORBIDDEN_BIT = 0x80;
  private static final Set<Integer> INTERLEAVED_TYPES = Set.of(25, 26, 27, 29);

  /** The first bytes of H.265's trailing picture, VPS, SPS, PPS, aggregate and fragment. */
  private static final Set<Integer> H265_HEADERS = Set.of(0x02, 0x40, 0x42, 0x44, 0x60, 0x62);

  private static final Set<Integer> PROFILES = Set.of(66, 77, 88, 100, 110, 122, 244);
  private static final int MIN_LEVEL = 9;
  private static final int MAX_LEVEL = 62;

  /** A recovery point message (H.264, section D.1.8) with a {@code recovery_frame_cnt} of 0. */
  private static final byte[] IMMEDIATE_RECOVERY_POINT = {6, 6, 1, (byte) 0xc4, (byte) 0x80};

  /**
   * An I picture this long after a keyframe counts as one. An encoder that does send IDR pictures
   * codes an earlier scene cut as an I picture, whose successors may reference older ones.
   */
  private static final int MIN_INTRA_DISTANCE = 25;

  /** Timestamps that are closer than this belong to the units of one picture. */
  private static final int MIN_PICTURE_INTERVAL_TICKS = 300;

  private static final Comparator<byte[]> SET_ORDER =
      Comparator.comparingInt(H264Units::getType).thenComparingInt(H264Units::getParameterSetId);

  private final Set<byte[]> storedSets = new TreeSet<>(SET_ORDER);

  /** These wait for the next slice, because the picture before them may still be open. */
  private final Set<byte[]> pendingSets = new TreeSet<>(SET_ORDER);

  private final WireWriter fragments = new WireWriter();
  private @Nullable ReceivedPacket lastFragment;
  private boolean isSkippingFragments;
  private @Nullable Part previousSlice;

  /** Whether the open picture has the slice with its first macroblock. */
  private boolean hasFirstSlice;

  private boolean usesArbitraryOrder;
  private long keyframeDistance = MIN_INTRA_DISTANCE;

  H264Depacketizer(List<byte[]> parameterSets) {
    parameterSets.stream()
        .filter(H264Units::isParameterSet)
        .forEach(set -> putSet(storedSets, set));
  }

  @Override
  public boolean hasSlices() {
    return true;
  }

  @Override
  public VideoFormat getFormat() {
    return VideoFormat.H264;
  }

  /** Looks for a sequence parameter set or the start of an IDR picture in any kind of packet. */
  static boolean hasSignature(byte[] payload) {
    int type = H264Units.getType(payload);
    if ((payload[0] & FORBIDDEN_BIT) != 0) {
      return false;
    } else if (type == FRAGMENT) {
      if (payload.length < 2 || (payload[1] & FIRST_FRAGMENT_BIT) == 0) {
        return false;
      }
      byte[] unit = Arrays.copyOfRange(payload, 1, payload.length);
      unit[0] = (byte) toUnitHeader(payload[0], payload[1]);
      return hasSignatureUnit(unit);
    }
    try {
      return type == AGGREGATE
          ? splitAggregate(payload).stream().anyMatch(H264Depacketizer::hasSignatureUnit)
          : hasSignatureUnit(payload);
    } catch (MalformedException truncated) {
      return false;
    }
  }

  private static boolean hasSignatureUnit(byte[] bytes) {
    return splitAtStartCodes(bytes).stream()
        .filter(unit -> unit.length > 3 && H264Units.isReference(unit))
        .anyMatch(
            unit ->
                H264Units.getType(unit) == H264Units.IDR_SLICE
                    ? H264Units.isFirstSlice(unit) && H264Units.isIntraPicture(List.of(unit))
                    : H264Units.getType(unit) == H264Units.SEQUENCE_PARAMETERS
                        && PROFILES.contains(unit[1] & 0xff)
                        && (unit[2] & 3) == 0
                        && unit[3] >= MIN_LEVEL
                        && unit[3] <= MAX_LEVEL);
  }

  private static int toUnitHeader(int packetHeader, int fragmentHeader) {
    return (packetHeader & 0xe0) | (fragmentHeader & 0x1f);
  }

  /** Some cameras send several units as one, with start codes. */
  private static List<byte[]> splitAtStartCodes(byte[] bytes) {
    return H264Units.splitUnits(H264Units.joinUnits(List.of(bytes)));
  }

  private static List<byte[]> splitAggregate(byte[] payload) {
    WireReader reader = new WireReader(payload, 1, payload.length - 1);
    List<byte[]> units = new ArrayList<>();
    // Some senders pad an aggregate with zeros.
    while (reader.getRemaining() > 2) {
      units.add(reader.readBytes(reader.readU16()));
    }
    return units;
  }

  @Override
  public void addPacket(ReceivedPacket packet, Consumer<Part> output) {
    byte[] payload = packet.packet().payload();
    WireReader reader = new WireReader(payload);
    int header = reader.readU8();
    int type = header & 0x1f;
    if (H265_HEADERS.contains(header) && payload.length > 1 && payload[1] == 1) {
      throw new MalformedException(VideoFormat.H265.discardCause);
    } else if ((header & FORBIDDEN_BIT) != 0) {
      throw new MalformedException("it is not H.264; check rtp_video_codec");
    } else if (INTERLEAVED_TYPES.contains(type)) {
      throw new MalformedException(
          "H.264 packet type " + type + " is of interleaved mode; use packetization-mode 0 or 1");
    } else if (type == FRAGMENT) {
      addFragment(header, reader, packet, output);
    } else if (type < AGGREGATE) {
      flushFragments(output);
      addUnits(payload, packet, output);
    } else if (type == AGGREGATE) {
      flushFragments(output);
      splitAggregate(payload).forEach(unit -> addUnits(unit, packet, output));
    }
  }

  private void addFragment(
      int header, WireReader reader, ReceivedPacket packet, Consumer<Part> output) {
    int flags = reader.readU8();
    if ((flags & FIRST_FRAGMENT_BIT) != 0) {
      flushFragments(output);
      fragments.writeU8(toUnitHeader(header, flags));
    } else if (isSkippingFragments) {
      return;
    } else if (lastFragment == null) {
      throw new MalformedException("an H.264 unit lacks its first fragment");
    }
    fragments.writeBytes(reader.readBytes(reader.getRemaining()));
    lastFragment = packet;
    if ((flags & LAST_FRAGMENT_BIT) != 0) {
      flushFragments(output);
    }
  }

  @Override
  public int getFragmentBytes() {
    return fragments.getSize();
  }

  @Override
  public void flushFragments(Consumer<Part> output) {
    ReceivedPacket source = lastFragment;
    byte[] unit = fragments.toByteArray();
    discardFragments();
    isSkippingFragments = false;
    if (source != null) {
      addUnits(unit, source, output);
    }
  }

  @Override
  public void discardFragments() {
    fragments.truncate(0);
    lastFragment = null;
    isSkippingFragments = true;
  }

  /** Leaves out filler and the units of extensions, as a decoder ignores them. */
  private void addUnits(byte[] bytes, ReceivedPacket source, Consumer<Part> output) {
    for (byte[] unit : splitAtStartCodes(bytes)) {
      int type = H264Units.getType(unit);
      if (H264Units.hasSliceHeader(unit)) {
        Part slice = new Part(findRole(unit, source), 0, unit, source);
        hasFirstSlice =
            H264Units.isFirstSlice(unit) || (hasFirstSlice && slice.role() == Role.CONTINUATION);
        previousSlice = slice;
        output.accept(slice);
        pendingSets.forEach(set -> putSet(storedSets, set));
        pendingSets.clear();
      } else if (type >= 1 && type < H264Units.IDR_SLICE) {
        output.accept(new Part(Role.CONTINUATION, 0, unit, source));
      } else if (H264Units.isParameterSet(unit)) {
        putSet(pendingSets, unit);
        output.accept(new Part(Role.PARAMETERS, 0, unit, source));
      } else if (type > H264Units.IDR_SLICE && type <= DELIMITER) {
        output.accept(new Part(Role.PREFIX, 0, unit, source));
      }
    }
  }

  /** With arbitrary slice order, only its header shows that {@code slice} starts a picture. */
  private Role findRole(byte[] slice, ReceivedPacket source) {
    Part previous = previousSlice;
    boolean hasNewTimestamp =
        previous == null
            || Math.abs(
                    (long) (source.packet().timestamp() - previous.source().packet().timestamp()))
                >= MIN_PICTURE_INTERVAL_TICKS;
    boolean isNewPicture =
        previous == null
            || (hasNewTimestamp
                && !H264Units.mayShareAPicture(List.copyOf(storedSets), previous.bytes(), slice));
    if (H264Units.isFirstSlice(slice)
        && (hasFirstSlice || isNewPicture || (hasNewTimestamp && !usesArbitraryOrder))) {
      return usesArbitraryOrder ? Role.UNORDERED_START : Role.START;
    }
    return isNewPicture ? Role.UNORDERED_START : Role.CONTINUATION;
  }

  @Override
  public boolean mayBeComplete(List<Part> parts) {
    return parts.stream().map(Part::bytes).anyMatch(H264Units::isFirstSlice);
  }

  @Override
  public Picture joinPicture(List<Part> parts) {
    List<byte[]> units = new ArrayList<>(parts.stream().map(Part::bytes).toList());
    // Few decoders accept arbitrary slice order, and the order does not affect the picture.
    usesArbitraryOrder |= H264Units.sortSlices(units);
    byte[] delimiter = H264Units.findUnit(units, DELIMITER);
    units.removeIf(unit -> H264Units.getType(unit) == DELIMITER);
    boolean isKeyframe = H264Units.isRandomAccessPoint(units);
    if (!isKeyframe && keyframeDistance >= MIN_INTRA_DISTANCE && H264Units.isIntraPicture(units)) {
      // Decoders wait for an IDR picture or a recovery point.
      units.add(0, IMMEDIATE_RECOVERY_POINT);
      isKeyframe = true;
    }
    keyframeDistance = isKeyframe ? 1 : keyframeDistance + 1;
    String warning =
        H264Units.isBidirectional(units)
            ? "the pages skip B pictures; turn them off in the camera"
            : null;
    if (isKeyframe) {
      units.removeIf(H264Units::isParameterSet);
      units.addAll(0, H264Units.selectParameterSets(List.copyOf(storedSets), units));
      if (H264Units.findUnit(units, H264Units.SEQUENCE_PARAMETERS) == null
          || H264Units.findUnit(units, H264Units.PICTURE_PARAMETERS) == null) {
        warning = "viewers cannot decode without an SPS and a PPS; set rtp_h264_parameter_sets";
      }
    }
    if (delimiter != null) {
      units.add(0, delimiter);
    }
    return new Picture(isKeyframe, 0, H264Units.joinUnits(units), warning);
  }

  /** Replaces any set with the type and the ID of {@code set}. */
  private static void putSet(Set<byte[]> sets, byte[] set) {
    sets.remove(set);
    sets.add(set);
  }
}
