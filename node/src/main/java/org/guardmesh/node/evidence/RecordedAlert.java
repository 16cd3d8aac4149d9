package org.guardmesh.node.evidence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the alert log, as a recording holds it.
 *
 * @param createdAtMs on the sender's wall clock
 * @param receivedAtMs on the recorder's wall clock
 * @param author null in format version 1
 * @param position the reported position, or else the sender's post; empty in format version 1
 * @param orderPhoto the photo that an order carries
 * @param confirmerKeys in a {@code confirmed} entry, each guard's staff ID, or else {@code #} and
 *     the device ID
 */
public record RecordedAlert(
    String id,
    String kind,
    boolean isEmergency,
    String type,
    String subject,
    String text,
    int sender,
    long createdAtMs,
    long receivedAtMs,
    @Nullable Identity author,
    String position,
    @Nullable PhotoId orderPhoto,
    List<String> confirmerKeys) {
  private static final double MAX_LANDMARK_DISTANCE_M = 50;
  private static final Pattern POSITION =
      Pattern.compile("(?:near .+?, )?x (-?[0-9.]+) m, y (-?[0-9.]+) m(?:, level (-?[0-9]+))? ");

  /** Orders, cancellations and a responder's answers have the emergency flag too. */
  public boolean isEmergencyAlert() {
    return isEmergency && kind.equals("alert");
  }

  /** Returns the photo of an order or of a report, if it has one. */
  public @Nullable PhotoId findPhoto() {
    return orderPhoto != null ? orderPhoto : PhotoId.parseSubject(subject);
  }

  /** Returns the entry as far as the recording holds it, or null if it has no position. */
  public AlertApi.@Nullable Entry toEntry() {
    Matcher matcher = POSITION.matcher(position);
    AlertApi.Kind entryKind =
        Stream.of(AlertApi.Kind.values())
            .filter(candidate -> candidate.name().equalsIgnoreCase(kind))
            .findFirst()
            .orElse(null);
    if (entryKind == null || !matcher.lookingAt()) {
      return null;
    }
    Position point =
        new Position(
            Double.parseDouble(matcher.group(1)),
            Double.parseDouble(matcher.group(2)),
            matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3)));
    AlertApi.Draft content =
        new AlertApi.Draft(entryKind, type, isEmergency, text, subject, null, 0);
    return new AlertApi.Entry(
        "", id, sender, createdAtMs, receivedAtMs, point, content, false, true, author, Map.of());
  }

  static EvidenceRecord encode(
      AlertApi.Entry entry, Identity author, String position, long wallTimeMs, long clockUs) {
    AlertApi.Draft content = entry.content();
    WireWriter payload = new WireWriter();
    payload.writeString(position);
    author.encode(payload);
    if (content.photo() != null) {
      content.photo().encode(payload);
    } else if (content.kind() == AlertApi.Kind.CONFIRMED) {
      entry
          .confirmers()
          .forEach(
              (id, guard) ->
                  payload.writeString(guard.staffId().isEmpty() ? "#" + id : guard.staffId()));
    }
    return new EvidenceRecord(
        EvidenceRecord.RecordType.ALERT,
        wallTimeMs,
        clockUs,
        entry.sender(),
        entry.createdAtMs(),
        entry.receivedAtMs(),
        List.of(
            entry.id(),
            content.kind().name().toLowerCase(Locale.ROOT),
            content.isEmergency() ? "emergency" : "",
            content.type(),
            content.subject(),
            formatText(entry)),
        payload.toByteArray());
  }

  public static RecordedAlert decode(EvidenceRecord record) {
    List<String> texts = record.texts();
    WireReader payload = new WireReader(record.payload());
    boolean isVersion1 = payload.getRemaining() == 0;
    String position = isVersion1 ? "" : payload.readString(EvidenceRecord.MAX_BYTES);
    Identity author = isVersion1 ? null : Identity.decode(payload);
    boolean hasPhoto = texts.get(1).equals("order") && payload.getRemaining() > 0;
    PhotoId photo = hasPhoto ? PhotoId.decode(payload) : null;
    List<String> confirmerKeys = new ArrayList<>(0);
    while (texts.get(1).equals("confirmed") && payload.getRemaining() > 0) {
      confirmerKeys.add(payload.readString(EvidenceRecord.MAX_BYTES));
    }
    return new RecordedAlert(
        texts.get(0),
        texts.get(1),
        !texts.get(2).isEmpty(),
        texts.get(3),
        texts.get(4),
        texts.get(5),
        record.device(),
        record.number(),
        isVersion1 ? record.wallTimeMs() : record.reference(),
        author,
        position,
        photo,
        confirmerKeys);
  }

  private static String formatText(AlertApi.Entry entry) {
    if (entry.content().kind() != AlertApi.Kind.CONFIRMED || entry.confirmers().isEmpty()) {
      return entry.content().text();
    }
    return new TreeMap<>(entry.confirmers())
        .entrySet().stream()
            .map(guard -> guard.getKey() + " " + guard.getValue().name())
            .collect(Collectors.joining(", "));
  }

  /** Formats a position after the zone of the nearest post on its level, if there is one. */
  static String formatLocation(
      Directory directory, AlertApi.@Nullable ReportedPosition reported, Position post) {
    Position point = reported == null ? post : reported.position();
    return directory.getRoster().listMembers().stream()
            .filter(member -> member.role() == Role.GUARD && member.post().level() == point.level())
            .min(Comparator.comparingDouble(member -> member.post().getDistanceM(point)))
            .filter(member -> member.post().getDistanceM(point) <= MAX_LANDMARK_DISTANCE_M)
            .map(member -> directory.getIdentity(member.id()).zone())
            .filter(zone -> !zone.isEmpty())
            .map(zone -> "near " + zone + ", ")
            .orElse("")
        + formatPosition(reported, post);
  }

  static String formatPosition(AlertApi.@Nullable ReportedPosition reported, Position post) {
    Position point = reported == null ? post : reported.position();
    String source =
        reported == null
            ? "assigned post"
            : reported.source()
                + ", "
                + reported.ageMs() / 1000
                + " s old"
                + formatAccuracy(reported);
    String level = point.level() == 0 ? "" : ", level " + point.level();
    return String.format(
        Locale.ROOT, "x %.1f m, y %.1f m%s (%s)", point.xM(), point.yM(), level, source);
  }

  private static String formatAccuracy(AlertApi.ReportedPosition reported) {
    String heardBy =
        reported.heardBy().stream().map(String::valueOf).collect(Collectors.joining(" "));
    return (reported.radiusM() == 0 ? "" : ", 90% within " + reported.radiusM() + " m")
        + (heardBy.isEmpty() ? "" : ", heard by devices " + heardBy);
  }
}
