package org.guardmesh.node.codec;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The NAL units of an H.264 picture, which the mesh carries in Annex B form. */
public final class H264Units {
  public static final int IDR_SLICE = 5;
  public static final int SEQUENCE_PARAMETERS = 7;
  public static final int PICTURE_PARAMETERS = 8;

  private static final int MAX_PARAMETER_SET_ID = 255;
  private static final int HEADER_BYTES = 24;
  private static final int BIDIRECTIONAL_SLICE_TYPE = 1;
  private static final int INTRA_SLICE_TYPE = 2;
  private static final int SUPPLEMENTAL_INFORMATION = 6;
  private static final int RECOVERY_POINT_MESSAGE = 6;
  private static final byte[] START_CODE = {0, 0, 0, 1};
  private static final Set<Integer> PROFILES_WITHOUT_CHROMA_FORMAT = Set.of(66, 77, 88);

  private H264Units() {}

  public static int getType(byte[] unit) {
    return unit[0] & 0x1f;
  }

  public static boolean isParameterSet(byte[] unit) {
    return getType(unit) == SEQUENCE_PARAMETERS || getType(unit) == PICTURE_PARAMETERS;
  }

  /** Returns the ID of a sequence or picture parameter set, or -1 if it has no valid one. */
  public static int getParameterSetId(byte[] unit) {
    int id = readHeaderField(unit, 0);
    return id <= MAX_PARAMETER_SET_ID ? id : -1;
  }

  /** Returns the Exp-Golomb code at {@code index} in a unit's header, or -1 if it is truncated. */
  private static int readHeaderField(byte[] unit, int index) {
    try {
      return skipHeaderFields(unit, index).readGolomb();
    } catch (MalformedException truncated) {
      return -1;
    }
  }

  /** Returns a reader of a unit's header after its first {@code count} Exp-Golomb codes. */
  private static BitReader skipHeaderFields(byte[] unit, int count) {
    BitReader bits =
        new BitReader(
            removeEmulationPrevention(Arrays.copyOf(unit, Math.min(unit.length, HEADER_BYTES))));
    bits.readBits(getType(unit) == SEQUENCE_PARAMETERS ? 32 : 8);
    for (int skipped = 0; skipped < count; skipped++) {
      bits.readGolomb();
    }
    return bits;
  }

  public static boolean hasSliceHeader(byte[] unit) {
    return getType(unit) == 1 || getType(unit) == 2 || getType(unit) == IDR_SLICE;
  }

  /** Returns whether {@code unit} is a slice whose {@code first_mb_in_slice} is 0. */
  public static boolean isFirstSlice(byte[] unit) {
    return hasSliceHeader(unit) && readHeaderField(unit, 0) == 0;
  }

  /** Returns whether {@code unit} has a {@code nal_ref_idc} above 0. */
  public static boolean isReference(byte[] unit) {
    return (unit[0] & 0x60) != 0;
  }

  /** Sorts the slices among {@code units} by position, and returns whether any was out of order. */
  public static boolean sortSlices(List<byte[]> units) {
    Comparator<byte[]> order =
        Comparator.comparingInt(unit -> hasSliceHeader(unit) ? readHeaderField(unit, 0) : -1);
    List<byte[]> slices = units.stream().filter(H264Units::hasSliceHeader).toList();
    boolean isUnordered = !slices.equals(slices.stream().sorted(order).toList());
    if (isUnordered) {
      units.sort(order);
    }
    return isUnordered;
  }

  /**
   * Returns false if the headers of two slices show different pictures (H.264, section 7.4.1.2.4).
   * {@code sets} has the parameter sets of {@code first}.
   */
  public static boolean mayShareAPicture(List<byte[]> sets, byte[] first, byte[] second) {
    if (getType(first) != getType(second) || isReference(first) != isReference(second)) {
      return false;
    }
    byte[] parameters = findUnit(selectParameterSets(sets, List.of(first)), SEQUENCE_PARAMETERS);
    if (parameters == null) {
      return true;
    }
    try {
      int bitCount = readFrameNumberBitCount(new BitReader(removeEmulationPrevention(parameters)));
      return readPictureNumber(first, bitCount) == readPictureNumber(second, bitCount);
    } catch (MalformedException truncated) {
      return true;
    }
  }

  /** Returns the {@code idr_pic_id} of an IDR slice, and the {@code frame_num} of any other. */
  private static int readPictureNumber(byte[] slice, int frameNumberBitCount) {
    BitReader bits = skipHeaderFields(slice, 3);
    int frameNumber = bits.readBits(frameNumberBitCount);
    return getType(slice) == IDR_SLICE ? bits.readGolomb() : frameNumber;
  }

  /** Returns whether each slice among {@code units} is an I slice. */
  public static boolean isIntraPicture(List<byte[]> units) {
    return readSliceTypes(units).allMatch(type -> type == INTRA_SLICE_TYPE);
  }

  /** Returns whether any slice among {@code units} is a B slice. */
  public static boolean isBidirectional(List<byte[]> units) {
    return readSliceTypes(units).anyMatch(type -> type == BIDIRECTIONAL_SLICE_TYPE);
  }

  private static Stream<Integer> readSliceTypes(List<byte[]> units) {
    return units.stream()
        .filter(H264Units::hasSliceHeader)
        .map(slice -> readHeaderField(slice, 1) % 5);
  }

  /**
   * Returns the sequence parameter set that the picture in {@code units} activates, and the picture
   * parameter sets that refer to it. If {@code sets} lacks one that it needs, returns them all.
   */
  public static List<byte[]> selectParameterSets(List<byte[]> sets, List<byte[]> units) {
    int sequenceId =
        units.stream()
            .filter(H264Units::hasSliceHeader)
            .limit(1)
            .flatMap(slice -> filterSets(sets, PICTURE_PARAMETERS, 0, readHeaderField(slice, 2)))
            .mapToInt(set -> readHeaderField(set, 1))
            .findFirst()
            .orElse(-1);
    List<byte[]> selected = filterSets(sets, SEQUENCE_PARAMETERS, 0, sequenceId).toList();
    return selected.isEmpty()
        ? sets
        : Stream.concat(selected.stream(), filterSets(sets, PICTURE_PARAMETERS, 1, sequenceId))
            .toList();
  }

  private static Stream<byte[]> filterSets(List<byte[]> sets, int type, int fieldIndex, int id) {
    return sets.stream()
        .filter(set -> id >= 0 && getType(set) == type && readHeaderField(set, fieldIndex) == id);
  }

  public static byte @Nullable [] findUnit(List<byte[]> units, int type) {
    return units.stream().filter(unit -> getType(unit) == type).findFirst().orElse(null);
  }

  /**
   * Returns whether a decoder can start at this picture: it is an IDR picture, or has the recovery
   * point message (H.264, section D.2.8) that an encoder with intra refresh sends instead.
   */
  public static boolean isRandomAccessPoint(List<byte[]> units) {
    return units.stream()
        .anyMatch(
            unit ->
                getType(unit) == IDR_SLICE
                    || (getType(unit) == SUPPLEMENTAL_INFORMATION && hasRecoveryPoint(unit)));
  }

  private static boolean hasRecoveryPoint(byte[] unit) {
    WireReader reader = new WireReader(removeEmulationPrevention(unit));
    reader.readU8();
    while (reader.getRemaining() > 1) {
      if (readMessageField(reader) == RECOVERY_POINT_MESSAGE) {
        return true;
      }
      int payloadBytes = readMessageField(reader);
      // Some cameras misstate the size of their own messages, which decoders ignore.
      reader.readSlice(Math.min(payloadBytes, reader.getRemaining()));
    }
    return false;
  }

  private static int readMessageField(WireReader reader) {
    int sum = 0;
    for (int part = 0xff; part == 0xff && reader.getRemaining() > 0; sum += part) {
      part = reader.readU8();
    }
    return sum;
  }

  /** Returns the non-empty units of {@code picture}. */
  public static List<byte[]> splitUnits(byte[] picture) {
    List<byte[]> units = new ArrayList<>();
    int start = picture.length;
    for (int index = 0; index + 2 < picture.length; index++) {
      if (picture[index] == 0 && picture[index + 1] == 0 && picture[index + 2] == 1) {
        addUnit(units, picture, start, index);
        start = index + 3;
      }
    }
    addUnit(units, picture, start, picture.length);
    return units;
  }

  private static void addUnit(List<byte[]> units, byte[] picture, int start, int paddedEnd) {
    int end = paddedEnd;
    while (end > start && picture[end - 1] == 0) {
      end--;
    }
    if (end > start) {
      units.add(Arrays.copyOfRange(picture, start, end));
    }
  }

  public static byte[] joinUnits(List<byte[]> units) {
    ByteArrayOutputStream picture = new ByteArrayOutputStream();
    for (byte[] unit : units) {
      picture.writeBytes(START_CODE);
      picture.writeBytes(unit);
    }
    return picture.toByteArray();
  }

  /** Reads the cropped size of a 4:2:0 picture from its parameters (H.264, section 7.3.2.1.1). */
  static VideoCodec.@Nullable Size findSize(byte[] picture) {
    List<byte[]> units = splitUnits(picture);
    byte[] parameters = findUnit(selectParameterSets(units, units), SEQUENCE_PARAMETERS);
    if (parameters == null || findUnit(units, PICTURE_PARAMETERS) == null) {
      return null;
    }
    BitReader bits = new BitReader(removeEmulationPrevention(parameters));
    readFrameNumberBitCount(bits);
    skipPictureOrder(bits);
    bits.readGolomb(); // max_num_ref_frames
    bits.readFlag(); // gaps_in_frame_num_value_allowed_flag
    int width = 16 * (bits.readGolomb() + 1);
    int fieldHeight = 16 * (bits.readGolomb() + 1);
    int fieldCount = bits.readFlag() ? 1 : 2;
    bits.readBits(fieldCount); // mb_adaptive_frame_field_flag, direct_8x8_inference_flag
    if (bits.readFlag()) {
      width -= 2 * (bits.readGolomb() + bits.readGolomb());
      fieldHeight -= 2 * (bits.readGolomb() + bits.readGolomb());
    }
    return width > 0 && fieldHeight > 0
        ? new VideoCodec.Size(width, fieldCount * fieldHeight)
        : null;
  }

  /** Reads a sequence parameter set from its start up to the length of {@code frame_num}. */
  private static int readFrameNumberBitCount(BitReader bits) {
    int profile = bits.readBits(16) & 0xff;
    bits.readBits(16); // constraint flags, level_idc
    bits.readGolomb(); // seq_parameter_set_id
    if (!PROFILES_WITHOUT_CHROMA_FORMAT.contains(profile)) {
      skipChromaFormat(bits);
    }
    return bits.readGolomb() + 4;
  }

  private static void skipChromaFormat(BitReader bits) {
    boolean is444 = bits.readGolomb() == 3;
    bits.readBits(is444 ? 1 : 0); // separate_colour_plane_flag
    bits.readGolomb(); // bit_depth_luma_minus8
    bits.readGolomb(); // bit_depth_chroma_minus8
    bits.readFlag(); // qpprime_y_zero_transform_bypass_flag
    int listCount = bits.readFlag() ? (is444 ? 12 : 8) : 0;
    for (int list = 0; list < listCount; list++) {
      int scale = bits.readFlag() ? 8 : 0;
      for (int index = 0; index < (list < 6 ? 16 : 64) && scale != 0; index++) {
        int code = bits.readGolomb();
        scale = (scale + (code % 2 == 1 ? (code + 1) / 2 : -code / 2)) & 0xff;
      }
    }
  }

  private static void skipPictureOrder(BitReader bits) {
    int type = bits.readGolomb();
    if (type == 0) {
      bits.readGolomb(); // log2_max_pic_order_cnt_lsb_minus4
    } else if (type == 1) {
      bits.readFlag(); // delta_pic_order_always_zero_flag
      bits.readGolomb(); // offset_for_non_ref_pic
      bits.readGolomb(); // offset_for_top_to_bottom_field
      for (int remaining = bits.readGolomb(); remaining > 0; remaining--) {
        bits.readGolomb(); // offset_for_ref_frame
      }
    }
  }

  private static byte[] removeEmulationPrevention(byte[] unit) {
    ByteArrayOutputStream raw = new ByteArrayOutputStream();
    for (int index = 0; index < unit.length; index++) {
      if (index < 2 || unit[index] != 3 || unit[index - 1] != 0 || unit[index - 2] != 0) {
        raw.write(unit[index]);
      }
    }
    return raw.toByteArray();
  }
}
